# Usage is counted beside the log

**Decision (stands in part).** A gate counts each tenant's calls in one cache line, a keeper adds them to files that only its own process writes, and keepers copy each other's files.
The tickets below are gone: gates send numbered parts, and [the log names the files](../bugs/u3-usage-in-the-log.md). [docs/usage.md](../../docs/usage.md) has the promises.

## The problem

A bill needs 120,000 tenants' calls for 48 hours and 400 days, which is 54 million rows. No call may count twice, a clean stop may lose none, and none of
it may delay a revocation or a keeper's return to voting. All the features of this step together may cost the benchmark 3%.

## Where the history lives

Only the last of these was built. The figures for the others are arithmetic.

| Option | Why, or why not |
|---|---|
| Rows in the store, through the log | The log takes an entry exactly once, which is attractive. But 54 million rows would more than double the snapshot that an empty keeper needs before it votes. Five regions' sums are about 10 MB a minute, beside 13 MB of sessions, so the log would also reach back half as far. |
| Through the log, into a second database | It keeps the snapshot small and the log as short. A keeper that joins from a snapshot needs a second way to fill the gap, and a restore needs a third. |
| Every keeper applies every gate's reports | The traffic between regions grows with the number of gates. |
| **Files with one writer each** | A copy replaces and never adds, so an old disk, an empty disk, a restore and a file put back by hand are all one case. The price is room, since a day has a file for each region. |

`go test ./internal/keeper/archive -bench .` has 120,000 tenants with random ids. On a busy machine a file had 1.8 MB, so 400 days of five regions take 3.6 GB. Taking a report that names
every tenant took 47 ms, and saving the hour and the day 80 ms more. With the files in memory, one tenant's 30 days took 22 ms, its 400 days 300 ms, and a month's export 2.3 s.

The other price is that `tollgate backup` has no usage. The docs say to copy the folder.

## From a gate to a keeper

A gate that gets no receipt cannot tell whether its report was counted, and with no log, a second keeper cannot tell either. So a report is bound to the process that gave its ticket, and is only
ever sent there again. If that process has crashed, the report is dropped, which is within the minute that a crash may lose. Later reports go elsewhere meanwhile.

A gate that stops with no keeper in reach leaves its reports on its disk. That disk may be copied, so tickets are not enough. Each such report gets an id and becomes
a file of that name, and a second copy makes the same file. Without the ticket the gate's test counts 2 calls for 1, and without the id 210 for 110.

The lane is dialled for each round, so an idle gate has no connection to ping. A gate that begins to drain holds one open, and a keeper that is stopping waits up to 10 s for it.

## A key's last use

A bitmap of keys would cost each call another cache miss. A queue of first uses would overflow at midnight, when every key's use is a first, and lose the keys that call only once.
So the mark is three bits of the key's own row, which the decision has just read, and the gate walks the table at its own pace. Profile numbers gave up those bits, and now end at 268 million.
Keepers hold last uses in 64 sorted files that merge by taking the later day, and the same lane copies them.

## What it costs

All of this was measured on a machine with a load of 60 to 240 on 32 cores. Runs before and after differed by more than the effect, so these are shares of CPU profiles. Full size was not run.

`BenchmarkCrowd` in `internal/gate` is the worst case for counting: 120,000 equally busy tenants, no rules, and a key's first use in a third of the calls. Counting was 11% of `CheckAll`, or about 40 ns a call.
A decision of `plans` costs the whole system about 8,000 ns.

| `plans` at scale 0.1, for 60 s | Of the gates' CPU | Of the keepers' | Of both |
|---|---|---|---|
| First pauses, two runs | 1.6%, 1.6% | 4.5%, 4.1% | 2.6%, 2.6% |
| Longer pauses, one run | 1.3% | 1.3% | 1.3% |

**Wrong guesses.**
- We watched the hot path, and it was a fifth of the cost. More went to the keepers, which copied a small file of keys every 2 s from each of four others, at 2 ms each.
  The pauses had been chosen for a tiny cluster and for a full one, and the middle paid for that.
- Counters on the heap, in small pages, took 14% of `CheckAll`. Huge pages brought that only to 11%.
- A gate's file of reports had no checksum, so a flipped bit billed 101 calls for 100. And a forged report with a tenant's name that was not UTF-8 made every export of its period fail.
  Both were found by reading, and have tests that failed first.
- The console first showed a region that was cut off as deciding 0 calls a second. Nobody knows that, so it now shows a question mark.

## Against the record

`--check-usage` compares every keeper's export with what the lab's clients saw.

| Scenario | Answers that count | Counted | |
|---|---|---|---|
| `plans`, scale 0.1 | 17,779,236 | 17,779,236 | No faults. |
| `faults/usage-stops` | 372,440 | 372,440 | Clean stops of gates, keepers, a region and everything, one of them during a cut. |
| `faults/usage-crashes` | 622,330 | 605,182 | Kills, and five disks emptied or put back. The promise allowed it to lose 365,053. |

On the harsh network, over HTTP and Envoy, the same two counted 374,637 for 374,633 (five more calls got no answer) and 611,645 for 622,652.

The check forgives every gate's last minute when any keeper crashes, since the record does not say where a gate reported. It compares totals, and leaves the hour of a call to the meter's own test.

## Copies are synced after all

At first a keeper synced only the files that it wrote itself, since a copy can be fetched again and a sync may make the log wait for the disk. [The fourth audit](../audits/audit-4.md) showed two faults in that.
A merged file of last uses replaced the keeper's own synced version, so a power cut in all regions could destroy every version. And while a damaged file was set aside, a bill could leave it out.
Every file is now synced. A keeper that has set a file aside also gives no bill until it has again copied what a majority of regions has. We have not measured what the extra syncs cost the log.

## Rare cases of bills and last uses

This adds to [the manual](../../docs/usage.md).

A gate that stops or is killed needs no write-off, if either of these shows that its process has ended:

- **A keeper of its region saw it die.** That needs a direct connection, with no proxy or address translation, that passes TCP's urgent data. If the gate was over 15 s behind, it must also start again under its name.
- **It starts again with its name and its `data` folder.** After a clean stop, any copy of the folder will do. After a crash, it must be the same folder, with no reboot between.

While no keeper takes its counts, a gate keeps 64 MiB of them and then a million more rows, each a tenant's hour. Beyond that it drops counts.
`tollgate_gate_usage_unreported_seconds` and the alert `TollgateUsageNotReported` show the wait. A keeper takes 128 MiB a day of late counts from one certificate, and the gate keeps the rest.

A key's last use is "unknown" if a use may be missing: the keeper may lack a file of last uses, or a gate has been silent for a minute. It lasts for good if, since the key was made, every copy of such a file was lost, or a gate has crashed or stopped with no keeper in reach.
Keepers pass new uses to each other at once, while under a million wait to be saved, and a keeper that starts fetches those that wait at the others. The one that takes them from a gate also writes them to `uses-taken.*` files, so they outlast a crash of every keeper. If a keeper crashes, running gates report that day's again.
A stopping keeper hands its unsaved uses to another, and leaves them in `pending-key-uses` and a copy. If it cannot write or read those, it says "unknown", though other keepers may not. To accept that loss, stop it and delete its `keys.*.damaged` files.

At each start a keeper checks its files and copies what it lacks, at 8 MB a second. Meanwhile it votes, but shows as `copying`, fails `/readyz` and cannot be promoted.
A dead region holds that up only if it alone has some file, until it returns or is written off. After a restore, an absent keeper keeps the others `copying` though they are ready. **Wait for `current` before you touch a disk.**

- **A clean stop loses nothing.** With no keeper in reach, a gate leaves its counts in its `data` folder. If it has none, or cannot write there, it leaves them in `$TMPDIR/tollgate-usage-UID` for its next start under that name. The systemd unit keeps that folder until a reboot. Under the chart, mount a volume that outlasts the pod at `/tmp`, with `gate.extraVolumes` and `gate.extraVolumeMounts`. If that fails too, it logs that they are lost.
