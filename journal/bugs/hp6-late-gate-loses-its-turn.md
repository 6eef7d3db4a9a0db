# HP6: a gate that is back late shuts its tenants' subjects out

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed from format 10.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it showed.** Both gates of a region stop cleanly, and one is back only after 200 s. Meanwhile another region deploys. 13 of 24 tenants then got `share_empty` for every subject, for the rest of the day.

**The cause, as the code then was.** `ledger.dropUnusedRosters` keeps old rosters only for a region with no gate at all. The late gate cannot show whose turn its last seconds were, so they stay in doubt.

**The fix.** While any limit has `per`, the log keeps the last hour of rosters, up to 1,024 of them or 2 MiB. A gate also writes its file if it has no lease and its rosters are gone.

**The test.** `TestAGateThatIsBackLateKeepsItsCountsThoughAnotherRegionDeploys` failed first.

**The cost.** Up to 2 MiB more in each snapshot. More changes of gates than that within the hour would still show the bug.

**The test of what is open.** `TestAGateKeepsItsCountsThoughHundredsComeAndGoWhileItIsAway`, in `internal/subject`, is expected to fail. A gate stops out of touch while its neighbour stays up, and 600 others come and go.
Time alone did not show the bug in that simulation: with ten others, a gate that was five hours late kept its counts. So did one whose whole region had stopped, even with 600.
