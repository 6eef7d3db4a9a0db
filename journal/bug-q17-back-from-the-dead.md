# Q17: `limit_reached` is taken back if a gate that was found dead comes back with units

**Open, and no fix is possible that keeps the other promises.** We found it by reading.

**How it shows.** A gate is taken to be dead once its port refuses connections ([Q3](bug-q3-p8-missing-gates.md)). Its units then count as forfeited, and a tenant that has spent the rest is told `limit_reached`. They can come back in two ways.
The gate stopped cleanly while it was cut off, [left them on its disk](bug-q2-lost-frames.md), and starts again later than another gate of its region. Or it is alive and cut off, behind a firewall that rejects connections.
Calls are then allowed in a window that was called spent. The limit itself holds.

**Why it stays.** Until the units come back, the other nodes have seen just what they would if the gate had been killed. So they must give the same answer in both cases, and there are three choices.

| Choice | What it breaks |
|---|---|
| Say `share_empty`. | After any kill, a tenant with nothing left is not told so within 20 s. We had that, and took it out. |
| Say `limit_reached`, and throw away the units that come back. | A clean stop or a cut costs units. No node knows which tenants were told, so every tenant would lose them. |
| Say `limit_reached`, and let the units be spent. | A client that obeys `Retry-After` stays away from calls that it could have made. |

We keep the third. Only a tenant that has spent all the rest is hurt, and no more than by the second.
A neighbour that heard the gate say that it was stopping could tell the cases apart. That would not help when a region's gates all stop, which is when most units are left on disks, and we have not tried it.

**Tests.** `TestLimitReachedIsFinalThoughAGateStartsLateWithUnitsOnItsDisk` and `TestLimitReachedIsFinalThoughAGateThatWasFoundDeadReturns` show it, as expected failures.
