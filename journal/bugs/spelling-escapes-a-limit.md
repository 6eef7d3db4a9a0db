# Another spelling escapes a limit on a path or a method

**Open. A fix was undone,** since it broke a promise.

**Found by** a review of [the same fix for forbids](ev16a-head-passes-a-forbid.md).

**How it shows.** With a limit on `GET /v1/charges` spent, `HEAD`, `/V1/charges` and `/v1/charges.json` are allowed and not charged. So is `/export` under a limit on the prefix `/export/`.

**Cause.** Limits compare the method and the path byte by byte, as the manual promises (D96).

**The attempt.** Commit df40d87a had a limit go by the same spellings as a forbid. An outside record then showed what that costs an API which tells spellings apart (TW1).
A limit on `/users/ann` charged and refused `/users/ann.lee`, and one on `/l/aB3x` charged `/l/Ab3X`. A forbid can exempt such a call with `unless`, and a limit cannot.

The gate sees the same call and the same limit whichever way the API reads it, so no default is right for both. We kept the one that programs were promised. A limit with no path or method meets every call.

**Test.** `TestALimitMatchesOnlyTheSpellingThatIsWritten` holds the promise. `TestNoOtherSpellingEscapesALimit` shows the harm, and is expected to fail.
