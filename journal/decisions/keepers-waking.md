# A keeper sleeps more, and runs on one thread until it is busy

**The decision stands.** A keeper keeps its goroutines, and we took away the wake-ups between them. Periodic work in a process
keeps to one beat. Marks of time and messages to a peer travel together. A keeper that has little to do runs on one of Go's
processors, and takes the rest back within a tick of being busy. No timeout, lease or tick was made longer.

## The problem

Five idle regions used 0.92 of a core, and under `steady` the keepers were a quarter of the whole system. Both were mostly the
cost of waking: on our virtual machines a sleep and a wake-up take about 33 µs, and the code that then runs finds its caches cold.
The idle keepers' threads were scheduled 11,200 times a second. In their profile Go's scheduler was 32%, and its monitor thread 20%.

An idle log was not idle. Each keeper marked the time four times a second, each mark was an append of its own, and each append
was two syncs and about twenty messages. Each of a keeper's forty connections also had a timer of its own for pings.

## What we tried

Each row adds to the one above. The figures are cores, from the kernel's account of each thread over 4 or 5 s, on 12 cores that ran
nothing else. They are single runs, and the same build differs by a tenth from run to run. "Busy" is 5,500 sessions and 50 changes a second,
with 1,000 tenants and almost no calls.

| | Idle keepers | Idle gates | Busy keepers | Their wake-ups a second | A change's p99 | A session's |
|---|---|---|---|---|---|---|
| Before | 0.70 | 0.22 | 1.94 | 20,800 | 293 ms | 303 ms |
| One beat, marks together, shared writes, fewer batches of sessions | | | 1.74 | 21,300 | 295 ms | |
| Early reports from the nearest majority only | 0.40 | 0.16 | 1.49 | 19,200 | 291 ms | |
| The second design of quota, with its hellos on the beat | 0.36 | 0.07 | 1.54 | 24,700 | 291 ms | 305 ms |
| One processor until busy | 0.21 | 0.06 | 1.13 | 15,200 | 293 ms | 307 ms |
| A millisecond of timer slack | 0.16 | 0.05 | 0.99 | 6,700 | 297 ms | 309 ms |

Later, with the machine's other cores heavily loaded, five idle regions took 0.29 and 0.30 of a core, and 85b82f1 between those two runs took 0.80. The wake-ups
were the same as in the last row, so each cost more. The aim of 0.3 is therefore met with no margin on a busy host.

**One beat.** Ticks, pings, asks for proofs, hellos and the gate's review of its keepers all fall on multiples of their periods since
the process began (`clock.UntilBeat`), so a process wakes once for several. Beats are not aligned between processes: an ask that always arrived
just after the keeper's tick would always wait a whole tick. A gate reviews its keepers every 25 ms as before when a limit in time is near, and
at once when a lane breaks. Otherwise it does so only when it wakes to ask.

**Marks together.** The leader holds a mark until there is something else to append, or for 250 ms. A real entry takes the waiting marks along,
so it sees the same log time as before. Only an idle log's time moves in larger steps. A member's first mark in a term does not wait.

**Early reports.** Every keeper told every other of each commit at once, which was twenty messages for each append. An acknowledgement needs only two
of the four peers. A keeper now tells a peer that it is *patient* once 32 of that peer's reports in a row have come too late to help. If a near peer
fails, a patient peer's report at its tick is the first with news, and that ends the patience. So a failure costs acknowledgements one tick at most.
We first meant to rank peers by round trips, which needed another field and would not have noticed a slow disk.

**One processor.** With several processors, Go wakes a second thread at nearly every hand-over between goroutines, and a message passes through
three or four. [Earlier](../superseded/keepers-time.md) we turned down `GOMAXPROCS=1`, because a compaction would stand between a gate and its keeper. `sys/procs` now looks
every 50 ms, and takes every processor back for a second if the process used 70% of a core or the look itself came 8 ms late. On a starved machine
looks are always late, so the keeper behaves as it did before. What remains is up to a tick of slower turns when heavy work begins, and a collection that
began on one processor ends on one. Two processors saved only a quarter as much (1.42 against 1.22, from 1.49).

**Timer slack.** Go's monitor thread wakes every 20 µs while any goroutine is in a system call, and a keeper is in `fdatasync` 130 times a second.
With a millisecond of slack the kernel lets it sleep through most of them. A thread can set only its own slack, and the monitor starts before `main`, so a keeper
sets it and executes itself again. That is the oddest thing on this page. It stays because it gains 12% when busy and 22% when idle, in a dozen lines.

## Looking for repeated sessions

The store looks for each new session's row, so that a stolen gate key cannot count one session twice. At full size those lookups were 10% of a
keeper, since each built an iterator for every level. A batch is now sorted and passed by one iterator. We considered a filter in memory, which would cost
less still, but it would have to hold every live session and be rebuilt at each start.

## Memory

We ran full size with 25,000 sessions a second for a minute, while a region died and returned, the leader died, a gate took a snapshot and a keeper lost its disk.
The largest keeper reached 1.21 GiB. Go's part was at most 715 MiB, and the rest, mostly Pebble's, up to 560. Go's soft limit was 1 GiB, which with that rest is
over the bar of 1.5, so it is now 896 MiB. The run ended before the emptied keeper had caught up, so it does not show that keeper's peak.

## Not done

| Option | Why not |
|---|---|
| One hand-written event loop for a keeper | One processor gives the same hand-overs without a rewrite, and Pebble's own goroutines would have remained. |
| The leader gathers for 20 ms, not 15 | It measured 1.51 against 1.49, which is noise, and it adds up to 5 ms to every acknowledgement. |
| Ticks or pings less often when idle | Each would come out of a lease's margin or the time to notice a failure. |
| A sync that does not tell Go's runtime | A stalled disk would then hold up every collection, and with it the proofs. |
| One processor for an idle gate | Its readers keep their processors while they pause, which needs several. |

*Wrong guess:* that fewer messages would mean fewer wake-ups. Sending fewer left the count nearly where it was, since most wake-ups were
the runtime's own threads looking for work. Counting context switches by their stacks showed that in a minute, and a profile of CPU time had not.
