# What a bank's messages cost, and what holds its calls

**A gate hops once for each read, a bank yields to the network between its slices, and nobody writes to a socket under the node's lock. Lanes are read at once, since reading them at a gate's next turn saved nothing.** It stands.
Quota is still a quarter of the CPU of `plans`, and calls that are held at a window's edge still set the worst region's p99.9. The last two parts say why.

## The problem

We had guessed at the tail of `plans`, so we stamped each receipt with what it had waited for. These are calls a second, of 2M, by their time inside the gate. The machine's host withheld 5.7 cores in the first run, and none in the second, so compare rows and not columns.

| Calls that waited | At 561097c4: all; over 5 ms | After these changes |
|---|---|---|
| For another gate's bank | 16,400; 3,000 | 16,000; 370 |
| For their own gate's bank | 6,800; 1,700 | 3,300; 170 |
| For a recall | 2,700; 1,000 | 2,200; 120 |
| At a window's edge | 1,370; 1,350 | 1,230; 1,190 |

A bank's beat kept its gate's one processor for 2 to 5 ms in every 20. Lanes carried 21,000 messages a second, which took 1.1 cores in the kernel, of 11.5 in all.
From cold, 59,000 calls a second waited for over 25 ms and got no receipt, and 84% passed in the first ten seconds.

## What we changed

They were timed together, on two machines, so **their separate gains are not known** except where one is given.

| Change | Why |
|---|---|
| A stream's reader hops once for all the messages of a read. | It had hopped for each. Messages to banks fell from 11,100 a second to 9,500. |
| A beat yields through the poller after each slice (`procs.Yielder`). | `runtime.Gosched` never looks at the network. |
| Only the hops of accounts that have changed are tried again (`stirred.go`). | Each refund and gift had priced every waiting hop, so a bank that was behind had more to do for each message. |
| Messages leave after the lock is let go, in one write for each lane (`outbox.go`). | A write takes 20 µs or more, and a bank among 38 gates makes 37 for each round. |
| The feed, ticks and mail go ahead of hops. | Among 38 gates they waited behind every reader, and leases lapsed. |
| The odds of a trade come from a table, and a bucket's losses from a short series. | In a simulated cold start, odds were 13% of a bank's CPU. Warm, with the table, they are 3%. |
| Varints are coded a word at a time. | Coding was 35% of what a hop cost a flooded bank. |

Five cold starts of `plans` then passed 97.7 to 98.2% in the first ten seconds, and none collapsed. Their host was quiet, which the bad runs' had not been, so this does not show that a bank cannot be swamped.

## Riding on a gate's turns, which failed

A gate that is busy wakes every millisecond for its calls. So we had the kernel wake nobody for a lane, and read it at each of those turns. A receipt's answers then shared the turn's write. We had estimated 3% of all CPU, and then 13%. The code is [a patch](../tried/riding-lanes.patch).

| Who rides | Thousands a CPU-second | Calls that hop to another gate and take over 3 ms, a second | p99 of all calls, ms |
|---|---|---|---|
| Nobody | 258 | 1,060 | 4.1 |
| Gates that are not the bank | 239, 255 | 2,440, 2,290 | 5.3, 4.3 |
| The bank too | 248 | 3,680 | 4.5 |

They ran in the order of rows 2, 1, 3 and 2, on one machine, whose first run is always dearer. *Wrong guess:* that the wake-up is most of a message. With it gone, sending still took 20 µs, in TCP with cold caches.

## Fewer records, which cost calls

Each row is one change to `plans` in `go run ./lab/banksim -for 45s -every 13`. Records are thousands a second.

| Change | Lows | Reports | Top-ups | Hops, % | First try, warm, % |
|---|---|---|---|---|---|
| None | 58 | 78 | 24 | 0.71 | 99.956 |
| No low from a float of under 3 units | 41 | 93 | 22 | 0.72 | 99.953 |
| Or of under 12 | 23 | 98 | 8 | 0.95 | 99.947 |
| No low if the rest of the window needs half of what is left | 44 | 82 | 19 | 0.76 | 99.953 |
| No top-up from a pool of under 6 | 59 | 78 | 4 | 1.11 | 99.955 |
| Reports after 2 s, and not 1 | 58 | 50 | 24 | 0.72 | 99.957 |

A record costs 2 to 7 µs, so no row is worth over 3% of all CPU. Real processes refuse twice as many calls as the simulation does, and are at 99.91%, so we took none that loses calls. Later reports cost `real` 0.002 points at 2 s and 0.011 at 3.

## What stands in the way

**Of the CPU: nearly every turn has a hop.** Each gate that is not a bank has 3,400 a second, whatever its rate, since they are calls away from home to a region with a unit or two. To spare half the turns, hops would have to fall by four fifths.
Each exchange is two writes, two reads and one more write to the client, about 135 µs. The rest is flat: no function of the bank takes over 5% of it.

**Of the tail: a window's edge.** A call within 25 ms of one pays both windows, and is held if only the old one is empty. That is 0.06% of calls, in equal numbers in every region, and so over 0.1% of the two smallest. Their p99.9 is then 17 to 21 ms however quick all else is.
Nearly all are allowed after the wait. They belong to tenants near the top of their plans, and six in ten come to a gate with no float. The other choice is to refuse them:

| In simulation, a call is held | Held, % of the smallest region's calls | First try, warm, % |
|---|---|---|
| Unless eight were refused in this second, as now | 0.049 | 99.955 |
| Unless any was refused in the last second | 0.034 | 99.950 |
| In the last three | 0.031 | 99.948 |
| That, and only from 5 ms before the edge | 0.024 | 99.943 |

We kept the hold. A caller would rather wait 25 ms than be refused, and the manual promises that a job may start on the minute. Buckets have no edges, so `real` has no such calls.

## Keepers

We looked at keepers for the same reason, and changed nothing. Of 0.75 of a core for all five, carrying mail and backing banks takes 0.11, edits 0.11, sessions 0.08, the log's lanes and syncs 0.14, and the admin API 0.05. The best single change that we saw was worth 0.03.
