# A forged message may spoil quota, and may not stop a gate

**This stands only in part.** [Another page](stolen-banks.md) has the bounds on banks. What this page says of gates' messages is of the second design of quota, whose code is last at e73d2632.

**The decision, which stands.** A gate treats another gate's message as hostile input. Its figures are cut down to the limit,
every loop that reads them has a count, and a frame holds at most 256 messages. In case that is not enough, the feed
no longer depends on quota: it waits for the holder only while its lease allows. A gate that is stuck all the same fails `/livez`.

## The problem

An outside check sent 132 forged frames with one gate's key, and hung six of eight gates in other regions for good. Each frame
added 2^50 units to a balance. Above 2^52 a `float64` cannot count by ones, so the bisection in `Params.Gift` never ended.
It held the holder's lock, the feed needed that lock for each update of the ledger, and so the gate went `stale`. `/livez` stayed 200.

`FuzzFrames` had missed it because it sends two frames, and the hang needs a balance built up over several. `FuzzHostilePeers`
plays 600 well-formed messages with extreme numbers, between calls and timers. It hung the old code on its seventh seed.

Reading found a second way in. A frame could be 4 MiB, which is over a million requests, and all were answered under one hold of the lock.

## Options

| For | Option | Verdict |
|---|---|---|
| Numbers | Refuse a message whose units exceed the limit | No. An honest gate sends such units when it has heard of a raise before the receiver, and they would be lost for the rest of the window. The units are taken, up to a balance of 2^50, and only the figures that steer the holder are cut to the limit. |
| | Cut the figures, and trust the loops | Not enough. The largest limit is nearly 2^50, and a region's balance is a sum over its gates. So each loop has a count too. |
| Long frames | Release the lock in the middle of a frame | No. The holder would have to keep its place in a frame across changes of roster and epoch. |
| | A sender splits at 256 messages, and a receiver reads no further | Chosen. A further frame costs about 18 bytes. |
| The feed | Take the holder's lock with a timeout | No. The update itself runs the holder's code, on deposits that a thief can write. |
| | Never wait for quota | No. A call could then meet a limit before its account, after every ordinary edit. |
| | Apply updates on other goroutines, and wait until 500 ms of the lease is left | Chosen (`gate/ledgerqueue.go`). [K10](../bugs/k10-cold-start.md) has since ended that wait, but for edits of plans: only the calls to an edited limit wait, or are refused. |

While quota is behind, the gate refuses every limited call with `quota_unavailable`, although most of their balances are still good.
Holding back only the horizon would keep those calls going, but it would not be safe: a shadow limit that has been
made a real one would go on allowing everything.

Cutting the figures also changes honest ones now and then, such as a region's backlog when it exceeds the limit. Some cells of the
simulation's table moved, in both directions. The largest change was for 25 a second in clumps, from 93.18% to 93.04%.

## The feed waited too often

At first the feed waited for every update of the ledger, each on a goroutine of its own, and for 200 ms even when it had no lease to spare. [A cold start on 100 gates](../measurements/ten-million-again.md#the-cold-start-got-worse)
showed what is wrong with that. It brings hundreds of updates a second, each of which queued for the holder's lock. No single wait was long, but together they cost gates their leases: 11.6M answers were `stale`.

Nearly all of those updates only move units or weights, and no check depends on them. So the feed now waits only for an update that changes a limit. Horizons go through the same queue, so the
table is always as some slower feed would have left it. One goroutine applies up to 64 updates under one hold of the lock. With no lease to spare, the feed waits 200 ms of each second in all.

## What is left

A thief can still keep a holder busy, and calls that must wait for units then wait longer. If a holder hangs, calls give up on it in time and [so does `/metrics`](../bugs/hung-holder-holds-metrics.md), until `/livez` has the gate restarted.
