# T21: `limit reopen --all` never got past its first 8,000 limits on a slow network

**Fixed.**

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After a restore on the harsh network, with ten keepers listed, the command ran out of time in five runs of five. Tenants beyond its first page went on getting `limit_reached`. With one keeper listed it took 8.8 s.

**The cause.** A page is several commits in a row, and took over 3 s. The command gives longer tries only once every listed keeper has been slow, and ten tries used up its 30 s.

**The fix.** As for [T2](t2-reopened-twice.md), each try goes to a keeper that is current, and may take the whole of `--timeout`. A try that fails is sent to the next keeper while there is time.
`TestAReopeningWaitsForASlowKeeperHoweverManyAreListed` failed before.

**The cost.** Each page takes one more read. A keeper that hangs in the middle is left after about 6 s, where it was 3.
