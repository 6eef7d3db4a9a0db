# T8: a keeper that was cut off called the repeat of a saved edit too large

**Fixed.**

**Found by** a tester of the log and the policy, on real processes.

**How it showed.** While one region was cut off, 450 of a plan's 900 tenants were taken off it. An edit that took all 900 off was then small enough, and was saved. Sent again with its id to the keeper that was cut off, it got 400 "too large". That says that nothing changed, and breaks D4 and D5.

**The cause.** Some of an edit's cost depends on the state, and a repeat is spared it. The keeper judged both by its own old state, with no proof.

**The fix.** Before the state refuses an edit that has an id, the keeper proves that it is current, and looks for the receipt again (`weighOnProvenState`). That covers an operator's bound, a tenant's bound and the weight of all rules.
`TestAnEditIsTooLargeForTheStateOnlyAfterAProof` failed before.

**The cost.** Such a refusal takes a round trip longer, and is `unavailable` at a keeper that is cut off.
