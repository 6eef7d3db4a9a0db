# Format 11: one stop, and each keeper converts its own disk

**Decision.** This release runs only in format 11. Clusters of formats 8 to 10 stop once, and every keeper runs `tollgate migrate`. Rolling upgrades go on from 11. It stands. [How quota comes across](carrying-quota.md) has a page of its own.

## The problem

The code asked for the format in 146 places. Quota is being replaced, and a rolling upgrade would have kept about 4,000 lines of the old one for another release,
since keepers of two releases must apply entries alike. A stop is cheaper, but only if it forfeits nothing.

## The options

| Option | What comes across | Why not |
|---|---|---|
| One keeper founds a new history, as from formats 4 to 7 | Windows of an hour or more. A new history is a new epoch, so short windows close, buckets empty and subjects are shut out. | Of the 46 amounts in `lab/saved/clusters/10.amounts.jsonl`, it keeps the 20 of long windows. |
| The same, with a history chosen to keep the epoch | Everything | The operator must pick the keeper that stopped last, and start again after a wrong guess. A gate can no longer tell that its files rest on a lost entry. |
| Raise the format in the log, with the new program | Everything | Keepers stop at different entries, and the new program would apply the rest differently. |
| **Each keeper converts its state and empties its log** | All 46 | Chosen. |

The last needs no agreement of its own. The conversion is a function of the rows, so keepers that stopped at one entry still have one state. One that stopped earlier
finds no entries to fetch, and copies a snapshot. After a stop every voter must be heard, so the best state wins, as after a power cut. The new state shares Pebble's files with the old one, and no key is read.
With 40M made-up keys, in 850 MB, one run of `migrate` took 0.1 s, and one of `restore` 17 s against 15 s in 0.3.0.

Three things had to be added:

- The emptied log keeps Raft's hard state. Without it every disk counts as lost, and the cluster waits for a vouch, which closes every window.
- An unmigrated keeper is of the same history, so its entries would be applied. Each lane between keepers now begins with the sender's format.
- A gate that ran through the stop would have resumed its feed. The entry that begins a chapter now names the format.

**A keeper that was killed is refused** if it had committed entries that its state lacks, since only its own release can apply them. It must be started with that release, and stopped cleanly.
Before, the saved clusters `8-keepers-first` and `9-keepers-first` opened directly.

**What stayed in running nodes.** The log names usage files by their sums, and a keeper may lack any of them, so no keeper can rewrite them and still agree with the others.
So the reader of shards that were written twice stays, at seven lines. So do the readers of counts that formats 6 and 7 left on disks: whether such a count is new can only be asked of the running log.

## Where format 10 keeps each amount

This is for `ledger.go` and `gate.go` in `internal/keeper/migrate`. The messages are those of `quota.proto`, `long.proto` and `subject.proto` as of 526698ad.
A reader of 40 lines, written from the table below with none of the quota packages, gave the recorded amounts of the clusters `10` and `10-keepers-first`. It read the subjects of two regions of `10`.

**Names.** Table `G` has a row for each account: `tenant 0 name 0 kind per`, where `kind` is eight bytes, big-endian. It is a window's seconds, 2,678,400 for a calendar month, or 2³² plus the seconds of a bucket's rate.
The value is the account's id in eight bytes, and for a deleted limit eight more. A tenant has its own account for each limit of its plan. The terms are in tables `l` and `L`.

**The ledger** is table `g`. Each value is a `LedgerRow`, so keys can be ignored. Of a share whose `epoch` is not that of the `LedgerHead`, only `spent` counts. Times are Unix milliseconds, and a window is named by its end.

| Amount | Where | How to read it |
|---|---|---|
| A window of an hour or more, or a month | `ShareRow`, one for each region and window | Spent is the sum of `max(used, spent) + lost`. No row means nothing. A shadow's can exceed its limit. `grant` is what a reopening added. |
| The same, if a `RegionRow` still lists `spenders` | Also those gates' files `hand-over` | The keepers stopped first, and `spent` lags: it had 80 of 90. A region has spent `used + lost`, and each `Mark.spent` of its listed spenders. Without their files it is unknown. |
| A shorter window | `Deposit.messages`, in rows that are not `given` | Sum the field `spent` of the messages with that end. What is left is the sum of `units`, and the reserve, which is only derived. The limit less what is spent is safe only if every gate left a deposit: the latest `RosterRow` must have no gates and none `missing`, and must have had none crash in the window. |
| A bucket | The same messages | Its level is the sum of `units`, as of about the messages' end. Divide by 1,000 times the rate's seconds. `spent` is what a shadow owes. |
| Either, if the keepers stopped first | Each gate's file `deposits` | Its `HandOvers.deposits` are `Deposit`s. One whose `serial` a `DepositorRow` has is in the log already. |
| A subject's window or bucket | Only in each gate's file `subjects` | See below. |
| Homes and weights | A declared home is in the tenant's or plan's row. `RegionSettings` has regions' weights and states. | `RegionSettings` and `LedgerHead.regions`, which numbers the regions, are nowhere else. A learnt home is `StandingRow.bursts`, or `LongTermsRow.usual`. |
| Closed windows | `EpochRow.closed` and `reopened_after`; table `e`, after an earlier migration | A window that overlaps such a span allows nothing, unless it was reopened. |

A bucket that fills within ten seconds leaves no message, and nor does a window of a second.

**A run of messages** is varints. It begins with a time in seconds. Each message is a head, an account, its end less that time (signed), and a field for each bit of the head above the lowest three, which are its kind.
Kind 5 is a hand-over. From zero, field 1 is `spent` and field 8 is `units`. Fields 22 and 26 count bytes that follow the fields. Skip account zero, and the accounts of limits with `per`, whose units mean nothing.

**`hand-over` and `deposits`** are each a `HandOvers`, and then four bytes of checksum.

**`subjects`** is gzip, of `SubjectParcel`s that each follow their length. Times are microseconds. In a `SubjectRows`, `debts[i]` is what `subjects[i]` has used as of `at`: units of the window that includes `at`,
or for a bucket, units times the rate's seconds times 10⁶, which fall by `refill` each microsecond. Gates that stop together may each have a shard's rows, so take the largest and not the sum.
A shard is whole only if the `known` spans of the region's files cover the window. Rows with `doubter` or `doubt_from` add to the others. A subject is:

| `per` | The number |
|---|---|
| `key` | The two halves of the key's id, or of a JWT's principal id, little-endian, XORed |
| `ip` | `0xff<<56` and an IPv4 address, or the first 64 bits of an IPv6 one |
| `attr:NAME` | The first eight bytes of the value's SHA-256, little-endian |

The rows name accounts by id, so either the ids must last, or a gate must be told the old ones. Keepers' conversions may not depend on gates' files.
