# HP10: other tenants' full tables shut a quiet tenant's subjects out

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** Floods of addresses fill the memory of three gates, and the region is scaled down to one. 21 of 40 tenants with one subject each then got `share_empty`. The last stop logged no warning.

**The cause.** `takeShard` gives `errNoMemory` above twice the heir's memory. That ends the whole hand-over, at every attempt.

**The suggested fix, untried.** Put only the table that does not fit in doubt, and take the rest. Warn when a gate that has an heir leaves counts on its disk.

**The test.** `TestOthersFullTablesDoNotSpoilAQuietTenantsHandOver`, in `internal/subject`, is expected to fail. Its control passes.
