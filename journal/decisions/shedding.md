# Queues are bounded by time, and a flood may wait least

**This stands, except that [an allowance for each lap](shedding-by-laps.md) now says how many calls are shed.** `front/overload` chooses the calls to refuse, before they are decoded. It protects other tenants from one tenant's flood. The figures here are from before that.

**The problem.** A stream at twice its gate's capacity gave no answer within 500 ms, since shedding had a twentieth of the time. Envoy's calls were never shed for waiting. Nothing told one tenant from another.

## The rule

A call is shed if it has waited too long, and waits have been that long for a while. "Too long" is 10 ms for a tenant with half of the calls, 20 for one with an eighth, and 30 for the rest.
The queue then settles at the bound of the largest sender that has to be shed, with no controller to tune. A few refusals earn one decision, however late, so that no flood stops a gate from deciding.

| Whose call is it? | |
|---|---|
| Look the key up | That is a hash and a cache miss, which are a large part of a decision. |
| The key's tag | Anybody could have another tenant's calls shed, and imported keys have none. |
| The connection | A proxy's has every tenant's calls. |
| **Remember the credentials of calls that were decided under pressure** | Chosen. It has room for 32,768. A flood with many more, or that spells its header anew each time, counts as ordinary. |

For Envoy and SPOE the queue is the socket. Reading it all into memory would show its age, at up to half a megabyte a connection. Instead a busy reader asks the kernel how many bytes wait and when the last came.

## Figures

These are single runs of `lab/scenarios/overload`, with a tenth of the keys and rates fitted to an overloaded host. No answer was wrong. **All were made when shedding began after 20 to 100 ms.** It now begins after 150, or for ordinary calls beside a flood after 400, which lengthens the first waits.

| | Offered | Rate kept | p99 | Unanswered |
|---|---|---|---|---|
| Stream, with a window of 1 MiB | 2.1 times | 77%, 78% | 237, 285 ms | 0 |
| | 5.2 times | 61%, 74% | 1.3, 1.7 s | 6%, 23% |
| Stream, with 8 MiB; the generator was late for 27% of calls | 2.5 times | 58% | 199 ms | 0 |
| | 6.2 times | 48% | 2.8 s | 59% |
| Envoy | 2.7 times | 97% | 1.3 s | 0 |
| Envoy at c367350c, at half of those rates | 2.1 times | all | 2.8 s | 0 |

Beside one tenant's flood, c367350c was late for 15% of other tenants' calls. Now none was, in two runs, with a p99 of 40 and 55 ms.

**Why the goals are missed.** To keep 80% at five times, a refusal must cost a twentieth of a decision. On the stream it costs about a fifth, and for Envoy about half, since it is still read and answered.
The lab's Envoy also queues on its own side once a connection has 1,024 calls, and a gate cannot shed what it has not been sent.

## What failed

- A flood was first shed after 20 ms. That refused 323 calls of a merchant's burst of a few thousand, which was within its limit. A burst cannot be told from the start of a flood, and a refused payment is worse than a slow one.
- With a window of 1 MiB, one stream at 1.2M calls a second had a median of 1.2 s. Its reader ran only every 10 to 20 ms, so the queue formed at the client. With 8 MiB the median was 45 ms, and counting the wait in the socket made it 37.
- With 70 ms before ordinary calls are shed, calls just behind a burst of 100 ms were shed.
- Looking up every credential took 16% of a flooded gate, for the cache miss. It is now done only while some tenant stands out.
- A quiet connection's lone call was shed while others flooded the port, since it too had waited for its turn. To refuse it saved nothing, so the first call of a read is now always decided.
- A silence was left out of the time, as a stall is. So on a quiet listener, bursts of 100 ms that came a second apart added up to a standing queue, and the later ones were shed.

## Which calls wait, and which are shed

This adds to [the manual](../../docs/gates.md), and is true of 0.4.0.

A gate has 16,384 places for calls that are waiting for a version, for quota or for costly rules. A call that finds no place is answered at once.
A flood from one tenant cannot take them all: a tenant gets a place only while it holds fewer than are free, and
an eighth of them are kept for each tenant's first eight calls. Unknown and revoked keys count as one tenant, and wait only if the call has `Tollgate-Max-Wait`.

A gate that is past its capacity keeps its lease, and sheds calls with 503 `overloaded`. It begins once calls have queued for 30 ms, and that has gone on for 150 ms or the wait is growing fast. It then keeps the wait near 18 ms.
A tenant that sends half of a listener's calls may queue for only 10 ms, and one that sends an eighth for 20, so a flood is shed before other tenants' calls.
If refusing would take more than about three quarters of the gate's time, flow control holds back the rest, and calls wait longer.
Over HTTP, and at the reverse proxy, a refusal costs nearly what a decision does. So calls may queue there for 250 ms, unless they are pipelined or their tenant's flood delays others.
The first 10,000 calls of a burst are all decided, unless they are pipelined. A call that is shed may wait up to a second for its 503.
