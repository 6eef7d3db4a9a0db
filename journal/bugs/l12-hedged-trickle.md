# L12: after a cut, a keeper's changes trickled into the log one at a time

**Fixed,** in two commits that call it L11 by mistake. Seed 29000792 of the simulation's plot `boots` found it. An edit that was sent to a healthy keeper two seconds after a cut had healed was still not saved 12 s later. A revocation would have waited as long, where 10 s are promised.

**Found by** the simulation, with seed 29000792 of `boots`. A second reader of the fix found the other half.

**Cause.** Our fix for slow leaders brought it. A keeper sends all of its proposals again after a second with no progress, and the log takes them only in order.
This keeper's lane had lost one, so the leader dropped all that followed. The keeper then hedged, which sends only the oldest through the other voters. Each that got in counted as progress, so the rest were never sent again.
They went in at about three a second, which was as fast as they had been made. So the route never seemed to fall further behind, and the keeper did not leave it.

**Fix** (`outbox.dropThrough`). A proposal that was hedged does not count as progress.

**Tests.** `TestProposalsThatWereLostBehindAHedgedOneAreSentAgain` fails without the fix, and so does the seed, which is now in `TestSeedsThatFailed`.

**Cost.** While only hedges get through, a keeper sends its queue again each second, as it does when nothing gets through. It still sends nothing again while its lane may be carrying the first copy.

**A second reader** saw the test and the seed fail without the fix, and found the other half of the bug. If the lane stays broken, to send the queue again does not help, and hedges still passed for the route's progress.
A keeper that came back from a 15 s cut with a slowly made backlog kept to that route, and took about 17 s to save a revocation.
Now only a proposal that was not hedged counts in a route's trial (`watch.carried`); the leader's trial is as it was. `TestAKeeperLeavesARouteWhileOnlyItsHedgesGetThrough` fails without that.
It has a cost where every lane is narrow, since the keeper tries another route sooner. Twelve proposals of 200 KiB on lanes of 150 KiB/s were sent 85 times in all, up from 67, and took the same 16.5 s.
In seven other cases of narrow lanes, with proposals of up to 600 KiB, neither fix added a copy.
A third reader read that change, and found no fault.

**A fourth reader** played it with and without that change. In 400 histories of small proposals, with cuts and with slow or broken lanes, routes changed 106 times against 101, and no leader was deposed.
The cost on narrow lanes is higher than we had said. Of 200 cases with a backlog or a load near the lanes' width, 18 took over a second longer and 2 were as much quicker, and 68 took over 10 s, against 64.
In the worst, [the lanes share one uplink](l13-narrow-uplink.md), and 58 s became 102 s. Where every lane was narrow, one case went through eight terms, against four. We kept the change, since the bug that it cures needs no overload.
