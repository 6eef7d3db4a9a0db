# One table says what became of a gate

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision: the latest roster holds each gate's `Fate`, and readers test that and not the flags of a row. The stored rows stay as they were. This stands** (`ledger/fate.go`, `long/spender.go`).

A gate or region that had gone was recorded as absent, missing, an absentee, doubted, unlisted and a depositor. A dozen places tested two flags of the missing row, each in its own words.

| Option | Result |
|---|---|
| One stored table for all six | Not built. Keepers must write format 8's rows until the upgrade is finished, so it would have been a seventh. They also have different lives: a roster forgets a gate in an hour, and an absentee can be awaited for a month. |
| Name the states, and keep the rows | Chosen. Format 8's digest is the same. It saves no lines. |

The ledger, the record of long windows and the broker each have a `Check`, which the simulations call at every entry or flush. They found no fault in the existing histories.
