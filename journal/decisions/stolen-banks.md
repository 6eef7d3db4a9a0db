# What a stolen gate key can do to banks

**Keepers pace each region's commands and new lines, a row forgets old lines, a bank takes no more than a whole limit, and a reopening grants no more than has left a window.** It stands. [One power is new, and open](../bugs/thief-makes-units.md).

## The problem

Any gate can appoint itself its region's bank, since a region must be able to go on when its bank and backups are lost. So a thief can send all that a bank does.
We went through each kind of frame, and compared what it could do with [the threat model](../../docs/threats.md). The tests are in `internal/keeper/stolen_banks_test.go` and `internal/bank/{ceiling,forged}_test.go`, which also has a fuzz target for every message of a node.

## What we found

| The thief could | Seen | Now |
|---|---|---|
| Put commands in the log as fast as it commits them | By reading. Only the entries in flight were bounded. | 24,000 moves and 50 changes of a post a second, for a region at each keeper. Brokers had the same 24,000. |
| Begin new lines without end. Every node keeps each one's deal for 32 days. | By reading | 16 in 160 s. An honest region that lost its bank and every backup more often would wait up to that long. |
| Add a member to an account's row with each line | 50 lines made 50 members | The moves of lines that no post lists are added up as one. That leaves at most 33 for a region. |
| Say that it had spent or lost any amount, which `limit reopen` then granted | Up to 2^53 units of a limit of 100,000 | The grants come to no more than has left the reserve, and is in no region's hands. |
| Give or deposit units that it never had | An honest region paid 8,944 calls of 2,000 | It pays 2,000. The regions together can still pass the limit. |
| As the bank, fill the memory of its region's gates and keeper | 15 KB of rows for accounts that did not exist took 656 MiB. By reading, a link could also hold 16 GB of messages that wait for the feed, and a copy any amount of gifts, sales and subjects. | A copy has no account far beyond the book, 64 MiB of gifts for a region, a million sales, and 5 GiB of subjects, since the bank may have the highest `subject_memory_mib`. A link holds 32 MiB. |
| Name a keeper's ID as its own region's bank, and have that keeper read the region's mail | By reading | A keeper goes by the name too. |

It cannot seal, deal, grant, draw or deposit for another region, change another's post, send mail in another's name, or take its mail. A front can send neither commands nor mail.

## Wrong guesses, and what is not bounded

- We first dropped a gift that passed the ceiling. But a bank can hear of a gift before the raise behind it, and the units would be lost. Such a gift now waits until the book must have every entry that the giver had.
- A thief that is the bank can sell its own region's gates any amount. A purse has no ceiling, so those gates can each pass a whole limit.
- A thief can fall silent and return every 2 s, which adds two deals each time. We work that out at 12 MB a day on every node, for up to 32 days. It was not run.
- Mail is not paced. A keeper holds at most 32 MiB for each lane, and then closes it. We have not measured what a flood of mail does to other regions' trades.
