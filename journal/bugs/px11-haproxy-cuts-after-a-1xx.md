# PX11: HAProxy cuts an answer that follows a 1xx

Fixed for 100. 0.3.0 refused an answer that a 103 puts at risk, and by [the design of 0.4.0](../decisions/from-the-head.md) that is left to HAProxy again.

**Found by** an outside test of the connectors.

**How it showed.** Half of a chunked answer arrives as a whole 200. With Node's server that was about 230 of 500 calls that had `Expect: 100-continue` and did not wait, and 300 of 500 with a 103.

**Cause.** HAProxy 2.6.12 ends an answer early if it reads a 1xx and the final head together. A bare config does the same.

**Fix.** HAProxy says 100 itself, and keeps `Expect` from the API. If a 103 is still in its buffer when an unfinished answer begins, the client gets a 502 that says why.

**What failed.** We hoped to require a later release, but Debian's 3.0.11 cut the answer too.

**Tests.** `TestAnAnswerThatFollowsAnInterimOneIsWhole` and `TestOddCallsAtEveryFront`.
