# Every token with no `aud` is refused

**Open.**

**Found by** somebody who was not recorded.

**How it shows.** A provider that leaves `aud` out, as Cognito does in access tokens, gets 401 for every token.

**The cause.** A token must name its issuer's audience in `aud`.

**The fix.** None was tried. To ignore the claim would accept tokens that are meant for other services, so an issuer would need a new setting that names another claim.

**The test.** `TestAnIssuerCanTakeTokensWithNoAudience`, in `internal/keeper/admin`, is expected to fail. Its control passes.
