# L8, L9, L10, R1, R2: a leader, a relay or a disk that is slow and not dead

Fixed. Keepers judge a leader and a relay by whether their own proposals are committed in time. `replog/replica/watch.go` has the rule and the argument.

**Found by** the outside readers of bea300c.

**How it showed.** A leader with slow links (L9), with heartbeats and no entries (L10), or with a stalled disk (R1, R2) stayed the leader. Four healthy regions
could save no revocation, or dealt nothing to a gate that started. A voter and its standby each relayed through the other (L8).

**Cause.** Elections went by heartbeats, and relays by who heard them. Nothing looked at whether entries were committed.

**Fix.**

- A keeper whose oldest proposal is overdue tries another way to the leader. Reports say who is fit to relay.
- If one voter is late and most are not served directly, they move to the next term, and pass that leader over for 20 s. A minority cannot do so.
- A leader whose disk or state is 2 s behind, and far behind most voters', gives up the lead, and does not campaign while it lags.
- A keeper that is out of touch with most voters blames nobody. Without that rule, a machine that starved every keeper saw three leaders deposed in vain.
- Overdue means 2 s, and two round trips, and twice the keeper's own lag. Large entries buy time at 2 MiB/s. After two depositions with no calm between, it doubles.

**Three more causes, which the new plots and a reading found.**

- With round trips near 0.7 s and slow disks, elections never ended, even before this change (about one seed of `slow-everywhere` in 25). Raft counts a late answer to an earlier poll, and we did not count such an election, so turns never grew.
- Two healthy voters, of which only one heard a slow voter, had the same turn, and split the votes again and again. Now the worse gives way.
- A keeper asked the nearest peer for entries or a snapshot again, however often that had failed. Now it asks the others first.

**Wrong guesses.** A patience of 1.5 s deposed leaders that were catching up after a stall of every link, and failed `narrow-lanes`. Trying relays one by one took over 10 s
when the leader's lanes lost only large messages. So did letting a second slow voter campaign, which won slowly and had to be deposed too. After a deposition, such a voter is now passed over. Forgetting depositions after 5 s of one's own calm never saved an entry that took 10 s to upload.

**Tests.** `watch_test.go` in `replica`; in `lab/sim`, `lame_test.go` and the plots `lame-minority` and `slow-everywhere`. Half the seeds of `lame-minority` failed before.
Now a bad leader costs 3 to 5 s, and two in a row [7 to 9 s](l11-w17-two-seeds.md). Earlier versions went over 10 s in about one seed of a thousand, each time with two faulty voters.
Those seeds are kept, and pass, and so did 1,500 fresh ones after the last change.

**What a second reader found.** The 10 s held against voters that flap, stutter, have disks of about a second, or go bad only once they lead, and starving every keeper deposed nobody.
It broke when a bad leader had a large edit of its own waiting, which bought it and its bad successor 2 s each. A queue now buys 1 s, and another's none after the first deposition.
`TestTwoBadLeadersInARowAreDeposedInTimeThoughALargeEditIsStuck` failed in ten of its twelve seeds before.

**Cost.** Five fields in keepers' reports, which older keepers ignore. No entry changes, so this needs no format. An older keeper gives no verdict of its own and chooses relays as before, so the 10 s hold only once the healthy voters are upgraded.
A stall of every link for over 2.5 s may now cause an election. Where no link carries 2 MiB/s, a large edit may cause several before it is saved.
