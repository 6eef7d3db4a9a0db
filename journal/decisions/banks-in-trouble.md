# What banks do while something is late

**A sale is final only once its gate confirms it. A late seal gives each holder the least of the old and new terms. Fleeting limits do not wait for keepers, and a hand-over moves no units.** All of it stands. [A later page](rows-and-seats.md#a-banks-death) has what has since been done about a bank's death.

Each problem below first failed a test in `lab/banksim`, and the figures are from there unless they say otherwise. Only the chosen option of each was built, so the reasons against the others are by argument.

## A hop that is given up

On real processes, a few calls were told `limit_reached` with 24 of 25 units spent, all within one second. A stall of 120 ms at either end of a hop repeats that in simulation: the bank had paid, and the caller got 503.
A hop that was declined as stale lost what it had brought, too. We did not trace the calls of the original run.

| Option | Why, or why not |
|---|---|
| The gate keeps the units of a late receipt | The bank has already counted them as spent, and may have told another gate that the window is. Fronts and subjects have no purse. |
| Treat a sale like a top-up, and recall before saying "spent" | It adds recalls to every window that runs out, and banks already send too many notices. |
| **Gates confirm their hops, and name those that they gave up** | The confirmation rides on the next hop or tick. On `real` it added one message in 3,200. A refusal waits for it only if it decides between the two 429s. |

A bucket gets back only what it cannot have refilled since. A subject gets its units back, but may have been told `limit_reached` in the meantime: to know would take a table of unconfirmed sales by subject, on the path of every such call.

When a session ends, its hops are given up and sent again. Sending them again alone would charge some twice. So sales wait a second for the gate's word, and a bank that hands over passes them to its heir.
Of 20,001 calls of one subject, a clean stop had failed 34 and a reset link 14, and now neither fails any.

## A late seal

From the announced time until the seal, a node cannot know which terms hold. No protocol avoids that, since the seal itself can be late. With a seal 6 s late, 520 of 759 calls got 503, and now none is refused.

| Option | Why, or why not |
|---|---|
| Announce further ahead when the log is slow | It does nothing for a leader that dies between the two entries. |
| Go on by the old terms up to the node's own horizon | It gains 2 s at most. |
| **Each gate and pool takes the least that any possible regime gives it** | Whichever turns out to hold, nobody has had more than its part. A window that opens meanwhile gets the rest with the seal. |

A float that a notice has set is void under new terms and kept back under old ones, so nobody could use it. The bank withdraws such floats, and their calls hop until the seal. We have not measured that at the full rate, where a late deal would make most calls hop.

## A seal that is far ahead

A seal must come after every horizon that keepers may have given. That is up to 4 s ahead once they have restarted, and 30 s after most have lost power. The old terms held until then, so seed 279 of `lab/sim`'s plot `quota` paid 8 calls of a lowered 7.

| Option | Why, or why not |
|---|---|
| Acknowledge an edit only 2 s before its sealed time | Every edit waits for a second entry, and one after a power cut times out. |
| Leave a lowering's time as it was announced | A node that lacks the entry may have opened a window by the old terms, and the reserve would not count those units. |
| **The old terms deal until the sealed time, and whoever knows of a lowering heeds it from when it is due** | A gate that lacks the entry has no lease by then. A window of over 2 s needs only its reserve to count the lowering sooner. Buckets, subjects and shorter windows take the least of both terms. |

We first meant to treat that time as doubt. But no share moves during doubt, and one gift that waits holds up all the others between two regions. So an outdated regime has a flag of its own, and lets shares move.
Banks then set floats that gates could not use, and a bucket paid 174 of 1,000 calls. Under an outdated regime a float can now only be withdrawn.

## Units on a link that ends

On starved cores, a limit that was lowered to 1,000 while a gate was paused allowed 984. That gate's float was 16. The simulation loses the same 16 units if the bank gives the link up:
the gate wakes, reads the recall that has waited in its socket, and refunds into a link that has ended. We infer that this is what happened, since logs do not show links.
Top-ups were lost likewise, and so was what a hop had brought. Twenty resets of a busy link lost 397 of 1,000 units one way and 36 the other, and now lose none.

Refunds and top-ups of lasting windows now have numbers, and are sent again until they are acknowledged. To take them back instead, the sender would have to be sure that a late copy can never arrive.
Fleeting windows and buckets, which have most of the traffic, still pass at most once.

## A shadow's hop

A call that hopped only for a shadow brought its enforced units along. If the hop was lost it paid for them again, since a shadow may refuse nothing. Now the purse pays those first, and the hop names only the shadows.

## A dead keeper, and no leader

Only the log can drop a backup, so a leader's death stopped every limit of its region: 8,570 of 9,000 calls got 503. Now leases and sales from fleeting pools wait only for backups that are gates.
The price is that a keeper which inherits after a crash must wait for a seal of its appointment, and its fleeting pools are empty for about 2.3 s. A keeper cannot tell a dead bank from one that has gone on without it, so we found nothing cheaper.

## Gates that die one after another

An heir had no backup until its first copy was whole, so a second death lost the line though the keeper was up. Now the keeper stays listed, and its copy goes on if it is at the heir's flush.
We first did that for clean hand-overs too. Under load the copies then differ, since the keeper hears of the appointment first, and calls failed while the log dropped it.

## A hand-over

Units that were on a link as a tenure ended were lost, and `limit_reached` then came early after clean stops alone. Now the bank first tells its gates to stop passing units of lasting windows. That costs one round of notices, and in those few hundred milliseconds a call that hops cannot use its own purse.

## A deal and a slow bucket

A pool was cut to its room at every deal, so three regions that were each undealt for a few seconds left nothing of 87 units. Now the excess is kept aside, and drains at the whole bucket's rate, which is the fastest that others can fill that room. Gates' parts are still cut, but hold at most 4 s of refill.

## A slow bucket that is empty everywhere

A gate knew only its own calls, so 1,000 a day with a burst of 100 said `share_empty` and "retry in a second", when the next call was 86 s away. Now a region that is asked by a refusing one says the most that it can have, with what it has lately given (`levels.go`). The sum and the refill since are never less than the bucket holds.

Of refusals in five regions at once, 99 to 100% say `limit_reached` if a call takes a minute or more, 20% at six a minute, and none at 60. Regions pass fractions of a call around, and each gift counts twice for a while.
Totals of all that each line has given and received would be exact, but backups would have to keep them. We did not try that.

## A bank's death

These are the calls that failed beyond those of a run with no fault, on `real` with ten gates (`go run ./lab/banksim -gates 10 -every 97 failover`). The aim is 20,000.

| Pools may sell unknown to backups for | Bank killed | Bank paused | Its backup paused |
|---|---|---|---|
| 800 ms | 73,000 | 70,000 | 5,600 |
| **300 ms** | 45,000 | 48,000 | 5,600 |
| 150 ms | 39,000 | 42,000 | 10,200 |

So the time is not what matters most. An heir must take every bucket's pool as empty, and a small bucket is nearly all pool. The bank could promise that a pool is half full unless the backups have been told, but a clump would then often wait for them. We did not try it.

## What stays open

`open_test.go` has an expected failure for each of the first three.

- A bank's death fails over twice as many calls as it should.
- A lowering that leaves a window's reserve negative refuses its calls until the log has taken the banks' deposits. That is any lowering of a window of 3 s to 2 minutes, so a slow log refuses calls that both terms allow.
- With a dead keeper and no leader, windows of over 10 s have only their floats, subjects only their slack, and the region trades nothing.
- A bucket's higher rate or burst still waits for its sealed time, which is up to 30 s after most keepers have lost power.
- If a gate's link stays down for over a second, a hop that the bank had paid stays charged, even if the gate sends it again.
