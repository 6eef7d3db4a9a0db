# A subject's limit over all regions

**Each region is dealt a share of every subject by formula, and shares move by gifts once a region runs low.** It stands. The code is `stakes.go`, `staketrade.go` and `stakerows.go` in `internal/bank`, with `book/global.go` and `tuning/stakes.go`.

"Ten an hour for each key" allowed fifty, since each region counted by itself. We wanted a tenant's hard bound, with no call waiting for another region.
So whatever a region may allow of a subject that it has never seen must be its own already, and no message can have said so. There may be millions of subjects, so nothing can be in the log either.

## Four designs

`go run ./lab/banksim subjects` plays the real banks, with five regions of two gates. Every call is within its limit, and one that is refused is sent again each second, five times at most.
Each cell is the percentage allowed at the first try, and in brackets in the end, where that is under 99.5. These are from one seed, and we tuned on the same traffic.

| Limit and calls | The subject | Shares that never move | [One region holds it all](../tried/one-holder-of-a-subject.patch) | Shares, asked for after a refusal | **Shares, asked for early** |
|---|---|---|---|---|---|
| 10 an hour, 1 s apart | stays | 20 (20) | 92 | 90 | 100 |
| | moves once | 40 (40) | 72 | 67 | 90 |
| | goes round the regions | 100 | 13 (85) | 100 | 100 |
| | calls anywhere | 76 (76) | 20 (96) | 65 | 75 |
| 10 an hour, 10 ms apart | stays | 20 (20) | 19 | 20 | 29 |
| 3 an hour | stays | 20 (20) | 73 | 67 | 67 |
| 1 an hour | | 20 (20) | 20 | 20 | 20 |
| 1,000 a month, 50 ms apart | is 90% at home | 30 (30) | 89 (90) | 98.7 | 99.8 |
| 60 a minute, at 80% | calls anywhere | 97 (98) | 32 (79) | 95 | 99 |
| 25 a second, at 80% | stays | 26 (29) | 99.5 | 99.5 | 100 |
| | calls anywhere | 89 (99) | 18 (73) | 82 | 87 |
| 1 a second with a burst of 10, at 80% | calls anywhere | 78 (94) | 19 (76) | 61 | 69 |
| Bytes between regions for a key's ten calls, if it stays | | 0 | 170 | 310 | 620 |

One holder refuses four first calls in five, and thrashes when a subject calls two regions. Asking early doubles the mail, and is the only design that gives a key ten of ten.
**No design passes a first burst,** or the first call of a limit of one: a region that could allow either without asking could do so in all five at once. That takes `waitMs`, a retry or a declared home.
A small bucket that is called from everywhere does worse than if nothing moved.

## What else was chosen

| Question | Chosen | Not chosen |
|---|---|---|
| What moves | A share, with its units. It stays until the terms or the deal change, or a window of an hour or more ends. | Units alone. A window of a second would then be gathered afresh each second, and a bucket's units would have no room. |
| A dead region's shares | Every share goes back to the formula with the next deal, from the next window. That needs no message. | Loans that name their owners, as a tenant's do, which would double a row |
| Forgetting a subject | After ten idle minutes, a region passes its surplus to the next, until it finds those that gave it | Terms of a fixed length, at whose end a slow bucket would lose most of its burst |
| A raise | It is dealt at once. Calls are dealt in turn, so no region's share falls when the whole rises. | Waiting for the next window, which for a change of plans may be a month |
| A lowering | The window stays dealt by its highest limit, and a region spends only what it has beyond the difference. So a subject's units must first gather in one place. | Recalling every subject's units. Or letting each region spend its part of the new limit, which adds to what others have spent of the old. |
| `limit_reached` | What has been spent passes to a region that is refusing calls, which thus learns the sum. | A figure for each region in each row |
| A crash | Every charge waits for the backups, and a takeover loses nothing. | A regional subject's slack. Each crash would take a 64th of everybody's month. |
| An excess in a settlement | The region asks the others for it once, and again with each call that it refuses. If that mail is lost, they can still spend their shares. | Asking until it is paid, which never ends for a subject that is over its limit |

The book used to forget a limit that had been raised and then lowered within a window. It now keeps a global limit's highest, and may count too high, which costs only time.

## A million subjects

`lab/scenarios/scale/million-subjects.yaml` had one run of 37948ffa, on 32 cores. It sent 1.4M calls at 20,000 a second, drawn from four million users who each have ten a month, so about 1.2M of them called.
99.996% of the calls that were within their limits passed at the first try, and no answer was wrong. The busiest region's p99 was 4.6 ms. The fifteen nodes took 4.6 cores, a gate at most 389 MiB and a keeper 292, and regions sent each other 3.5 MiB a second.
A user's first call is costly, since it writes a row on three nodes of every region. On three cores the same run was swamped, and half of its calls got 503.

## What was tried

| Change | Gain |
|---|---|
| Ask early only once, and not while less than one call is expected. Keep a call for a caller who is about to retry. | Mail for a subject that goes round fell from 110 to 24 bytes a call on a month, and from 233 to 87 on a minute. Admission changed by under 3 points. |
| After a first refusal, leave the others their last call | At most 2 points, and less in two cells. Dropped. |
