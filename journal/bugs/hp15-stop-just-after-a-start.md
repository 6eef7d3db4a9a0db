# HP15: a stop just after a start shuts all of a region's subjects out

**Fixed, in every format.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it showed.** A region's only gate is stopped as it asks to be listed, and is started again with its folder. A subject that had spent 1 of 100 a day then got `share_empty`.

**The cause, as the code then was.** If the gate has seen itself listed, `HandOverSubjects` overwrites the file that it has not yet taken. The test shows that. By reading, one that has not seen it leaves no word of its own turn.

**The fix.** A gate that stops adds to a file that it has not taken. It writes its own name whenever a roster may come to list it, even if it has heard nothing from the log.

**The test.** `TestAGateThatStopsAsItStartsKeepsTheCountsOnItsDisk` failed first.

**The cost.** Such a stop copies the file.
