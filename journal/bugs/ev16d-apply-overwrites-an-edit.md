# EV16 d: `apply` overwrote an edit that was saved after it read

**Found by** a reading of [U16](u16-read-then-write.md), and shown by an outside test. Two `apply`s both exited with 0. Each file forbade `/payouts`, and that path then got 200.

**Cause.** `apply` sent the difference from what it had read, with no condition.

**Fix.** It sends a version from before its reads, as `ifUnchangedSince`. The log keeps the version that last changed each plan, each issuer, and each tenant with its rules and limits, and refuses the edit if one that it touches is later (`store/conditions.go`).
Testing only the rules that the edit changes, as `undo` does, would have missed this case, in which the two differences share no rule. One version for the whole policy would stop `apply` whenever anybody made a key.

**Before format 10** the keeper that is asked makes the test, just before it sends the edit to the log, and misses an edit that lands in between. A keeper of the older release makes none.

**Tests.** `race-apply.txtar` and `TestAnEditThatWasOvertakenIsRefusedInEveryFormat`.

**Cost.** `apply` waits for one more proof, and every edit writes one more row for each tenant, plan or issuer that it changes. Neither was measured. A large `apply` is still saved in parts, each with its own test.
