# Idle accounts, seats that come and go, and a small bucket's slack

**An idle account has no row, no cell and no message. A new gate is seated in half a second, and one that stops gives back its seat whole. A gate that takes over keeps a small bucket's pool, less four units.** All of it stands.

The figures from real processes are single runs of one keeper and three gates on three cores, with no load. Each tenant had one key, and a plan with a bucket and a month, and 120,000 tenants had each made one call.
Only the chosen options were built, so the reasons against the others are by argument.

## A million tenants

| | [Before](passing-snapshots.md#a-million-tenants), on a busier machine | Rows by use | Cells by use too |
|---|---|---|---|
| An empty gate is ready after | 13 to 20 s | 11.3 s | 9.2 to 9.8 s |
| KiB for each idle tenant at the bank or its backup | 2.7 | 1.1 | 0.74 |
| At another gate | 1.2 | 1.15 | 0.81 |

The cost is the difference in peak memory between a million tenants and 120,000. In the middle column 225,000 had called, spread over all the ids. In the last they were the first 120,000. With the same 225,000 it has 0.98 and 0.80, and the first of those includes the rows of the other 105,000.
A keeper, which is a backup too, takes 1.0 KiB. All but 0.7 s of a start is now the loading of the snapshot. A restart from disk took 7.4 s.

Three things made a row for every month: stocking a new gate, the round of reports, and a gate's stop. The first two now pass over accounts with no row.
In a book of up to 524,288 accounts every month is still stocked, so that the first calls after a restore do not all hop. Cells lie in the order of their ids up to 262,144, so a smaller book's calls need no index.

We did not make the row smaller. It has 768 bytes, of which the forecast is 232 and the loans 104. Its fields are grouped so that a backup fetches only its own, which we did not time.

## A gate that stops

It had a part of every window that was dealt while it was seated, and gave each back by name. That missed any account which its feed brought later: 19,991 of 20,000 could be spent in simulation, and 434 of 439 on real processes.

| Option | Why, or why not |
|---|---|
| Wait until the feed has passed the lease | The log's time can lag, so no wait is sure. Every month would still get a row. |
| Keep refunds of idle accounts in a small table | It is a second kind of row to back up, and misses the late accounts. |
| **Give back the seat** | The gate names the windows that it has opened, and the bank asks for those that only it has opened. Any later one opens with the seat's part in its pool. |

Our first version let a gate that had said goodbye answer a recall, and its part counted twice. One seed of 2,000 showed it.

## A gate that joins

A seat begins after every lease, which took 1.5 s, and stocking 120,000 months took 0.6 s after that. Now the other gates shorten their leases to 0.5 s and are renewed at once, and stocking goes on meanwhile.

| With 120,000 tenants | Before | Now |
|---|---|---|
| From having the policy to being ready | 2.15 to 2.3 s | 0.6 to 0.7 s |
| A restart after a kill; after a stop | 3.16; 2.95 s | 1.38; 1.38 s |

With 40M keys the copy alone [took 3 s or more](gate-copy.md#the-figures), so **the bar of 3 s is still missed at that size.** We did not run it again.

Stocking sooner first lost units, since a gate with no horizon yet could open no window for them. It now waits for that.

We first meant to have gates take the smaller part early, on the bank's word. One slow gate would then have cost the others their parts of every window that opened meanwhile. A shorter lease loses nothing, since the bank can give the rest back.
Asking for the seat while the copy is read would hide the last 0.6 s too, but that gate would have to answer notices with no book.

## A bank's death

These are the 429s beyond those of a run with no fault, in `lab/banksim` on `real`, of the plans of 25 and 100 a second. The larger plans lose none. A kill also gives 700 or 2,400 calls a 503, and a pause 8,000 or 17,000.

| The heir | Killed: 2 gates a region; 10 | Paused | More rows flushed with no fault |
|---|---|---|---|
| Takes every pool as empty | 20,200; 30,400 | 15,900; 20,800 | |
| And recalls no float while a seat is silent | 24,300; 35,900 | | |
| Takes a small pool as lacking four units, and every sale is flushed | 14,200; 10,400 | 9,600; 10,300 | 24%; 80% |
| **Likewise, flushed after two units unless the pool has been full since** | 14,200; 11,000 | 9,600; 10,700 | 12%; 32% |
| Loses nothing, which is unsafe | 10,200; 2,500 | | |

Receipts that wait for the backups rose by 3% and 9%. What is left on two gates is mostly the dead gate's own part, which stays out of use until its lease ends. We had guessed that recalls made things worse, and they help.

A keeper now waits 3 s for an heir's first word, where it waited 1 s, unless their link breaks. An heir that was 2.4 s late had been deposed, and the keeper made a worse bank.

**That does not end the train of takeovers at the full rate.** We played `bank-faults` once at 2M calls a second, with 500,000 keys, on one machine of 32 cores. Our own time limit ended it before its verdict, so **its bars are unmeasured,** and we have only the logs.
A gate took over within 0.4 s of the bank's kill, and of its pause. But in all four faults of a gate, the keeper then deposed the bank within 5 s, and gave the post back 4 to 6 s later.
We infer that the gate which was left could not keep up with 860,000 calls a second, and fell silent. Gates logged 27 lost leases. A region of three gates was not tried.

## Wrong answers that were mended with these

| What a caller saw | Cause | Now |
|---|---|---|
| **140 calls of 100 passed,** in simulation. | A bank woke after every lease had ended, and took a whole second for its pool. The keeper that had replaced it had renewed those leases. | A sale waits for the backups while they may lack a change of seats. |
| A shadow that was enforced and lowered allowed its old limit for 2 s. So did a deleted limit that was put back lower. | The book took it for any lowering. | A gate refuses its calls while more may be dealt than it allows. That is up to 3 s for a bucket or a window of a second, and no time for a long window that has the room. To give each gate its new part instead, hops and gifts would have to know of the edit too. |
| An allow spent a raise, and [named the version before it](../bugs/c20-limit-of-a-later-version.md). | Units could outrun the feed. | Those that were drawn soon after an edit wait for the entry of their draw. A call whose limit rose during its hop is decided again. |
| `limit_reached` came at 2,499 of 2,500. | A loan that crossed a window's start was rounded down by itself. | The receiver credits what its own share gains. The simulation had excused two units, and 6,500 seeds pass with none. A unit can still be lost if the receiver lends to the same region in that moment. |

Seeds 6480 and 5611 of [the simulation](bank-simulation.md#still-wrong) no longer reach their bugs, even at the commit that recorded them. We changed the code by their descriptions, and have no test of either.

## What a fault forfeits

One run of `spendable` on three busy cores met every bar of `crash-loop`, and missed one tenant of 135 in each of `power-cut` and `kill-all-gates`. Both had just sent a burst.

- A home had drawn twice what it seemed to lack, and its power cut took 1,978 of 20,000. A draw is now only what is lacking. The simulation lost 740 there and now keeps within 600, and admits as much of `real`. A second run met every bar of `power-cut`, `rolling` and `sigterm-shuffled`.
- Gates keep the top-ups of a burst that is over, and lost 37 of 1,000 where 32 are allowed. That is open. Smaller top-ups gained only 2 units in simulation, so it needs a recall once an account has gone quiet.

A window that begins while every node is dead is still dealt to the dead lines. To deal it anew, keepers would have to agree on the last horizon from before the outage, and give no proof until the log had that. We did not build it.

## Seeds that still fail

Of seeds 20,000 to 22,999 at f9153164, three fail, and none overspends. [All were traced later](last-bugs-of-banks.md). In 20250 a month with tickets strands 12 of 23 units while regions retire.
In 22183 a new subject cannot spend its whole bucket, and in 22240 a balance of credits pays a call 75 ms after `limit_reached`.
