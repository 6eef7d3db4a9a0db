# L3: a saved revocation was lost along with a demoted keeper's disk

Fixed for one move of a vote. A voter that gives up its vote no longer counts among those that must know of the move.

**How it showed.** A vote moved while two regions were away. Then two voters and the demoted keeper lost their disks. The five old voters recovered under the old list, without a revocation.

**Cause.** The joint configuration ended once a majority of the old voters knew of it, and the demoted keeper could be one of the three.

**Fix.** It ends only when a majority of the old voters, all of which stay, has it committed on disk (`considerReconfiguring`). So votes move one region at a time.
A move that could not end does not begin, or it would hold up the replacement of the dead voters that it waits for. In a cluster of one or two regions, all that stay must know.

**Tests.** `members_test.go` in `replica`.

**Cost.** A healthy region's vote does not move while two other regions are down. `member promote` then ends with `unknown`, and the vote moves when one returns or is replaced.
If two regions fail in the second that a move takes, no other vote moves until one of them is back. No format or protocol changes. A leader of the older release still uses the old rule.
