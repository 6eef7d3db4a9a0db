# TX2: after a restore, subjects got 503 for five minutes with every gate back

**Fixed, and never released.**

**Found by** an outside test of the operator's tools, aimed at [the wait after a restore](tj3-reopened-before-a-gate-is-back.md).

**How it showed.** One of three gates stopped 10 s before the others.

**Cause.** It had handed its counts over, and so left no file. The others still counted it, as a gate that was listed within the last minute.

**Fix.** A stopping gate counts only those that were listed as its own last turn ended, or at a recent gap in what it knows.
To have the relieved gate leave a bare file was rejected: if the others had not counted it, it would stand in for one that is still away.

**Test.** `TestAReopeningDoesNotWaitForAGateThatHandedOver` failed before. The tester's script passes on real processes.

**Cost.** None. A gate that hands over within 5 s of the others' stop is still waited for.
