# Measuring overload and scale

**The lab has a scenario for each bar on overload and on size, written before the product was changed to meet them.** That stands. [The rehearsal on twenty gates](../measurements/twenty-gates.md) missed its bars, so 40 and 100 have not been run.

## The problem

A stream that is offered twice what its gate can decide gives no answer within 500 ms, no run on 100 gates has counted, and revocations waited 17 s behind sessions at starved keepers. The lab could show none of that as a bar:

| It lacked | So |
|---|---|
| A latency for decisions alone. A 503 ranks as late, so under overload every percentile was `late`. | `REGION.decided_p99`, `shed_p99` and `unanswered`, for any span of the run |
| A gate's capacity, which differs by machine. | The rate climbs first. The best rate is the most that was decided in two seconds whose p99 was under 50 ms, since a queue that is still filling shows a rate that nobody can keep. `offered` and `kept` are relative to it, and a bar on `offered` fails a run that never overloaded the gate. |
| A CPU limit. `starve` gives 2% in long gaps. | `throttle`, which stops a node once it has used its quota of each 100 ms. It goes by the process's own CPU clock and by signals, since cgroups need privileges. |
| Enough sessions. It held back at 8,192 unanswered, so slow keepers were offered fewer. | Over the stream it now allows 262,144. |
| Idle tenants, and real plans. | `data.active` and `data.price_list` |

A throttle cannot serve to shrink a gate for the scenarios of overload, since its gaps of 80 ms alone would miss the bar of 50 ms. Those give the gate one core, and so need a generator that can send 6M calls a second.
On four crowded cores `overload/http.yaml` found no best rate at all, and said so.

## The question for separate machines

**Does the cost of a decision level off by 100 gates, from cold and through a region's death?**

One machine cannot answer it. A hundred gates at 100,000 calls a second need about 100 cores, and their generators as many. What grows with the gates is the messages between them, so a smaller rate on as many processes would hide it.

| Step | Scenario | Go on only if |
|---|---|---|
| One machine, with 2 and 8 gates a region | `overload/*`, and the two below with `--scale` | Their bars are met. |
| 10 and 20 gates on separate machines | `scale/ten-million-cold.yaml` and `scale/peak-failover.yaml`, at a tenth and a fifth of the rate | Their bars are met. |
| 40, and then 100 gates | The same | |

The answer is yes if 100 gates make within 25% of the decisions a CPU-second that 40 do, and at least 40% of what ten do, in runs that count. Keys in those runs carry no tag, and no client routes its calls.
