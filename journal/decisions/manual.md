# The manual keeps the usual case, and links to the rare one

**Decision, which stands.** A page in `docs/` says how to do something, what usually happens, and what to do about a fault. Rare cases, exact internal bounds and full tables go to the journal's page on that design, with a link.
The pages fit in 280 KB since [the second cut](#the-second-cut). The first took them from 338 KB to 310.

## The problem

Each fix had added its corner case to the manual, beside the usual case and with the same weight. `limits.md` had grown to 36 KB, of which over a quarter was about faults.

## What changed

| Page | Bytes before | After | What moved |
|---|---|---|---|
| `limits.md` | 36,216 | 25,574 | Rare faults, the corners of each edit, and the full tables of precision |
| `quota.md` | 12,080 | 4,198 | The walk through the code, to [a guide beside it](../../internal/README.md) |
| `api.md` | 19,550 | 17,378 | The protocol of an import, and bounds that only a flood meets. Tokens now come first. |
| `rules.md` | 18,722 | 16,775 | The formula of weight, and the count of steps. Writing and testing now come first. |
| `checks.md` | 14,414 | 13,592 | Malformed requests, and the bounds on sessions and connections |
| `gates.md` | 3,459 | 2,852 | The exact rules of shedding |
| `cli.md` | 10,834 | 10,276 | The list of slips |
| `proxies.md` | 14,794 | 14,247 | Each proxy's timing when a gate fails |
| `runbook.md` | 25,583 | 25,709 | Nothing. Planned work now comes after the emergencies. |
| `deploy.md` | 9,775 | 11,205 | Nothing. It gained what [a first reader](../audits/first-reader.md#a-third-attempt-with-a-home-and-a-wait) lacked. |
| All of `docs/*.md` | 337,683 | 309,582 | |

Nearly all of that was moved and not deleted, so the repository is no smaller. We had expected more from repetition between pages, and found little.

Each moved section begins "This adds to the manual". Unlike the rest of the journal, **keep those sections current.** One cost is that a figure can now be in two places, as a summary and in full.
Another is that a release's packages hold `docs/` and not the journal, so those links work only in the repository.

## Why the rest stays

| We could have cut | For | Why not |
|---|---|---|
| The runbook's rare emergencies | About 8 KB | Whoever is on call needs every step in place, and alerts link to its sections. |
| The pages for contributors: architecture, lab and formats | 17 KB | Moving them would change the sum and help no reader, since the index already sets them apart. |
| The migration from before the first release | 3 KB | It is an upgrade step, and must ship with the packages. |
| The known issues, and the tables of settings, headers, methods and metrics | | Each row is there to be looked up. |
| Words within sentences | | The prose was already too terse, so several sentences became longer. |

## The second cut

By the change to [banks](banks.md) the pages had grown to 373 KB, and the README to 9. They are now under 280 and 5.

| What | KB, about | Where it went |
|---|---|---|
| Known issues | 24 | Rows whose mechanism is gone were deleted, and limits of the design went to their pages. The rest have two columns, and share a row if they share a remedy. |
| Limits, quota, subjects, owners and fronts | 24 | Rewritten. One table says what burst passes, and one what a fault costs. |
| The walk through the code, and how to add a format | 10 | Moved [beside the code](../../internal/README.md) |
| Rare cases and full tables of other pages | 35 | Moved to the journal, each with a link |

So about half was moved and not deleted. We overruled two of the reasons above to get there: the pages for contributors, and the steps from formats 4 to 7, no longer ship in the packages.
