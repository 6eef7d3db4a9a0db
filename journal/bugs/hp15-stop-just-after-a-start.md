# HP15: a stop just after a start shuts all of a region's subjects out

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** A region's only gate is stopped as it asks to be listed, and is started again with its folder. A subject that had spent 1 of 100 a day then got `share_empty`.

**The cause.** If the gate has seen itself listed, `HandOverSubjects` overwrites the file that it has not yet taken. The test shows that. By reading, one that has not seen it leaves no word of its own turn.

**The suggested fix, untried.** Whenever a roster may list the gate, add its name to the file that is there. [HP11](hp11-two-quick-restarts.md) needs such a list too.

**The test.** `TestAGateThatStopsAsItStartsKeepsTheCountsOnItsDisk`, in `internal/gate/limiter`, is expected to fail. Its control passes.
