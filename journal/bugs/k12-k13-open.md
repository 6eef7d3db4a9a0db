# K12 and K13 are open

**The code below is gone, and is last at e73d2632.** Banks have a like limit by design, which [the manual](../../docs/runbook.md#limits-after-a-restore) states. Limits still stop once most disks have stalled for 30 s.

**Found by** the adversary of long windows (K12), while K13 followed from the design. Both were known before the outside readers of bea300c listed them.

## K12: a restore closes even a new tenant's month

No fix keeps the bound. Take two histories with the same backup. In one, `acme` signed up after the backup and spent its month. In the other it never existed. After the restore the cluster is the same in both,
and in both an operator puts `acme`. Whatever it allows in the second, it overspends in the first, and the first is likely, since operators repeat the changes that a restore lost.
A limit with a new name or a new size is no different, since the lost history may have had that too. So only an operator can decide. `limit reopen --all` does that for all later accounts too, as a grant that is shown.

`TestATenantThatSignsUpAfterARestoreHasItsMonth` is expected to fail.

**A second reader** looked for a way to tell the two histories apart. The old disks, the gates' copies and a saved audit trail may each lack the last changes, so they can show that a tenant existed, and never that it did not.
If `restore` reopened by default, it would break the bound and the promise that a restore closes every window. If it asked, it would stall the scripts that run it, and the answer would be the same grant as `limit reopen --all`.
So the proof stands. But `restore` did not say that later tenants are closed too, and with `--json` it did not name the command to run. It now does both (`deployment.txtar`).

**A third reader** looked for an account that the lost history cannot have had, and found none. Operators choose tenants' ids and limits' names, and a limit on a new key may have been put for the same key before.

## K13: a long window that begins while the log has no leader gets 503

A broker grants nothing of a window beyond its region's horizon, which only an entry moves. The log relies on that when it takes a silent region's share, and so does a new broker when it
decides what a dead gate may have spent. The horizon could come from proofs, as it does for short windows. Both of those decisions would then have to wait for a seal, and `Long.Window`, which goes by the log's time,
would have to follow the proofs too. A longer `BrokerLead` is no fix: a region that died just before a window would keep its share of it.
A second reader tried a lead of 35 s. The window then opened with no leader, but a region that was cut off before it began kept its share, and `TestABrokerThatIsCutOffGrantsNothingBeyondItsHorizon` failed. It was not kept.

**The second attempt took the horizon from proofs.** A broker lent up to 30 s beyond its horizon to a gate whose proof covered the window, and the log took a gate to have units of any window that a roster dealt it.
The window then opened with no leader, and a region that was cut off still lost its share in time. But a cluster that was killed 10 s before a window forfeited all of it (`TestAClusterThatIsKilledTenSecondsBeforeAWindowLosesNoneOfIt`).
On its disks that cluster is the same as one that lost its leader then, spent the new window, and was killed afterwards. To lose a month is worse than to get 503 until there is a leader, so it was not kept.

**The third attempt supposed that a majority of voters had saved a horizon past the window's start,** which would tell those two clusters apart, and had brokers lend by it. The window opened with no leader, but it allowed 101 of 100.
An entry that the old leader had stamped before the window was committed after it had begun, and dealt it anew (`TestAnEntryThatOutlastsAStallDoesNotDealAnOpenWindowAnew`). We tried only the brokers' side, and did not keep it.
Every rule that goes by the log's time would have to wait for a seal: the usual region, the grain, a lowering's ceiling, the regions that are dealt, and a silent region's share.

If it is the disks that stall, no fix is possible. Nothing can be saved then, so the two clusters of the second attempt are the same, and one must choose between these 503s and forfeiting a window that no call has touched.

`TestAWindowThatBeginsWithNoLeaderAllowsCalls` is expected to fail. So is `TestShortLimitsGoOnThoughEveryDiskStallsForLong`, for [short windows after 30 s of a stall](w16-wait-after-a-boot.md).

## Found by reading

- A region's name kept its index for good, and there are twelve. That is [fixed](thirteenth-region.md).
- Each scrape of `/metrics` walked every long account under the broker's lock. The count of forfeited limits now takes the lock for 2,048 accounts at a time.
