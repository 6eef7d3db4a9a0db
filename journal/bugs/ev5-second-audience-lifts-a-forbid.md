# EV5: a second issuer lifts a forbid on a subject

Open.

**Found by** an outside test of everyday use.

**How it shows.** An issuer is put for a provider's second audience, under an id that sorts first. A dismissed user's token that lists both goes from 403 to 200, with no warning. Another token got 20 calls of a burst of 10.

**Cause.** `Issuers.Verify` names the subject after the first issuer by id. `warnOfTwinIssuers` warns only if the audiences are equal.

**Suggested fix, not built.** Let an issuer have several audiences. Warn of any issuer with the same `iss` and keys. The tester's case passed with a rough patch.

**Test.** `TestASecondAudienceLiftsNoForbidInSilence`, expected to fail.
