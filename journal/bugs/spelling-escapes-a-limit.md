# Another spelling escaped a limit on a path or a method

**Fixed,** from format 10.

**Found by** a review of [the same fix for forbids](ev16a-head-passes-a-forbid.md).

**How it showed.** With a limit on `GET /v1/charges` spent, `HEAD`, `/V1/charges` and `/v1/charges.json` were allowed and not charged. So was `/export` under a limit on the prefix `/export/`.

**Cause.** Limits compared the method and the path byte by byte.

**Fix.** A limit goes by the same spellings as a forbid, from the same code (`policy/limitpath.go`). All gates change their reading at the version that raises the format. The warning about `HEAD` is gone.

**Test.** `TestALimitChargesEverySpelling`, in both formats, which failed before.

**Cost.** An API that tells spellings apart has more calls charged: a limit on `/report` now charges `/report.pdf`, and a limit has no exceptions. A path that does not match is tried in up to four spellings.
