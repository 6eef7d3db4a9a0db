# TD5: a gate was ready while its fences still refused calls

**Found by** an outside test of the [fences](../superseded/fences.md), which had caused it.

**How it showed.** A restarted gate passed `/readyz`. For about 60 ms it then refused every limit that had been tightened earlier in the window.

**Cause.** The snapshot gave it closed fences, and readiness did not wait for the other gates' statements.

**Fix.** It now waits for them, within the 4 s that already bounded the wait for units. A debt that nobody can pay does not prolong that.

**Test.** `TestANewGateAwaitsStatementsForAsLongAsTheirLackRefusesCalls` checks the condition. On real processes, 300 of 300 calls passed over three restarts.

**Cost.** In such a window a new gate is ready about one round trip later, or after 4 s if it cannot hear a gate of the roster.
