# The first audit: the promises

**This page is a record, and decides nothing.** The first audit found no promise broken, and four false statements in the documents. [The second audit](audit-2.md) checked later code.

Done from the documents and the public `.proto` files alone, with no sight of the code or of the lab's verifier.
[The attacks](audit-1-attacks.md) have a page of their own. To repeat it, in about seven minutes:

```sh
make build && go run ./lab/audit                  # fifteen clusters, most side by side; -only links,disks for fewer
go run ./lab/audit -cluster cluster.json -for 2m  # a running cluster, whose faults something else causes
```

**No run broke any of the eight promises,** in the first million calls or in [those since](#the-second-round). Four statements of the documents were false, and two costs were not told.

## What was found

| | The documents said | Seen | To see it | Since |
|---|---|---|---|---|
| 1 | An unknown outcome is 503 `unavailable`. | 499 `canceled`, from a keeper that was stopping cleanly. Once, on a starved machine; five more stops under a flood of edits did not repeat it. | `-only blackout` | Fixed in 0535753, not seen again. |
| 2 | A region that was only cut off gets its units back. | Of 1,000 a day, 992 could be spent. The other 8 lay "at gates" under a distant keeper, and both gates said `share_empty` for as long as they were asked. | `-only links` | 123541b counts them as spent, and limits.md says that only that gate can use them. All 1,000 were spent at 99b83d7. |
| 3 | After a restore, an open window's calls get 429. | Gates that ran on spent their old slices: 72 allows at one, with the whole limit shown as forfeited. Within the bound. | `-only snapshots` | Fixed: a new history drops a gate's slices. Held in one run since. |
| 4 | A clean stop costs nothing. | With a keeper and its gate stopped together, the gate's slice was lost in six tries of six: five times 1 unit of 1,000, and once 63. | `-only links` | Fixed, in three places ([bugs.md](../bugs/early.md)). Held in two runs since. |
| 5 | The gRPC port holds 256 MiB, and a little for each caller. | That may be so of live bytes, but 800 hostile connections grew a gate by 1,012 MiB, and 2,400 by 1,687. While they sent calls, honest streams got `overloaded`. | `-only neighbour` | guarantees.md says both. |
| 6 | Nothing of what a step of a gate's clock costs. | Each forward step of seconds made that gate `stale` for 0.2 to 0.3 s on `harsh`: 7,218 calls in four steps. | Separate machines | guarantees.md says so. |

## How each promise was attacked

Every scenario has the same traffic, some 500 calls a second over HTTP, the batch stream and Envoy's protocol, beside a vandal who sends broken HTTP/2. Operators quarrel over three
tenants with random Cedar, so that most edits change an answer, and callers never leave a gate that is in trouble.

| Promise | Attack | What must hold |
|---|---|---|
| Saved | Faults at the instant of an acknowledgement. Two disks wiped or rolled back, the leader's among them, also in a power cut. One id at two keepers at once. | At the end every edit is sent again, and gets its first version. A change's version is above all that anyone had seen when it was sent. Reads cover every acknowledged change. A minority acknowledges nothing. |
| Forward | Every gate is asked at each acknowledgement, with its version. Tokens a little ahead, and far ahead. Two restores of one backup under running gates. | No decision below its token. One run of a gate, or one connection, never goes back, and never says `version_ahead` of a version that it has shown. |
| Revoked | Every gate is asked 2 s after the acknowledgement, and when `Enforce` returns. Keys are revoked before they exist, and put again afterwards. Cuts and pauses of about a lease. A gate that wakes after its region was cut off. | No allow, and no new session. More strictly, no decision on a version that lacks any change acknowledged 2 s before. |
| Bounded | Five tenants over limits of 1 s to a day, with costs and filters. Bursts within 30 ms of an edge. Raises, lowerings, deletions and new lengths. Takeovers from a paused keeper, and crash loops, at an edge. | Each window by its name, and by the client's clock. An allow names exactly the limits that match. Refusals spend nothing. Windows were often spent to the last unit, so one unit too many would show. |
| Sessions | A new one is shown everywhere at once; then stolen, forged, ended, or shown within 100 ms of its expiry. | The policy's answer or a retry, always with the same id, and never below the version that made it. |
| Same answer | Rules on the boundaries of paths, addresses and amounts, some of which overflow. Edits that drop a `forbid` and put it back 100 changes later. Invalid edits that would revoke a busy key. | The reason is the one that a plain model with cedar-go gives at the version named, in the documented order. |
| Local | Timed through every cut. | Of each kind of call, three in four are within 50 ms of p75 of `/readyz` in the same second. |
| Caught up | The only witness of a change forgets it, and meets the two regions that never knew. Four of five after a power cut. Kills during a snapshot. Votes moved while a region is away. | Those regions answer only `stale`. Every node is current within 60 s of the repair. |
| The contract | Some 40 kinds of malformed call, under faults too. Repeated headers, sizes, a session's lifetime, a flood of sessions. | 400 comes first. Statuses, reasons, headers, bodies, `Retry-After` and what remains are as documented. |

What was promised later has attacks of its own. Each was also run against a product with that part broken on purpose.

| Promise | Attack | What must hold | With the part broken |
|---|---|---|---|
| An heir mints nothing (`heirs`) | Relays inside a region part a keeper from its standby while one gate stays with each, and send gates back and forth. Pauses of about a takeover, heirs killed as they inherit, snapshots. 2,000 more calls a second drain limits of 1 to 5 s at every gate. | Bounded. Some 1,100 windows of 1,900 are spent to the last unit. | A keeper that ignores its horizon overspent 36 windows. |
| A takeover takes 3 s (`costly`) | A keeper killed, and one paused, under a tenant that sends its region 60% of a limit by the second. | No more refusals after 3 s than with no fault, and none of an unlimited tenant. There were none of either. | With no bequests, half were refused. |
| The gRPC port (`neighbour`) | Gigabytes of unfinished messages and unread answers. Streams that are broken in each documented way. Bursts of 8,000 calls on one stream. | One judge for all three protocols. Every honest call is answered, once. Memory keeps to guarantees.md. | With no budget, 2,464 MiB. A denial with Envoy's OK broke 20 claims. |
| Three lost disks wait (`emptied`) | The three that alone had some changes are emptied, and return one at a time. Then one disk is found. Three and four voters are lost, and one that is left is vouched for. | Only `stale` until then, and nothing lost afterwards. | 61 allows of revoked keys. |
| A tenant's cap (`emptied`) | Two tokens add keys at ten keepers at once, through the leader's death, a power cut and a lost disk. Then revoking, importing and new scopes. | Exactly 100,000 keys. | A cap 1% too high was seen, and none on scopes. |
| Costly edits (`costly`) | The largest that are taken, at ten keepers at once for 15 s. | No `stale`, and no revocation takes 1 s more than three round trips. | 20,000 rules were accepted. Nothing showed that the two timed claims can fail. |

## That it can fail

`go test ./audit` tells the judge 23 lies, and it catches each. It was also tried on a real cluster: `disks`, with a false
`vouch` for the rolled-back keeper, broke 21 claims. Among them were 14 allows of revoked keys and a window over its limit.

## The audit's own mistakes

- It blamed slow `stale` answers on the gate. They were calls to paused gates: 1.1 s at the median, against 21 ms for the rest.
  It now leaves out calls that overlap a stalled `/readyz` at the same gate, while that gate was paused.
- It expected a wiped region to refuse. `wipe` spares the gates, which rightly went to another keeper.
- It waited for all ten keepers to call all ten current in one pass, which at a load average of 700 never came.
  It now asks each keeper about itself, and names those that lag. (The cause is inferred: its gates were ready 98% of that time.)
- It held `overloaded` to the pace of `/readyz`, at a gate that it was flooding, though that answer means 100 ms in a queue. That one answer at that one gate is now left out.
- It compared `stale` answers from the first minute, when eleven clusters starved the machine, with `/readyz` over a run whose end was idle, and failed at 113 ms.
  In the same seconds `/readyz` took as long (87 ms at the median, against 79 to 97). It now compares second by second, which also stops a busy minute from excusing a quiet one.

## Still unchecked

- Load and size: this is a dozen tenants, a few hundred keys and small snapshots. No speed, and no share of calls admitted.
- Local is judged by quantiles, so a rare wait on another region would pass.
- Full or corrupt disks, adding or removing members, and a region with three keepers.
- The gRPC port under TLS, or at `max_connections`.
- Envoy itself, the reverse proxy, the Go client, `Import`, `Explain`, the audit trail, and ids older than a few minutes.

## The second round

The first nine scenarios held at 5a63b7e, over 383,946 calls. After heirs, the new gRPC server and the caps, someone else who had written none of the product
added the attacks above, and only then read its code.

On one machine, at 7e7d8c9: thirteen scenarios, 640 faults and 1,008,618 calls, and every promise held. (The run before it, with the same seed, failed on the last of the mistakes above.)
Repeated once at c2fc3d5, with seed 446288: 640 faults and 1,006,434 calls, and every promise held. After one more line in `rpc`, at 534c9b9, it held again: 991,652 calls and 640 faults (seed 444145).
Two limits were then tightened, and those records keep to both. Local goes by p75 of `/readyz`, since on a starved machine p90 often hid a wait of 60 ms.
Vandals may grow a gate by 1,024 MiB again (they took 818), which 2c71d36 had raised to 1,143.

On separate machines, the audit watched a cluster with two keepers and two gates a region, a keeper and a gate to each machine. Beside it the lab drove one with half as many.
Every promise held in all twelve records.

| At | Faults | Audit | Lab | `stale` where the lab knew of no fault |
|---|---|---|---|---|
| b630f47, `normal` | Power loss in two machines and twice in all, capped disks, 11 heals, 5% and 10% loss | 862,112 calls | 10.2M | 0 |
| 2a47f35, `harsh` | Clocks stepped by 0.1 s to an hour, and a power loss in all. For the audit also: keepers parted from their standbys, pauses, a takeover and a start under a wrong clock, two voters' disks lost, then three (48,636 answers, all refusals, until the vouch), and a machine replaced | 849,614 | 8.2M | 7,218, all at the stepped gates |
| 7e7d8c9, `harsh` | As the first | 844,737 | 10.2M | 5,604, under 10% loss |
| dc13f60, `harsh` | As the first | 836,323 | 10.2M | 8,107: one gate had no lease for 1.2 s, under 10% loss |
| a5a4509, `harsh` | As the first | 820,504 | 10.2M | 357: one gate, for 0.1 s, under 10% loss |
| d044d1e, `harsh` | As the first | 863,586 | 10.2M | 890: one gate, for 0.1 and 0.2 s, under 10% loss |

The last column is a bar of zero, so the lab failed all but the first run. The slowest heal took 0.79 s on `normal` and 1.19 s on `harsh`, and the slowest return from a blackout 2.03 and 3.41 s.
At a5a4509 they took 1.11 and 3.14 s, at d044d1e 1.17 and 3.16 s, and in both runs changes paused for as long as 7.2 s.
No change between the last four runs was aimed at loss, so we take the smaller counts for chance:
a gate whose lanes all stall for as long as a lease refuses, as it should, and at 10% loss on `harsh` that still happens.

**Local failed once, and the auditor was what was slow.** At 7f671a7 (seed 748407), on eight cores of a full machine, it failed in six scenarios of thirteen: decisions were
52 to 74 ms slower than `/readyz`, against 50, mostly Envoy's. We suspected the gate's goroutine for each such call. So we starved each side in turn, with the same commit and seed. Here is `calm`:

| Cores | p75 of `/readyz` | p75 of Envoy's calls | Local |
|---|---|---|---|
| The run that failed | 381 ms | 516 ms | broken |
| Four scenarios, with the auditor and the nodes on the same two | 449 ms | 463 ms | broken in two of the four |
| The nodes on those two, and the auditor on three others | 1.8 ms | 1.3 ms | held |
| The nodes on five, and the auditor sharing one with two busy loops | 1.0 ms | 3.2 ms | held |
| All thirteen on an idle machine | 0.4 ms | 0.7 ms | held |

Envoy's calls fall behind only when the auditor is short of a core: grpc-go passes a call through more goroutines than net/http does. The check and its limit are unchanged.
The run on the idle machine found something else: one Envoy call of 8 KiB got a gRPC error while vandals filled the port ([bugs.md](../bugs/early.md)).

**After the last fixes.** Three readers who had written none of it then went through the code, and found seventeen more bugs, which are in [bugs.md](../bugs/early.md). One could break a promise: a second restore could reuse
versions. Most were bounds that a hostile tenant or a crash loop could get past. None of the audit's scenarios had reached them, and the last reader still found six, so expect more.
On one machine the audit then held every promise at a5a4509 (seed 700506, 1,036,476 calls) and at d044d1e, the last change to the product (seed 784221, 1,056,672 calls), each with 640 faults.

Left from that reading, and not tested: many tenants together can delay an operator's large edits; a token that may only revoke can send 16 MiB that swell when decoded;
a gate in a crash loop forfeits up to 0.1% of a long limit each time; and the Go client's own higher token hides a caller's lost one, so that the caller is not told `version_lost`.
