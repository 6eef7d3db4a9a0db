# Booking: no edit may stall its readers

**Decision, which stands in part.** Every edit has an estimated cost, and a costly one must first book a turn in the log, so that all keepers together send no more than every node can apply.
That stands, and the code now calls a booking an *admission*. The throttles, the shared allowance and the tenants' horizon have given way to [one queue](queue.md),
and `rules.Cost`, which judged a rule by its text, to [its weight](weight.md).

**The problem.** Every keeper and gate applies the log in order, and leases and revocations wait behind whatever is slow. Edits
were bounded in bytes, and each keeper throttled only its own. With five keepers each sent 1.6 MB of wildcards and 12,000
trivial rules, a gate was `stale` for 7.3 s and a revocation took 8.0 s to reach it (`TestAlone_NoEditsCostALeaseOrDelayARevocation`).
It now takes 0.37 s, and nobody is `stale`. Imports at all five keepers at once, in the largest batches, had made a gate `stale` for 3.6 s and a
revocation take 1.44 s. Now it is none and 0.56 s, at 95% of the keys a second. All figures are from a shared machine.

## What things cost

One edit of the largest size that was then allowed, 20,000 changes or 3 MiB, at a gate with two cores, five times over for one tenant:

| Rules | The first | The fifth | Deleting the first again |
|---|---|---|---|
| Ordinary, of 100 to 190 bytes | 0.35 s | 0.32 s | 0.04 s |
| Sets of 3,900 numbers | 1.3 s | 1.2 s | |
| Patterns of 8,000 wildcards | 3.0 s | 1.9 s | |
| Sets of the same 2,000 paths | 1.0 s | 2.0 s | **2.2 s** |
| `permit(principal,action,resource);` | 0.2 s | **5.8 s** | 1.6 s |
| One long string | 0.05 s | 0.04 s | |

At a keeper, in µs a change: a revocation 2, a tenant 5, a key 5 (11 if each is of another tenant), a rule 9 (32), a limit 18 (25).

We had believed that the worst was slow compiling, and that it took several edits. One was enough, and the worst was the
*simplest* rule: 100,000 of them share one sorted slice, and each insertion moved megabytes. Deleting had been counted as free.

## What was done

1. **No crowd is slow to join.** Past 4,096 rules, a guard's crowd is kept in 32 parts. A rule with many guards joins only small crowds.
2. **Cost is counted in time** (`store.Cost`, `rules.Cost`), with the rules that an edit removes. One edit may cost 0.5 s.
3. **Keepers book their turns in the log.** A booking is a tiny entry that takes the next free stretch, twice as long as the cost, and
   says how soon that begins. The keeper waits, and then sends the command. Imports book too, many batches ahead.
4. **Small edits do not book.** Keepers share an allowance of 0.15 s a second, so ordinary changes still take one round of the log.
   Revocations never book, but each keeper has only one large batch of them in flight.
5. **Tenants book only 1.5 s ahead,** where operators may book 12. A few tenants, each within its pace, had filled all of that ([bugs.md](../bugs/early.md)).

| Other ways | Against them |
|---|---|
| Each keeper paces itself, at a fifth | Each must still be able to send the largest edit, and then all five can at once. |
| The log refuses what comes too soon | The losers' megabytes have crossed every link by then, and come again. |
| The leader holds large entries back | A keeper's proposals keep their order, so its revocations would wait too. |
| Gates compile beside the feed | It needs no estimate. But the tenant's calls must wait, every call must if the rule is for all, and keepers' own work is untouched. |

These were reasoned about, and not built.

At first a keeper could have all its booked batches in the log at once, three times what its throttle used to allow. That throttle is the only thing that slows an import
when keepers are slower than the estimate, so it is back. Importing 4M keys on four cores then took 16.7 s with revocations at most 0.75 s, against 15.9 s and 0.96 s before booking.

**The price** is a second round of the log for an edit of more than some hundreds of rules or a thousand keys, and that about 13,000
ordinary rules fit in one edit, where 20,000 did.

Later, with five keepers and a gate on two cores, one edit of wildcards held the gate for 0.72 s. The estimate had no slack where it mattered most, so a wildcard or a
member of a set now counts twice. The worst was then 0.41 s, and about 11,000 ordinary rules fit.

**What it rests on.** The cost is an estimate, made on one kind of core. A node that is more than twice as slow falls behind
a cluster that edits without rest. Turns that come while the log is stopped, as in an election, are applied together after it.

## What a tenant's token can add

It could add keys and sets of scopes without end, and gates never drop either. Its rules were capped already; it cannot put a limit; and
sessions are made with keys, under [their own allowance](../../docs/guarantees.md#what-a-fault-costs).

A cap on what a tenant *holds* would need a read for each of 40M imported keys, and would bind the operator. But a tenant's token already has
each key read, to see whose it is. So only what such tokens *add* is counted: 100,000 keys, about 4 MB at a gate, and 1 MiB of scopes.
Keys are never deleted, so any fixed cap would in the end stop an honest tenant from rotating them. The count therefore starts again
whenever an operator creates a token for the tenant, which needed no new setting.
