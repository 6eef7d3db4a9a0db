# Upgrades

**Decision, which stands:** the log holds one number, the cluster's format. A keeper keeps out of the log any field that was not on that format's
list when it was released. `tollgate upgrade finish` raises the number once every node knows the next one, and rows are migrated in that entry.
Builds from before the first release come across in one stop, by converting one keeper's disk. Formats 8 to 10 [now take a stop too](format-11.md). [The guide](../../docs/upgrades.md) has the steps.

## The problem

Going from format 4 to 5 took a backup, a global outage and a restore, after which daily limits refused every call until midnight. A node that met an
unknown field did stop rather than skip it, but only the operator's care kept such a field out of the log.

## Keeping new things out of the log

| Option | |
|---|---|
| Each feature asks for the format | It is the usual way. One forgotten check stops every older keeper at once, and only a test of that very feature in a mixed cluster finds it. |
| Mark new fields in the protobuf files | The check is then generic, and the mark can still be forgotten. |
| **List the fields that each released format had** | A new field is held back with no work, and a test refuses a change to a released list. It cannot see a new meaning for an old field, such as a new function in rules, so those still ask. |

Raising the format by itself, as soon as every node has it, was rejected because it ends going back at the moment when the last node is upgraded.

A migration runs inside the entry, so all keepers hold the same rows at the same index, and a snapshot means one thing. The price is that it must be
short. Nothing yet spreads a migration over many entries.

## Builds before the first release

We first meant every keeper to convert its own disk as it started. But keepers stop at different indexes, and would then apply the old release's last entries
with the new code, which treats some of them differently: it has new caps, and ignores format 4's moves of quota. So one disk founds a new history, as a backup
does. `--follow` makes each other keeper check that it has no later change.

Format 4's log knows what each keeper held, and what it had spent only as of its last report. Counting the reports could overspend, so all that is out of
the reserve counts as spent. These are the units counted, for five daily limits made by `85b82f1`:

| Limit | Really spent | A backup after the gates stopped | A disk after all keepers stopped together | A disk after each had first restarted |
|---|---|---|---|---|
| 100,000 | 1,500 | 7,140 | 5,284 | 7,212 |
| 1,000 | 300 | 364 | 338 | 356 |
| 100 | 40 | 100 | 40, and 100 on another keeper's | 44 |
| 50 | 50 | 50 | 50 | 50 |
| 1,000 | 0 | 70 | 42 | 56 |

The last column is from the whole procedure on five regions: each tenant then called until it was refused.
Converting a disk with 2M keys, 250,000 sessions and 15,000 rules took 1.1 s, on a busy machine.

We had expected a clean stop to make the count exact. It does not, because a keeper exits once its own report is in the log, and before most of the
others' are. Hence the restart in the guide. What remains is the floor that each keeper is dealt without asking.

## The test

`faults/upgrade.yaml` rolls five keepers and ten gates to [an invented release](../../lab/next/next.go), three keepers and five gates back, and forward again.
Then it raises the format and uses the new kind of change. On a machine that was busy with other work, at 2,000 calls a second:

- All eight promises held, over 248,133 decisions.
- None of 124,000 calls through the Go client failed. Their tenant had limits for a second, a minute and a day.
- **It misses the two bars that it shares with `rolling-restart.yaml`,** for the reason in [quota-joining](../superseded/quota-joining.md): a gate that starts answers `stale` for
  2.9 s, and the bars excuse 2. `stale_up` was 806 against 0, and `first_time_up` 99.70% against 99.9.

Its first bar for "no call fails" was `late = 0`, which measured 1.04%. Of those 2,613 calls, 2,606 were `stale` answers to the generator's probes of
gates that were starting: 21 runs of 3 s or so, at 42 a second. The other 7 were in flight when a gate closed, and the generator never sends a call twice.
So that bar could not be met by any cluster, and calls through the real client replaced it. The same run had 66 `share_empty` answers in 251,689 calls, more of them around gates' restarts.

`faults/upgrade-mix.yaml` moves nodes between the two releases at random for three minutes, among kills, cuts, emptied disks and old disks. Every promise held over 359,122 decisions.
