# When every clock is wrong

**Decision, which stands:** the log checks the keepers' wall clocks against the leader's monotonic clock. It holds back a step of over a minute, and
an apparent outage of over ten days, until an operator confirms it. It deletes nothing on account of a leap for 30 minutes. An operator can put the
time back without a restart. The code is `internal/replog/logtime`.

## The problem

The log's time was the latest that a majority of voters had reached, and it never fell. A review ran all five regions for a few seconds with clocks
30 days ahead, and then put them right. From then on the store swept away every session, a new one got 201 and was never written, limited tenants got
`quota_unavailable`, `status` showed nothing, and a restore kept the wrong time. One bad time server would do this.

The hard part is that a cluster which starts a week after it stopped cannot tell a week's outage from clocks that are a week ahead.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Let the time fall when the clocks do | Windows would open twice, and clocks that are wrongly behind would do it too. Sessions would already be gone. |
| Bound each step from one entry to the next | Twenty steps of 50 s pass where one of 1,000 s does not. One bound must also be both small, for steps, and over a week, for outages. |
| Make every outage of over an hour wait for an operator | A power cut would no longer end by itself, and whoever starts the keepers may not be allowed to use the admin API. |
| Have each keeper report its own monotonic clock, and take the majority's | A keeper that restarts needs an anchor. One that is anchored during an outage lags for ever, and anchoring again from delayed messages makes the time ratchet forward. |
| The way back is a backup and a restore | It stops every gate, and loses the changes in between. |
| **The leader stamps each entry with its monotonic clock** | Chosen. One term is one process, so differences of stamps need no anchor and include no network delay. Only the gaps between terms are unmeasured, and those are exactly the outages. It adds about five bytes to an entry. |

## Two times, for two kinds of harm

Quota must follow a real outage at once, or limited tenants stay refused. Deleting can always wait. So there is the log's time, for windows, and a
settled time, for sessions and receipts. That is why we can afford to follow a gap of ten days unasked: if it was wrong, and the clocks are put right within
30 minutes, the cost is the open windows and no session. At 5,500 new sessions a second, 30 minutes is 10M sessions held, twice the usual number; an hour would reach the cap.

Key expiry, the expiry of OIDC tokens and the times in the audit trail go by a node's own clock, and leave nothing behind but a wrong date in a record.

## The way back

Putting the time back is like a restore: the ledger no longer knows what was spent, so the open windows close. It would be simplest to close every window up to
the wrong time, but that is the 30 days of refusals that we set out to cure. So the log remembers the stretches that it really passed through, and only
those stay closed. It does not go back by itself, because closing a month's window to save a two-minute wait is a choice for a person.

## What the first sketch had wrong

- A step that was being held became an "outage" at the next election, and was followed. A gap now counts only if the log was not held before it.
- A gap was to be measured for 10 s after an election, so a step in those seconds passed as an outage. It now ends as soon as a majority has spoken in the new term.
- A wrong leap settled after 30 minutes even if the clocks had been put right. The probation now runs only while the clocks bear the leap out.
- Sessions that had expired by the wrong time came back to life in some gates and not in others, since each forgets at its own pace. Putting the time back now ends them everywhere.

## What remains

A backup cannot know of future windows that were used after it was taken. A session made while the gates' clocks were ahead keeps its late expiry.
Clocks that gain less than 1% are followed for ever.

A step of under a minute deletes nothing at once, since the settled time follows it only at 1% (`TestASmallStepDeletesNothingEarlyIfItIsSoonPutRight`).

No rule can catch the rest. Stop every node for a day, or stop them for a second and put every clock a day ahead: no monotonic clock spans the stop, so all hold and hear the same.
In the first case calls must be billed on the new day, sessions must last from then, and the expired ones must go before they fill the memory. In the second each of those is wrong. Only the length of the probation is a choice.
`TestClocksThatAreWrongTogetherDeleteNothingEarly` plays the second case, and is expected to fail.

## Which wrong clocks are caught

This adds to [the manual](../../docs/guarantees.md).

- **Most wrong clocks are caught,** since a node does not believe one that steps, or strays from the majority's. It misses a keeper that starts with an error of less than the tolerance plus half the round trip to its nearest neighbour, and that keeper's gates follow it.

## After the time is put back

This adds to [the manual](../../docs/runbook.md).

Putting the time back closes every open window, [as a restore does](../../docs/runbook.md#limits-after-a-restore). It also closes each future window that the log ran through, and `tollgate status` says when those come.
The reopening grants these their whole limit again, so their answers state twice the usual limit. Windows that the log leapt over are unharmed.

A backup that was taken while the log was ahead keeps that time, so restore it and then put the time back. Future windows that were used after the backup may be spent again.
