# HP10: other tenants' full tables shut a quiet tenant's subjects out

**Fixed, in every format.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it showed.** Floods of addresses fill the memory of three gates, and the region is scaled down to one. 21 of 40 tenants with one subject each then got `share_empty`. The last stop logged no warning.

**The cause, as the code then was.** `takeShard` gives `errNoMemory` above twice the heir's memory. That ends the whole hand-over, at every attempt.

**The fix.** The heir drops the rows that do not fit, and doubts only their limit. It passes that doubt on. A large table stops short of the bound, and one of 250 subjects always fits. Before format 10 the next hand-over can only put the whole shard in doubt. A gate that has an heir and leaves counts on its disk now warns.

**The test.** `TestOthersFullTablesDoNotSpoilAQuietTenantsHandOver` failed first. `TestRowsThatDoNotFitAreFeared` checks that no dropped subject passes again.

**The cost.** A limit that did not fit refuses all of its subjects, as after a crash.
