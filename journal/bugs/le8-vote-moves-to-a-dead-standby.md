# LE8: a vote moves to a standby that is down

**Fixed.**

**Found by** an outside test that followed other tests' leads.

**How it shows.** A promotion failed while two regions were cut off, and the standby was stopped. One region healed and was cut off again. The three keepers that had been serving could then save nothing, and every gate refused.

**Cause.** The promotion stays saved. `considerReconfiguring` asks whether the voters that stay are in touch, but not the keeper that gains the vote.

**Fix.** The leader moves a vote only to a keeper that is in touch and current (`heirIsReady`).

**What failed.** At first a keeper that was promoted before Raft listed it could install no snapshot, and so never became current. It is now a learner meanwhile. Seed 77100128 of the plot `members` caught that.

**Test.** `TestAVoteDoesNotMoveToAStandbyThatIsDown`, in internal/replog/replica, failed before.

**Cost.** The promotion stays saved, and is carried out when the standby is back. To withdraw it, promote the present voter.
