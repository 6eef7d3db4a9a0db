# EV19: one issuer's revocation refuses another's subject

**Fixed,** from format 10.

**Found by** an outside test of everyday use.

**How it showed.** Two tenants' issuers both keep Kubernetes' default `iss`. Revoking a subject of one also refuses its namesake at the other, whose keys and audience differ. Nothing warns.

**Cause, as the code then stood.** `revocationIDs`, in policy/jwt/revocation.go, files a revocation under the `iss` too.

**Fix.** If another issuer with that `iss` shares no key, address or tenant, the revocation spares that issuer's present signing keys (`store/namesakes.go`). The first fix listed whom it reached instead, and [let a token back in](tl2-revoked-jwt-works-at-a-later-issuer.md).

**Tests.** `TestOneIssuersRevocationRefusesNoOthersSubjectInSilence` and `TestARevocationThatSparesAStrangerStillFollowsItsProvider`.

**Cost.** An edit with such revocations reads all issuers once, and a token has six ids to look up in place of four. Neither was measured.

**What is left.** A revocation still holds for the whole `iss` past the bounds on sparing, if its issuer may name any tenant, if its edit also changes an issuer, or if the other provider is put later. That only refuses.

**The test of what is open.** `TestARevocationRefusesNoSubjectOfALaterProvider`, in `internal/keeper/admin`, is expected to fail.
