# The book: what the log decides about quota

**The log keeps terms, deals, posts and the moves of reserves, and every node works out each region's share from those by formula.** No row is written for an account but by an edit, a draw or a deposit. It stands.

## The problem

Banks need the same answer to "what does this region have of this limit at this time?" on every node, with no message, for 240,000 accounts and hundreds of thousands of times a second.
Nodes are at different entries, and some have just loaded a snapshot that has forgotten the past. An edit of a plan reaches 100,000 accounts, and must stay one small entry.
The ledger that this replaces has 5,700 lines with `account`, before long windows. The book has 1,600.

## The decisions

Only the chosen option of each was built. The others were rejected by reasoning, and their numbers are estimates.

| Question | Chosen | Not chosen |
|---|---|---|
| How a plan's edit reaches accounts | An account names a slot, and a reader looks there. The edit and its seal take under 500 bytes of the feed, whatever the plan's size. | Each node copies the terms into every account, as before. That holds up the feed, and needs steps and a queue. |
| How a seal travels | As `{through, horizon}`, which each book applies to its own unsealed steps | As rows, which sends every edited account twice |
| What an account remembers | A timeline of steps, pruned at each edit. A step that dealt an open window stays as a *relic*. | All of a month's steps: a limit that a script edits each second would have a row of 100 MB. Or the opening pinned in each account, which a plan's edit would have to visit. |
| Which of a slot's steps dealt a window | The one at the window's start, and any in which an account was born. A birth marks the step, once. | All of them, with no bound |
| A deleted limit | Nothing changes but a flag. If it comes back with other terms, that is an edit, and holds about 2 s later. | Its limit falls to zero. Banks would deposit for every deleted account, and a bucket would come back empty. |
| A new cluster's first deal | It holds from the beginning of time, with no seal, since nobody can have used anything before it. | Announced and sealed like any other. That is 2 s more, and buckets made before it would start empty. |
| Who is dealt | Keepers tell each other five times a second which banks they hear. They also tell the leader, and nobody else, which ones they have heard of from each other. The leader writes the list when it differs from the deal. | Each keeper's list in the log, with rules for keepers that fall silent, as rosters have. Or passing on among all keepers what others have heard: each step makes the news a latency younger, so a dead bank could go round for ever. |
| A slow bucket's margin for clocks | If 50 ms of refill is under 1% of a call, or would take the only call, the bucket keeps its room and each call refills 50 ms slower. | Taking it from the room always, so that a burst of five a minute passes four |

## Late openings

A line that begins in the middle of a month has none of it. To draw for every tenant in five regions would take 600,000 rows.
So the first deal with that line gives it its base share from every reserve that has it, by formula. The hard part is that every book must find the same amount, a week later too.

- **Moves change the reserve.** So the next move of a window first writes the late openings into its rows, and notes through which deal.
- **Edits change the limit,** and a plan's edit cannot write any account. So the formula uses the limit that opened the window, and a lowering marks earlier steps with the number of the next deal. Such a window has no late opening.
- Our first idea was to use the terms at the deal's time. Those are not final when the deal is sealed, since a later edit can still come into force before it.
- Using the opening's limit with no mark is safe, by the rule of negative reserves. But after a plan was lowered, a new line would freeze all its tenants until their deposits were in.

At most twelve deals make late openings in one window, so a bank that keeps crashing with its backups cannot drain idle months.

## How soon a dead region is undealt

A region stays dealt for 2 s after its bank was last heard, so that a takeover costs no deal. With the seal, others then had a dead region's share only after 4.4 s.
So the wait is 1 s if the region's keepers are silent too, and an appointment counts as being heard.

| One run of each, on two cores | 2 s always | 1 s if silent |
|---|---|---|
| From a kill to the new deal; from a cut; from a kill of the leader's region | 2.1 s; 2.3 s; 2.7 s | 1.2 s; 1.4 s; 2.6 s |
| Calls told `share_empty`, of 258,000 at 85% of their limits, through those and two pauses | 10,200 | 8,633 |
| Deals caused by pausing a keeper together with its region's bank | 0 | 0 |

At first the leader went only by keepers that heard a bank themselves. So a region that had lost only its link to the leader's was undealt, and a quarter of its limited calls got 503 for as long as the cut lasted.
Word at second hand now keeps a region dealt while it lasts. It does not count towards the waits above, and by reading it has ended before the shorter one has.

## Sealing sooner gained nothing

A seal that reaches a gate after the announced time has calls refused. The leader looks for something to seal five times a second, and we guessed that this used up much of the margin.
It does not. On the harsh network, seals reached keepers 929 ms before that time at the median, and 761 ms at the least. Waking at each announcement and trying every 20 ms gave 962 and 744 ms, so we did not keep it.

## The wire

A hop is on a call's path, so the goroutine that makes a message writes it to the socket. TLS cannot resume a write that was cut short, so the buffer for a full socket lies under it (`link/spill.go`).
Keepers write mail on in the goroutine that read it. A change of a post goes to every keeper that the gate has a lane to, since the one that it follows has often just failed.

## Measured

One core of a busy machine, with 240,000 accounts on a plan, read in a scattered order (`BenchmarkReading`). Nothing allocates.

| `RegimeAt` | `Opening` | `Opening` and `Bases` | `Reserve` |
|---|---|---|---|
| 41 ns | 44 ns | 106 ns | 64 ns |

A message of 100 bytes and its answer take 21 µs over loopback (`BenchmarkSendAndReceiveWithoutWaiting`). Each end allocates 24 bytes, which we have not traced.

`TestBooksAgreeWithAModelThatForgetsNothing` asks a follower, a fresh snapshot and the ledger after every entry of a random log, and checks each answer once all is sealed.

## A keeper's death deposed a bank

In `faults/subjects.yaml`, a region whose keeper had been killed refused subjects that had room. Its bank seems to have been replaced. While the bank waited for the dead backup it sent the other no flushes, which are its only sign of life.
The other then asked to take over, and raced the bank's request to drop the keeper. Five faults of keepers on real processes did not repeat it, but the simulation did, in three of ten lengths of election. Flushes now go every 100 ms regardless.

## What it leaves open

- A late seal first gave 503 to every call of its limits: 13% of the calls of `faults/both-keepers.yaml`, when changes took 4.8 s. [Holders now take the least of both terms](banks-in-trouble.md#a-late-seal), but a lowering still waits for the log to take deposits.
- Deals are kept for 32 days, at about 100 bytes each. A region that flaps every 4 s for all that time would make 700,000.
