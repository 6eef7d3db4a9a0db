# Tests that failed by chance, and an import that hung

We ran the tests that use real time under the race detector, several copies at once on three cores, with 1, 4 and 32 processors. Four things failed.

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

**`TestATokenRevokesOnlySoManyUnknownIDsAndEveryKey` did the same.** Three keepers in one process apply 250,000 revocations, which took 100 to 156 s and starved the tests beside it.
It is now named `TestAlone_…`, as [the rule for such tests](busy-tests.md) says. Nothing else in it changed.

**`TestOnlyAnAdminsRequestMayBeLarge` timed out once in the same way,** on three busy cores, over its one edit of 20,000 revocations. The test takes 5 s alone, and took 27 s beside the rest of its package in `make test`. It too has only been renamed.

**`TestTheFeedDoesNotWaitForUpdatesThatOnlyMoveUnits` failed once, and the test was wrong.** It noted the horizon just after a proof, while the goroutine of the update before could still be ending. That goroutine then set the proof's horizon, as it should.
The test now waits for the queue to be idle before it notes the horizon, and checks all that it did. A second reader saw it fail when a horizon is let past the queue.

**`tollgate dev` lost a port to another program, and that was the product.** It chose free ports, let go of them, and listened only once its nodes had started. In two of twelve runs of `TestScripts` on a busy machine, the system had given one to somebody else by then.
It now keeps a connection to each port, which lets its own nodes listen there and keeps the system from handing the port out. `TestDevHoldsItsPortsUntilItListens` failed without that. The scripts' own ports are now reserved as the lab's are.
One more of those runs, with three copies of every script at once on three cores, found the gate `stale` in `keys`, as above.
On a machine that was busier still, a request in `race-rotate` outlasted its try, and the command rightly called its outcome unknown. Neither script was changed.

**The tests of a reserve around a rollback hung, and they were wrong.** They sent their draws once. A gate that is not heard for 600 ms leaves the roster, and the log then ignores its draws, so they waited for ever.
They now repeat the draws, as a gate does. With the process paused for 700 ms again and again, one of two runs hung before, and none of three after. They still fail if no witness is heard.

**Repeated draws gave the thief's test a new way to fail.** A slow keeper puts two of them in one entry, and `TestAGateCannotDrawOnALongWindow` wanted exactly one award. With two sent at once, it failed two runs of three.
It now allows one award for each time that the draws were sent, and none of the long window. It still fails if the ledger lets a gate draw on that. The tests around a rollback are not affected, since they want no units at all from a repeat.
