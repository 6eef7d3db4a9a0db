# The second audit: quota in the gates, and copies on their disks

**No run broke any of the eight promises. One header was wrong once, which has since been fixed.** The checker of [the first audit](audit-1.md)
was written when keepers held quota and gates had no disk. Someone who had written none of the product brought it up to date.
It now has fifteen scenarios, and `make build && go run ./audit` plays them.

## What was added

Each new scenario was also run against a product that was broken on purpose.

| Addition | Attack | With the part broken |
|---|---|---|
| `gates` | Gates are killed, paused, stopped and crash-looped: one at a time, a region at a time, and all at once. Limits by the day are spent before, during and after each fault, since what a fault forfeits could hide as many units too many. | A gate that reuses its incarnation overspent 36 windows. A deposit that is delivered twice overspent 20. |
| `copies` | Gates start from copies in which a revoked key and an ended session are still good: in a healthy cluster, beside old keepers that are cut off, after a power cut, and with damaged files. | A gate that trusts its copy for one lease allowed revoked keys 272 times. |
| Sessions on the stream | Half of all starts and ends use the stream, some with several keys in one message. | Not tried. |

One limit was loosened. The checker let a killed region forfeit 30 units of 1,000, which was the first design's figure. The second design
[forfeits a fifth](../../docs/limits.md), and the checker saw 194, so its limit is now 200. A region that is only cut off must still lose nothing.

## The runs

| At | Machine | Calls | Result |
|---|---|---|---|
| df0235c | Load average up to 500 | 947,304 | Seven scenarios, of which `standbys` never came up. In `calm`, `version_ahead` was 50.9 ms slower than `/readyz`, against a limit of 50. `links` met the old limit above. |
| 2968b6e | Load average up to 765 | | Interrupted. See below. |
| d751a3c | 12 cores | 1,552,962 | Six scenarios. One wrong header. |
| de7cca6 | 12 cores | 1,919,214 | All fifteen, with 870 faults. Everything held. |

**The wrong header.** One allow of 112,239 named version 318, and its `RateLimit-Policy` gave the limit of version 320, which the gate was applying at that
instant. A gate applies an entry to its ledger before its policy, and charges a call after it has judged it. The decision and the bound were right. The header now takes its limit from the policy.

**The interrupted run.** On the starved machine, two clusters acknowledged no edit for four minutes. We did not find out whether the nodes or the lab's relays were what
could not keep up. The run was ended with edits of unknown outcome, which the checker's model leaves out, so it called 801 answers wrong. A search found
a version for each of those edits under which every one of those answers is right.

## Still unchecked

The list in [the first audit](audit-1.md#still-unchecked) stands. Nor did these runs have wrong clocks, lost packets or routing by tenant.
