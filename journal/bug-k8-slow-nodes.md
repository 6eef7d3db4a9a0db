# K8: bulk edits on slow nodes made gates stale

**Partly fixed, and open for nodes that are many times slower than the estimates.**

**How it showed.** The audit's `costly` gave `stale` answers and slow revocations whenever its fifteen nodes were short of cores.

**Cause.** Costly edits take turns whose length comes from an estimate, and nothing slowed them when the nodes fell behind.

**Fix.** Whether a keeper, a link or a gate falls behind, some gate's lease runs low, and gates say what they have left in every ask. Keepers pass that on in their views of each other. While any gate has under 0.9 s,
and for 10 s after, turns are three times as long. A write whose turn was given before that lets it pass, and takes a long one.

That alone made a new bug. Turns were given up to 12 s ahead, clients hung up first, their turns were wasted, and `costly` had not ended after 150 s. So while turns are long, a write waits until the next free one is near before it asks for it.

| `costly`, one run each, on a busy machine | Before | After |
|---|---|---|
| Four cores | 6,153 `stale`, and a revocation of 4.8 s | Every promise held |
| Two cores, without the wait for a near turn | 11,140 `stale`, 11.4 s | 11,228 `stale`, 7.9 s |

**Tests.** `TestCostlyEditsSlowDownWhileAnyKeepersGateIsShortOfLease` and `TestClientsThatGiveUpOnASlowClusterTakeNoTurnsFarAhead`.

**Cost.** A field in keepers' views, which older ones ignore. Large edits and imports go at a third of their pace while any gate is short of lease. That includes a gate in a slow region, and one whose key is stolen.

**What is open.** Edits are spaced out, and none is made smaller. One of the largest size outlasts a lease by itself on nodes that are about four times slower than its estimate.
`TestAnEditThatWouldOutlastAGatesLeaseIsNotSaved` shows that such an edit is still saved, and is expected to fail. A keeper could refuse large edits as too large while leases are low. We did not build that: the first edit would still pass,
and the same request would be valid at one moment and not at the next. A cure needs a setting for the largest edit, or nodes that measure their own speed when they start.

**A second reader** found that a gate which claims a low lease made a tenant's large revocation wait for a near turn, while later writes passed it. A revocation now asks for its turn at once, and keeps it: `TestARevocationDoesNotWaitForTheLineOfTurnsToShorten`. It still waits for the turns that were given before.
