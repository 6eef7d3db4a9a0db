# Carrying quota into banks

**A migration writes a new book, in which a carried account has nothing from before its birth. Gates bring their subjects' counts to their banks.** It stands.

## The problem

[Format 10 kept its amounts](format-11.md#where-format-10-keeps-each-amount) in four places: long windows in the log's shares, short windows and buckets in deposits, subjects in gates' files, and anything at all in gates' files if the keepers stopped first.
Banks keep none of those. A migrated cluster must never allow more than a limit had left, must allow all of that after a clean stop, and must leave little code in running nodes.

## The options

Only the chosen option of each was built. The others were rejected by reasoning.

| Question | Chosen | Not chosen |
|---|---|---|
| A window's spending | The book's own record of a window that was closed and reopened, with no grant. An idle account needs no such record. | A file for each region's first bank. Keepers would have to ship it, and a lost one would open a spent window. |
| A bucket's level | It is born empty, as long before the stop as its units take to refill. The first deal holds from the beginning of time, so every bank works out its part. | A level in each account. The account fills its cache line, and a past for each would put a map on every bucket's path. |
| What crashes had taken | A draw by a line that never existed, so `quota` shows it as forfeited and `limit reopen` grants it | Counting it as spent, which only a reopening from zero would undo |
| A new history, for formats 4 to 7 and backups | The book is written for the epoch that the history will enter. So one conversion serves all, and a backup now keeps short windows and buckets too. | The store's table of carried windows, 123 lines that opened them in the first epoch |
| Subjects | Each gate converts its file, and sends it when its bank asks. The bank takes the highest debt, and refuses subjects until the files' spans cover the window. | Giving gates' folders to `migrate`: every keeper would need every gate's. Or waiting for a count of files: a gate that handed over leaves none. |
| Keepers that stopped before their gates | `migrate` refuses, and says to stop again in order. `--forfeit` closes the open windows. | Reading `hand-over` and `deposits` on gates. The book would change after banks had opened it. Or charging only each region's exposure, which needs the old formulas for shares, and is all of a small limit anyway. |
| Old messages | Read by field number, with a reader of 95 lines | Keeping 1,000 lines of `.proto`, and what they generate |

## Measured

One run, from the real 526698ad. It had five keepers and ten gates on 12 cores, of a machine whose load was over 130. There were 120,000 tenants with a bucket and a month each, and the 4.8M keys that two minutes imported.
The gates were stopped under about 11,000 calls a second.

| Stopping the gates, and then the keepers | `migrate`, on five keepers at once | From the start until every gate was ready and every region allowed a call |
|---|---|---|
| 14.8 s | 4.2 s, and 0.8 GB each | 15.0 s, of which gates' snapshots took 5 s |

Then 100 months, 100 slow buckets and 500 subjects, which had spent 25,826 units, were spent to their ends. Each had allowed exactly its limit, over both releases.

No saved cluster has been restored or reopened. So we did that once with 526698ad, killed a gate, and migrated. Three limits showed the same limit, spending and forfeit in both releases, and allowed exactly the rest.

## Wrong guesses

- **We expected a bucket's last calls to pass wherever they were asked.** A level of 4.99 is 0.998 in each of five regions, and while all five ask, none gives. One call of five passed. When one region asks alone it gathers the rest, so the tests end that way.
- **We took a file's spans to begin at zero.** In a cluster that was upgraded from format 8 they begin at the upgrade, so its subjects were shut out for the day. A span need only reach back to the account's birth.
- **The first deal waited 2 s for other regions.** A region that is dealt alone has a bucket's whole level, and by the code loses what no longer fits when others join. After a migration the deal waits up to 30 s for the regions that had gates.

## What it leaves open

- A gap in one part's spans, as from a crash earlier that day, shuts all of the region's subjects until their windows end. 0.3.0 shut only that gate's.
- A gate's last span is taken to reach 60 s past its stop. If a neighbour charged those subjects in doubt meanwhile, and its file never comes though the others cover every part, those charges are forgotten. They are at most that time's refill, or a shadow's.
- 0.3.0 refused to enforce a shadow whose count might be short. Banks do not know that, and enforce it on what was counted.
