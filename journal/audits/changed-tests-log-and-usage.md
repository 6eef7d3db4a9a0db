# A second reading of the log, of usage, and of their changed tests

**We found no lost change and no wrong bill. Three sets of tests had become weaker, and are mended:** the lab's repeats, the control of the long stall, and the tests of two starts under one name.
The reader wrote none of the changes. A verdict is by reading unless it names a run.

## The log

| Test | Change | Verdict |
|---|---|---|
| The lab's `Repeat` | Rounds of 4 to 16 in place of 1,000 at once, and a new empty change | **Weaker, and restored.** The workload was lightened after it had found [a real bug](../bugs/l14-retries-pile-up.md). All go at once again. The empty change went beside the first repeats, so it could be saved before the flood began; it now follows them. `TestRepeatsDoNotSwampABusyMachine` demanded the lighter load, and `TestRepeatsComeAllAtOnce` replaces it. |
| `TestShortLimitsGoOnThoughEveryDiskStallsForLong` | Its stall waited until no change of shares was unsealed | **The cause was right, and the change is replaced.** See below. |
| `TestALeaderThatHearsNobodyKeepsQuiet` | 400 ms pass in ticks | As strict. It looks at the one tick that ends the 400 ms, as before. |
| `TestAPauseIsNotTakenForAStall` | Deleted | As strict. `TestAFreezeDoesNotUseUpATimer` stops a real process, and tests the timer that the disk now uses. |
| `TestNoWriteWaitsForRoomInALineOfRevocations` | Deleted | Right, since no write waits for room. |
| `TestRetriesDoNotPileUpBeforeALogThatIsStuck` | Rewritten | Stricter: a revocation is still taken after more are abandoned than an outbox holds. Suspensions and tokens have no case of their own, but no code tells them apart any more. |
| `TestProposalsAreHeldBackOnlyWhileManyAbandonedOnesAreStuck`, `TestCallersWhoHangUp…` | A stuck state in place of a cut; they look at what is sent | As strict, with the same four checks. `TestAbandonedProposalsCostALeaderLittle` has the cut. |
| `TestAbandonedProposalsCostALeaderLittle`, `TestAHealthyGateEndsASession…` | No longer expected to fail | The first is stricter, and the second is unchanged. |
| `TestTheRepeatOfASavedChangeNeedsNoPlaceInTheLog` | 200 repeats together in place of 1,000 in turn, and no wait after the cut | Stricter. The recorder had seen a keeper acknowledge a repeat just after a cut, which this reading missed. A repeat now waits for a new proof. |
| `FuzzSessions` | New internals | Stricter, since the honest batch must be in the round. |
| The planted bug `forget-ids` | Moved | As strict. It now disables both answers to a repeat. |

**The restored flood.** `TestAShortMixOfFaults/harsh` passed three runs of three with ordinary nodes, on three cores of a busy machine. With the race detector in the lab and every node, on those cores, both of two runs failed.
In one the lab used up its 20,000 files after the load, and keepers had no links. The other had no leader before any repeat, while the lab's files rose from 1,000 to 7,400 though its admin connections were capped.
So those cores were too few, and we have not shown what the flood adds. We did not run it on the eight or more cores at which the tests give nodes the detector.

**The long stall.** We ran its control, a stall of 10 s, on 60 seeds.

| Timing | Every change sealed 10 s into the stall | One unsealed |
|---|---|---|
| As it was | 56, and all passed | 4, and all failed (seeds 0, 23, 25, 43) |
| With the wait | 58, and all passed | 2, and both failed (25, 43) |

So the failure was [V1](../bugs/loosened-limits.md), as its author said. But the wait does not keep V1 out, since a change can be announced as the stall begins.
The test has its old timing again. Its control is now `TestShortLimitsGoOnThoughEveryDiskStalls`, on eight seeds: 48 calls if every change is sealed, which must be so in half of them, and some calls otherwise.

## Usage

| Test | Change | Verdict |
|---|---|---|
| `…EachOfTwoGatesUnderOneName`, `…IsStillHeard…`, `…HeardBesideAnother…` | None, but in format 9 a later start alone ends no wait | **They could no longer fail, and are mended.** Their rules still decide bills in format 8, so they run in both. |
| The nine that now supply a lifeline's end or a folder's proof | As listed in their commit | As strict for format 9. Four fail if owed parts are ignored. Two cases that only format 8 still has had lost their tests, and have `TestInFormat8…` now. |
| The three with a wider write-off | The span | As strict. Two also check what a narrow one does. |
| Those of twins, tickets and formats 6 and 7 | Deleted | Right, since their code is gone. The three replacements keep the counts, and the damaged file. |
| `report`, `offer`, `TestAKeeperThatCannotSaveAReportRefusesIt` | Counts go as parts | As strict. 11 is right, since a gate keeps a part until it is entered. "A keeper that stops hands over" is no longer tested or needed. |
| U30, U31, U32, U35, U37 | No longer expected to fail | As strict, and two add the opposite case. U32's proxy no longer splices, which is the harder case. |
| Y1 | Waits 5 s before it ruins the files | Narrower, and the known issues say so. |
| The restore tests | They apply the leader's skip, and pass no clock | As strict. There is no machine's clock left to vary. |
| Two tests of samples, `bare`, `BenchmarkFullSize`, and 62 s to 60 s | | As strict or stricter. |

**Planted bugs.** We took out one rule at a time, and ran the tests of gates and bills in package archive.

| Rule | Tests that failed before | Now |
|---|---|---|
| A start that shared its name is not replaced | None | 1 |
| Nor is one that was heard a moment ago | None | 1, which is new |
| The log hears at once of a start that runs beside a later one | None | 2 |
| A start that is not known to have ended is not folded into the next | None of the tests of starts that we ran | 1, which is new |
| A claim shows that an end was false | None of those | 1, which is new |

## Bills through ordinary events

Three keepers and six gates ran as processes, with three gates behind TCP proxies. Each gate was called 20 times a second, except around a kill. One run:

1. From c367350c, the keepers were upgraded and put back, with old gates starting beside new keepers and new gates beside old ones. One gate was killed, and two were put back. Then all were upgraded, and the format was raised.
2. Gates stopped cleanly, and started with the same folder or an empty one. One was killed and lost its folder, and one behind a proxy was killed and kept it. Then all keepers stopped before all gates, which started from copies of their folders.

After each, the bill succeeded with no write-off, and every gate's count was exact. As a control, a gate that was killed behind a proxy and lost its folder had the bill refused. We ran no real reboot: a copy of the folder stands for one.

## What is left

- `restore --above V` does not count version V + 1 as lost. That matters only if V was not the highest that the old cluster reached.
- Behind a proxy that splices, a gate opens [its lifeline](../bugs/u32-transparent-proxy.md) again about once a second.
- A keeper that was paused now reads the asks that waited for it, so `heardFor` no longer bounds how late it dates one. By reading, a late date only makes bills wait for more.
