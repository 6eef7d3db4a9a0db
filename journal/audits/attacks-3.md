# A third reading of the rules, the roles and the gates' messages

**The verdict.** Nothing that a tenant's token, an API key or a lesser role sent cost another tenant a call, or showed it another's data. A stolen
gate key could still stop nodes: by their memory and by their disks. Those are fixed, and so is a flood of sessions that
cost gates their leases. [A second reading](#a-second-reading) confirmed those fixes, and found and fixed two more serious faults.
[A third](#a-third-reading) found that deleted rows let a tenant's token or a gate's key make every gate `stale`, and fixed that.
So no reading has yet found nothing serious. [What those readings left](#after-the-third-reading) has since been worked through. Each "What is left" below is as its reader wrote it,
and the last section says what stands.

The reader had written none of the code. The cluster had five regions of two gates, with two threads for each node, on a busy shared machine, so times are rough.
During each attack, two other tenants called every gate ten times a second, one of them with a limit, and an operator revoked a key every 300 ms.
Each attack lasted from 8 to 100 s. A revocation took 250 ms with no attack.

## What a stolen gate key could do

| Attack | Before | Fix | After |
|---|---|---|---|
| Messages of 4 MiB that hold two million empty items | A keeper went from 49 MiB to 1.5 GiB, and a gate to 2.3 GiB. The chart gives them 2 and 3 GiB in all. | A gate's message is counted before it is decoded (`link/large.go`). | 255 and 334 MiB, with messages just within the bound |
| Ask a broker about 10,000 marks at a time, and read no answer | A keeper took 947 MiB. An outbox bounded the bytes that it would send, and held messages 22 times that size. | An outbox holds bytes. | 326 MiB |
| Reports of usage, each with a new id and an hour in the next century | Every keeper's disk gained 305 MB in 25 s, which would never expire. | Reports that make files of their own have 128 MiB a day for each certificate at each keeper. | It stopped at 1,046 MB. |
| Activity with made-up reasons | By reading, and then in a test: the sums that keepers send each other grew with every name. | Only real reasons are kept. | |
| Take the incarnation of another region's keeper, which the feed gives, and send a broker's command | The log took it. Its high sequence number had the log ignore the real broker from then on. Commands of 38,000 changes made a revocation take 1.3 s. | A keeper checks the name and the tenure. | The log takes none. |
| Join many times, vote itself in as the broker, and flood | It could send commands of 19 times the honest size. It also grew its region's list of spenders to 3,627, and each command sent that list to every gate. | A keeper relays no oversized command, and paces commands and votes by their rows and by the length of that list. | With commands of the honest size, a revocation took 0.39 s. The long list was tried again only in a test. |

The tests are in `keeper/stolen_floods_test.go`, `link/large_test.go` and `outbox/outbox_test.go`, and each failed first.

For usage, we first meant to refuse hours that have yet to come. That would not have helped, since an hour of last week makes new files just as well. It would
also have held up for good a gate whose clock had once been far ahead. An allowance covers both cases.

## What held

| As | Attack | Result |
|---|---|---|
| A thief | The forged balances of [hostile-peers](../decisions/hostile-peers.md), over real links: 495 frames to each gate, and 1,061 more once a tenant had a plan of token buckets | No gate hung. Only the limits that the frames named were spoiled. |
| | Deposits of 256 KiB, at every keeper | No call was refused. |
| | Extreme numbers in marks, grants, votes and commands (`FuzzThief`, 7,861 histories of 1,500 steps) | Nothing panicked or hung. |
| A tenant | The rules of [weight](../decisions/weight.md), each claiming a weight of 1 | The tenant was full after 276 rules. No call was refused. |
| | `Explain` and every listing, fifteen at a time, on that full tenant | No call was refused. A keeper reached 568 MiB. |
| | Slow shadow rules, put and undone in a loop, with surveys and paths of 4,000 bytes | No call was refused. |
| | Compressed edits that are too large, and edits whose sender hangs up so as not to wait for its refusal | No call was refused. |
| | Another's decision id, version, key, usage, limits and shadow rules; claiming an id that a rule for all tenants names | All were refused. `ShadowRules` did give a tenant the names of gates, and no longer does. |
| On-call, and a revoker | The same 20,000 ids again and again; racing edits of unknown ids; methods of other roles | Repeats were slowed, exactly 250,000 unknown ids were taken, and the methods were refused. |
| Anybody | Forty malformed questions to reflection | It still answered. |

While a gate's quota is behind its feed, the bound on limits holds. We checked that by reading. A call is charged in one place, which tests for that
state after the policy has decided, and the feed marks the state before it publishes a policy. The horizon stands still meanwhile.
`TestAHolderThatHangsCostsOnlyLimitedCalls` fails if either test is taken out.

## What is left

- **Sessions.** A thief that started sessions at all five keepers made four gates `stale` for a moment, 18 calls of 2,960, and a revocation took 1.8 s.
  [The guarantees](../../docs/threats.md#what-a-stolen-gate-key-can-do) admit it. A rate at each keeper will not do: one honest certificate may need 25,000 a second, and five
  times that is more than these keepers applied. It needs a rate for the whole cluster, or a throttle that follows how far gates lag.
  Afterwards we bounded the backlog and not the rate: a gate may have 16,384 sessions waiting at home, and one batch of 2,048 at any other keeper. That is 24,576 in all, where it was 81,920.
  The price is that a certificate gets about 5,000 sessions a second while its region has no keeper.
- **A shared certificate.** Its 128 names share the places for large messages. But 512 connections of messages just under that size took a keeper to 778 MiB, and a
  revocation took 2.1 s. No gate was `stale`. Each connection also has an outbox of its own, and we did not try to fill them all.
- **Usage.** By reading, a thief can fill a keeper's list of tenants' names, after which it refuses any report that names a tenant it has not seen, until it restarts.
- The pace of 24,000 rows a second was not tried with an honest gate as the broker at full size. A command that is dropped is safe, and only delays trades and closings.
- Nothing here ran at full size.

## A second reading

Another reader, who had also written none of the code, used the same cluster and the same watching tenants. Each attack lasted from 8 to 60 s.
The machine had up to eight times as many busy threads as cores, so times are rough.

### It found two serious faults

| Attack | Before | Fix | After |
|---|---|---|---|
| A thief joins as 35 gates, and each answers a survey of shadow rules with a sample of 4 MB. It needs somebody to ask, about a tenant with four such rules. | One `ShadowRules` returned 755 MiB. Its keeper reached 1.3 GiB, and a revocation took 2.4 s. | A keeper drops an answer of more than 64 KiB or 1,024 items (`keeper/relay.go`). | 120 MiB and 0.26 s, with answers just within the bound |
| A caller sends `Tollgate-Tenant` to an Express app. | The middleware replaced it in `request.headers`, and left it in `headersDistinct` and `rawHeaders`. A handler that read one of those would serve the tenant that the caller named. | It cleans all three, and reads `_` and `.` in a name as `-`. | No forged value is left. |

`TestAnAnswerToASurveyIsNoLargerThanAnHonestOne` and the TypeScript test "Express serves only allowed calls" each failed first.
`tollgate` also printed a sample's tenant, key and address as the gate gave them, and now escapes them.

### What held

| Subject | Attack | Result |
|---|---|---|
| Sessions | Starts at all five keepers for 30 s; then ends; then about two million that expire in the same millisecond | No gate was `stale`. The slowest revocations took 0.55 s, 0.35 s and 0.34 s. A keeper reached 789 MiB. |
| The first reading's fixes | Empty items at a keeper and at a gate, marks whose answers nobody reads, and commands in a keeper's name | No call was refused, and no node passed 160 MiB. The allowance for usage was checked only by its test. |
| [Loans](../superseded/loans.md), between honest gates | Twenty tenants, each with limits of 10 in a second and 25 in two, called four gates at five times the limit. | None of 400 windows was overspent. By reading, a loan holds one account's lock at a time and never with its lender's lock, so it cannot deadlock. |
| | A thief asks for 1.6 million messages of loans with extreme numbers, and reads no answer on one connection. | The gate reached 132 MiB and kept its lease. One limited call was refused. |
| | A thief is the lender, and is silent, answers just in time, or answers with extreme numbers. | The slowest call took 101 ms, and no tenant without a limit was refused. |
| Rules | Sixty tenants send heavy rules to two keepers at once, and half of them add an invalid one. | No call was refused, and a revocation took 0.3 s. |
| | Forty tenants each bring a merge of 3.6 MiB to its edge, and all send one small edit. | That round took 0.29 s longer than the others to reach every gate. |
| Exemptions | Eighteen orders of claiming an id, naming it in a rule, rotating, revoking, undoing, and giving it to its real owner | No key of the tenant stayed exempt once the id had its real owner. |
| HAProxy and Express | 39 requests to each, in HTTP/1.1: other forms of the URI, folded and repeated headers, smuggled bodies and upgrades | None reached a forbidden path, or was served without a key. |

### What is left

- A shared certificate can open 960 lanes for loans to one gate. With two threads, that gate kept its lease, but some 50 of its 200 or so calls took over 100 ms.
- A merge is charged about 2 ms when it happens, and takes about 7 ms. Some 250 tenants that acted together might hold a version up for a lease's length. We did not try so many.
- Those forty tenants, each with a fifth of its room for rules, took a gate to 751 MiB. Only the operator bounds the sum over tenants.
- A tenant that learns a key's id before any rule names it can claim the id and revoke it. The key is then revoked when an operator puts it.
- Both proxies pass on a request's trailers as they came. An API must not take Tollgate's headers from there.

### Tests that had been changed

The reader also checked the tests whose timing or workload changed while these fixes landed.

| Commit | Verdict |
|---|---|
| 08cbfc5 | As strict. Each test asserts what it did before, on the same workload. The timeouts and health checks that it removes were not its subject, and the tests of failover keep theirs. |
| 10e5848, de42aba, 4c76690 | As strict. They send as many sessions as before, in smaller batches. |
| e0a7fdc | Stricter. It wants the same 630 of 700 from a short window, and now all 700 from a long one. |
| 04b86ab | Stricter. The cut is twice as long, so that the planted bug can show. |
| 1433f93 | As strict. Only the test of routing, in which no gate fails, gets longer timeouts, and it wants the same routes. |
| c73be31, 2277795 | As strict. Seeds, scales, durations and bars are the same. Tests start in another order and with fewer neighbours, and a node has at most four processors. |
| 4ee47eb | **Less strict.** It let eleven cells of the precision table fall half a point under their bars, where two needed it. Now only those two may, by 0.2. They still miss the bars that were first set. |

## A third reading

A third reader, who had written none of the code, used the same cluster and the same watching tenants. Each attack lasted from 10 to 38 s, on a busy machine.

### It found one serious fault, with three ways in

The store's estimates take a read to cost the same whatever was written before. Pebble does not work that way. Until it flushes, it keeps every version of a row,
and to read a deleted row it steps through them all. A seek also goes on through every deleted row that follows its key. Every keeper does this work while proofs wait.

| As | Attack | Before | After |
|---|---|---|---|
| A tenant | Put one rule 1,000 times in an edit and delete it, for 8 s. Then delete it 5,000 times in one edit. That is within every rate and cap. | All ten gates were `stale` for the last 10 s of the run, and revocations failed. | No call was refused, and a revocation took 0.27 s. |
| A thief | Start one session 61,000 times, and then end it 8,000 times. | All ten gates were `stale` for 9 s of 12. | No call was refused, and a revocation took 0.26 s. |
| A thief | Start and end 150,000 sessions, and then start pairs whose ids lie on both sides of those. | All ten gates were `stale` for 7 s of 14. | No call was refused, and a revocation took 0.27 s. |

The machine was less busy after the fix, so we ran the tenant's attack on the old code once more. It made the gates `stale` again.
The store now remembers up to 4 MiB of rows that it knows to be absent (`store/absent.go`), and a seek for one row stops at its key.
The four cases of `TestDeletedRowsDoNotSlowLaterCommands` each failed first. A session's start takes about 0.1 µs longer to apply. Nobody else has checked this fix.
An estimate still steps through a deleted rule's versions once. Under the race detector that failed the test as we first wrote it, so its edit now has 10,000 deletions of the rule in place of 200. The bound is the same.

### What held

| Subject | What we did | Result |
|---|---|---|
| Rotations, after the fix | A tenant put and deleted 100,000 rules, and then rotated a key 1,380 times in 12 s. | No call was refused, and a revocation took 0.28 s. |
| The ledger | A thief joined with incarnation zero, and flooded five keepers with draws of one unit and with new weights, for one account. | No call was refused. A keeper reached 476 MiB. |
| Unknown fields in a broker's command | We only read the code. | A keeper relays them, but the log refuses such a payload, so it cannot stop keepers. |
| Ids that are chosen to collide; loans to a gate that is not yet dealt (c77d3ea) | We only read the code. | A gate's tables have random seeds. A new gate borrows only what a lender takes out of its own balance. |
| Roles, `why`, `undo`, usage, plans, `reopen` and shadow rules | We only read the code. | We saw no way to read or write across tenants. |
| The second reading's fixes (61c2077, a39cce3, f495f03) | We read them, and ran the keeper's tests. We did not run the TypeScript test. | Each does what it says. |

### What is left

- A rotation's search of a tenant's rules still steps through the deleted ones, and is not charged for that. One tenant did no harm with it. We did not try several together.
- By reading, `tollgate usage --all` printed tenants' names as gates reported them, so a thief could send escape codes to an operator's terminal. Its table now escapes them.
- We sent no new hostile loans, marks or reports of usage, and no new rules that are costly to compile. We did not try the proxies, a shared certificate or full size.

### Tests that had been changed

| Commit | Verdict |
|---|---|
| 8db4ba1 | Stricter than 4ee47eb, and it loosens only the two cells that it names. For those it is still 0.2 of a point less strict than the first bars. |
| 3b5151a, 177714b, 7ad5421 | As strict. They change when tests start and in which process. Each test of package e2e falls in exactly one of the four parts, apart from those that run alone. |
| e3cf209, 45cc12f | As strict, with three more seeds. The second changes the simulated keeper to end a wait as the real one does, and leaves the checks as they were. |

## After the third reading

The authors made these fixes. [A fourth reading](attacks-4.md) then attacked them.

### Tenants pay for measured time

**The decision.** Every keeper measures the processor time of each command from a tenant's token, whichever keeper proposed it (`store/meter.go`). Its queue then holds back a tenant that is over
its rate by that measure, and all tenants' edits once they take half of its time (`fair/measured.go`). Estimates had failed four times, each in a way that nobody had thought of, and a measure needs no foresight.

| Option | |
|---|---|
| Stop a command that takes too long | Keepers would disagree about which ones did, so the state would differ. |
| Measure time on the wall | A pause or a busy machine would be charged to whichever tenant came next. |
| **Measure the thread's processor time, and use it only for admission** | Chosen. Nothing in the state depends on it. It misses time spent waiting for the disk. |

In virtual time, a tenant whose edits took 500 times their estimate was held to under a tenth of each keeper's time, and twenty such tenants to under 60%.

Two estimates were mended as well, since a measure acts only afterwards:

- **A rotation** is charged for the rows that a walk through its tenant's rules really passes, deleted ones included. The walk is made before the edit queues, and at the tenant's rate. An undo's seek now stops at its own rows.
- **A tenant's edit of rules** is charged for the largest merge that it could set off. We first charged 2 ns for each byte, which was wrong: merging 4 MiB took 4 ms with 78 heavy rules, 10 ms with 94,000 ordinary
  ones, and 34 ms with 166,000 empty ones. So each rule counts for 200 ns too, and the most is 28 ms. In virtual time, 250 tenants that each sent such an edit at once left the nodes at most 28 ms behind.
  We did not try that with real gates, which would need twenty million rules.

### A shared certificate

A thief dialled 960 connections under 120 names, and sent on all of them for 8 s. Each node had two threads. The machine was very busy, and each figure is of one run.

| | Calls to a gate whose loan lane is flooded: median, and slowest | The slowest change, while a keeper's quota lane is flooded |
|---|---|---|
| Before | 147 ms and 4.6 s; 2 calls of 8 were not allowed | 8.5 s |
| 256 connections to a lane, of which 8 decode at a time | 129 ms and 322 ms | 0.47 s |
| And a gate lends with a quarter of its cores (`link/pace.go`) | 0.26 ms and 21 ms | 0.51 s |

*Wrong guess:* that fewer connections would do. A reader that always has a message keeps its thread for 10 ms, so 256 of them are nearly as bad as 960. Without the turns at decoding, a change took 8 s again.
Pings are now read at 100 a second, since no handler sees them, and the outboxes under one certificate hold about 48 MiB together.

### The rest

| What was left | What stands | Test |
|---|---|---|
| A thief fills the list of tenants' names | Only names that are not tenants are bounded, and the present hour always has a sheet. | `TestMadeUpTenantsDoNotShutOutTheUsageOfRealOnes` |
| A thief reports a month as spent | [The runbook](../../docs/runbook.md#a-window-that-a-thief-has-spent) renames the limit. A command that lowered what is spent would have to reach the log, each broker and each gate, all of which rely on its only rising. | `TestAMonthThatAThiefReportedAsSpentCanBeRepaired` |
| A tenant claims an id and revokes it | Whoever then puts the key is warned. We first refused that edit, but the API promises that putting a revoked key succeeds. | `TestAnOperatorIsToldOfAKeyThatATenantHasClaimedAndRevoked` |

### What is left now

- The measure does not take back a first burst, of up to 80 edits at each keeper. It covers neither gates' time nor sessions, for which `store/absent.go` is still the only defence against deleted rows.
- An operator's edit is not charged for merges. One that changes the rules of many large tenants can take longer than its estimate.
- Floods on a gate's two other lanes held a tenth of its calls for over 4 ms, and the slowest for 141 ms. None was refused. We did not try floods of handshakes or of tiny TLS records.
- The thief of a shared certificate can hold all 256 connections, and so keep its region's gates from dialling again. It could already do that to each gate by name.
- Once a thief has used up the names of strangers, a report that names a new tenant waits until the keeper knows that tenant. A thief can still have late reports refused for a while, by opening every other sheet.
- A claimed and revoked key stays revoked, and an import does not warn of it.
- Only the operator bounds the memory that all tenants' rules take together.
