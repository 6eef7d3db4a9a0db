# Queues are bounded by time, and a flood may wait least

**This stands.** `front/overload` chooses the calls to refuse, before they are decoded. It protects other tenants from one tenant's flood. It misses the goal of keeping 80% of a gate's rate at five times its capacity.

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

## What failed

- With 70 ms in place of 80 before shedding begins, calls just behind a burst of 100 ms were shed.
- Looking up every credential took 16% of a flooded gate, for the cache miss. It is now done only while some tenant stands out.
- A quiet connection's lone call was shed while others flooded the port, since it too had waited for its turn. To refuse it saved nothing, so the first call of a read is now always decided.
