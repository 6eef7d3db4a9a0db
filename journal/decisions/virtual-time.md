# Tests that a stalled machine cannot fail

**Tests of logic run in virtual time. Tests of real processes may excuse only a refusal that a measured stall forced. A run of the lab is void if the machine's clock stepped or its disk filled.** All three stand.

## The problem

CI refused three submissions of five, each time on a host that withheld 40 to 65% of the processor. The share did not matter, and long stalls did: of the keepers' 117 tests, none failed with 60% withheld
in bursts of 50 ms, and ten failed with half withheld in freezes of up to 2.5 s. Most of that was the product's fault, which [took its own stall for a peer's silence](stalls.md). This page is about the rest.

## Virtual time

Package `lab/virtual` runs a test again in a process of its own, inside `testing/synctest`, over a network in memory. The clock moves only while every goroutine waits. A test gains three lines, and no assertion changes.

| Tried | Result |
|---|---|
| Longer timeouts | Not done. A lease is 1.9 s whatever the test allows, and a longer timeout proves less. |
| `synctest` in the test's own process | Libraries keep channels in pools, and a channel cannot pass from one bubble to the next. Hence a process for each test. |
| Pebble's `MemFS` | Not needed. Real files take no virtual time. |
| Several processors in that process | The race detector can crash in a bubble, so it has one. It still finds races. |

With the race detector on four cores, the keepers' package fell from 141 s to 52 s when its first 91 tests moved. Under freezes, the tests of links then took 23 s and those of the log 31 s, on real sockets. They take 11 s and 8 s in virtual time, with no freezes.

What stays on the real clock, and why:

- **Tests that hang something on purpose,** such as a gate's holder or its disk. Time cannot pass while a goroutine waits for a `sync.Mutex`. Eleven of the gate's 23 candidates hung so. For the same reason two locks of `link.Conn` became channels.
- **Tests of fairness in processor time,** since computing takes no virtual time. One of them passed there and could not have failed, so it was moved back.
- **The gate's listeners and the load generator,** which call epoll.
- **Tests that use a client or a server of Go's own,** such as an identity provider.

The log's protocol has no goroutines, and its longest tests took two minutes each under the race detector and freezes. They now run with the simulations, without the detector.

## Excuses

A gate that is frozen for longer than its lease must refuse, so a test that demands an allow then is wrong. `clustertest.Forced` excuses a 503, and nothing else:

| Reason | Only if |
|---|---|
| `stale` | 1.5 s of some 1.9 s were stalled, which leaves no time to renew a lease, and the machine has run for at most 2 s since. |
| `quota_unavailable` | 100 ms of that very call were stalled, which is all that it may wait, and the test would have taken an allow or a 429. |
| `version_ahead`, `session_ahead` | 1.5 s of that very call were. |

The first witness was a goroutine of the test. That was wrong: the race detector stops a test's whole process now and then, and would have excused a gate that had not been stalled at all. It is now a process of its own.
It cannot see a stall that strikes only a node, so such a test still fails. The summary of `make test` counts and lists what was excused.

The tests of `gate/front` have their gate in their own process, so they watch that process's stalls, and excuse `stale` by the same rule. A call by HTTP or as Envoy is sent again.
A test whose call has its place on a stream or a raw connection is mostly skipped from there on, and listed as excused. Those that run alone have no excuse, since their own flood could be the stall.

The load generator had the product's fault too. After a freeze its clients left gates that were well, and one of its tests failed by that.

## Runs with the processor withheld

The aim is that every test which starts no cluster passes under freezes, and all of `make test` beside a busy neighbour. **The first is not met, and the second is shown only in part.**

Each row is one run, with the race detector, on six cores. *Freezes* stop every process for half of the time, 0.5 s on average and 2.5 s at most. *Long freezes* take three quarters, 1.5 s on average and 7.5 s at most.
A *neighbour* takes half of each core in bursts of 50 ms. Counts include subtests, except for package `e2e`.

| Code | Tests | Under | Passed | Failed |
|---|---|---|---|---|
| 4378c1e3 | All of `make unit` | Freezes | 2,168, and 3 skipped as excused | `TestAStreamThatFallsBehindAnswersEachCallOnce` |
| 4378c1e3 | All of `make alone` | A neighbour | 32 | None |
| df73b92b, with 6f10e2ee's witness | `clustertest`, `client`, `deploy`, `keeper/console`, `lab/compare`, `lab/recorder`, `lab/scenarios` | A neighbour | All, with no excuse | None |
| The same | `e2e` | A neighbour | 85 of 100, with no excuse. We ended the run after 47 minutes. | None |
| Before c5f15241 | `gate/front`, four runs | Long freezes and a neighbour | One run | `TestSPOECallThatWaitsHoldsUpNoOtherAndOutlastsAStop` twice, and `TestAStoppingStreamTurnsNewCallsAwayAtOnce` |
| c5f15241 | `make unit` without `keeper`, `keeper/admin`, `keeper/archive`, `cmd/tollgate`, `lab/next` and `lab/plant` | Long freezes, a neighbour and the run of `e2e` | 1,758, and 7 skipped | `TestABurstIsRetriedOnceAfterItsRetryAfter` |
| cf245cb6 | All of `make unit`, in two parts | Freezes, a neighbour and the run of `e2e` | About 2,200 | `TestScripts/why` and `TestATenantIsRefusedOnceItsCommandsHaveReallyTakenTooLong` |

`make compute` and `make sim` were not run so. Among the 15 unfinished tests of `e2e` is `TestTenThousandKeysAreRevokedAtOnce`, which once failed on a busy host.

Two causes are fixed, and `gate/front` passed in both later runs:

- The stream's test demanded an allow just after a freeze had cost the lease. Only two tests of its package had an excuse for that, and now its shared ways of calling have it.
- The tests of a stop found the product's fault: [a freeze used up the time for calls in flight](stalls.md).

`TestScripts/why` got `stale`, so the scripts' command `check` now asks again while `Stalls.CostALease` holds. A second reader checked that rule. None of three later runs reached it.
Two of those passed, with freezes of 0.5 and 1.5 s for half of the time. Under long freezes, `usage` ran out of its 3 s and `roles` got `quota_unavailable`.

Those two are not fixed, and nor are these:

- **The tenant's test** must use more than a fifteenth of a core to be refused, and stops trying after a minute. It took 76 s, where 3 s is usual, so it probably never got that much.
  Its edit was then admitted to a queue that has no log in that test, and the panic ended the package's tests.
- **The burst's test** has 10 s for a retry that is due 1 s after an answer. No retry was sent, probably because long freezes took nearly all of that time.

## Fewer clusters on a busy machine

The tests ran ten clusters at once on 32 cores, whether or not the host supplied those cores. Half of that room is now certain, and a test takes the rest only after a second in which three cores were idle.
Time that the host withholds is not idle, so that covers a busy host and a busy neighbour alike. Making all of the room depend on idle cores was rejected, since a starved machine would then run out of time.

## Void runs

In one sitting, four runs of full-size `plans` on two commits broke "sessions" and "same answer", and no record was kept. Eight runs in the next sitting broke nothing. Stepping the nodes' wall clocks without telling the verifier
breaks the same promises, [though the answers are right by the nodes' clock](../audits/excuses.md). So we suspect the machine's clock, **and without the records cannot prove it.** The lab compared the clocks only at the end, and so missed a step that was undone, and it warned above the lines that people keep.

It now reads the wall clock and the free disk every 10 ms, from before the cluster starts. The wall clock is read between two readings of the monotonic one, since a stall between two readings would otherwise look like a step.
If such a run breaks a promise again and is not void, the bug is ours.

With a load average of 200 on 32 cores, one run of the suite failed one test: `plans` broke "local", while a server that does nothing answered under 40% of its calls in time. A run that breaks only that promise,
while most of the floor's own calls took as long as a trip to another region, is now void too. Any other broken promise or crash still fails it.

That rule missed two runs on a host that withheld about half of the cores. It timed the floor's calls from when they were sent, and a starved generator sends them late or never. In one run the floor's median was 56 ms from the schedule,
and the machine paused for 32% of the time. In the other, every call to the floor was late. The verifier had gone by 23 to 41 calls, few enough to fall in one stall.
So the floor's calls now count from when they were due. At first a tenth of them was enough, as were pauses for a tenth of the run. But that also excused a gate that was slow in the other nine tenths.
Now [each slow call needs a stall of its own](../../lab/verify/README.md#when-the-machine-stalls), and the rest are judged as before.

The tests once skipped a void run, so a stepped clock could hide an overspend, and every scenario could be void in a green suite. A void run now fails its test. Only if it has no failure of its own, or none but a starved "local", is it first played once more, and that run must pass.
