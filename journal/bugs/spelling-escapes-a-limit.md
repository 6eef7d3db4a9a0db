# Another spelling escapes a limit on a path or a method

**Fixed in 0.4.0,** which changes a promise (D96) on purpose.

**Found by** a review of [the same fix for forbids](ev16a-head-passes-a-forbid.md).

**How it showed.** With a limit on `GET /v1/charges` spent, `HEAD`, `/V1/charges` and `/v1/charges.json` were allowed and not charged.

**Cause.** Limits compared the method and the path byte by byte, as the manual promised.

**Fix.** A limit goes by the same spellings as a forbid, through the same code.

**Cost.** An API that tells spellings apart is overcharged: a limit on `/users/ann` also charges `/users/ann.lee`, and one on `/l/aB3x` charges `/l/Ab3X`.
For that reason a first fix, df40d87a, [was undone](tw1-limit-charges-other-paths.md). The gate sees the same call whichever way the API reads it, so no default is right for both.
But limits name routes far more often than single objects, and a cap on payouts that any caller can pass is worse than a 429 that an operator can see.

**Test.** `TestALimitChargesTheSpellingsThatAForbidRefuses`.
