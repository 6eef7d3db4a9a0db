# Overload over HTTP: a shed connection waits for its refusal

**Decision, which stands.** The HTTP listener and the proxy choose what to shed [as the other listeners do](shedding.md). But they send only one refusal for ten decisions, and more when there is time to spare, so a refusal can take up to a second.
They also [spare most calls](#whom-to-spare): those of a burst, and those that have queued for under 250 ms and are no flood beside other tenants.
**So the rate is kept, and the bar of a p99 under 50 ms is missed** once there are thousands of connections. Neither refuses at once.

A gate with one core has since been given [the event loop](turns.md#http-on-one-core), which ends the loss that is described below for it.

**The problem.** Past its capacity the listener refused every second call, and so made half as many decisions. The proxy refused nothing, and its calls took up to a second.

**Why refusals cannot be prompt.** Deciding is about a sixth of what the listener spends on a check, and the rest is the same for a refusal. At twice its capacity, merely refusing every call would take 170% of its time.

| Option | |
|---|---|
| Refuse every late call at once | By that sum, it decides none. Not built. |
| Refuse every second call | c367350c, below. |
| Refuse none | It keeps the rate, but the wait grows with the connections, and a flood delays every tenant alike. This was the proxy. |
| **Read the call, and put its refusal off** | Chosen. A connection asks nothing more until it is answered, so the queue shrinks to what can be served in time. |

## Figures

These are of the first version, which shed every call that had queued for 30 ms. It had a gate on two cores of a busy virtual Xeon, with one tenant. Callers sent on any idle connection, and dropped a call if they had none. Each row is one run of 3 or 4 s, after a second that is left out.

| | Offered | Connections | Decided a second | Of the best | Their p99, ms | Refusals' median, ms |
|---|---|---|---|---|---|---|
| Checks, c367350c | | 300 | 121,000 | | 4 | |
| | 2.5 times | 8,100 | 60,000 | 50% | 74 | 67 |
| | 6 times | 8,100 | 59,000 | 49% | 77 | 68 |
| Checks, now | | 300 | 118,000 | | 4 | |
| | 5 times | 2,400 | 102,000 | 86% | 31 | None |
| | 2.5 times | 8,100 | 90,000 | 77% | 43 | 620 |
| | 6 times | 8,100 | 88,000 | 75% | 41 | 650 |
| The proxy, c367350c | | 150 | 7,600 | | 41 | |
| | 12 times | 4,200 | 6,800 | 89% | 710 | None |
| The proxy, now | | 150 | 29,000 | | 13 | |
| | 2 times | 4,200 | 16,400 | 57% | 67 | 950 |
| | 5 times | 1,800 | 18,100 | 63% | 67 | 680 |

Refusals account for about a tenth of the loss. Much of the rest comes with thousands of sockets, whatever is done with them: 2,400 cost 14% with nothing shed.
A later run of the proxy, on a busier host, kept 40 to 61% with a p99 of 75 to 124 ms.

That a flood costs another tenant nothing, and that all is answered within a second of its end, is shown only on a model listener, by `TestAFloodCostsLittleAndOnlyItsOwnCalls`.

A queue that is in the caller, behind a small pool, no gate can see. `overload/http.yaml` has such a queue, and times each call from when it was due. **It fails,** for c367350c too: at a scale of 0.35, decisions had a p99 of 5 s.
That host paused for 5 to 13% of each run. The new gate also shed 11% of calls in the seconds after each peak, while the generator's queue emptied.

**On one core that cost decisions.** There c367350c never noticed its queue, and shed nothing. With 1,500 connections it decided 34,800 a second with a median of 43 ms. The new gate decides 25,000 to 27,600, with 33 ms.
Refusals explain a tenth, and the profile shows no single cause for the rest.

## Whom to spare

To shed one of many like calls only trades decisions for a shorter wait, and a refused payment is worse than a slow one. A pool of 512 connections to one slow core already has a queue of 30 ms, which is why the scenario was shed after its peaks.
So a call is now shed only if its tenant's flood delays others, or it has queued for 250 ms, and in both cases only once 10,000 calls of that queue have been decided. A pipelined call is shed as before, since its refusal holds back all that is behind it.

These are for one tenant whose connections each ask again at once, in runs of 2 s. The host was very busy, and much more so in the last column's second and third rows.

| Decided a second, their median, and the part refused | c367350c | Shed at 30 ms | Now |
|---|---|---|---|
| One core, 1,500 connections, twice in turn | 34,500 and 31,500; 44 ms | 29,700 and 26,200; 36 ms; 9% | 32,400 and 32,400; 45 ms |
| One core, 6,000 | 32,700; 181 ms | 21,100; 34 ms; 20% | 28,100; 209 ms; 0.6% |
| Two cores, 8,000 | 49,800; 93 ms; 37% | 56,200; 43 ms; 11% | 46,800; 177 ms |
| Calls refused, of one burst of 3,000 at the proxy | 0 | 327 | 0 |

## What failed

- **Believing one slow marker.** A stall of one thread then shed 25 calls a second from 64 connections whose median was 3 ms. It now takes two, or one that is 50 ms late.
- **Shedding a flood at 10 ms when it is the only tenant.** That refused calls for nobody's sake. Such a tenant now has the usual 30 ms.
- **Sending each refusal when its second was up.** Connections that were shed together came back together, and p99 was 170 to 210 ms. They now come back at an even rate.
- **Counting one wait for the proxy.** A call queues, and then its answer does. The median was 58 ms, and is 29 with both counted.
- **Spending spare time at full speed.** In one run the proxy's p99 was 370 ms, with a tenth of its time in dials. The rate now rises over 250 ms, and the next run had 102 ms.
