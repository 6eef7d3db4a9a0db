# Quota's packages, and why it did not shrink

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision, which stands: the packages that can break the bound are apart from those that only tune it, and `imports_test.go` holds the walls.**
**The goal of under 16,750 lines was missed by over 6,000.** We looked for code to delete, and found nothing in `internal/quota` that could go without a change of behaviour.

**The problem.** At c367350c the package comment said that one file of `holder` bore on the bound, and seven did. Each bug had been given a mechanism of its own, so we expected that merging those would pay for the new features. That guess was wrong.

## Lines

These leave out tests, and count comments and blank lines. Comments are 13% at both commits.

| Package | c367350c | 4378c1e3 | Bears on the bound |
|---|---|---|---|
| `ledger` | 5,759 | 3,801 | Yes |
| `account`, cut from `ledger` | | 1,115 | Yes |
| `long`, cut from `ledger` | | 2,951 | Yes |
| `broker` | 3,135 | 3,711 | Yes |
| `grant` | 2,272 | 3,451 | Yes |
| `custody`, cut from `holder` | | 2,355 | Yes |
| `holder` | 4,156 | 3,344 | No longer |
| `tuning` | 1,171 | 1,792 | No |
| `affinity` | 257 | 290 | No |
| Two package comments | 39 | 39 | |
| All | 16,789 | 22,849 | |

So whoever checks the bound has 17,384 lines to read, where there were 15,322. The compiler now lets them skip 5,426, where it was 1,428.

## What added them

Each commit's net lines are counted under its subject, so a commit that did two things is in one row.

| Work | Lines |
|---|---|
| Fixes: [lowerings](lowerings-hold.md), [pledges](pledges.md), [proof of death](proof-of-death.md), [closed accounts](closed-accounts.md), [enforced shadows](enforced-shadows.md) and smaller ones | 2,150 |
| [Learnt](learnt-homes.md) and [declared](declared-homes.md) homes | 933 |
| Cutting out the three packages | 785 |
| [Held calls](../decisions/held-calls.md) | 552 |
| Speed and tuning | 516 |
| [Named states, and checks of invariants](fates.md) | 483 |
| [Weighing and retiring regions](../decisions/regions.md) | 344 |
| [Calls that name their costs](../decisions/own-costs.md) | 282 |
| [Owners](owners.md) | 239 |
| [A full bucket's early second](early-refill.md) | 144 |
| [Subjects](subjects.md), apart from their own package | 109 |
| [Running only formats 8 and 9](../decisions/migration.md) | -477 |
| All | 6,060 |

With no new feature and no work on speed, it would still have 19,730 lines.

## The search for lines to delete

| Where we looked | What we found |
|---|---|
| `deadcode`, from the program and from the tests, and `staticcheck` | No function that nothing calls. |
| The uses of every function, constant and field, by the type checker | Only tests and the lab use `custody.Encode`, `Table.Charge`, `Deal.MayReturn`, the holder's count of looks and the checks of invariants. They need private state, and serve other packages. The product reads every field of `tuning.Params`. |
| Coverage | Quota's own tests run 9,172 of its 9,408 statements. Each of the 27 functions that they miss has a caller in the product. |
| Copied lines, and the likeness of each pair among 1,155 functions | 22 pairs share half of their runs of four tokens. All are short, and most only lock an account to reach one field. |
| Code for formats before 8 | `CarrySpent`, about 20 lines, which a migrated cluster needs. |
| Comments that tell history | A search for old formats, commits and phrases such as "used to" found none. |

Outside quota, the same search removed three unused names, and two copies of the lab's way to build an edited program.
In `safety`, twelve tests now share one loop, and the bucket's adversary has a method for each move in place of one function of 490 lines. Its 600 fixed histories draw the same numbers and allow the same calls as before.

## How a gate that has gone is recorded

One record says what became of a gate. The other five say what it left behind.

| Record | It answers | There is one for each | It lasts |
|---|---|---|---|
| `Fate` (`ledger/fate.go`) | Is the gate up, leaving, silent, dead or gone? | Incarnation | An hour at most |
| Absence (`ledger/absence.go`) | Whose part of a short window waits in the reserve? | Region with no gates | An hour at most |
| Depositor (`ledger/depositor.go`) | Which of its deposits and frames has the log taken? | Incarnation | While any roster lists it |
| Absentee (`long/absentee.go`) | What was written off that it may yet bring back? | Spender that was closed unasked | Until it returns or is known to be dead, or its windows end |
| Doubt (`long/doubt.go`) | How much may it have, if the broker lacks its marks? | Spender, and window | Until it is closed |
| Unlisted (`long/unlisted.go`) | Has its report of a shadow's calls been counted? | Gate that stopped before it was listed | Until that report's windows end |

**They are still six.** Their keys and lives differ, and keepers must write format 8's rows until an upgrade is finished, so [one table would have been a seventh](fates.md).

## What could still go

| Option | Why not now |
|---|---|
| Format 8: three files of about 200 lines in all, and about 50 lines that test for it | A running 0.1.0 cluster upgrades through it. It can go when format 10 comes. |
| Homes, held calls and the early second: 1,629 lines | Merchants' bursts [would be refused again](../measurements/changes-of-format-9.md#bursts). |
| One rule for edits, in which units name the terms that issued them, in place of debts, pledges, tolls and ceilings | Not built or modelled. It needs a new format, and the old rules would run beside it for a release. It is the only option that we know of which could save thousands of lines. |
