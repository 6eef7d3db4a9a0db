# Tests that failed by chance, and an import that hung

We ran the tests that use real time under the race detector, several copies at once on three cores, with 1, 4 and 32 processors. Four things failed.

**Found by** our own runs under the race detector. The outside readers of bea300c had also seen `TestScripts/keys` find its gate `stale`.

**`key import` hung for ever, past its `--timeout` (V3, fixed).** `TestScripts/keys` stood still for three minutes. Its import goes through Go's reverse proxy, the keeper had ended the stream,
and that proxy does not finish an answer while it still waits for the request's next message. The command's timeout then cancelled a context that nobody was watching, since Go's HTTP/2 client does not look at it while it waits for the same thing.
The client now closes a stream's body when its context ends. `TestAnImportThatStallsEndsAtItsTimeout` failed without that. The tests' proxy now ends the request when the answer ends, and `import-proxy.txtar` hung without that.
Behind a proxy like Go's, a refused import still says only that its outcome is unknown, after the timeout. We did not learn why the keeper had ended it. The fix costs nothing.
A second reader tried seven kinds of stall, from a silent socket to half a message, with few keys and with endless ones. Each import ended at its timeout.

**`TestScripts/keys` found the gate `stale` after its import.** A keeper gave no proof while it applied a batch, which took seconds on a starved core. That was the product, and proofs now go on meanwhile.
Before that change the gate lost its lease in four runs of eight. After it, the import cost no lease in 16. The script is unchanged. One run that shared three cores with all the other scripts lost its lease before the import, so starving can still fail it.

**`TestCostlyEditsSlowDownWhileAnyKeepersGateIsShortOfLease` had an edit time out after 16 s.** The test was wrong. It wanted edits that take far less than their estimate, and used 1,000 expiries of one key.
Under the race detector, Pebble takes a stack trace for every read of a table on disk. So from the first flush each such edit took 2 to 8 s, and the test would have passed with no pacing at all.
It now sends rules with the same estimate. Its bar of 3.5 s is unchanged, and with or without the detector it fails if keepers take no notice of a low lease.
A second reader found the estimate 8% higher than before, which made the bar easier, and brought it back.

**`TestAlone_ATokenRevokesOnlySoManyUnknownIDsAndEveryKey` did the same.** Three keepers in one process apply 250,000 revocations, which took 100 to 156 s and starved the tests beside it.
Its name now has the prefix that makes it run alone, as [the rule for such tests](../decisions/busy-tests.md) says. Nothing else in it changed.

**`TestAlone_OnlyAnAdminsRequestMayBeLarge` timed out once in the same way,** on three busy cores, over its one edit of 20,000 revocations. The test takes 5 s alone, and took 27 s beside the rest of its package in `make test`. It too has only been renamed.

**`TestTheFeedDoesNotWaitForUpdatesThatOnlyMoveUnits` failed once, and the test was wrong.** It noted the horizon just after a proof, while the goroutine of the update before could still be ending. That goroutine then set the proof's horizon, as it should.
The test now waits for the queue to be idle before it notes the horizon, and checks all that it did. A second reader saw it fail when a horizon is let past the queue.

**`tollgate dev` lost a port to another program, and that was the product.** It chose free ports, let go of them, and listened only once its nodes had started. In two of twelve runs of `TestScripts` on a busy machine, the system had given one to somebody else by then.
It now keeps a connection to each port, which lets its own nodes listen there and keeps the system from handing the port out. `TestDevHoldsItsPortsUntilItListens` failed without that. The scripts' own ports are now reserved as the lab's are.
A second reader saw that it kept the first connection to come, which could be that of a script that asks for the gate while it starts. That one would never have been answered.
It now closes any but its own (`TestDevHoldsNoStrangersConnection`).
One more of those runs, with three copies of every script at once on three cores, found the gate `stale` in `keys`, as above.
On a machine that was busier still, a request in `race-rotate` outlasted its try, and the command rightly called its outcome unknown. Both are dealt with below.

**The tests of a reserve around a rollback hung, and they were wrong.** They sent their draws once. A gate that is not heard for 600 ms leaves the roster, and the log then ignores its draws, so they waited for ever.
They now repeat the draws, as a gate does. With the process paused for 700 ms again and again, one of two runs hung before, and none of three after. They still fail if no witness is heard.

**Repeated draws gave the thief's test a new way to fail.** A slow keeper puts two of them in one entry, and `TestAGateCannotDrawOnALongWindow` wanted exactly one award. With two sent at once, it failed two runs of three.
It now allows one award for each time that the draws were sent, and none of the long window. It still fails if the ledger lets a gate draw on that. The tests around a rollback are not affected, since they want no units at all from a repeat.

## Four more causes

**The lab gave up on its new keepers, and that was a bug of the lab.** When a folder is reused with more keepers, as in `TestLabUpAndFault`, the lab adds them. It asked one keeper, once for each, within 10 s, and hid any error.
On a slow cluster they then never became members. It now asks a keeper that is current, repeats a request whose outcome is unknown, and reports a refusal (`TestNewKeepersBecomeMembersOfASlowCluster`).

**The race scripts were wrong.** Their proxy held a change while a second command ran, and on a slow machine that outlasted the change's try. The proxy now refuses the change as busy until the other command has ended, and the same change is sent again.
A second reader took out the fix that each of the three guards, and each failed.

**`keys` and `revoke-list` flood a gate that must keep its lease,** so they now run alone, as `TestAlone_Scripts`. The scripts are unchanged. A starved gate still goes `stale` ([K10](k10-cold-start.md)).

**The operator in `TestAlone_AFewTenantsCannotShutOutAnOperatorsEdits` shared the flood's connection,** where [no keeper can reach its request](k16-tenants-revocation-waits.md). It now has its own. The flood and the bar of 2 s are unchanged.
On two cores a suspension took 0.39 to 0.50 s on average before, and 0.10 to 0.25 s after. A second reader put tenants' edits in the operators' class, and the old test and the new both failed. Neither fails if only the tenants' window is made a hundred times as wide.

## Floods beside each other

A plain `go test -race ./internal/keeper` on three crowded cores failed four tests. `make test` keeps the `TestAlone_…` tests apart, but without it they ran in parallel, in one process, with each other and all the rest.
They now run one at a time there too. Two other tests had failed beside them, and we made each fail again in that way.

**`TestManyTenantsCannotHoldUpAnOperatorsLargeEdit` counted 30 tenants ahead of the operator, and the test was wrong.** Its operator too shared the flood's connection. In a run that counted 26, its request took 6.3 s to reach the keeper's handler, and 0.8 s from there.
With a connection of its own it counted 3 to 5 beside the same flood. The bar of 12 is unchanged. With tenants' edits put in the operators' class, the old test counted 39, and the new one 34 and 39.

**`TestAFloodFromAnOperatorsOwnAddressDoesNotPushItOut` said that the operator was pushed out, and it had only timed out.** Its operator holds half a request while 1,100 strangers connect, and a keeper waits 10 s for headers.
That flood takes under a second alone, and took 21 s beside the others. The test has only been renamed `TestAlone_…`.

## The whole suite on four cores

**`make test` passed whole on four cores, in a fresh clone of 003bea9d.** We ran it once, under `taskset`. It took 68 minutes for 3,478 tests, and skipped only `TestEveryRuleIsNeeded`, which `make plant` runs.
The tests that only compute took 10 minutes, the unit tests 5, those with clusters 45, and those that run alone 8. Go's build cache was partly warm.

The machine has 32 cores, and its load average was 47 to 277, with a median of 138. Other clusters were to keep to other cores, but simulations at idle priority could use these four, and so did our own trials for the sections above, in the first half hour.
That commit has the four causes above mended, but not the floods beside each other, nor the change to `tollgate dev`. One pass does not show that no test fails by chance.

`TestProxiesFailOver` and `TestAlone_NoEditsCostALeaseOrDelayARevocation` have failed on starved cores before. Both passed here, the second with 493 ms of its 1 s. We changed neither, and found no further cause for those failures.

## The tests of real proxies

**`TestLargeGRPCCallsAtOnceEachRunOnce` ran out of time, and the test was wrong.** To notice a hang, it gave 800 calls 15 s between them. With half of two cores withheld, it failed five runs of five.
Each call now has the 15 s, which a hang still uses up. Without `max-reuse 0` in the config, it failed three runs of three.

**`TestProxiesFailOver` can still fail, and we did not establish why.** Its nodes had the race detector and seven cores. With half of those withheld, one run had 11 calls get `quota_unavailable` in the rolling upgrade, where one gate serves alone.
We then ran that step with 12 restarts in place of 4. It passed with nothing withheld, and with half. With 60%, one call got that answer after 515 ms, before any gate of its region had stopped, and the witness of stalls did not excuse it.
That fits a call's 100 ms for units running out on a starved node, but a race in a gate's start is not ruled out. On cores that were far more crowded, it and `TestCurrentProxiesFailOver` also got `stale` and `overloaded`. Neither test was changed.
