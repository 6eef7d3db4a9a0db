# EV19: one issuer's revocation refuses another's subject

Open.

**Found by** an outside test of everyday use.

**How it shows.** Two tenants' issuers both keep Kubernetes' default `iss`. Revoking a subject of one also refuses its namesake at the other, whose keys and audience differ. Nothing warns.

**Cause.** `revocationIDs`, in policy/jwt/revocation.go, files a revocation under the `iss` too.

**Suggested fix, not built.** Warn, and name the other issuers. The tester's case passed with a rough patch.

**Test.** `TestOneIssuersRevocationRefusesNoOthersSubjectInSilence`, expected to fail.
