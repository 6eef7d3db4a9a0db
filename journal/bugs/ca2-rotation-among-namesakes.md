# CA2: a provider's new key made gates `stale`

**Fixed, in every format.** With 1,000 issuers of one `iss`, one new key took a gate about 19 CPU-seconds, and it refused every caller for 23 to 31 s.

**Found by** an outside test of callers.

**The cause.** Each issuer's keys are a version of their own. At each, a gate hashed every key of every namesake again. Keepers booked a flat 3 ms.

**The fix.** An issuer's keys are hashed once, as it is read. A basis is now a sum of those digests, which are salted for each process. Keepers book the index, and the size of the issuer that goes with fetched keys.

**The test.** `TestOneIssuersRotationDoesNotHashItsNamesakesKeys` failed first. With 32 keys each, `BenchmarkRotationAmongNamesakes` fell from 44 ms to 5.7 ms, on a busy machine. On real processes no call got `stale`.

**The cost.** Every change of an issuer indexes all issuers again, where it used to index only namesakes. Fetched keys are booked for up to three times as long, so a large rotation can take longer to save.

**Not chosen.** Keeping the bases that did not change still costs a hash for each key when all of a provider's keys change, and needs more code.
