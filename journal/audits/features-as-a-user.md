# The features of 0.4.0, tried as a user

**Settlement, open calls, meters, credits, global subjects and parents worked through every interface that we tried.** One way to credit a grant twice was found and closed. The rest were wrong words, one wrong header, and limits that the manual now states.

We used five regions of two gates, as real processes, and the manual's examples as they are written. The calls were few, so this says nothing of load.

## The five stories

Each was played once through the Go middleware, Express and the gate's proxy.

| Story | What came of it |
|---|---|
| Nineteen 500s and a panic, with `--free-on 5xx` | None was billed or spent. |
| Calls of 2,000 tokens, with an estimate of 500 and a limit of 10,000 | 10,000 were used behind the middlewares, and 12,000 behind the proxy, where a call overtook a settlement. |
| 99 slow calls at once, with `5/open` | 5 passed. |
| Cents and tokens in one call | The bill had each by itself. The gate's proxy takes no cost from a caller, so it had only the tokens. |
| Fifty calls over five regions, with ten an hour for each key | 10 passed. |

We also tried them in pairs, through `apply`, `export`, `undo`, `why`, the console, a bank's crash, a restore with `replay`, and a retirement, and with malformed costs, statuses and tickets. nginx, HAProxy and WebSockets were left to their own tests.

## Fixed

| Bug | Fix |
|---|---|
| A grant that was sent again between a restore and its `replay` was spendable, though the lost history may have spent it. | New grants are refused until the replay. Withholding them would have hidden a real payment until somebody reopened the balance. |
| After a restored balance was reopened, a gate that had refused one call said that 39 of 1,239 units were left. | Withheld units no longer count as spent. |
| A child's own limit could be named `parent:api`. Beside the parent's `api`, `too_many_open` became `share_empty`. | Such names are refused. |
| `why` gave every limit that refused the gravest reason, though a subject with two calls left had only run out in that region. | It says that the reason holds for one at least. |
| The audit trail called any grant "grant 1 units". A repeat of a cancelled grant was reported as held. A global month showed as 2678400 s. Files lacked `forever: true`. | Each was mended. |

## Left, and in the manual

- **A large call can outlast a wait of 800 ms.** Of calls of 50,000 that went round the regions, on a day of 1,000,000, the 15th was refused with 300,000 left. The last unit of a balance took three tries to change region.
- **A bucket's debt is collected only in part.** With 2³¹−1 owed in one region, another still passed 13 of 120 calls.
- **A retired region's debt is forgiven, and still shown.** A balance with 4,000 owed took a grant of 1,000, and allowed calls while `quota` said that 3,100 were owed.
- **A retirement takes a fifth of a global subject's month,** even of one that never called there: 80 of 100 passed. Only `limit reopen --from-zero` gave it back. The region's credits all came back.
- **A place is freed just after its answer.** One caller with `1/open` was refused once in 300 calls behind Express, and never behind Go or the gate's proxy.
