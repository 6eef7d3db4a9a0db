# An enforced long shadow is lent only while every gate's count is known

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: if a gate may have counted calls for a shadow and has not said how many, the enforced limit lends nothing in that window, until the gate returns or an operator reopens it. This stands,** from format 9 (`long/shadow.go`).

## The problem

A shadow never waits, so it counts with no units, and no share or mark bounds what a gate has counted. A day's shadow of 1,000 had counted 700 in a region that was then cut off. Once it was enforced, the others allowed more than the 300 that were left.

## The options

| Option | Result |
|---|---|
| Count from zero at the enforcement | Not built. What a shadow has counted stays spent, as in a short window. |
| Hold back only a silent region's share | Not built. In the story that share is 200. |
| Hold back only for tenants that the gate had reported on | Not built. It misses a first burst just before a crash, and all that a gate counts while it cannot reach its broker. |
| Hold back after any crash in the window | Not built. It would hit limits that were no shadow at the time. |
| Regions settle an enforcement like a lowering, and a closing records the spenders that never reported | Chosen. |

A gate names in each request the last enforcement since which it has sent all its counts. Once all have, and the log knows of any debt, the broker settles with the number that it uses for lowerings. So enforcing a plan writes one row.
A closing already wrote a row for each shadow if its gate might return. It now does for a dead gate too.

## What it costs

**If a gate was killed while the limit was a shadow, enforcing it in that window refuses every call, for every tenant of a plan.** We chose that over a limit that does not hold.
The edit's answer warns of it, `tollgate quota` and `status` show the rest as forfeited, and `tollgate limit reopen` ends it, or prevents it if it comes first.
A clean stop costs nothing. Nor does a crash in an earlier window, or one after the gate has reported.

Regions have 2 s to settle before anything is held back. We have not measured whether that is enough for a plan with very many busy tenants.

## What shows it

The stories are in `broker/shadow_test.go`. Its adversary judges the shadow's count and later allows together, and passed 300 histories.

**Our first version held back too much.** The other adversaries now accept a window that is held back only if a gate died near a time at which it was a shadow. That failed 8 of their histories:
a tenant that joined a plan just after its enforcement was taken to have been a shadow, and a deleted shadow to be counting still.

## What is left

[A longer search](../bugs/long-edits-amid-faults.md) found more holes, which are closed. Format 8 records neither the enforcement nor the closing.

**The log knows nothing of a gate that dies before it is listed.** One that starts while the log has no leader can count 700 of 1,000, and the enforced limit then allows 1,000 more.
`TestAGateThatDiesBeforeItIsListedDoesNotPassAnEnforcedShadow` was expected to fail, until [keepers remembered such gates](../bugs/unlisted-gate.md). We built none of these:

| Option | Why not |
|---|---|
| A gate refuses a shadow's calls, or is not ready, until it is listed | A shadow must never refuse, and gates must start while the log has no leader. |
| It counts nothing until then | The same calls pass, and a gate that lives would lose its count too. |
| It leaves a note on its disk, and the next gate tells the log | That needs a write before the first call, and a command that marks every shadow. It misses a gate whose machine has gone. |

**Four cases hold back more than they need to,** until the window is reopened:

- A gate stopped before it heard that it was listed, and no gate has started with its disk.
- A paused gate was restarted while its region was cut off, and stopped again as it was closed (1251213, one of 27,000 histories). Its count never returned; we did not confirm why.
- A region lost power in an earlier window, and was still down at the enforcement (history 1206369, with declared homes).
- A tenant joined a plan just after that was enforced, while an earlier enforcement of its own was unsettled. That comes from reading histories 1201500 and 1221199.
