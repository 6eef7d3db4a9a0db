# TX4: a gate that was cut off for over a minute before a restore was not waited for

**Fixed, and never released.**

**Found by** an outside test of the operator's tools, aimed at [the wait after a restore](tj3-reopened-before-a-gate-is-back.md).

**How it showed.** Both gates left counts on their disks. The one that had been cut off started second, and 15 of 24 spent subjects got their day again.

**Cause.** The first disk counted only the gates of the last minute's rosters.

**Fix.** A shard whose last counter never had an older turn waits for one disk more.

**Test.** `TestAReopeningWaitsForAGateThatWasLongAway` failed before. The tester's script passes on real processes.

**Cost.** If a gate crashed in the month before a restore, the subjects that it counted can get 503 for five minutes.
