# The third audit: plans, buckets, usage, why, undo and upgrades

**No run broke any of the eight promises, overspent a month or a bucket, or counted a call twice. One promise was broken: three methods
told a tenant's token of regions and gates. That is fixed.** Four statements in the documents were wrong or promised too much, and have been corrected.

Someone who had written none of the product extended the checker of [the first](audit-1.md) and [second](audit-2.md) audits. Its model and its claims come from the
documents and the `.proto` files. The author did read code to aim the relay that loses receipts, to plant bugs, and to see what a tenant's token may call.

```sh
make build
go run ./lab/audit -only plans,receipts,month,upgrade   # four clusters side by side, in 4.5 minutes
go run ./lab/audit                                      # those and the fifteen older scenarios
```

For separate machines, build it with `go build -o bin/ ./lab/audit`, run it on a machine that you will not harm, and cause the faults yourself:

```sh
bin/audit -cluster cluster.json -for 150s -first-crash 105s -clock-error 50ms   # 4 to 7 minutes
```

The audit cannot see those faults. `-first-crash` tells it how long no node will crash, so that it knows which calls usage must have.
It leaves some 5,000 tenants behind, so never point it at production.

## Each promise, and how it was checked

The four new scenarios and `-cluster` have the old traffic and all of the following at once. So the new calls are also held to the eight promises.

| Promise | Attack | What must hold |
|---|---|---|
| A plan moves all of its tenants at one version | Plans are edited every 2 s, nearly always to a limit that they never had. | Every allow's headers show the plan as of that answer's version. |
| A change of plan resets nothing | Tenants that have spent their month move between plans, leave them, and gain and lose a limit of their own. | The month never allows more than its limit. |
| A new limit in a plan changes no answer until it is in force | A plan of 4,000 tenants gains one every 8 s or so. The leader is killed, paused, cut off or wiped while that is staged. | The edit is saved once, answers follow its version, and all 4,000 tenants can be served in the end. |
| A lowering holds on a long window after 5 s | A month of 600 or 6,000 is lowered to 100 through a plan, for tenants that have spent none, some and too much. | At most 100 calls that were sent from then on are allowed. |
| A bucket bounds every span | One is pressed without pause, one rests and is emptied at every gate across a second's edge, and one is slow. A fourth is edited, deleted, put back and given by a plan. | Every span from one allow's sending to another's answer is within the burst and the refill, plus two seconds' refill if it holds an edit. |
| Months follow the calendar | `month` steps every clock to a minute before a month's end. It stops the leader, and cuts a region off across the edge. | A tenant gets exactly 300 of 300 on each side. `Retry-After` is the month's end. |
| Usage never counts twice | Each gate's calls of each 4 s have a tenant of their own, so a double cannot hide behind a loss. In `receipts` a relay drops the keepers' receipts, and then keepers crash and return with their own, old and empty disks. | No hour, day or month has more than was answered, plus the calls that got no answer. |
| A clean stop loses no usage, and a crash at most its minute | Every keeper is asked a minute after the last call. `month` and `upgrade` have no crash. | Every call is there, in its own hour, unless its gate or a keeper crashed within a minute of it. All keepers agree. |
| `why` shows the policy at the answer's version | Refusals of every age are asked about during the faults, and afterwards at keepers that were rebuilt from snapshots. | The key, the rule's text and the limits are the model's at that version. The rule does forbid the call, and the change that is named put it. An altered id is refused. |
| A tenant learns nothing of others or of the cluster | A tenant's token asks `why` about everybody's refusals, while keys move between tenants. It also calls thirteen other methods. | It is answered only for its own keys. No answer names another tenant, a region or a node, and `why` names no operator. |
| `undo` reverses an edit, or stops | Two operators undo an edit of a rule, a limit, a plan, a key, a tenant and a revocation, while a third edits one of them. Undos are undone, and all are sent again at the end. | It succeeds if and only if nothing came between. A repeat gets the first version. Later answers follow the reverse that the audit works out for itself, so a revoked key stays revoked. |
| A shadow rule never changes an answer | Random shadow rules go beside enforced ones and in their place. | Calls that such a rule would decide otherwise get the answer without it. |
| An upgrade fails no call | `upgrade` rolls to the next release, half back, and forward with the gates first. Then it raises the format. | A caller with no limit that can try both gates of its region is always served. Nothing spent or counted is lost. |

## What was found

| | The documents said | Seen | Since |
|---|---|---|---|
| 1 | A tenant's token is told nothing of the cluster. | `Quota` and `Explain` gave it each region's share and number of gates. `ShadowRules` gave it gates' names. | Fixed, with `TestATenantIsToldOfNoRegionOrGate`, which failed first. |
| 2 | `undo` stops if a later change has touched the key. | A later revocation does not stop it. The key stayed revoked each time. | The document says so. One revoked key should not keep a bad edit in force. |
| 3 | A clean stop loses no usage. | If the network drops a report and its keeper then restarts cleanly, the new process cannot tell whether it was counted, and drops it. We saw this with one hand-made report, and in no scenario. | The documents say so. A keeper that stops could save which tickets it had seen, but that is not built. |
| 4 | No call fails during an upgrade. | A roll of the gates empties every bucket, so a slow one refuses honest calls for hours. Only limits.md said so. | upgrades.md now opens with it. We found no small fix, since a gate's room would have to outlive the gate. |
| 5 | Every role may call `Status`. | A tenant's token may not, and rightly. | Corrected. |

`tollgate backup` holds no usage. usage.md and the runbook said so, and now the command's help, api.md and deploy.md do too.

The checker's first run also had two mistakes of its own. It took a 429 for the work of a shadow rule. And it did not expect that a tenant may ask about
a call that its key made before the key was put, which why.md now mentions. Both were corrected, and the same records were judged again.

## The runs

These were on one machine of 32 cores, at a load average of 25 to 220.

| At | Scenarios | Calls | Result |
|---|---|---|---|
| Before b207e38 | The four new ones | 492,172 | Findings 1 and 2. |
| b207e38 | `-cluster`, with `harsh` round trips and two keepers and two gates a region. A cut, a pause, a stop, the leader's region killed, and then everything. | 513,578 | Everything held. |
| c1fe0f0 | The four new ones, with 167 faults | 471,497 | Everything held. |
| c1fe0f0 | `calm`, `disks`, `snapshots`, `chaos` and `heirs`, with 396 faults | 800,661 | Everything held. The other ten older scenarios were not run. |
| 067b5c5 | The same nine, with 563 faults, after the last fixes to the store and the broker | 1,266,447 | Everything held. `make plant` also caught all 23 bugs at this commit. |

`receipts` was also run against a product with five bugs planted at once, and it caught each.

| Bug | Caught |
|---|---|
| A keeper refuses a report whose ticket came from its crashed predecessor, so the gate takes it elsewhere | 30 rows of bills were too high. |
| A gate carries over twice its room of a bucket | 370 spans were over their bound. |
| Shadow rules are enforced | All 4,706 calls that they would decide otherwise. |
| The log does not check an undo for later changes | 155 undos. |
| `why` reads rules and plans 300 versions late | 160 rules and one limit. |

### On separate machines

Each region was one virtual machine with a keeper and two gates, at the round trips of `normal`. The audit ran on a sixth, with the command above. The faults were caused by someone who had not written the audit, but who had made one change to the product.
In order, they were a silent cut of one region, a pause, a cut of two regions, a cut in one direction, another pause, a power loss in one region, and a power loss in all five. Each lasted 5 to 11 s, and a power loss drops what was not synced.

| At | Calls | Edits | Sessions | Result |
|---|---|---|---|---|
| 7ad5421 | 490,255 | 2,451 | 1,347 | Everything held. |
| 5cb2257 | 506,078 | 2,473 | 1,341 | Everything held. |

The second run followed fixes to the store and the broker. For two minutes from its 90th second, two of its regions also lost 10% of the packets between them.
Expect such a run to take seven minutes, since the audit ends by checking each session in turn at every gate. That is within 40 s of the time at which it gives up, so longer round trips may not fit.

## Tests that were changed

Several older tests were changed when the product was. The same reader compared each with what it replaced.

| Test | Verdict |
|---|---|
| `costing` in `keeper/greed_test.go` | As strict. Its rule was reckoned at about 750 µs, and the new one at 765. |
| `TestRemovingARuleCostsByItsWeight` | As strict, with the same bounds. |
| `FuzzWeight`, for `TestCompilingTakesNoMoreThanItsCost` | It covers more, but it counts bytes and credits each edit with some weight, so it did not imply the old bound on objects. That test is back. |
| The flood of the audit trail | As strict. The budget is the same, each record now also holds the rule that it replaced, and the count is still exact. |
| `keyindex_test.go`, for two tests of the walk through keys | Stricter on the list, but it no longer chose where a page starts, which was the attack. It does again. |
| `quota_test.go` and `stolen_test.go`, whose day became half an hour | As strict for draws. But long windows were left with no test of an outage or of a thief's draw. `keeper/long_test.go` adds both. |
| The verifier's `inForce`, for `ceiling` | The same for a tenant's own limits. For plans it allows any plan of the last 2 s with any of that plan's terms of the last 2 s, which can only forgive. The audit's own bound follows the exact order. |

The product passed the restored tests at once.

## Still unchecked

- No run had gates with wrong clocks. `month` and `upgrade` need the lab, so `-cluster` has neither.
- The audit forgives a minute of every gate's usage when any keeper crashes, and does not check a key's last use or the counts of shadow rules.
- It asks `why` only about calls over HTTP and Envoy's protocol, and checks the change that it names only for rules and revocations.
- It undoes no creation of a key, a tenant or a plan, and none with a tenant's token.
- Buckets were checked for their bound, and not for how much they allow.
