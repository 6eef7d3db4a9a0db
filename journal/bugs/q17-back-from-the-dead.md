# Q17: `limit_reached` is taken back if a gate that was found dead comes back with units

**Fixed:** only [proof of death](../superseded/proof-of-death.md) counts now, which is the first choice below. The rest of this page is how it stood before. We found it by reading.

**Found by** our own reading.

**How it shows.** A gate is taken to be dead once its port refuses connections ([Q3](q3-p8-missing-gates.md)). Its units then count as forfeited, and a tenant that has spent the rest is told `limit_reached`. They can come back in two ways.
The gate stopped cleanly while it was cut off, [left them on its disk](q2-lost-frames.md), and starts again later than another gate of its region. Or it is alive and cut off, behind a firewall that rejects connections.
Calls are then allowed in a window that was called spent. The limit itself holds.

**What is fixed.** A gate that leaves units on its disk now tells its neighbours so, and they do not report it dead. The answer is then `share_empty` until it starts again, as for a region that is cut off.
`TestANeighbourThatLeftDepositsOnItsDiskIsNotReportedDead` failed before. It costs a field in a hello, in format 8.

**Why the rest stays.** The gate may have reached no node that is still running when its port is tried, as when all of a region's gates stop during a cut. Until the units come back, the other nodes have seen just what they would if the gate had been killed. So they must give the same answer in both cases, and there are three choices.

| Choice | What it breaks |
|---|---|
| Say `share_empty`. | After any kill, a tenant with nothing left is not told so within 20 s. We had that, and took it out. |
| Say `limit_reached`, and throw away the units that come back. | A clean stop or a cut costs units. No node knows which tenants were told, so every tenant would lose them. |
| Say `limit_reached`, and let the units be spent. | A client that obeys `Retry-After` stays away from calls that it could have made. |

We keep the third. Only a tenant that has spent all the rest is hurt, and no more than by the second.
A [lifeline](u26-usage-left-open.md) proves some deaths, but not that of a gate which is killed during a cut, with its keeper, or behind a proxy or NAT. To wait for that proof would be the first choice for all of those.

**Tests.** `TestLimitReachedIsFinalThoughAGateStartsLateWithUnitsOnItsDisk` and `TestLimitReachedIsFinalThoughAGateThatWasFoundDeadReturns` show it, as expected failures.

A second reader read the fix. A neighbour believes the word only from the gate that the roster lists under that name, and the worst that a false one does is to keep the answer at `share_empty`.
