# The first fixes of format 10, beside b16d4dae

They cost about 5% more CPU for each decision. The tail and the refusals did not change by more than the runs differ.

We ran `plans --scale 0.05 --duration 30s` three times on each commit, in turn, on an idle machine of 32 AMD EPYC cores. Every run kept every promise.

| | b16d4dae | af7ecf66 |
|---|---|---|
| Decisions a CPU-second | 35,917, 35,835, 36,955 | 33,948, 34,857, 34,020 |
| p99.9, in ms | 2.77, 2.65, 2.72 | 2.70, 3.25, 2.64 |
| Calls within their limit that were allowed first time | 99.918%, 99.919%, 99.918% | 99.917% in each |
| What tenants over their limit got of it | 97.15%, 96.88%, 97.50% | 97.56%, 97.26%, 97.11% |

We did not find out which fix costs that CPU, and did not run at full size. At this scale idle work counts for much, so these figures cannot be set beside the README's.

[PX14](../bugs/px14-anothers-answer.md) and [TB6](../bugs/tb6-quiet-streams-were-cut.md) have the costs of the proxy's fixes, and [the fences](../superseded/fences.md) have theirs.

## After the fixes of shadows, subjects and large calls

The same scenario, again three times on each commit in turn:

| | b16d4dae | 7a085949 |
|---|---|---|
| Decisions a CPU-second | 32,728, 33,742, 36,371 | 32,892, 29,527, 34,237 |
| p99.9, in ms | 2.88, 3.21, 2.67 | 3.41, 2.90, 2.75 |
| Traffic between regions, in MiB/s | 0.6 | 1.2 to 1.4 |

**The traffic between regions doubled.** The extra is the last uses that each keeper [passes to the others](../bugs/bi3-crash-forgets-uses.md). In one run each at `--scale 0.01`, on a busy machine, regions exchanged 907 KiB a second, 424 with that taken out, and 424 on b16d4dae.
