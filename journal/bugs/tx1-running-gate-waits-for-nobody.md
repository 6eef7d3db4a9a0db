# TX1: a gate that ran through a restore waited for nobody

**Fixed, and never released.**

**Found by** an outside test of the operator's tools, aimed at [the wait after a restore](tj3-reopened-before-a-gate-is-back.md).

**How it showed.** One gate stopped with its counts while the keepers were down, and the other stayed up. After a restore and a reopening, 10 of 12 spent subjects got their day again.

**Cause.** Only a disk began the wait.

**Fix.** A shard that no gate of the ended epoch has told of [waits for one](le4-reopening-forgets-subjects.md). So does one that the running gate counted with a gap in what it knew.

**Test.** `TestAReopeningWaitsForAGateThatWasLongAway` has the gap, and failed before. The tester's script passes on real processes.

**Cost.** Up to five minutes of 503 for those subjects, if the other gate does not return.
