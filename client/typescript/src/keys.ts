import { createHash, randomBytes } from "node:crypto";
import { crc32 } from "node:zlib";

/** Generates a key as `tollgate key create` does: any prefix of yours, `tg_`, the tenant's tag, 130 random bits and a checksum. */
export function generateKey(tenant: string, prefix = ""): string {
  if (!/^([A-Za-z]\w{0,10}_)?$/.test(prefix) || prefix.includes("tg_")) {
    throw new RangeError("a key's prefix is up to 12 letters, digits and underscores, such as sk_live_: it begins with a letter, ends with an underscore, and has no tg_");
  }
  const alphabet = "abcdefghijklmnopqrstuvwxyz234567";
  const secret = Array.from(randomBytes(26), (byte) => alphabet[byte % alphabet.length]).join("");
  const body = `tg_${tagOf(tenant)}_${secret}`;
  return prefix + body + hex(crc32(body));
}

/** Returns a key's id, which is all that a keeper ever learns of it: the first 32 hex digits of its SHA-256. */
export function keyId(key: string): string {
  return createHash("sha256").update(key).digest("hex").slice(0, 32);
}

// Proxies may route by the tag, so this must agree with TagOf in api/route. The hash is FNV-1a.
function tagOf(tenant: string): string {
  const shards = 1024n;
  const restBits = 20n;
  let sum = 0xcbf29ce484222325n;
  for (const byte of Buffer.from(tenant)) sum = BigInt.asUintN(64, (sum ^ BigInt(byte)) * 0x100000001b3n);
  sum ^= sum >> 32n;
  return hex(((sum % shards) << restBits) | (sum / shards) % (1n << restBits));
}

function hex(n: number | bigint): string {
  return n.toString(16).padStart(8, "0");
}
