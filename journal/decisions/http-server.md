# The HTTP server: a goroutine a connection, or event loops

**Decision, which stands.** A gate serves plain HTTP from a few event loops, with a parser of our own, in place of fasthttp and a goroutine for each connection. That costs less CPU, and keeps the lease under a flood.
The pause between rounds that is tried below is [gone](pacing.md#http-is-not-paced), and overload is now [handled otherwise](http-overload.md).

**The problem.** With one call a request the kernel is over half of the cost, and part of that is only sleeping and
waking. And fasthttp (last in c5f411e) had no answer to overload: see [batch-stream.md](batch-stream.md).

## What it costs

400,000 calls a second over five gates, 1M keys, 8 s, every answer verified; `tollgate-lab run` with `--binary`, on a
32-core AMD EPYC that also ran the load. **Every run was past what that machine could do**: its host was contended, and
p99 was over 250 ms for all. So these compare CPU, and say nothing of latency. Each figure is one run.

| | Gates' CPU for a decision, µs |
|---|---|
| fasthttp | 39.6, 37.4 |
| A loop for each core, all waiting on one epoll queue | 38.7 |
| One loop, which calls others when a whole round is waiting | 24.7 |
| **And 200 µs between rounds, once two requests meet in one** (832fe54) | **23.0, 23.5, 24.4** |
| The same, after any request | 24.4 |
| 500 µs, and rounds of 64 | 24.8 |
| 200 µs, without yielding every 4 ms | 25.0 |

On eight cores of a busy shared Xeon, at 100,000 a second: fasthttp 26.1, loops 15 to 17.

Event loops as such gained nothing. The gain is in keeping few of them awake. That is why we did not take gnet, which
deals connections among a fixed number of loops; we did not measure it. The pause of 200 µs later proved to be worth nothing: see
[Cutting the cost at full size](#cutting-the-cost-at-full-size).

What remains, by `perf`: sending 46% (on loopback that includes delivery to the client), deciding 17%, receiving 8%,
epoll, parsing and spelling the answer 4% each.

| Also tried | Result |
|---|---|
| io_uring, for a round's reads and then its writes; a C program on 32 ready connections | 2.29 to 2.73 µs a request, against 2.47 to 2.87. About 1% of a decision, for a second path that containers often forbid. Not built. |
| `read` and `write` for `recv` and `send`, in that program | 0.12 µs dearer. |
| Scanning lines eight bytes at a time | 260 ns a request, against 239 for a byte and a table. Dropped. |

A surprise: Go's `sysmon` was 8% of a gate. A goroutine that never yields has its core taken at its next system call,
and the monitor then polls every 20 µs. With a yield every 4 ms it is 0.3% (on the other machine).

## The parser

Loops need a parser that can stop anywhere. Ours keeps no state: it starts again when more has come. It refuses all that
is known to be read in two ways. `FuzzAgainstNetHTTP` holds that whatever it accepts, net/http reads as the same request
ending at the same byte; 3.8 million inputs found no difference. TLS, macOS and a single core use the same parser and
handler from a goroutine for each connection, which is 70 lines more.

## Overload

8,000 connections pipelining flat out for 5 s at a gate on two cores (`TestAlone_AnHTTPFloodIsShedAndCostsNoLease`), on a busy
shared machine:

| | Allowed | Shed | Stale | Least lease |
|---|---|---|---|---|
| fasthttp | 512,178 | 0 | 328,263 | none |
| Loops | 460,940 | 449,823 | 0 | 1.76 s |

It is the bound on turns that keeps the lease. Shedding frees almost nothing, since the kernel's part is the same: with
2,000 connections, which fasthttp survived, it allowed 1.10M and the loops 0.95M. Its use is to send a proxy elsewhere,
so it stops at every second call. A queue that is in the client, behind a small pool, no server can see.

The first version timed its marker only when it came out of the queue. The flood test then once shed nothing, because a
lap took seconds. Now a marker that is still inside counts too.

At `max_connections` the old listener closed the newcomer, so silent connections locked proxies out. Now the one nearest
its deadline goes, of a random sixteen. On the loops a silent connection has no buffer and no goroutine.

## Cutting the cost at full size

All on a shared 32-core Xeon, with the full-size data and changes. The same work there costs up to twice as much from one
minute to the next, so separate runs could not be compared. We gave a scratch build settings that it reread as it ran,
and went round five of them 14 times in one run at 300,000 a second, a second each. Medians, in cores:

| Pause | Help is called | Checks together | Between batches of sessions | Between fsyncs | Keeper's GOMAXPROCS | Gates | Keepers |
|---|---|---|---|---|---|---|---|
| 200 µs | at once | 1 | 25 ms | | 24 | 5.20 | 3.73 |
| 200 µs | at once | 32 | 10 ms | | 24 | 4.98 | 4.29 |
| none | at once | 32 | 10 ms | | 3 | 4.98 | 4.02 |
| 500 µs | after 500 µs | 32 | 25 ms | 5 ms | 24 | 4.70 | 3.14 |
| 1 ms | after 1 ms | 32 | 25 ms | 5 ms | 3 | 4.53 | 2.89 |

Each row moves a setting of the gates and one of the keepers, and the pace of sessions touches both, so these are rough.

- **A round's checks go to the gate together** (c81f97a): 4% of a gate, or a little more. We had hoped for 15%, but
  deciding was only 22%, and is now 19%.
- **200 µs was worth nothing**, probably since the generator sends every 250 µs. We took 500 µs (688dec0), and no help for
  a sweep that takes less: up to 6%. A millisecond saves 4% more, and is a fifth of the latency bar.
- **A leader gathers proposals for up to 15 ms** (cefe383), unless it has been idle. The table showed that a quarter of a
  keeper was the number of appends, some 650 a second, and not their size. Pacing each source and the disk would halve
  them and delay a change at every hop; gathering at the leader leaves about 66 and delays it once. Raft, its links and
  its fsyncs fell from 24% of a keeper's profile to 11%. At p99 a change went from 319 to 330 ms, and a session from 340 to 332.
- **Keepers rewrote 230 MB every half minute, to merge in 10 KB of keys.** We took the spikes, to 7 cores, for the collector;
  Pebble's manifest showed compactions. A flush holds a few keys from all over the table, so it overlaps all of the base
  level. Six flushes now gather in place of two (1af7dfb). That should cut it to a third, but it also means that a run of
  under 90 s may see none. We have not timed an import since. Putting keys in a Pebble of their own would end it.
- **Huge pages for a keeper's heap** (829f433). Two of five had them, and applied the same log in 8% less CPU. Moving the
  heap costs something while it grows: 7 to 9% of a keeper's profile, 25 s into a run.
- **Fewer cores for a keeper**: about 6%, within the noise, and an import needs them. Not taken.

Our wrong guess was that wakings and fsyncs were most of a keeper. When the machine is overloaded they are 15%, and quota
is 70%; when it is not, the log was about half. And run against run we could not show the sum of these gains: 8.86 cores
for the mixture above, and 9.33 after all changes, while the generator's identical work went from 6.56 cores to 9.36
(the first was held to 24 cores, and the second was not).

## Beside nginx and Redis

`make compare`; [lab.md](../../docs/lab.md) has the method. **The bar is missed: Tollgate makes 0.76 of nginx's figure.**

One run at full size of `make compare SCALE=1 FLAGS='--rate 350000'`, with saved data, at 75cdcda (seed 757900321957),
100 s each, on the shared 32-core Xeon. Every promise held, and every rival answered rightly.

| | A second | Cores | A CPU-second | Tollgate's ratio | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| The floor | 349,900 | 3.20 | 109,200 | 0.37 | 1.85 ms | 8 ms | 12 ms |
| nginx, 9 workers | 349,900 | 6.60 | 53,000 | 0.76 | 1.96 ms | 8.7 ms | 39 ms |
| Redis, 9 servers | 248,100 | 7.02 | 35,320 | 1.15 | 5 s | late | late |
| Tollgate, all keepers and gates | 349,900 | 8.64 | 40,480 | | 1.94 ms | 403 ms | 512 ms |

- **We do not claim to beat Redis.** It fell behind, we do not know whether by its fault or the generator's, and by itself
  at 100,000 a second it made 53,600. Other work also took about four cores during the rivals' turns, and one on average
  during Tollgate's, which favours Tollgate.
- **The gates alone took 5.76 cores, less than nginx. The keepers' 2.89 are the gap.** Most of that is quota (rows
  saved with every batch, reviews, lending) and Go's scheduler and monitor. It grows more slowly than the rate, so the
  ratio should improve with it, but this machine cannot show that: offered 500,000 a second, it completed 439,000, at
  41,700 a CPU-second.
- **Tollgate's tail is the burst of 25,000 sessions a second**, which the rivals are not sent. In three of its seconds p99 was
  230 to 570 ms, and at the start up to 130 ms; in all others it was under 100 ms. We have not found why. Each waiting
  session holds a connection, so suspect the thousands that are then dialled. Even the floor misses 5 ms here.
- At p99 a change was acknowledged in 340 ms, and a session in 383.

**Again at a3fe725,** after [the keepers' time](../superseded/keepers-time.md) and [the tail](tail.md) (seed 478787758166). The same command and machine, but kept to 19 cores, with other work on the rest.

| | A second | Cores | A CPU-second | Tollgate's ratio | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| The floor | 350,000 | 2.73 | 128,000 | 0.34 | 0.91 ms | 1.5 ms | 1.9 ms |
| nginx, 9 workers | 350,000 | 5.76 | 60,730 | 0.72 | 0.99 ms | 3.0 ms | 3.7 ms |
| Redis, 9 servers | 240,200 | 5.25 | 45,790 | 0.95 | 5 s | late | late |
| Tollgate, all keepers and gates | 350,000 | 8.03 | 43,610 | | 1.31 ms | 3.3 ms | 6.7 ms |

The tail is mended, and the ratio is not. Keepers fell from 2.89 cores to 2.24, but nginx and the floor got as much cheaper, with the machine or the generator. The gates'
5.78 cores are nginx's. So to match it at this rate, the log, the sessions and the escrow of five regions would have to be free.

**Again with no pacing, and a cheaper decision. The bar of 1.0 is still missed.** These are single runs of `compare --scale 0.02 --rate 7.5e6 --duration 10s`, which is 150,000 calls a second,
on 11 cores of a very busy virtual Xeon. Tollgate's median was 36 to 300 ms, so they compare only CPU.

| Cores | The floor | nginx | Gates | Keepers | Ratio |
|---|---|---|---|---|---|
| c367350c | 2.48 | 3.62 | 4.08 | 1.47 | 0.66 |
| 49ae2d2c | 2.54 | 3.48 | 4.17 | 1.11 | 0.66 |
| With later work on other parts, and another seed | 2.70 | 3.54 | 3.98 | 1.09 | 0.70 |

In the second, writes took 1.9 cores, reads and polls 0.55, reading and spelling HTTP 0.56, and deciding 0.52. The keepers and the gates' upkeep took about 1.7, which is twice the room between the floor and nginx.
A parser that cost nothing would make the ratio 0.74, so we left it alone.

Before the work on the keepers' time:

| At a hundredth of the data, 100,000 a second, eight busy shared cores | Decisions a CPU-second |
|---|---|
| The floor | 115,000 |
| nginx, 3 workers | 82,000 |
| Redis, 3 servers (it fell behind, which flatters it) | 60,000 |
| Tollgate, all keepers and gates | 45,000 |

At full size and 250,000 a second on the EPYC, Tollgate made 17,200: gates took 8.7 cores and keepers 5.9, and 9% of
decisions waited for a keeper. That run was cut off while nginx read its keys. Five keepers and five gates each apply
every session and change whatever the rate, and one machine cannot send enough HTTP to spread that thin. The floor is
only 1.4 times nginx there, and 2.1 times at full size, so the aim of 1.5 leaves little for deciding.

By themselves, on the shared cores at 100,000 a second, both rivals did hold all 39.8M good keys and answered rightly:
nginx was ready in two and a half minutes and made 54,100 a CPU-second, and Redis in one and made 53,600.

nginx checks each key of a map against those before it, in a table of fixed size, so 40M keys are split over 50 maps.
And `return` runs before `limit_req`, so a config that ends in it limits nothing and looks fast. The table therefore
shows the share that each rival limited.

## Requests that are refused

This adds to [the manual](../../docs/checks.md), and is true of 0.2.0.

A request gets 400 if it repeats one of a check's headers, other than `X-Forwarded-For`. It also gets 400, and its connection is closed, if it has over 16 KiB of headers or of body, or could be read in two ways:
a bare LF, a folded header, no `Host` or two, two lengths, a coding other than plain `chunked`, or a target that does not begin with `/`. HTTP/1.0 gets one request a connection. A pipelined request that waits holds up those behind it.

## The facts of a call that get 400

This adds to [the manual](../../docs/rules.md).

Besides [an ambiguous path](../../docs/rules.md#paths), a call gets 400 if:

| | |
|---|---|
| its key | is longer than 256 bytes, or is not printable UTF-8 (spaces are printable; tabs are not) |
| its method | is missing, or is not one of the nine above, in upper case |
| its address | is missing, or is not an IPv4 or IPv6 address, with no zone or leading zeros (a port in `X-Forwarded-For` is dropped) |
| its amount | is not decimal digits, with an optional `-`, that fit in 64 signed bits |
| its attributes | are more than 32, or two have one name in any case |
| an attribute's name | is not 1 to 64 letters, digits and `. - _` |
| an attribute's value | is longer than 1,024 bytes, or is not printable UTF-8 |
