# A second reading of the last fixes of format 9

**Reading found no overspend and no lost change. Three checkers excused more than the manual does. The table says what became of each.**
No new test was written and no bug was planted, so this is weaker evidence than the other audits.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| `lab/verify`: a retired region's return (62354a4b) | **It was looser than the promise.** It asked neither whether the region had units of the window nor how many calls followed. cc7621cf asks both, and excuses nothing for a gate that was killed. Three new records fail that passed. A region that the tenant had called is still taken to hold any part of the window, since a record cannot show less. |
| The recorder's KNOWN for a new gate (08d20e39) | **Looser than its known issue.** That speaks of limits with a wait, for about 3 s. The excuse covers every first burst, and one kind of subject's call, for 4 s. It excuses only `quota_unavailable`. |
| `lab/report`: a starved machine (fa7aecfc) | **It was looser.** A tenth of the floor's calls voided a run, whenever they were slow. Since 58865d9e a measured stall excuses only the calls that it overlapped. Only handmade records have reached that excuse: nine runs with about half of their cores withheld all kept "local", and four more gave no verdict. |
| The upgrade's steps keep their order (2779ea04) | No assertion changed. On a starved machine the last steps can come after the traffic, and then show less. |
| Set-up retries (cae037d4) | Sound. Only `unavailable` is retried, for two minutes. |
| `leastUnits` (6a2bbe9c) | As strict as the promise. It applies only to `share_empty`, and both edges have a twin that must fail. |
| The broker's judge (cefe79dd) | Sound. Both excuses need a retirement, keep their bounds in units, and bear on no overspend. |
| `writeOffCounts` in the broker's adversaries (2de89ced) | Follows a weaker promise, which is a known issue. It fails unless a gate died within two minutes of the shadow. |
| A waiting call in a freeze (a919e1e6) | Sound. It excuses only `stale`, after 1.4 s of measured stalls. |
| `checkSpans`, the simulation's voters, a bill's units | Stricter. |
| Two tests of a raised rate wait 2 s longer (b3bcd620) | Follows a weaker promise, of 4 s, which is in the changelog and the known issues. |
| The errand's test of a stalled counter (17040f30) | Follows a weaker promise, of 500 ms. The old assertions are kept, at that time. |

## Weaker promises that were not fully stated

The changelog now says that a subject's call can wait 500 ms twice, that a stop can try for 21 s, and that a retired region's return takes back `limit_reached`.
The page on fronts still said 100 ms for every charge.

## The rules

| Rule | What reading showed |
|---|---|
| Voters (4d1781d5) | Both rules are the leader's own. If Raft drops a removal, votes stay put until the next entry is written, and no longer. |
| Buckets after edits (b3bcd620, b713fc8f), and staged terms in format 8 (7dae1dd1) | A gate only takes less than before. A gate of 0.1.0 keeps its old faults until it is upgraded. |
| Long shadows (a85afd0b, 2de89ced) | Format 8 records neither an enforcement nor a missing count. One crash can refuse a whole plan until it is reopened, as the known issues say. |
| Reopening subjects (4464cc07) | A grant lifts only the closing of a window. Doubt after a crash still refuses. |
| Hand-overs (17040f30, f8b21b3f) | Every new wait has a bound, and none turns doubt into an allow. |

## One history failed

Of 900 fresh histories of enforced shadows none overspent, but in one a limit of 1,000 ended at 771, though no gate died.
A gate had stopped just as the log listed it. [That is fixed](../bugs/long-edits-amid-faults.md), as are the overspends that a longer search found.
