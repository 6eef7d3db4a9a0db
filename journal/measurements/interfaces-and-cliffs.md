# Interfaces, overload and cliffs, beside 0.3.0

**At 6f674f54, long lists of rules, long paths, `POST`s through the proxy and pauses meet their bars, and one gate costs less than nginx. The bars on overload, on five regions against nginx, on Envoy's CPU, and on the cost of subjects and of settlement are missed.**
One new cliff was found and mended: [a pool of connections that settles](../decisions/gathering-settlements.md).

## The method

Everything ran on **four cores of a virtual EPYC whose other cores were busy,** and the generator had some of the four. The same run differed by up to a third, so go by CPU a call and by builds that ran in turn, and not by tails.
A list of figures is every run. A figure of 526698ad (0.3.0) in brackets is from an earlier sitting on other cores. No answer of any run was wrong.

- *The lab* is `tollgate-lab`, with five regions and the verifier.
- *One region* is a keeper and one or two gates on cores of their own, with 1,000 tenants, and a generator that is not in the tree. It sends at random times and checks each answer's tenant. Its runs last 2 to 8 s, and count the CPU of all nodes, or of the gate alone for plain HTTP.

## The bars

| Case | Bar | 526698ad | 6f674f54 | Method | |
|---|---|---|---|---|---|
| HTTP past capacity: decisions a second on one core, at 95,000 and at 125,000 offered | 90% of its best | 50, 52 and 58 thousand; 53, 65 and 62 | 81, 78 and 83; 86, 91 and 82. More load does not lower it. | One region, 8,000 connections | Met |
| The rest of those calls | A quick 503 | None | None | The same | **Missed** |
| HTTP on 1,000 connections, at 100,000 a second on two cores: µs a call | Level with nginx | 13.0, 13.5, 13.6 | 12.6, 13.3, 12.9 beside that. Then 10.5, 11.0, 11.7 beside nginx's 15.8, 13.1, 12.6. | One region | Met |
| Its p99, ms | Level with nginx | | 7.5, 7.2, 9.3 beside nginx's 14, 7.9, 366 | The same | Level, but neither kept 5 ms |
| Plain HTTP in five regions: decisions a CPU-second over nginx's | 1 | 0.48, 0.46, 0.49 | 0.57, 0.59, 0.53 | `compare --scale 0.01 --rate 6e6 --duration 8s`, which is 60,000 a second | **Missed** |
| Envoy's protocol at 100,000 a second on ten gates: µs of the gates | 10 | (16) | 15.8 | The lab: `plans` at a twentieth, with 200,000 keys, on full cores | **Missed** |
| The same at 20,000 a second on one gate, with no changes or new sessions | | 13, 8.5, 14.5 | 10, 10, 11 | The lab | No gain shows |
| 5,000 crawlers; 5,000 e-mail domains: µs a call | Twice a plain call | 150 crawlers: 423, and 9% pass | 5.9, 6.2, 6.2; 5.4, 5.5, 5.9. A plain call takes 5.4, 5.9, 6.2. | One region, 50,000 a second on the stream | Met |
| Paths of 2 KB | Twice | 24.6 beside 5.7 | 5.6, 6.5, 6.8 | The same | Met |
| `POST` through the proxy to TLS | 1.3 times a `GET` | (591 µs beside 122) | 115, 121, 123 beside 108, 109, 112 | One region, 5,000 a second | Met |
| 300,000 JWTs in use, after a clean restart: calls that pass in the first 4 or 5 s | 99.9% | (42% in 40 s) | 97.6, 78.9, 99.5 and 100.00%. All passed from the third second. | One region, 50,000 a second, all on the same four cores | **Met once in four** |
| The same at an empty gate | 99.9% from 10 s | The same | 68% in the tenth second, and all from 19 s | The same | **Missed** |
| Limits for each key, user and address: a pause of 300 ms | Back in 500 ms | (2 to 12 s) | Under 0.001% of the run's calls were late, with each of three gates paused | `subjects-pause.yaml` | Met |
| Their cost: cores of each gate | Twice a plain call | (5 times) | 0.35, 0.38, 0.37 beside 0.11, 0.15, 0.14, or 2.5 to 3.2 times | That with `--no-faults`, and `subjects-plain.yaml` | **Missed** |
| A settled call: cores of each gate | Twice | No such call | 0.49, 0.50, 0.65 beside 0.15, 0.17, 0.16, or 2.9 to 4.1 times | `settled.yaml` and `settled-plain.yaml`, at half of their rate | **Missed** |
| `key list`, keys a second | 200,000 | (4,500) | 161,000, 172,000 and 200,000 to a file, and 188,000 and 194,000 to nowhere | Five regions with 2M keys, and the command, on the four cores | **Just missed** |
| `apply` of one rule among 100,000 tenants | 3 s | (51 s) | 7.8, 5.0, 5.1 s just after an import. With no change, twelve later runs took 4.0 to 4.9. | The same | **Missed** |

## Overload

Each scenario of `lab/scenarios/overload` ran once, with `--cores 1,2,1`. **The generator came late to over half of the calls in each, and its delay is in the latencies.** So these runs cannot show a bar on latency to be met. [Quiet cores](../decisions/shedding-by-laps.md#figures) have the better figures, and those of the build before that work.

| Protocol, and calls a second | The rate kept | Decisions' p99 | No answer | p99 a second later | |
|---|---|---|---|---|---|
| Stream, 2.5M, or 2.5 times its best | All | 532 ms | None | 6 ms | Missed on latency |
| Stream, 6.2M | All | 5 s | 36% | Late | Missed |
| Envoy, 200,000, which is within its capacity | All | 7 ms | None | 2 ms | Not overloaded |
| Envoy, 496,000 | All | 1.2 s | None | 53 ms | Missed on latency, and five times was not reached |
| HTTP, 250,000 | All | 5 s | 45% | 4.5 s | Missed |
| HTTP, 620,000 | All | 5 s | 83% | 4.5 s | Missed |

## What stands in the way

**A quick 503 over HTTP costs nearly what a decision does.** In a profile of a full core, system calls were 82%, the write alone 63%, and deciding 4%. A build that refused every call at once answered 84, 106 and 120 thousand a second, where the real one decided 82, 81 and 106.
So to refuse all of 1.2 times the capacity takes a whole core, and leaves nothing for deciding. We built it anyway, as [a patch](../tried/refuse-http-at-once.patch) that sheds early and answers at once:

| Offered, on one core and 8,000 connections | Decided a second, in thousands | With the patch | Its refusals |
|---|---|---|---|
| 80,000 | 79, 79, 79 | 67, 80, 75 | 12, 0, 5 |
| 95,000 | 81, 78, 83 | 25, 43, 79 | 66, 52, 15 |
| 125,000 | 86, 91, 82 | 18, 16, 19 | 87, 87, 91 |
| 200,000 | 98, 78, 104 | 17, 16, 16 | 88, 76, 81 |

At 125,000 it loses four decisions in five, and the callers still queue for half a second. So it was not kept.
**The seconds of waiting are in the caller,** behind its pool. From when it was written, a call's p99 was 100 to 150 ms on 8,000 connections, and 14 to 19 ms on 1,000. Only the caller can drop what it has not yet sent.

**Five regions against nginx:** a server that does nothing took 0.64 to 0.87 cores, nginx 0.98 to 1.09, and the ten nodes 1.83 to 1.88. The room between the first two is less than the nodes' [fixed costs](fixed-costs.md), and a low rate makes those count for more.

**Envoy:** reading, deciding and answering were 35% of a profile of all nodes, or about 8 µs a call, of which 3 were deciding. The other half of a gate is its lanes, its feed and Go's scheduler. Even a free codec would leave over 13 µs.

**Subjects:** the bank counts chits in 16% of the gates' CPU, flushes take 6%, and the backup reads them in 10%. Finding the limits is 7%, of which 4 is the hash of an attribute. No part is large enough to reach the bar.

**Settlement:** a settlement is a second request, and a write to three nodes. Sealing and opening tickets are 10% of the gates' CPU, the bank's part 7%, the bill 6%, adjustments at the bank and its backup 6%, and the writes to the bank and to the caller 6% each. To halve the cost, all of those would have to go.

**JWTs:** a new token took 140 µs, of which the signature is 85 and JSON 30. An empty gate needs 19,000 a second to meet the bar, and made about 16,000 on the 2.5 cores that the generator left it.
After a clean restart each saved token still steps aside once, in a goroutine of its own, and the gate took two cores for its first seconds. Most refusals in the two bad runs were `quota_unavailable`, which we put down to hops that found no core. A restart with keys refused nothing, twice. Four cores for the gate alone were not tried.

**`apply`:** the command takes 11 CPU-seconds, and 64% of that is the YAML library. Fresh pages were 28% of a profile, but collecting at 150% in place of 400% made it slower: 4.3 to 4.8 s against 4.0 to 4.2. **`key list`** reads one page after another, and left 42% of the four cores idle.

## The new features

These are single runs of one region with two gates, in µs of all nodes for a call and its settlement. Those that settle are from before [the change to gathering](../decisions/gathering-settlements.md).

| A call with | Stream, 100,000 a second | Stream, 40,000 a second over 100,000 tenants | HTTP, 8,000 a second | The proxy, 8,000 | Envoy, 8,000 |
|---|---|---|---|---|---|
| One plain limit | 3.0 | 9.0 | 45 | 97 | 41 |
| A parent | 3.4 | 10 | | | |
| Credits | 4.0 | 31, with half of the tenants | | | |
| One meter; eight | 3.3; 7.1 | Eight: 24, with half of the tenants | | | |
| Credits, a parent and eight limits with meters | | | 60 | | 61 |
| A settlement | 7.7 | 21 | 101 | 155 | |
| The same, and eight meters | 14 | | | | |
| The same, on a limit for each key | 13 | | | | |
| A global limit for each key | 16 | 30 | 133 | 174 | 133 |
| An open limit | 17 | 35 | 149 | 191 | |

- **Global subjects and open limits are the dearest,** at up to six times a plain call, since each call waits for the bank and both backups. Where the gates' two cores were nearly full, about 1% of such calls got 503.
- **No cliff was found** in costs above the estimate, or in settling on buckets, on windows of a second, on credits or for one hot tenant, which took 6.4 to 9.2 µs. Floods on an empty balance, a full open limit and a spent global limit took 4.4 to 7.8.
- **Many new balances are dear at first.** With 50,000 that had just been granted, 3.7% of calls got 503, all in the first five seconds.
- **Credits that are granted before any gate has started** are dealt to nobody. With 100,000 such tenants, 16% of calls passed in the first second and 93% in the seventh, and the rest got `share_empty`.
- One start with 100,000 open limits had no ready gate after two minutes. Its logs were not kept, and the next start was normal, so we do not know why. Another program may have had its port.
