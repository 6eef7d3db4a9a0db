# An overloaded queue decides what keeps its wait short, and refuses the rest

**Decision, which stands.** [The rule of shedding](shedding.md) stays: whose calls go first, and that a burst or a stall is no overload. But a queue that is shed now gets an allowance of decisions for each lap, in place of a bound on each call's age.
A reader also counts its wait for a core, and a refusal costs less. At two to three times its capacity a gate now answers every call, with a p99 near 50 ms, and one tenant's flood meets all of its bars. **At five times, and over HTTP, the bars are still missed.** [Refusing HTTP calls at once](../measurements/interfaces-and-cliffs.md#what-stands-in-the-way) was tried later, and lost most decisions.

## The problem

The scenarios of `lab/scenarios/overload` give one core 25 streams, or 50 of Envoy's connections. With so many, a gate was seconds late and left half of its calls unanswered. There were five causes.

1. **The wait was invisible.** Each reader emptied its socket in its turn, and then waited for all the others. The kernel says only when a socket's last byte came, which is always just now.
2. **A stream's reader never shed.** It took calls itself whenever a turn was free, and on one core a turn is always free. A worker forgot what it had learnt whenever its queue emptied.
3. **Streams were ended.** Each may hold 16 MiB and have 8 more on their way, and the port has room for 256.
4. **Too few refusals were allowed.** One decision was owed for 5 refusals on the stream, and for 2 from Envoy. So a gate could not answer more than 6 or 3 times what it decided, and the rest queued.
5. **Shedding began after 150 ms** of long waits, which by itself makes 2 to 3% of the calls of a 5 s overload later than 50 ms.

## What changed

| Change | Why |
|---|---|
| A marker goes through the runtime's poller, when a large read follows a gap | It times the wait for a core. A gate that keeps up sends at most 100 a second, and none for a paced reader. |
| An allowance for each lap (`laps.go`) | With a bound on age, a queue finds a part of its calls young however long it has waited, so the wait grows with the load. The allowance needs to know neither the number of queues nor a decision's cost. |
| Shedding begins once waits have grown by 30 ms, over 10,000 decisions, on all cores | A merchant's burst has fewer calls, and the wait after a stall only shrinks. The price is that a burst of over 10,000 calls, and of over about 35 ms of the whole gate's work, is now shed. |
| Past 64 MiB of queues, a reader answers for itself | That holds its peer back, and ends no stream. |
| A refusal reads only a call's id and key, copies an answer that was encoded once, and is counted in bulk. Envoy's key is found only when it is wanted. | A refusal's cost decides how much of the rate is kept. |
| Only the keys of tenants that have just called are remembered | To remember every key was 9% of an overloaded gate. |
| Queued messages reuse buffers by size | Fresh pages were 22% of a gate at 6.2M calls a second. |

## Figures

These are single runs on 32 quiet cores of a virtual EPYC, with the gate held to one. No answer was wrong. Each cell has the rate kept, the p99 of decisions, and the calls that had no answer.

| Scenario, and calls a second | 11fdeb4f | 0affe987 |
|---|---|---|
| `stream`, 2.5M | 27%; 3.6 s; 49% | 77%; 55 ms; none |
| `stream`, 6.2M | 42%; 3.4 s; 76% | 45%; 1.9 s; 20% |
| `stream`: p99 from a second after the 2.5M | Late | 4.7 ms |
| `envoy`, 496,000, which is 1.9 times its best | 283,000 decided; 430 ms; none | 97%, or 258,000; 40 ms; none |
| `one-tenant`: the other tenants' p99 | 397 ms | 23 ms |

The `envoy` scenario's rates are too low for this machine, so it never reached five times. Buffers by size and the last ratio of refusals came after these runs, and **have not been run on quiet cores.**

The steps were taken on three cores that other work kept busy, with a generator that sends calls which it has encoded beforehand. Each figure is one run of 3 or 4 s, and the gate's capacity there moved between 1.0M and 1.4M, so only large differences count.

| 25 streams at 3M a second | Decided a second | Answered | p99 |
|---|---|---|---|
| Before | 663,000 | 41% | 931 ms |
| The marker, laps and cheaper refusals | 608,000 | All | 70 ms |
| And fewer keys remembered | 828,000 | All | 74 ms |
| And buffers by size, and one decision owed for 32 refusals | 850,000 to 1,280,000 | All | 37 to 46 ms, and 63 in the first quarter of a second |

In one run of the final code there, 25 streams at 3M a second kept 1.3M with a p99 of 42 ms. At 6.2M every call was answered, 393,000 were decided, and the p99 was 330 ms.
Envoy's 50 connections at 700,000 had 480,000 decided with a p99 of 34 ms, against 257,000 and 1.7 s before, though deciding itself became cheaper in between. At 1.5M they had 184,000 and 700 ms.

## What stands in the way

To keep 80% at five times the capacity, a refusal may cost a twentieth of a decision: about 50 ns on the stream. At 5M calls a second the kernel alone took 75 ns for each, and the gate's own part about 70.
Half of the kernel's is peculiar to loopback, where a read that opens the window also sends the peer's next bytes, on the reader's core. A refusal that was free to the gate would still miss the bar there.

HTTP has not changed. On the quiet machine one core decided about 120,000 calls a second when it was offered 250,000 or 620,000, and refused none. The queue was in the callers, behind 8,192 connections, and decisions were 5 s late.
A refusal there [costs most of a decision](turns.md#http-on-one-core), so to refuse the excess at once would leave no time for deciding. That run's best rate with a p99 under 50 ms was only 50,000, and we have not found why.

## Wrong guesses

- That each queue could tell for itself when to begin. In a model of 25, 28% of calls were late with that and with no bound on a turn. A queue sees its own wait only once a lap, so growth is now measured over the whole listener.
- That a new worker should always get to run beside its reader. On one core it then took each message as it came, the socket became the queue, and a single stream at 3M a second waited 490 ms. A reader that is behind now reads on, and the wait was 64 ms.
- That HTTP's loop would cost 11% less if it waited in Go's poller on every gate. The build that switched between the two ways kept its epoll queue in the poller for both, which woke a second thread in the old way. Once it did not, the two cost the same, on a busy machine.
