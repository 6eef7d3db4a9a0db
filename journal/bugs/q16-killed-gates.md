# Q16: rows of `spendable` that windows of 30 minutes miss

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

`tollgate-lab spendable` has the same bars for every length of window. With `--window 30m`, 19 of its 28 rows were met. Three more now are, and six are **open.**

**Found by** our own run of `tollgate-lab spendable --window 30m`.

| Rows | Cause | State |
|---|---|---|
| `sigterm-keepers-first`, `sigterm-shuffled` | A region's last gate had no keeper to leave its units with. | [Fixed](q2-lost-frames.md). |
| `ratelimit` | Gates heard of each other's spending only when units moved. | Fixed, in format 8. |
| `kill-30`, `crash-loop`, `kill-all-gates`, `power-cut`, `reopen` | A killed gate takes all that it was dealt, and `limit reopen` raises only long windows. | Open. |
| `killed-at-edge` | The window is dealt by a roster of dead gates, since the log stood still. | Open. |

**The header.** On a window of over two minutes, spending now goes from gate to holder, to the other regions and to their gates, 20 s at each step (`holder/tell.go`). `TestEveryGateLearnsWhatWasSpentThoughNoUnitsMove` shows it.
It costs a message to each region and neighbour every 20 s for each such limit that is in use, and waits while trades need the bytes.

**The kills.** A gate spends what it is dealt without telling anybody. So nobody can tell a dead gate that spent its part from one that had no call, and to deal that part again would break the limit.
The bars of 97% can be met only if a gate asks before it spends, as it does on long windows. `TestAnIdleTenantKeepsItsWindowWhenEveryGateIsKilled` shows it, as an expected failure.

**The first attempt did that,** by making every window of ten minutes or more a long one. All six rows were then met, in one run each.
We did not keep it, and will not. Windows of under an hour are promised to go on with no leader, and long ones do not, so the change would take that service from every window of ten minutes or more.
There were other costs too. Every node must agree on which kind a window is, so an upgrade needs a mark on each account, and plans that have accounts of both kinds. And such windows would get the costs of long ones:
503 for up to 3 s when a keeper dies, and when a window begins with no leader, which would be up to six times as often.

**The second attempt dealt less.** Windows of ten minutes or more dealt only 2% of their limit, and kept the rest in the log's reserve, which a kill does not touch. That passes the test above, and **all six rows still missed,** in one run each.
A gate draws ahead of its calls and takes those draws with it, so a tenant that had been bursting got 10% after `kill-all-gates`. Each of the 30 gates of `kill-30` took a newcomer's seat, so an idle tenant got 78%.
It also broke two promises: of a limit of 100, a region allowed no call at once where it allows 20, and with no log the cluster allowed 2 where it allows 100.

**While those promises stand, `power-cut`, `reopen` and `killed-at-edge` cannot be met.** A region must allow its fifth with no word to another, so one that loses power may have spent it, and its own disks may be old copies.
After every node is killed that is true of every region, and only an operator's raise can allow more. In `killed-at-edge` the keepers come back with disks that were last written 10 s before the window. Those look the same if the disks had only stalled,
and then [gates went on](w16-wait-after-a-boot.md) and may have spent the window. For the other three rows a gate must tell its own keeper before it spends, which is what a long window does.
