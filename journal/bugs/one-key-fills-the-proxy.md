# Memory: one key could fill a gate through its proxy

Fixed. Calls in progress have a budget, and the tenant that holds the most loses its oldest. It was 1.25 GiB for the figures here, and [TB6](tb6-quiet-streams-were-cut.md) has changed it and the weights.

**Found by** [our own reading](../audits/attacks-4.md). We then measured 9,000 open calls of one key on a real gate, in the clear:

| Calls | Each | The gate's peak before | After |
|---|---|---|---|
| 32 KiB of headers, 970 trailers, and an answer that never ends | 359 KiB | 3,219 MiB | 1,892 MiB |
| Short, with such an answer | 168 KiB | 1,538 MiB | 985 MiB |
| WebSockets | 55 KiB | 547 MiB | 558 MiB, and none was cut |

**Cause.** Only connections were counted, and 16,384 such calls do not fit the chart's 3 GiB.

**Fix.** `proxy/memory.go` gives each call a weight. We again rejected a cap for each tenant, which would cut a large one while there is room.
Closing the caller's socket was not enough: nothing reads that of a caller who has filled its buffer, so its call lived on. A closed socket now ends its call, for strangers too.

**Tests.** `TestCallsInProgressKeepToTheBudgetAtTheHeaviestTenantsCost` and `TestACallThatIsCutLetsGoOfItsUpstream`.

**Cost.** By default a gate carried about 5,000 calls at once, where it took 16,384. Since TB6 that holds only for heavy calls. Each call takes the port's lock once more.
The weights are estimates. They leave out idle connections and TLS, which we did not measure.
