# A record of settlement

**No bound was passed, no credit was made, and no settlement counted twice or was lost. One wrong answer was found, and [is fixed](#the-wrong-answer).** Cuts inside a region [were not played](#not-checked), and the runs were not repeated after that fix. Three smaller things are [open](#open).

The record was made by a model that had written none of the product. All runs had real processes in five regions, on three cores of a busy machine, so none says anything of the full rate.

## The runs

| Product | Run | Faults | Calls | Result |
|---|---|---|---|---|
| 37948ffa | Recorder, `-amid harmless,takeovers`, seed 1 | A killed keeper, everything stopped, a bank and then its heir killed, a bank on an old disk, a bank killed with its keeper and with its backup, a paused region, a rolling restart, a keeper on an old disk | 35,457, and 38,408 tries to settle | Four failures, all [the judge's](#wrong-guesses). The same record passes the mended judge. |
| 37948ffa | Recorder, `-amid rifts,losses,pause-bank,cut-and-kill`, seed 2 | A region killed, cut off with its bank killed, emptied, stopped, and brought back on old disks | 40,507, and 34,654 tries | Every promise held. Two takeovers came with no fault, as the machine stalled. Another cluster shared its cores for the first minute. |
| 37948ffa | `busy-subjects.yaml` | Nine, aimed at the bank, the backup and the third gate of one region | 1,450,933 | Passed. Only 2.4% of decisions waited for the bank, so gates were paying for subjects. |
| 37948ffa | `settlement.yaml` | Nine: banks stopped, paused and killed, and regions stopped, cut off and killed | 134,891 | **Failed:** one wrong `limit_reached` |
| edc2f407 | Nine planted bugs, four clusters at a time | One killed bank | | Six were caught, and the control passed. Two were missed, and our time limit ended the last with its control. |
| edc2f407 | Those three again | The same | | All were caught, and both controls passed. |

For `forget-open-calls` the scenario first gained two tenants whose holds outlast the takeover. For `lose-refunds` nothing changed: in its first run the machine was so busy that gates were stale with no fault. So that bug can be missed on a starved machine.

```sh
go run ./lab/recorder -faults settlements -amid harmless,takeovers -gates 3 -lanes 34 -for 80s -seed 1 -out /tmp/record.jsonl
tollgate-lab run lab/scenarios/faults/settlement.yaml --out /tmp/run
```

The recorder's profile `settlements` is new. Each tenant lives for 16 s with one of 17 shapes of limit. Meanwhile its limit, estimate or hold is edited, its limit is deleted or made plain, or it loses its parent.
Tickets go back by HTTP or the Go client to any gate of the region: soon, after the hold or never, several at once, and again with another cost. After the faults, old tickets are sent once more, what is left is spent, and the bill is read.
[The verifier](../../lab/verify/README.md#settlement-and-open-calls) now judges settlement too, and shares no code with the recorder.

## Each promise

Cases are of the recorder's two runs, unless a scenario is named.

| Promise | Result | Cases |
|---|---|---|
| A window's held estimates, less refunds made within their holds, fit its limit | Held | 19,334 allows |
| A balance pays no more than its grants, each id once, through edits and deletion | Held | 9,919 |
| A global subject has one bound over all regions | Held | 8,251 |
| A regional subject's window, with holds | Held | 1,839 |
| A bucket's span has only its burst, refill and refunds, for a tenant or a subject | Held | 3,416 |
| Subjects' bounds while gates pay for them | Held | 5,442,395 charges and windows in `busy-subjects.yaml` |
| An excess counts, however late, and refuses later calls | Held | 1,620 |
| A region never has more calls open than their limit | Held | 5,815 |
| `too_many_open` needs every place to be taken, unless the bank died with all backups | Held | 5,536 |
| A settlement that got 204 changes the bill once | Held | 321 bills, 124 of them to the unit. The others allow for crashes and lost answers. |
| Refunds come back, and a call that one limit refuses pays none of the others, a parent's included | Held | 122 answers of `limit_reached`. Nearly all are of the first run, since a lost region may forfeit any amount. |
| While held units may come back, a refusal is not `limit_reached` | **Broken** for global subjects, and fixed | `settlement.yaml` |
| A genuine ticket gets 204, or 410 once its region has lost its bank and every backup | Held | 69,598, of which 695 got 410 |
| A settlement that is retried is decided within a minute | Held | 39,636 |
| A damaged ticket gets 400, another region says to retry, and neither changes anything | Held | 1,456 and 1,203 |
| A client that retries gets its units, or `limit_reached` | Held, but for subjects whose bank had crashed | 200 |

## The wrong answer

A key with 400 units in 30 s over all regions was told `limit_reached` when its calls had cost at most 378, and the call held 10. No fault had come yet.

Regions tell each other how much of a subject is gone, and that included their holds. A region that had heard so never heard of the refunds. It waited for one hold, and then took the figure for final.
In simulation, a key that had spent nothing of its month was sent away for the rest of it. The same story found a second cause: an heir knew that it had taken over only if its region had regional subjects, so it did not wait at all.

Since edc2f407 a region tells what is gone only while none of its own part can come back. That made the wait needless, so it is deleted.
`TestAGlobalSubjectsHoldsAreNotTakenForSpentElsewhere` failed in both ways before, and passes. So do 240 seeds of `lab/banksim`, and the tests of global subjects in `e2e`.

## Wrong guesses

- The judge billed a call by the estimate of its last limit. The manual says the highest, and the product was right.
- It wanted `limit_reached` from a regional subject whose bank had crashed. What a crash may have taken never counts as spent, so such a subject gets `share_empty` until its window ends. The judge now holds what is missing to the manual's figure.

## Not checked

- **Cuts inside a region.** The second run asked for them, but ended before it drew one. `-amid rifts` plays only those. A paused bank met settlements only in `settlement.yaml`.
- A restore from a backup, `undo` and `replay` of grants, wrong clocks, retired regions, fronts, and shadows that settle.
- Settling by the gate's proxy or a middleware, under faults.
- A lowering within a window that has holds. Both judges go by its highest limit.

## Open

The seed and the shortened hold [have since been fixed](../decisions/last-bugs-of-banks.md#fixed).

Seed 22240 of `lab/banksim` still fails. A balance that had been reopened after a restore said `limit_reached` while two other regions reported 6 of its units unspent, and one of them paid a call 75 ms later. It is not traced further, and nothing was overspent.

Two gaps were read in the code, and not played:

- After a bank dies with all of its backups, open limits refuse calls for the hold that they have now. If an edit has shortened it, calls from before may still be open when others are allowed.
- A global subject's excess is asked of other regions again only with a refused call. If that mail is lost, they can still spend their shares, though the manual says that the rest is collected.
