# Superseded designs

These belong to the first design of quota, which [the second](../decisions/quota-second-design.md) and [long windows](../decisions/long-windows.md) replaced.

| Page | |
|---|---|
| [keepers-time](keepers-time.md) | The first design of quota: the ledger as pages, and what else a keeper spends its time on |
| [escrow](escrow.md) | The first design: what we took from the papers, and what we added |
| [dividing-a-limit](dividing-a-limit.md) | The first design: floors, standing shares and the reserve |
| [heirs](heirs.md) | The first design: shares that outlive their keeper |
| [small-limits](small-limits.md) | The first design: how a few units reach a gate |
