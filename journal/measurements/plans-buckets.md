# A bucket and a monthly limit for every tenant

**`plans-buckets` misses its bars.** 27bbe1b8 makes 1.58 to 1.93 times the warm decisions of c367350c, where the bar is 1.8, but none of the timed runs counts.
From cold it loses 2 to 3% of the calls of its first 40 s. One change was written for that, and is not adopted, since no cluster has timed it.

## The runs

They were made alternately, at full size, on a quiet machine of 32 cores. Each lasted 40 s, and *warm* is the last 20. The first pair warmed the machine.
No run had a wrongful allow, a wrongful refusal or a `stale`. Every whole run's p99.9 was late.

| Build | Seed | Whole run: late | First time | Over the limit | A CPU-second | Warm: first time | Over the limit | A CPU-second | p99.9 | The floor's |
|---|---|---|---|---|---|---|---|---|---|---|
| c367350c | 820672837570 | 6.49% | 91.71% | 54.9% | 93,300 | 99.979% | 68.4% | 115,400 | 336 ms | 8.9 ms |
| 27bbe1b8 | 617156969327 | 1.12% | 98.43% | 57.9% | 167,400 | 99.986% | None was | 240,000 | 23.8 ms | 5.0 ms |
| c367350c | 188745132898 | 2.44% | 96.82% | 51.8% | 110,500 | 99.978% | 77.2% | 138,300 | 20.6 ms | 5.0 ms |
| 27bbe1b8 | 895331650105 | 2.72% | 96.66% | 57.1% | 155,900 | 99.984% | 62.4% | 219,100 | 31.5 ms | 4.5 ms |
| c367350c | 463886087066 | 2.95% | 95.88% | 39.5% | 101,800 | 99.981% | 71.9% | 123,200 | 25.5 ms | 6.5 ms |
| 27bbe1b8 | 574841739441 | 1.93% | 97.49% | 60.8% | 159,600 | 99.984% | 64.2% | 224,000 | 9.7 ms | 5.6 ms |
| c367350c | 519732476427 | 3.19% | 95.61% | 47.9% | 104,700 | 99.979% | 67.3% | 130,100 | 10.8 ms | 6.2 ms |
| 27bbe1b8 | 421150667168 | 1.51% | 97.90% | 51.8% | 170,500 | 99.984% | 65.0% | 250,800 | 10.8 ms | 4.1 ms |

## The cold start

We ran 27bbe1b8 twice on ten shared cores: with all 120,000 tenants at 400,000 calls a second, and with 30,000 at 500,000 under `perf`. Both runs were short of CPU,
and the second so badly that it broke the promise `local`: one gate's 429s took 50 ms or more. So they show which refusals there are, and not how many.

| Refusals a second, in the first of those | `quota_unavailable` | `overloaded` | `share_empty` |
|---|---|---|---|
| After 1 s | 59,600 | 46,900 | 37,700 |
| 5 s | 27,400 | 13,000 | 17,600 |
| 10 s | 65,800 | 0 | 5,400 |
| 15 s | 34,000 | 0 | 5,300 |
| 22 s | 0 | 0 | 3,100 |

No tenant has ever called when the run begins, so no gate has a [seat](../superseded/long-windows.md). We read the rest from the code:

1. Each tenant's calls wait for the broker until their gate has its seat. A waiting call takes a goroutine, and is decided twice.
2. Each first call puts a row in the log, and every other gate then asks for its seat. That is 120,000 rows or more, and 1.2M marks.
3. Each waiting call took a second goroutine, and its own turn at the spender's lock. Up to 16,384 could queue there, ahead of the broker's answer.
   The feed queued there too, while it held the lock under which buckets are traded.
4. Once an answer is 80 ms late, the gate refuses every call that lacks a seat.

In the first 3 s of the profile, waiting calls took 19.5% of the gates' CPU, spenders 15%, and moving the heap to huge pages 11%. From 9 to 15 s those were 5, 4 and 3%.

**Commit 1cb511fa, which the next reverts, is aimed at the third:** calls join a list, which one goroutine hands to the spender in one turn.
All four stand. Next we would spread the seats of gates that have had no call over a minute, since most are not needed sooner.

A month's start is not this case. Gates ask about 4 s ahead for the seats of every tenant that called in the last month, and no row goes in the log. We have not timed that with 120,000 tenants.

## Tenants over their limit

Every tenant uses under 80% of its rate, so a central bucket runs dry only when the lab aims a spike at a tenant whose key, rule or session it is changing.
Commit 5e453f98 plays those spikes in the simulator, for all tenants on the two smallest plans, with six seeds. **A run's figure rests on one to four tenants of 120,000,** in one to eight seconds, which are owed 34 to 222 calls in all.

| Of what the central bucket allowed | In the seconds that it ran dry, as the lab counts | With the second before and the one after |
|---|---|---|
| The benchmark's calls | 72%, and 53 to 80 by the seed | 67% |
| The same calls, all sent to one region | 77% | 68% |

So the two builds' figures are within chance of each other, and a run counts only if by luck it has no such tenant, as the second did.

We guessed that the lab was unfair to buckets, in counting only the dry second when the cluster might pass those calls a moment later. It does not: the wider span is worse. **The shortfall is the product's.**
Such a spike takes the whole bucket with no retry and no `waitMs`, and [a region has only its share at once](../../docs/limits.md#what-burst-passes). We have not fixed that, and the lab's rule is unchanged.

## The warm cost

From 9 to 15 s of the same profile, holders took 15% of the gates' CPU, charging 6%, and spenders 4%. Brokers took 7.5% of the keepers'.
So [letting routine marks wait](../superseded/trading-again.md#monthly-limits) could gain 5% at the very most, where the runs differ by 14%. We did not try it again. The warm tail was not studied.
