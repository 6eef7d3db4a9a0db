# L13: on a narrow uplink, a keeper's copies crowd out its changes

**Open.** [Our fix for slow leaders](l9-slow-leader.md) brought it, and [L12's second fix](l12-hedged-trickle.md) made it worse. We have seen it only in virtual time. It delays changes at one keeper, and loses none.

**Found by** someone who was not recorded.

**How it shows.** A keeper's lanes share an uplink of 150 kB/s, and its edits are 30 kB each. In this model no caller gives up, and no lane drops anything.

| Load | Until the last edit is in the log: bea300c | Before L12's second fix | Now |
|---|---|---|---|
| 40 edits at once | 8.3 s | 28.5 s | 28.5 s |
| 70% of the uplink, through a cut of 10 s and for 15 s after it | 10 s | 53 s | 87 s |

A revocation waits behind those edits, where 10 s are promised. With no backlog, the same 70% is saved in 0.2 s. The keeper caught up in every run, once the load had ended.

**Cause.** A keeper cannot tell a narrow uplink from a slow lane to the leader. So it hedges each proposal through three voters, and about every 2 s it sends its whole queue by another route.
The old lanes go on carrying their copies, and all of them share the uplink. In the second row it sent 15 times the bytes of its edits.

**What we tried.** With no hedges the first row took 21 s, and with no change of route 28.5 s, and L9 needs both. To keep at most four proposals on a lane mended the second row, and made the first take 40 s.

**The test.** `TestCopiesOfABacklogDoNotCrowdOutARevocationOnANarrowUplink` is expected to fail. It passes at bea300c.
A second reader ran it 150 times under the race detector on a busy machine, and it always failed as expected.

## A second attempt, which we did not keep

A keeper kept its route, and sent no hedge, while the log took at least 64 KiB a second of its edits. We measured the time until its last edit was in the log, in the test's model.

| Uplink and load | Now | Only if the backlog would clear in 8.5 s | Whatever the backlog |
|---|---|---|---|
| 150 kB/s, 30 edits, as in the test | 20.5 s | 6.3 s | 6.3 s |
| 150 kB/s, 40 edits | 28.5 s | 28.5 s | 8.3 s |
| 150 kB/s, 60 edits | 44.5 s | 44.5 s | 12.3 s |
| 80 kB/s, 15 edits | 19.1 s | 19.1 s | 19.1 s |
| 70% of 150 kB/s, for 25 s, of which the first 10 are a cut | 113 s | 113 s | 113 s |

The first form passes the test and mends little else. By reading, the second keeps an import, and any revocation behind it, on one slow lane where a relay would be quick, which undoes L9. Neither helps after a cut.
