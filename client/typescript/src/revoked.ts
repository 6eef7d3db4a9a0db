import { X509Certificate } from "node:crypto";
import { checkServerIdentity, type ConnectionOptions, type SecureContextOptions } from "node:tls";

const revocation = /-----BEGIN TOLLGATE REVOKED KEY-----([^-]*)-----END TOLLGATE REVOKED KEY-----/g;

/** Has a connection refuse the keys that its authority's file revokes, as `tollgate certificate revocation` writes them. */
export function refusingRevoked(tls?: SecureContextOptions): ConnectionOptions | undefined {
  const revoked = [...[tls?.ca].flat().join("\n").matchAll(revocation)].map(([, der]) => Buffer.from(der!, "base64"));
  if (revoked.length === 0) return tls;
  const checkName = (tls as ConnectionOptions).checkServerIdentity ?? checkServerIdentity;
  return {
    ...tls,
    checkServerIdentity(host, certificate) {
      const key = new X509Certificate(certificate.raw).publicKey.export({ type: "spki", format: "der" });
      if (!revoked.some((der) => der.equals(key))) return checkName(host, certificate);
      return Object.assign(new Error(`the key of ${certificate.subject.CN} is revoked`), { code: "CERT_REVOKED" });
    },
  };
}
