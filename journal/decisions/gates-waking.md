# A gate runs on as few threads as its load needs

**Decision, which stands.** A gate takes 2, 3, 4, 6 or more of Go's processors, by its recent CPU time, and all of them when it is full or calls queue. While paced readers
are on time, one of those stands by where the scheduler cannot see it (`sys/procs`). It moves its dense memory to huge pages (`sys/hugeheap`), as keepers [did too](stalls-of-a-gate.md).

**The first saves 11 to 17% of a gate with up to 200,000 calls a second, and the second about 7%. The aim was half of all but quota.** Neither twice the decisions a core nor a p99.9 of 5 ms was shown here.

## The problem

Full-size `plans` needs its ten gates to take 5.5 cores, and they took 8 to 9. Each was scheduled 3,300 to 4,400 times a second, though it reads its calls only once a millisecond.
While any processor is idle, Go wakes a thread at each hand-over between goroutines, and the work moves from core to core. A gate with 5,000 calls a second took 0.3 of a core, of which a turn's five calls took 60 µs.

| Cores of ten gates at full size, with eight processors each, on a slow host | |
|---|---|
| Deciding, from bytes to bytes | 4.8 |
| The holder and its messages | 1.6 |
| Go's scheduler and monitor | 1.1 |
| Loans, apart from asking for them | 0.5 |
| Reading the stream, and writing its answers | 0.5 |
| The feed, sessions and proofs | 0.4 |
| The rest | 0.8 |

**All figures here are from a virtual EPYC whose host took a tenth to a fifth of its cores.** So builds were compared within one run, and the tails say only which option is worse. These runs' answers were not verified.

## Processors

In one full-size run, every gate changed its way of running each 5 s, and had four turns at each. These are medians, in cores for one gate. The p99.9 is from the send, in ms, at the gates with 200,000 calls a second.

| | 400,000 a second | 200,000 | 100,000 | All gates | Threads that wait for a core | p99.9 |
|---|---|---|---|---|---|---|
| Eight processors, as before | 1.37 | 0.87 | 0.70 | 9.08 | 7.1 | 13 to 15 |
| Our first rule: few, but all once a call has waited 5 ms | 1.39 | 0.89 | 0.69 | 9.12 | 7.3 | 11 to 16 |
| The same, reading every 1.5 ms | 1.33 | 0.84 | 0.63 | 8.68 | 5.6 | 10 to 11 |
| Two | 1.16 | 0.79 | 0.64 | 8.02 | 3.7 | 11 to 18 |
| **One, and one standing by** | 1.10 | 0.77 | 0.58 | 7.58 | 1.5 | 11 to 31 |
| Two, which each nap between turns and poll the network once | 1.19 | 0.80 | 0.64 | 8.19 | 2.1 | 8 to 12 |
| One that does so; three plain ones at 400,000 | 1.30 | 0.65 | 0.50 | 7.35 | 0.7 | **37 to 57** |

So a true event loop on one thread saves a quarter, and loses the tail, since calls wait behind every long piece of work. Two processors were too few for 400,000 a second, with a p99.9 of 34 to 78 ms. Three had 7 to 9, which is the level that such a gate now takes.
The prototypes of that loop are in 44a51629, which the next commit reverts.

**Standing by.** Adding a processor stops the world, and cannot be done during a collection, which is just when one is needed. So the spare one exists all along, and a goroutine keeps it by sleeping in the kernel without telling the runtime.
Each paced read puts off a timer of the kernel's by 2.1 ms, and its expiry ends that sleep. No long work has to announce itself, and a gate with no paced reader has nothing standing by.

**When a gate takes them all:** it used 90% of those that it has for 50 ms, a look came 30 ms late, calls have waited over 10 ms for 30 ms, the HTTP loop called for help, or a call's rules are costly.
A keeper now goes back to one processor after 300 ms, where it took a second. That was not timed by itself.

The rule as it now is has not been run at full size. At 1,000 calls a second a gate took 0.95 of its neighbour's CPU, and both had a median of 0.35 ms.

## An event loop beside the processor that stands by

We then tried for the single thread's CPU with the spare processor's tail. All paced readers took their turns together, and between turns the loop napped, so that no message woke anybody.
It is the commit "pace: make an event loop of a gate for which one processor will do", which the next reverts. Each row is one run, on a crowded machine.

| | CPU, against its neighbour's |
|---|---|
| The spare processor wakes every 2 ms to run its timers; against eight processors | 0.89, which standing by gains alone |
| Every third turn has no nap instead; against standing by alone | 1.05, 1.07 |
| The same for Envoy, with 24,000 calls a second | 1.06 |

Go keeps timers for each processor, and runs another's only when it goes idle, which a loop that naps never does. Either remedy gives back wake-ups, and in the first the loop and the spare took 7% of the gate themselves.

## Huge pages

We had [deleted this once](flat-policy.md#hugeheap-is-deleted), for gaining under 10%. It now asks the kernel which spans are seven-eighths in use, and moves only those.

| A gate's CPU, against its neighbour's | Each pair |
|---|---|
| A prototype that moved the whole heap | 0.94, 0.91 |
| The same, and the program's code | 0.93, 0.97 |
| Only the code | 0.99 |
| **As built** | 0.94, 0.95, 0.90, 0.97, 0.88; in a run on saturated cores, 0.98 and 1.03 |

A move takes about 10 ms of CPU if the host has yet to back the page. Ten gates still spent 0.13 of a core on that in the 20th to 28th seconds of a full-size run, while their heaps grew.

## Smaller things

| | Result | Kept |
|---|---|---|
| A table keeps its shards' addresses side by side, and a session's checksum reads no tables | They were 5% of deciding in a live gate. The benchmark gained 1.5% with cold caches, and nothing with warm ones. | Yes |
| The generator sweeps only its pending calls, and turns a session down without reading it | Those were a tenth of its profile. Not timed apart. | Yes |
| Fetching a turn's checks ahead (771eae73) | With cold caches, 2,360 to 2,470 ns a call against 2,200 | No |
| Fetching the 800 lines of code that deciding runs | 2,350 to 2,600 | No |
| Batches of 16, with cold caches | 4% less, which is near the noise | No |
| Pinning a gate to one core | 0.90, 0.89 | No: it would have no second core for long work |

## Wrong guesses

- **That a gate which is kept waiting needs more processors.** On a busy host it is waiting for a core, and more threads lengthen that queue. Our first rule therefore gained nothing.
- **That deciding was a quarter of a gate.** At full size it is half, and flat. A read of 128 calls takes 135 µs longer with cold caches, and the largest part of that is in fetches that were already made ahead.
- **That the stall of 173 ms was the record's dirty pages being written after 30 s.** That machine waits 600. Two full-size runs with their files in memory did not show the stall, and **it is still unexplained.**
  Stopping the world for a collection took up to 17 ms in them.

About 2% of calls were answered after later ones, mostly, we suppose, for a loan. So p99.9 is probably the 95th percentile of a loan. Another 0.03% wait for a window's edge.
