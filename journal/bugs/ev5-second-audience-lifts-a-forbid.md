# EV5: a second issuer lifts a forbid on a subject

**Fixed,** from format 10.

**Found by** an outside test of everyday use.

**How it showed.** An issuer is put for a provider's second audience, under an id that sorts first. A dismissed user's token that lists both goes from 403 to 200, with no warning. Another token got 20 calls of a burst of 10.

**Cause, as the code then stood.** `Issuers.Verify` names the subject after the first issuer by id. `warnOfTwinIssuers` warns only if the audiences are equal.

**Fix.** A token belongs to the oldest issuer that accepts it, so a new one changes no token's name, sessions or counts. A forbid or a limit that names the subject at any other issuer that accepts the token holds too. Issuers from before format 10 keep their order by id.

A remembered token is now verified again when any other issuer's keys for its `iss`, audience and algorithm change. Before, only a key that they shared counted, so a key computed to fit a signature made gates disagree.

**Tests.** `TestASecondAudienceLiftsNoForbidInSilence` and `TestATokenIsVerifiedAgainWhenARivalGainsAnyKey`.

**Cost.** A remembered token counts for 400 bytes, where it counted for 320. A token with only the second audience is still another principal.
