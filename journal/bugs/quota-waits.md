# A call waits far longer than 5 ms for its quota

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open.**

**Found by** [our last checks of 0.2.0](../measurements/format-9-last-checks.md).

**How it shows.** A call can wait 100 ms for units, and 500 ms for a subject's counts that are passing between gates. The test shows the second.

**The cause.** The gate prefers a wait to a refusal during [a hand-over](../superseded/subjects.md).

**The fix.** None is known that does not refuse more calls.

**The test.** `TestACallWaitsNoLongerForItsCountsThanForAVersion`, in `internal/gate`, is expected to fail. Its control passes.
