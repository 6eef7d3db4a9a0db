# A new gate was ready before it would hold a call

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Fixed,** with two other causes of refusals in a deploy that it had hidden. [A small one is left.](#what-is-left) None gave a wrong allow.

**How it showed.** `lab/recorder -light -faults rolls -seed 5102 -for 3m` restarts one gate at a time, each as soon as the last is ready. Three first bursts of 80, on limits of 100 with a wait of 800 ms, had 22, 40 and 41 calls refused with `quota_unavailable`.
All 406 such answers of that run came from a gate that had started in the last 4 s. One was for a call whose tenant had five a minute, when the region's other gate had already stopped listening.

**The cause.** A gate is ready once it can borrow from its neighbours, which is about 3 s before it is dealt a share. A gate that was dealt nothing held no call, and said `quota_unavailable` for `share_empty`, so that a proxy would try another.
That suits a gate which was cut off. In a quick deploy there may be no other, and Envoy does not retry a 503.

**The fix** (`Limiter.Supplied`). A gate that can borrow acts as one that is dealt, since no other gate of its region would do better. Readiness is unchanged. We did not try being ready only once dealt, which would add 3 s to every start.

**The 503s for calls of subjects had the same cause,** at least in the run that we repeated. All three also met a limit of their tenant's that refuses most calls. One was sent to an old gate, 2.5 s after its neighbour had started.
A call's whole charge goes to the gate that counts its subjects, so the recorder's excuse for new gates missed that one. The excuse is now gone.

## What it had hidden

Each figure is of bursts of 80 on a limit of 100, in virtual time, and the tests are in `quota/newgate_test.go`.

| The cause | How it showed | The fix | Bursts with a refusal, before | After |
|---|---|---|---|---|
| The old holder asks other regions for units, and has left the roster when they come. The new one never hears of them. | In checking that units come for a new gate's held calls, on a window of a second | The old one reports them. | 7 of 1,000 | 0 of 1,000 |
| A holder takes a restarted neighbour to have its opening, which is nothing, though it has inherited the region's units. It calls the region dry while it asks, so only the first calls wait. | With only the first fix, the recorder had no 503, but one burst at its home had 34 calls refused with 429. | After a change of roster, a region is not dry until each neighbour has been heard (`mayHaveHeir`). | 152 of 300 | 0 of 300 |

Two results were the simulation's own. Bursts got nothing at a gate that had no lease yet, and a hand-over came seconds late from a gate whose feed we had stopped.

## On real processes

| The recorder's `rolls`, with `-light`, for 3 minutes | Restarts | `quota_unavailable` | Calls of first bursts that got 429 |
|---|---|---|---|
| Before, with seed 5102 | 38 | 182 | 0 |
| With the first fix | 35 | 0 | 34 |
| With all three, and seeds 5102 and 6102 | 35 and 37 | 0 | 0 |

All 50 checks held in the last two runs.

## What is left

On a window of under 5 s with no wait, 21 of 300 bursts at a home with a new gate lost calls, seven on average. `TestABurstPassesAtAHomeWithANewGateOnAWindowOfASecond` is expected to fail.
By our reading, the old gate lends the new one more than it needs. If the old gate then runs out, it has no lender, since no other gate is dealt that window.
To let `Table.lender` name a gate that has just joined left 10 of 1,000, which lost three on average. We left that out, since it is not the whole cause, and a call would wait for a gate that may still be loading.
