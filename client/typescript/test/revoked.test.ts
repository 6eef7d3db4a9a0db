import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { test } from "node:test";
import { type PeerCertificate, rootCertificates } from "node:tls";
import { refusingRevoked } from "../src/revoked.js";

test("a connection refuses just the keys that its authority's file revokes", () => {
  const [stolen, honest] = rootCertificates.map((pem) => new X509Certificate(pem));
  const key = stolen!.publicKey.export({ type: "spki", format: "der" }).toString("base64");
  const ca = Buffer.from(`-----BEGIN TOLLGATE REVOKED KEY-----\r\n${key}\r\n-----END TOLLGATE REVOKED KEY-----\r\n`);
  const check = (host: string, { raw }: X509Certificate) =>
    refusingRevoked({ ca })!.checkServerIdentity!(host, { raw, subject: { CN: "a/keeper" }, subjectaltname: "DNS:keeper" } as PeerCertificate);
  assert.match(String(check("keeper", stolen!)), /the key of a\/keeper is revoked/);
  assert.equal(check("keeper", honest!), undefined);
  assert.match(String(check("another", honest!)), /does not match/);
});
