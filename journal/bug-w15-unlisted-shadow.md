# W15 is open: a shadow limit misses the calls of a gate that the log never listed

**How it shows.** A gate starts while the log has no leader, allows calls on a long shadow limit, and stops before the log has listed it. Those calls are never counted, so the window has more left than it should
if the limit is then enforced. No enforced limit is affected, since such a gate is granted nothing. The adversary's history 427476 found it, and it is older than format 8.

**Cause.** A gate hands over only under a spender's number, and this one never had any. No fix was tried.
Its next incarnation could report the calls from its disk, but a file may be read twice, and only a number lets the log count it once. To count twice would give a false `limit_reached`.

**Test.** `TestAShadowLimitCountsTheCallsOfAGateThatStopsBeforeTheLogListsIt` is expected to fail.
