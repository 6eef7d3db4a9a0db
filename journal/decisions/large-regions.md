# A large region's bank does less, and sheds its least useful work

**Decision.** One bank still serves each region, under one lock. In a large region it is sent fewer records, it lets the log's feed go ahead of hops, it drops its least useful trades when it is behind, and it moves off a slow machine. It stands.
It ends the collapse that 38 gates caused, and it does **not** meet the goal: on shared virtual machines the lock is still 90% held. [The runs](../measurements/banks-on-separate-machines.md) are on another page.

## The problem

On 38 gates at 100,000 calls a second each, 561097c4 refused 95% of the region's calls from its third second on, and never recovered.
Every reader of a lane queued for the node's lock, and so did the feed. The bank fell behind the log, its time stopped at its horizon, and the gates' leases lapsed. With no floats every call hopped, which kept the bank behind.

Beneath that is a plain lack of time. A bucket of 75 cannot be divided among 20 gates or more, so each call on the smallest plan hops. That is 130,000 to 180,000 calls a second in **every** region of `real`, at any rate from 4M to 10M a second, since a higher rate moves tenants to larger plans.
On the machines that we had, a hop cost the bank 2.9 µs with its share of reports, and an ask up to 4.5 µs. So the small tenants set a bank's load, and the number of gates hardly does.

## Fewer records

These are thousands a second at the bank of 40 gates, at 10M calls a second, by `go run ./lab/banksim -gates 40 -others 10 -below 1000 -by-rate lab/scenarios/scale/real-ten-million.yaml`. Each row adds to the one above.

| Change | Hops | Lows | Top-ups | Reports | Notices and refunds | First try, % |
|---|---|---|---|---|---|---|
| None | 261 | 410 | 141 | 242 | 91 | 99.806 |
| No low beside a hop that can get no top-up, and months reported every 10 s | 262 | 158 | 142 | 129 | 94 | 99.802 |
| Gates that have a few units each do not say that they are low | 255 | 63 | 27 | 187 | 20 | 99.803 |
| The region claims room for its gates | 240 | 61 | 26 | 197 | 22 | 99.800 |

The first try is of the tenants under 1,000 calls a second, who make under half of the calls. On two gates, all the changes on this page together moved the first try of `real` and `plans` by 0.005 points or less in the simulation. They have not been timed by themselves on two real gates.

| Later change | What it gained |
|---|---|
| A month that the purse has plenty of is left out of a hop, and is paid when the receipt comes | The bank touches one row in place of two. It was not timed by itself. |
| A bucket with no float is reviewed every 2 s, and only within five clumps of empty | 56% fewer reviews at hops and 15% fewer asks, for 0.006 points |
| Months' reports are paced to 20,000 a second in a region | A fixed delay had sent them in waves, which took all reports to 250,000 a second. |
| From 16 gates on, buckets are reported every 3 s | 94,000 reports a second in the simulation, in place of about 160,000 |
| A claim for gates is repeated after 1.4 s, and not 30 | Busy banks had dropped the first. Hops on the second smallest plan fell from 38% of all to 11%. |
| A large region recalls no float that most gates are low on, and only half of a busy one | A busy tenant's calls all hopped after a recall, and some seconds lost 200,000 calls. It was not timed by itself. |

## When the bank is behind

| Change | Why |
|---|---|
| The feed, mail and ticks go ahead of waiting hops | With 2 ms of hops before each update, the feed could take about a third of its 370 updates a second. |
| A slice of work takes from every queue, and busy accounts' asks first | A beat had time for one slice, which always went to floats. Hardly an ask was answered for 20 s. |
| At most eight large flushes are on their way | Backups fell 300 ms behind, so every sale had to send its row, and they fell further behind. |
| Lanes share the bank by bytes | They took turns by the message. The backup sends the most, so its answers came about 400 ms late, and every notice waited. |
| 4,096 hops may wait at the bank, and not 8,192 | They had waited so long that two thirds of those answered had been given up, and undoing those took a tenth of the bank. |
| A bank whose queue has not emptied for 30 ms neither sends nor answers *hunches* | Those are asks that only foresee a clump. In the simulation, going without them halves the trades, and doubles the small tenants' refusals. |

## A slow machine

Each gate tells the bank for how much of the last 4 s it was stalled. It counts timers that are 12 ms late while the process is not busy, and a quarter of the processor time that its host withholds.
A bank hands over to a backup whose figure is 6 points lower, and half its own at most. A backup that another gate outdoes so is replaced too. An heir starts with no forecasts, so a tenure lasts at least 5 s.

In a run without the host's figure, one bank had 59% of its time withheld and lost nine hops in ten. In the next, with it, four banks had moved before the traffic began. Banks then had 0.1 to 0.25 cores withheld, and other gates 0.85.

## What failed, and wrong guesses

- **We expected the hops to be what a large region costs.** The bank got twice as many lows and reports as hops.
- **Keeping small buckets in the pool for good,** on five gates, took a call from 5.2 to 8.5 µs and p99 from 14 to 75 ms. Doing that only for 3 s after the bank had been behind was no better, since the hops kept it behind. It may have helped the cold start. [The patch](../tried/small-buckets-in-the-pool.patch) has it.
- **Giving each gate one call of a small bucket** saved a third of the hops on 20 gates, and cost 400,000 notices and refunds a second.
- **Reviewing a bucket at the hop itself,** in place of at its low, changed which fractions of a call a slow bucket left in each region, and it then never said `limit_reached`. The hop now carries a flag, and the order is as it was. That those fractions can add up to a call is not mended.
- **Running waiting hops before each slice** starved trades on two gates too.
- **Any late timer was first taken for a stall.** A bank that a cold start had flooded then handed over in its first second.
- **Wanting a backup four times as steady** kept a bank that stalled for a fifth of the time, since every host withheld a little.
- **We blamed the network** for the backups' lag. A machine could send 450 MB a second, and the bank sent 35.
- **Relieving the bank of its own calls** was not tried, since they use other cores and not its lock.

## What stands in the way

The lock. At 10M calls a second the busiest bank answers 190,000 to 270,000 hops a second, with its lock held for 92% of the time. Its profile is flat.
A cold start adds about two seconds of trades to each bank, so it cannot pass 99% in its first ten. Dividing a region's accounts among several banks, or several locks, would lift that. It would change posts, lines, backups and hand-overs, and we have not begun it.
