# Every token with no `aud` is refused

**Fixed in 0.4.0,** for Cognito.

**Found by** somebody who was not recorded.

**How it shows.** A provider that leaves `aud` out, as Cognito does in access tokens, gets 401 for every token.

**The cause.** A token must name its issuer's audience in `aud`.

**The fix.** To ignore the claim would accept tokens that are meant for other services. So `client_id` stands for it, and only in a token with no `aud` whose `token_use` is `access`.

**The test.** `TestOnlyAnAccessTokenWithNoAudienceGoesByItsClient`.
