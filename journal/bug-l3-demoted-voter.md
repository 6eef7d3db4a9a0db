# L3: a saved revocation was lost along with a demoted keeper's disk

Fixed for one move of a vote, and open for several. A voter that gives up its vote no longer counts among those that must know of the move.

**How it showed.** A vote moved while two regions were away. Then two voters and the demoted keeper lost their disks. The five old voters recovered under the old list, without a revocation.

**Cause.** The joint configuration ended once a majority of the old voters knew of it, and the demoted keeper could be one of the three.

**Fix.** It ends only when a majority of the old voters, all of which stay, has it committed on disk (`considerReconfiguring`). So votes move one region at a time.
A move that could not end does not begin, or it would hold up the replacement of the dead voters that it waits for. In a cluster of one or two regions, all that stay must know.

**What is still open.** Two votes move while a third voter is away. Then the other two old voters are rolled back, both demoted keepers are emptied and started, and both new voters are down.
The five old voters recover without what followed. If a new voter is up and in their configs, they now catch up from it instead (see [L6](bug-l6-old-disk.md)).
To hold the second move until every voter knows of the first would bar replacing two dead regions. And it would not be enough: after three moves, all five old voters may have old disks
within the promise, and nothing that they hold tells that from the true past. A demoted keeper that has been removed and stays stopped cannot take part in this.

**Tests.** `members_test.go` in `replica`.

**Cost.** A healthy region's vote does not move while two other regions are down. `member promote` then ends with `unknown`, and the vote moves when one returns or is replaced.
If two regions fail in the second that a move takes, no other vote moves until one of them is back. No format or protocol changes. A leader of the older release still uses the old rule.
