# Attempts to break the log's beat, urgent proposals and slowed flushes

A second reader tried to break [the beat](../decisions/log-beat.md), [the store's changes](../decisions/churn.md) and [the rest of a clogged outbox](../bugs/l14-retries-pile-up.md#a-keeper-that-was-cut-off-never-caught-up).
We found no wrong answer and no lost change. Three faults that cost time, and two weak tests, are mended. We used reading, unit tests and the simulation, and ran no real cluster.

## Mended

| Fault | How it showed | Mend |
|---|---|---|
| Installing a snapshot waited for a slowed flush, and the keeper applied nothing meanwhile. Pebble flushes the rows that a snapshot replaces, and only `Sync` lifted the slowing. | `TestAnEasedFlushIsSlowUnlessSomebodyWaitsForIt` paused for 4.6 s over one small import. A full memtable would take up to a minute. | `InstallSnapshot` lifts it too. |
| A gate's timer slack did not keep to Go's monitor thread. The monitor starts a thread when a goroutine blocks in a system call, and that inherits the slack. | A program called `SlackenMonitor`, and then slept in the kernel on 16 goroutines. In five runs of five, 11 or 12 of its 17 or 18 working threads had 1 ms. We did not measure a gate. | A gate no longer executes itself again, since the gain was within the noise. No test is left, as no code is. |
| A keeper executed itself for ever, in silence, if `TOLLGATE_TIMERS_SLACKENED` was set and empty. This is older than the beat. | `TestAProcessThatExecutesItselfStartsAsItWasAskedTo` | It asks whether the variable is set. |

## The tests that were changed

**The four seeds of `retries` passed with the fix taken out.** `TestFewRevocationsAreSlowAfterAFloodOfRetries` now counts over 16 seeds, and allows under a fifth to take over 3 s.
It finds 9 of 200 with the fix, 49 of 190 without the rest, and 58 of 201 with neither rest nor overtaking.

**The plot also became easier.** The revocations that it times are now urgent, and its flood is not. Yet the floods that first showed L14 were of revocations. So we tried fresh seeds with each kind of flood, by a change to the plot that we did not keep.

| The flood | Seeds | Failed the bar of 10 s | Revocations over 3 s | Slowest |
|---|---|---|---|---|
| Ordinary, as in the plot | 200 from 84100000 | 0 | 7% | Under 8 s |
| The three hastes in turn | 60 from 84200000 | 0 | 6% | Under 7 s |
| Urgent | 400 from 84300000 | 0 | 39% | Under 9 s |
| Ordinary, with the fix taken out | 60 from 1 | 0 | 38% | Under 10 s |

So the fix works, but **does nothing for a flood of revocations**, which gets no rest. We expect that a rare seed of that would still take over 10 s, though we found none. We left it, since a rest would hold back revocations.

We later tried that rest, whenever a full window held nothing but revocations. In 16 seeds of the urgent flood, 67 of 189 then took over 3 s, against 76 of 197 without it, and none took 10 s either way. That is no clear gain, so we did not keep it.

**The simulation checked only a proposal's number,** and stopped following that after a snapshot. It now follows every proposal that the snapshot does not hold, and compares the payload. It catches a planted swap of two payloads.

The test of a corrupt disk has the same assertions, and damages the file that they are about.

## "A newcomer votes"

`-from 733000 -seeds 200` failed because no seed reached this. It has not become rarer: of 400 seeds of `members` from 4100000, 86 reach it at e50cd542 and 96 at 2e89a1a9.
The plot gets one seed in 15, so a run of 200 misses it about 3 times in 100. Use 400 seeds or more.

The usual 300 seeds reach it 4 times, and `stopped`, their rarest, 3 times. They repeat exactly, so they cannot fail by chance. A change that makes them play differently has about one chance in 100 of missing either. We left the check as it is.

## What held

| What | How we looked |
|---|---|
| Overtaking is at most once, and each caller gets its own outcome. | The 200 seeds above moved a proposal back 4 million times, with payloads compared. By reading, `fixed` covers all that was ever sent or hedged. |
| Nothing relies on the order that it changes. | By reading. Only an import's batches follow one another, and none is urgent. The empty command of `Enforce` and `Undo` confirms only versions that exist. An edit that was given up is either never sent or keeps its place. |
| Keepers of c367350c | By reading. Nothing overtakes or rests in format 8. A haste is sent to them, but is not in the entry, which is all that they check for unknown fields. |
| Fingerprints, and where files end | `TestWhereFilesEndChangesNoRow` is new. One store flushes, compacts and loses power during flushes, with repeated sessions, expiries up to the largest number, and time put back. It has the same bytes as a calm one. Snapshots had tests already, and a restore installs one. |
| Slowed flushes | By reading. The log is cut only after `Sync`, and that and `Close` lift the slowing. A keeper that crashes under strain may have more to replay, up to the 96 MiB that may wait. |
| The scan for unknown fields | We read it against `Check` for maps, packed enums and wrong wire types, and fuzzed 149,000 inputs. |
| A keeper that executes itself again | It keeps its process id, arguments and standard input. We did not try systemd, a container, a signal during the start or a replaced binary. |
