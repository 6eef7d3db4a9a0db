# Held calls

**This stands only in part.** Holding a call stands, and [a call's way](a-calls-way.md) says how it is done now. What this page says of holders, brokers and their figures is of the second design of quota, whose code is last at e73d2632.

**Stands.** A call that would be refused is held if its limit has `waitMs`, or if it lacks only the earlier window at an edge.
It is charged nothing meanwhile, and each try decides it from the start. Holders and brokers are told how many calls are held, and fetch for those with no forecast.

## The problem

A newcomer's region has a fifth of its limit, so most of a first burst got 429, and customers' libraries do not retry one. The units were one round trip away.
A job that starts on the minute was refused too, since a call near an edge is [charged to both windows](../bugs/q18-charged-twice.md), and the last run had spent the earlier one.

## Holding

- **A hold is an outcome of a charge,** like the wait for a neighbour. Nothing is counted as refused, so nothing has to be taken back. The call is put in the meter once, when it is first held.
- **Each account has a line.** Its first call looks for units every 5 ms, and each call that leaves wakes two more. If every call looked, 7,000 held calls would be 1.4 million decisions a second.
  We did not have the table wake the line: units reach a balance in eight ways, and a revocation or a lapsed lease reaches it in none.
- **The bound is that of all waiting calls,** under which a tenant gets a place only while it has fewer than are free.
- **The wait counts from the call's arrival.** After a wait of 2 s for a version, a further second would have met the proxies' timeout of 3 s.

## Fetching

These figures are from `TestWithAWaitANewcomersFirstBurstPassesWhole -held-whole`, with a wait of 800 ms, and 2 or 12 gates a region.
Each newcomer sends 30 to 100% of its limit, and three in ten send all of it. They are percentages of calls allowed, and each row adds one change.

| Windows of under an hour | To one region | To two | To five |
|---|---|---|---|
| Ask every region at once, for twice the lack in all | 100 | 99.954 | 99.824 |
| (Instead: ask a region that also holds calls every 50 ms, not 250) | 100 | 99.993 | 99.965 |
| **A region goes on filling a request for 400 ms, as it finds units to spare** | 100 | 99.986 | 99.998 |
| (Instead: ask for 1.25 times the lack) | 100 | 99.946 | 99.978 |

Asking more often would cost five times the messages for a tenant that is over its limit everywhere. In one region the longest wait was 470 ms.

A bucket loses most of the units in a message that is still on its way when their second ends. With bursts of up to 90% in one region, 98.2% passed.
A giver now keeps units that would arrive late, and every bucket that holds three seconds' refill then passed all. One that holds two still loses about a tenth of such calls, when a burst comes late in a second:
other regions have no room to carry their parts over, and the refill after next is too far off.

| Windows of an hour or more | To one region | To two | To five |
|---|---|---|---|
| Count a held call as a refused one | 99.997 | 86.1 | 88.5 |
| Ask for just the lack, every 50 ms, in requests that the log fills only once | 99.82 | 99.83 | 99.98 |
| Givers ignore what others seem to have, and the simulator's calls go oldest first | 99.989 | 99.981 | 99.912 |
| (Instead: a region that the log shows to be alone asks for twice the lack) | 100 | 99.901 | 99.917 |

The first row fails because the first region to ask is given everything, and there is no time for a second transfer.

**Our wrong guess was the simulator's log.** On real processes a change from a far region is acknowledged in up to 400 ms, where the simulator took 270. A request and then a gift would use the whole wait.
So the asker's keeper now sends the request straight to the other brokers, whose gifts travel through the log beside it. The test now has the slower log, and a real gate's lines.

| With the slower log, and requests sent ahead | To one region | To two | To five |
|---|---|---|---|
| Just the lack | 99.992 | 99.985 | 99.981 |
| **A quarter more, once the log shows that no other region is short** | 99.998 | 99.993 | 99.978 |
| (Instead: a quarter more after 100 ms with no word from another) | 100 | 99.731 | 99.933 |
| (The same, with twice the lack) | 100 | 99.160 | 99.931 |

So a burst of the whole limit over several regions can still lose its last few calls. With at most 90%, each kind of limit passed 99.99%.

On real processes that were short of CPU, hours and days still got only 87 and 93%. Thousands of calls kept the broker's answer past its 80 ms, and all then got 503.
A call that is already waiting now stays held through that. The stream also shed part of a burst of thousands as a flood, until shedding was made to wait 150 ms.

After both, we played 320 newcomers' bursts of up to the whole limit on real processes: eight kinds of limit from a second to a day, to one region and to all five.
Every call passed, in one run with 2 gates a region and one with 12. An earlier run had lost 10 calls of one burst to all regions, on a window of ten minutes.

## The edge

To hold every call near an edge would delay 5% of all calls on limits by the second. So only a call that would be refused is held, and only if the later window may pay for it.
That is still too many, because a tenant that is always over its limit always lacks the earlier window. It gains nothing by the wait, since its other calls take the units.
So a gate does not hold the calls of a tenant that it has refused in the last half second of a window, within the past 10 s.

These are simulated, with two gates a region. Each cell has the percentage allowed of what a central counter allows, and then the percentage of calls that took over 5 ms. The bar for that is 0.1.

| | Hold none | Hold all that lack the earlier window | **But not tenants that keep running out** |
|---|---|---|---|
| `plans`, without its 150 largest tenants | 99.899; 0 | 99.931; 0.016 | 99.916; 0.009 |
| 150% of 25 a second | 99.19; 0 | 99.58; 4.1 | 99.27; 0.017 |
| 150% of 100 a second | 99.98; 0 | 99.96; 4.5 | 99.98; 0 |
| 150% of 1,000 a second | 100; 0 | 100; 4.5 | 100; 0 |

On real processes, `plans` at a hundredth of its size held 201 of 820,258 calls at an edge, and allowed 200 of those. That is 0.025%, or a quarter of what p99.9 allows.
Jobs with a declared home that start on the second, or on every tenth, got 100%.

## Refusals with room

`share_empty` alone would keep an alert firing, since a tenant that is over a limit by the second mostly gets that. A gate leaves out a refusal if it knows the window to be too full, or if the tenant's steady calls alone take that gate's part.
In the simulated `plans`, gates counted 419 refusals where a central counter allowed 341 more calls. On real processes they counted 1,129 of 1,144 `share_empty`. Of tenants at 150% of their limits, they wrongly counted 4% of `share_empty` at 1,000 a second, 5% at 100, and 38% at 25.
An exact count would need every gate's spending of every second in one place.

## Calls at a window's edge

This was true of 0.2.0.

Within 25 ms of a window's edge (`clock_tolerance`), a gate cannot know which side it is on, so it charges
both windows. That takes up to 5% of a limit by the second, and 0.1% of one by the minute. If only the old window
has nothing left, the gate holds the call until the edge has passed, which is 50 ms at most. So a job may start on the minute.
It does not hold the calls of a tenant that keeps using up its windows: one that it refused in the last half second of a window, within the past 10 s.

## What a wait lets through

This was true of 0.2.0.

With a wait of 800 ms, a tenant can send a whole window's limit at once in one region, or 90% of it spread over several, even as a new tenant's first burst. Of a bucket, 90% of its burst passes in one region. If that is under three seconds' refill, [a little less passes as a second ends](../bugs/wait-passes-half.md). Spread over several, such a burst can lose about 1% of its calls.

## How exact the count of refusals is

This was true of 0.2.0.

If a limit has refused calls with room since midnight UTC, `tollgate quota` says how many. `tollgate why` and the console show that too. Each gate's count starts afresh when it restarts.
It is an estimate, since a gate learns late what others have spent of a window of seconds. For a tenant that is always over a limit of 100 a second, it wrongly includes about 5% of the calls that get `share_empty`, and for 25 a second, 40%.
