# Superseded designs

## The second design of quota

Every gate held units, and holders, brokers and counting gates moved them. Its code is last at e73d2632. [Banks](../decisions/banks.md) replaced it.

| Page | |
|---|---|
| [subjects](subjects.md) | One gate counts a tenant's subjects at a time, and hands over only knowledge |
| [quota-second-design](quota-second-design.md) | Gates derive their own openings, and units travel as messages |
| [learnt-homes](learnt-homes.md) | A home is learnt from one burst, and gets what other regions do not need |
| [early-refill](early-refill.md) | A full bucket spends its next second early, and so passes its whole burst |
| [declared-homes](declared-homes.md) | A declared home, and what it puts at risk on a long window |
| [long-windows](long-windows.md) | Windows of an hour or more belong to regions, and a broker lends them to gates |
| [lending-a-raise](lending-a-raise.md) | A region lends a raise only once the log has its word |
| [proof-of-death](proof-of-death.md) | A gate is dead only on proof |
| [quota-tuning](quota-tuning.md) | When to ask for units, and when to move the weights |
| [asking-in-advance](asking-in-advance.md) | A region gathers at most 57% of a window in advance |
| [loans](loans.md) | A gate borrows units of a second straight from a neighbour, and a busy holder does less |
| [cheaper-trading](cheaper-trading.md) | Fewer looks and wake-ups for windows of a second, and what an exceeded limit can get |
| [trading-again](trading-again.md) | Fewer looks still, fetching accounts in two steps, and why an exceeded limit stays under 96% |
| [over-the-limit](over-the-limit.md) | Why tenants over their limit got under 95% of it, and how a transfer is valued now |
| [quota-joining](quota-joining.md) | What a gate has when it starts, and what it leaves when it stops |
| [quota-minutes](quota-minutes.md) | Windows of under an hour: asking before `limit_reached`, an absent region's part, an edited cost, and an edit after a restart |
| [closed-accounts](closed-accounts.md) | A deleted or staged limit keeps its books |
| [births](births.md) | A limit that is made while gates stop |
| [hop](hop.md) | Charging a call at another gate, and fronts |
| [pledges](pledges.md) | A lowering while its debtors are silent or stopped |
| [lowerings-hold](lowerings-hold.md) | A lowering counts all that a dead or silent gate may have spent |
| [enforced-shadows](enforced-shadows.md) | An enforced long shadow is lent only while every gate's count is known |
| [quota-layout](quota-layout.md) | Quota's packages, what made them grow, and the search for lines to delete |
| [fates](fates.md) | The states of a gate that has gone, and the checks of invariants |
| [late-edits](late-edits.md) | An edit that is committed minutes after its date |
| [quota-safety](quota-safety.md) | The rules that keep the bound, and what overspends without each |
| [token-buckets](token-buckets.md) | A hard bound on any span, from windows of a second |
| [owners](owners.md) | Who owns each shard in a large region, and how much of a limit it keeps |
| [affinity](affinity.md) | Routing a tenant to one gate, and having its units wait there |
| [fences](fences.md) | How a lowered or enforced window waits for every gate's count |
| [subjects-in-doubt](subjects-in-doubt.md) | Why a subject's row holds only real charges |

## The first design of quota

Its code is last at 85b82f1. [The second](quota-second-design.md) and [long windows](long-windows.md) replaced it.

| Page | |
|---|---|
| [keepers-time](keepers-time.md) | The first design of quota: the ledger as pages, and what else a keeper spends its time on |
| [escrow](escrow.md) | The first design: what we took from the papers, and what we added |
| [dividing-a-limit](dividing-a-limit.md) | The first design: floors, standing shares and the reserve |
| [heirs](heirs.md) | The first design: shares that outlive their keeper |
| [small-limits](small-limits.md) | The first design: how a few units reach a gate |
