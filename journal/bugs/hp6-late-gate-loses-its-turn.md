# HP6: a gate that is back late shuts its tenants' subjects out

**Open.**

**Found by** an outside test of subjects and the hop, on real processes.

**How it shows.** Both gates of a region stop cleanly, and one is back only after 200 s. Meanwhile another region deploys. 13 of 24 tenants then got `share_empty` for every subject, for the rest of the day.

**The cause.** `ledger.dropUnusedRosters` keeps old rosters only for a region with no gate at all. The late gate cannot show whose turn its last seconds were, so they stay in doubt.

**The suggested fix, untried.** Keep the rosters of any gate that left within the hour without handing over, or have the log remember when its last turn ended.

**The test.** `TestAGateThatIsBackLateKeepsItsCountsThoughAnotherRegionDeploys`, in `internal/subject`, is expected to fail. Its control passes.
