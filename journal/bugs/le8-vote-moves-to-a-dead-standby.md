# LE8: a vote moves to a standby that is down

**Open.**

**Found by** an outside test that followed other tests' leads.

**How it shows.** A promotion failed while two regions were cut off, and the standby was stopped. One region healed and was cut off again. The three keepers that had been serving could then save nothing, and every gate refused.

**Cause.** The promotion stays saved. `considerReconfiguring` asks whether the voters that stay are in touch, but not the keeper that gains the vote.

**Suggested fix, untried.** Move a vote only to a keeper that is in touch and current.

**Test.** `TestAVoteDoesNotMoveToAStandbyThatIsDown`, in internal/replog/replica, is expected to fail.
