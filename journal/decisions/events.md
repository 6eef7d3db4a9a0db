# One stream of events, numbered by the log

**Decision.** Entries of the log append to one numbered table of events. Readers and webhooks are only cursors in it. Notices come from banks' reports of spending, which grow finer near a percentage. It stands.

## The problem

Nobody could warn a merchant at 80%, feed a SIEM, or follow edits without polling the audit trail, which is newest first, is trimmed for each actor, and rewrites an import's record.

## The stream

| Option | Why not |
|---|---|
| Read the audit trail forwards, and put notices in it | Each record takes a version, which every gate is fed. Trimming for each actor leaves holes in the middle, which no cursor can notice. |
| Copy each edit into its event | It doubles the cost of a large edit, and one tenant's large rules would push everybody's events out. |
| **A small row that points to the audit record** | Chosen. An edit adds at most nine rows. The stream is trimmed by count, one row for each that is added, so there is no sweep. |

A cursor has the history, the event's number, and a hash of its entry. The history catches a restore. The hash catches a recovery from old disks, which gives the same number to another event.
A reader that had not yet read what such a recovery lost is not told, since its cursor is still true of the log that goes on.

An edit that touches over eight tenants, an import and a mass revocation are indexed once for all tenants, and attributed when a tenant reads. Otherwise a revocation would wait for cold reads.

The API is a unary call that waits up to 2 s, and not a stream. So it works with curl and OpenAPI, fails over like any read in both clients, and has its token checked again every time.

## Notices

The reports that banks already made would not do. They go round 240,000 accounts in 24 s, and each line keeps back up to 1% of the limit, so five lines that stop just past a percentage would never show it.
Asking the banks for every watched account would cost as much for idle tenants as for busy ones.

So the book says how far a window is from its next percentage, and a line reports once it has kept back that distance divided by twice the number of regions. If the lines have spent enough together, one of them has kept back so much,
and its report makes the others look again. Far from a percentage this adds almost no rows. A limit with no `notify` costs one test of a byte for each report and hop, and no row or field anywhere.

Reports never add up to the limit after a crash, or when calls cost 7 of 100. So 100% means that no call fits, and a bank that would say `limit_reached` says so in its report.

The store has no row from an account to its tenant. One for each account would cost limits that never notify, so a keeper builds that index in memory at its first alert.

### 100,000 tenants

Five regions with one gate each, on 12 cores that other work shared (the machine's load average was 170 to 450), so the figures are rough. Every tenant is on a plan with a month of 1,000 and `notify: [1, 80, 100]`.
2,000 tenants a second each make two calls of 5 units, in two regions, which passes 1%. A reader follows at a keeper that does not lead, and one webhook takes every notice.

| | No `notify` (3 runs) | No `notify`, calls of 10, so ordinary reports (1 run) | `notify` (4 runs) |
|---|---|---|---|
| Notices, and repeats | | | 100,000, and none |
| From the call to the reader: typical; slowest | | | 1.5 s; 2.0 s |
| Five keepers' processor time | 17 to 22 s | 46 s | 65 to 74 s |
| Five gates' | 25 to 30 s | 36 s | 33 to 41 s |
| Cores when idle: keepers; gates | 0.2; 0.1 | 0.2; 0.1 | 0.2; 0.1 |
| Tries refused, of 200,000 calls | 0 | 26 | 75 to 162 |

Two seconds of the wait are by design: a gate reports a call after 1 s, and the bank looks 1 s after that. A call that hops skips the first.
The refusals that were looked at were `quota_unavailable`, in one region at a time. They came without the webhook too, and with ordinary reports, so a keeper that is busy with reports is probably slow as its bank's backup. That was not traced.

When one edit of the plan made all 100,000 due at once, the last notice took 17 s, which misses 5 s. The slowest revocation meanwhile took 0.9 and 1.5 s in two runs, against 0.26 s just before.
At first it took 28 s and 2.1 s: every bank sent the same empty report, and the reader's pages of 1,000 each waited for a proof. Now the lines divide such accounts among themselves, and a page may have 10,000.

## Refusals

One event for each refusal would let any stranger write to the log. One budget for all would let strangers hide a stolen token. So each caller has a count, which is told at doubling intervals.

## Webhooks

A queue for each webhook would grow with a dead receiver. The stream is already a bounded queue, so a webhook is a cursor that the leader saves once a second. The price is that a receiver which rejects one event for ever holds up those after its page.
Skipping it would be a silent gap.

Addresses are vetted as issuers' are, by the same code. The secret must be known to whichever keeper leads, and keepers share no key that a backup lacks, so it is in the state and in backups.

## What went wrong

- A cursor given to `webhook create` was first checked against the head's position, which is set only at the end of a batch. A keeper that replayed its log in one batch refused the command, and numbered every later event differently.
  The test that reads on at every keeper after a kill found it, through the hash in the cursor.
- The first table of webhooks took a letter that regions had. A restore found it.

## What events leave out

This adds to [the manual](../../docs/events.md).

`replaced` has what the audit trail has. So it lacks imported keys, and keys after the first 100 changes of an operator's edit. If the trail has dropped an edit, its event has `changesDropped`.

Refusals are counted, so that a flood cannot fill the stream. Each keeper tells of a caller's first at once, and of the rest after 1, 2 and 4 s, and so on up to once a minute.
All callers with no valid token are the actor `unknown`. Beyond 50 tenants' tokens and 50 operators at once, the rest are `others`. A keeper that crashes loses the counts that it was holding back.
