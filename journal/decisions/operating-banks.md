# What operators see of banks, and what they can do

**`tollgate quota` and `limit reopen` ask the banks. `status` and the alerts read only the log. A grant raises one window's reserve, and is paid off if the line that it replaces returns.** It stands.

## The problem

The log knows what each line was dealt, drew and deposited. It does not know what a line has spent, nor what it has given to others.
So it cannot say what a dead line had. But an alert must cover every limit on every scrape, and cannot ask 190 gates about each.

## The decisions

Only the chosen option of each was built. The others were rejected by reasoning.

| Question | Chosen | Not chosen |
|---|---|---|
| How much a dead or silent line had | By subtraction: the limit, less the reserve, less what the live banks have had, less what the line reported as spent | The line's own reports. Gifts that it made since would be granted twice. |
| How `status` and the alert know | From each line's reports of what it has spent and traded. A reopening corrects the latter, or the alert would stay on. | A survey on every scrape |
| When a bank reports | It goes round its rows, 1,024 in each heartbeat, and reports those that differ from the log by 1% of the limit, 50 at most. No call does anything for it, and a lost report or a takeover needs no code. | A queue that sales add to. That needs a hook in five places, and a retry. |
| Which windows are reported | Those of an hour or more | All lasting ones. A busy minute would add 30 rows, and nobody can reopen it. |
| Units that are only on their way | They count as lost only if a line is absent, or the bank has lost a gate or a bank in this window. A reopening then asks twice, and takes the less. | Granting all that a survey misses. `reopen --all` under traffic would raise limits with no crash. |
| A gate that is silent and not yet written off | Its units are shown as left, and are not granted for those 30 s. | Granting them. Nothing would take the grant back if it woke. |
| A silent region returns after a grant | Its deposits pay the grant off, and its purses are frozen until they have. So a bank that only missed a survey costs nothing either. | Letting the grant stand. The tenant would pass its limit by the region's whole share. |
| A window that a restore closed | If it is reopened before any gate is dealt, it is dealt as usual, less what the backup knew. Otherwise the entry draws each line's share for it. | Putting it all in the reserve. Every tenant's first call would be refused. |
| From zero | A grant of what is known to be spent, so the whole limit is left. Subjects' counts are forgiven. | A new account, as before. That shows a limit of twice the size, with nothing spent. |
| Who may deposit for an ended line | The node that has the vault of its last tenure, which the post records. The log takes deposits for such a line, and no draws. | |
| Retiring a region | Its bank ends its own line once no gate holds units, and deposits as any last bank does. The log ends the line of a dead one. | Gifts to the other banks, which would be a second way to wind up |
| A new weight | `region put` answers once the deal is in force, in about 2 s. | Answering at once. A limit that was made next was dealt by the old weights. |

## What we got wrong

- A region that returned set aside its pool, but deposited only every 700 ms. In between, it gave its gate's units to another region and was given them back: 23 calls too many, of 100. It now sets aside whatever comes, each time that it looks at the row.
- `limit_reached` waited to hear from every line, so it never came while a region that had been replaced stayed silent.
- After a line was lost, half of `spendable`'s tenants were never told `limit_reached`. A caller that came once a second always set off a routine ask just before it was refused, and that held back the ask which finds out what is left.
- A retiring region's last gate stopped after its usual 5 s. Of 20,000 months, 8,799 forfeited that region's share. It now hands over to a keeper, or stays.
- A bank that had handed over greeted its heir and exited, and the heir took it for a holder. A retirement waited 30 s for that gate to be written off.

## Measured

Five regions of two gates on three cores of a busy machine, with 20,000 tenants that each have a month of 1,000. Each figure is of one run.

| | |
|---|---|
| `reopen --all`, with nothing lost | 4.9 s |
| The same twice, under a light load | 4.8 s and 4.9 s. Neither granted anything. |
| The same after a region lost power; after one was retired while paused | 6.0 s; 4.3 s. Both granted exactly that region's fifth. |
| Retiring a region that is up | 16.0 s (46.2 s before the last fix above), and nothing was forfeited |
| Retiring one that is paused | 20.4 s. Within 20 s of its waking, the grant for the last limit had been paid off. |

## What changes for operators

- A reopened tenant may pass its usual limit by what the lost line had not reported. That is up to 1% of the limit, and what it spent during one round of reports: 2 s, or 24 s for 240,000 accounts, or more while over 500 a second are due. It was the last 90 s.
- A restore drops subjects' counts even if their gates kept running, so after `reopen` each subject has its whole limit.
- What a dead gate had shows in `quota`, and can be reopened, once it has started again or been silent for 30 s. The alert counts it only once the limit runs low and the bank recalls its units.
- A bucket's "spent" is what gates have not yet reported, which is up to a second's calls.

| Metrics, after `tollgate_quota_` | |
|---|---|
| Kept | `forfeited_limits`, `silent_regions`, `dealt`, `waits_total`, `records_total`, `bytes_total`, `log_records_total`, `log_entries_total`, `charges_answered_total`, `charges_lost_total`, `unlinked_owners`, `subject_bytes`, `subject_refusals_total` |
| New | `role`, on gates and keepers, and `tenures_total` |
| Gone | `keeper_is_broker`, `mark_waits_total`, `owned_shards`, `unlinked_neighbours`, `requests_served_total`, `messages_sent_total`, and `charges_sent_total`, which would be `waits_total` |

No alert or dashboard under `deploy/` uses one that has gone.
