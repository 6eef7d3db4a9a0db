# One bank in each region

**Banks are the one design of quota.** A region's share of every limit is kept by one process, its bank, and gates hold only floats and top-ups. It stands. The rules are in [the package's comment](../../internal/bank/doc.go).

We had set two conditions, and **banks met only the first.** On `real` with eight gates in a region they had to be better, and they take two thirds of the CPU and admit 99.9% against 98%.
On `plans` they had to cost at most a tenth more with no worse tail, and when we chose they cost a fifth more, and had a longer tail. [Why we chose them all the same](#the-decision) is below.
The last commit with the holders, the brokers and the counters of subjects is 20c57b06, which runs either design: `TOLLGATE_QUOTA=bank` chooses banks.

[The book](book.md), [the tuning](bank-tuning.md), [keeping up](banks-under-load.md), [late seals and faults](banks-in-trouble.md), [the simulation](bank-simulation.md) and [what operators see](operating-banks.md) have pages of their own.

## The problem

[On a real price list](../measurements/where-the-time-goes.md) the earlier design refuses a fifth to a third of good calls for ten seconds, and a decision costs 2.3 times what it does on `plans`. With 38 gates in a region it collapses.
Every gate holds units, so any gate may wait for any other, and each kind of crash and edit needs a mechanism of its own. There are three such designs, in 32,000 lines.

## The comparison

Banks lost the first one.
Both designs ran from e352ed93, in turn, three times each, on one machine of 32 cores that ran nothing else. Each run had 4M keys, 300,000 sessions, every tenant and 2M calls a second, with `--duration 36s --warm-up 20s --share-cores`.
"8 gates" is `real` with `--gates 8 --large 1`. Each cell has the three runs in order. The host took cores away during the first pair, for 847 and 473 CPU-seconds against 17 to 141 later, so weigh the second and third.

| | Thousands a CPU-second, warm | First try in the first 10 s, % | First try, warm, % | Over the limit, % | Of those, months | p99.9, warm, ms | The floor's, ms | Calls that waited, % |
|---|---|---|---|---|---|---|---|---|
| `plans`, holders | 184, 259, 250 | | 99.16, 99.93, 99.93 | 95.5, 96.5, 96.6 | | late, 7.1, 9.9 | 77, 4.0, 3.8 | 0.35, 0.30, 0.30 |
| `plans`, banks | 179, 186, 196 | | 96.61, 99.93, 99.92 | 92.8, 94.3, 94.1 | | late, 38, 39 | 20, 4.7, 4.9 | 1.2, 1.2, 1.2 |
| `real`, holders | 83, 108, 107 | 32, 69, 60 | 77.6, 99.53, 99.51 | 88.7, 96.6, 96.6 | 87, 99, 99 | late, 24, 241 | 61, 9.0, 10 | 1.0, 0.6, 0.6 |
| `real`, banks | 137, 121, 122 | 37, 47, 45 | 96.6, 88.3, 89.4 | 96.4, 92.2, 88.4 | 74, 73, 73 | late, late, late | 7.0, 6.1, 6.5 | 1.2, 4.4, 3.2 |
| 8 gates, holders | 83, 95, 93 | 59, 51, 58 | 84.4, 97.7, 98.1 | 88.9, 92.3, 93.1 | 95, 97, 98 | late, 118, late | 40, 25, 13 | 0.8, 0.5, 0.5 |
| 8 gates, banks | 131, 134, 115 | 54, 54, 52 | 84.1, 90.3, 81.4 | 80.3, 80.3, 78.9 | 77, 77, 76 | late, late, late | 6.1, 7.0, 8.8 | 14.6, 11.3, 17.9 |

"Late" means that over 0.1% of calls got no decision in time. "Over the limit" is how much of its limit a tenant that asks for more could spend.

- **No run overspent.** Holders broke *local* twice, both in the first run. Banks broke it in two runs with 8 gates, and broke *same answer* in all three of `plans`, on 3, 3 and 2 calls of 63M. Those calls are not traced.
- **Banks spare the log, and load the network.** They wrote 25 rows a second on `plans` and 400 to 530 on `real`, against 460 and 4,700 to 6,700. Between regions they sent 3.6 and 6 to 8 MiB a second, against 0.7 to 1.6.
- **Banks are late while cores are free.** On `real`, 10 of the 32 were idle. At a fifth of the size, in single runs on a busy machine, banks admitted 99.86% at 104,000 a CPU-second, and holders 98.7% at 79,000.

### On a second machine, banks kept up

These are single runs of e0014504 on another machine of 32 cores, with the same flags, 600,000 keys and 50,000 sessions. Banks on `real` were being profiled.

| | Thousands a CPU-second, warm | First try in the first 10 s, % | First try, warm, % | Over the limit: buckets, months, % | p99.9, warm, ms | The floor's, ms |
|---|---|---|---|---|---|---|
| `real`, holders | 128 | 76.8 | 99.61 | 96.5, 99.7 | 18 | 6.5 |
| `real`, banks | 205 | 91.3 | 99.94 | 97.2, 98.5 | 10 | 6.2 |
| `plans`, banks | 269 | | 99.91 | | 19 | 5.6 |

The machine, the data and the commit all differ from the first table's, and we have not found which matters. With banks, `plans` started badly: it admitted 90.3% of the whole run, and its last gate took 11 s to refuse under 1%.
It broke *same answer* on 6 calls of 65M. The three that the report shows were told `limit_reached` with at most 24 of 25 units spent, all within one second.

One lock serves a bank's trades, its backups and its hops. In the profile of `real`, work under those locks took 2.95 of 10.4 cores: **about 0.4 in each of five processes**, which we take for the banks, and 0.06 to 0.14 in the others.
The five are alike, though one region has four times the calls of another, so this cost does not follow a region's calls. Of the time under the lock, 19% codes rows for backups, and 18% writes to sockets.
We infer that a slower machine saturates the lock. That has not been profiled. In simulation the banks exchange 122,000 asks, 96,000 gifts and 80,000 notices a second.

### After the work on load

These are single runs on the first machine, with every tenant and 2M calls a second. The first five had 1M keys and were profiled, and the last two had 500,000 keys and 20,000 rules, and are warm from 12 s.

| | Commit | Thousands a CPU-second, warm | First try, warm, % | Over the limit, % | p99.9, warm, ms | The floor's, ms | CPU-seconds that the host took |
|---|---|---|---|---|---|---|---|
| `plans`, holders | 20c57b06 | 242 | 99.92 | 96.8 | 10 | 4.9 | 31 |
| `plans`, banks | 20c57b06 | 205 | 99.89 | 95.8 | 29 | 6.2 | 104 |
| `real`, banks | 20c57b06 | 194 | 99.94 | 98.8 | 13 | 5.5 | 19 |
| 8 gates, holders | 20c57b06 | 91 | 85.3 | 90.0 | late | 62 | 237 |
| 8 gates, banks | 20c57b06 | 55 | 48.1 | 66.6 | late | 11 | 3 |
| `plans`, banks | a5624512 | 206 | 99.90 | 96.1 | 24 | 4.7 | 7 |
| 8 gates, banks | a5624512 | 143 | 99.92 | 98.9 | 28 | 6.6 | 3 |

So banks still collapsed at 20c57b06, and [what ended that](banks-under-load.md) came after the holders had been deleted from the branch. The deciding rows are therefore **not of one commit, nor of the same data.**

## The decision

By the conditions as written, the holders should have stayed. We went against that, for these reasons:

- Holders never made a run of `real` count, which takes 99.8% first time. Their best was 99.6% on two gates, and 98.1% on eight. We know of no change that mends that, since its cause is that any gate may wait for any other.
- On `real`, banks decide 1.5 to 1.8 times as many calls a CPU-second. On `plans` holders decide 1.2 times as many. Price lists that people use have buckets and months.
- Banks' extra cost on `plans` seems to be mostly messages, and not its rules. System calls take 24% of all CPU with banks, and 19% with holders.
- They are 13,200 lines against 32,000.

[Three runs in turn with 0.3.0](../measurements/banks-at-the-full-rate.md) came later, with no profiler and with `routine.go`. In those `plans` cost the same CPU as it had, so that half of the second condition is met. Its p99.9 was twice as long, so the other half is not.
A user with only windows of a second, on two gates a region, pays for the choice with that tail.

## What was chosen, and why

The first plan kept each account's weights in the log, made a bucket of 32 lots, and had the bank deal every window ahead and settle it each second. It was checked in a model, and prototyped for windows alone.
Each row below is where the product differs from it. Only the chosen option was built, so the reasons are by argument, unless they have a figure.

| Question | Chosen | Not chosen |
|---|---|---|
| How a share follows its calls | A region lends a fraction of its own base to another, bank to bank. That takes one round trip, and no row. A borrower can only repay the owner, so when a region dies both sides of each loan end at one sealed time. | Weights in the log. They take two entries and about 3 s, and every gate applies each. Or loans that can be lent on: the owner could then not take its share back from a dead borrower. |
| A bucket | The sum of smaller buckets. Each holder has some flow and some room, and fills by itself. The two are lent apart, since a region away from home needs room for a clump and hardly any flow. | Lots, which must be dealt and renewed 32 times in each fill, and spent oldest first |
| What a gate has | An equal part of a float, by formula or by the bank's last notice, for as long as one lease for all accounts is renewed. An account within its float needs no answer from the bank. | A deal and a settlement for each second. Or credit, which the bank pays off as it is reported: a seat that changes hands then comes with a debt on every account, and never heals by itself. |
| A gate that joins or dies | The number of seats changes at a time after every lease. No row is touched. | Weights for seats, which needs a list of exceptions for the accounts that are low |
| The month | The same float, of 0.05% of the limit. A gate that joins in the middle is sold a little of each month before it is ready, by ordinary top-ups. | An allowance by formula, with counts of open and lost deals, and an entry that draws for all accounts when those fill |
| A float after an edit | It is void from the edit's time, and the next hop brings another. No edit waits for a gate, or visits a row. | Fitting every float to the new terms before any lease is renewed |
| Backups of a second's spending | None. The backups that are gates know until when the bank may sell, and an heir takes those pools as empty until then. | Rows for every sale, so that each hop waits for two more machines. See what this costs, below. |
| The keeper | It backs everything, and is the bank if it is the last. So a region has one line. | A second line for long windows |
| A call that lacks one limit's units | It brings the others' from the purse, so a hop for a bucket does not wait for the month's backups. | Paying wholly at the bank |
| Subjects | A charge waits for the backups only beyond a slack of a 64th to a quarter of the limit. After a crash every subject owes one slack. | Waiting for each, which is six messages a turn. Or none, which shuts subjects out. A slack of an eighth for all would let eight crashes take a day. |
| A silent gate's units | They are its own for 30 s, and then written off. If it returns later it drops them. | Proofs of death, and absentees |

## Wrong guesses

- **We tuned the trades in virtual time, where they cost nothing.** The simulation admits 99.84% of `real` in the first 10 s and 99.9% after. Real processes at the same rate admit 37 to 91% at first, and then 88 to 99.94%.
- **We expected the arithmetic to be the cost.** In a profile of `real` at a fifth of its size, paying from the purse took 1% of all CPU, and the lanes of banks 18%, about half of it in the kernel.
- **Flushing as soon as anything waited** sent 11,100 messages a second inside regions, in simulation. Letting all but a call's own receipt wait for the beat of 20 ms sent 6,000, and admitted as many calls. That includes not backing up a float that is only lowered.
- **We thought that few hops would do.** With 100 to 400 calls in a turn, 0.7% of calls is nearly every turn, and each such turn wakes two processes.
- **Reports cannot show that gates hold nothing.** A dead gate's units look like a live one's, so a region recalled a part again and again, and callers were never told `limit_reached`.
- **A file for the bank alone was not enough.** With nodes stopped in a random order, a tenant could spend as little as 25% of a lowered limit. A gate that finds no bank, and a backup that has asked to take over, now leave files too, and the worst was 99.9%.

## What is left

- `plans` has a longer tail than it had, and neither benchmark has a p99.9 under 5 ms.
- [A bank can still be swamped](banks-under-load.md#swamped-banks), by a cold start of `plans` or by limits for each subject.
- One lock serves all of a region's hops. That is enough for eight gates, and has not been tried on 38.
- A row takes 728 bytes at the bank and at each backup, and stocking a new gate makes one for every month, used or not.
- [A bank's death](banks-in-trouble.md#a-banks-death) fails over twice as many calls as it should.
- Twenty calls a minute, spread evenly, pass 95.5% of what a central counter would, where holders passed 96.9%.
- [A stolen gate key](stolen-banks.md) can do more than it could.
