# An attack on the changes for bursts and for speed

An engineer who wrote none of it tried to make a tenant exceed a bucket, or a window of under an hour, through the changes since e50cd542:
buckets that spend early, homes, cheaper trading, held calls and the batched path of a decision.

**One of those changes broke the bound, and is mended.** Two older weaknesses came to light, and have been mended since. No changed test is less strict.

## What was found

### A bucket used its overflow twice (mended)

With a burst of under 2.05 seconds' refill, a gate sets aside a part of each new second's units as late, less what overflowed at that gate.
The same overflow also lets it spend early. A gate that first spent early, and was *then* sent a neighbour's units, set none of those aside.
With clocks 24 ms off, a bucket of 1,000 a second and a burst of 2,000 allowed 2,996 calls in 0.953 s, where 2,953 are promised.

It was found by reading the proof in `grant/early.go`, which takes rule 2 to hold at the end of a span. The code checked it only when units were taken.
`keepPace` now counts what has been spent early. The table of buckets did not change.

The adversary that came with the rule makes two moves at each instant, and this takes three. `TestNoTightSpanOverspendsABucket` plays only the spans that have no slack,
with up to eight. 31 of its first 1,500 histories overspent, and now none of 9,000 does. `TestAGateThatHasSpentEarlySetsAsideWhatItIsSent` is the story.

### In format 8, a draw on a staged limit can overspend (mended)

`go test ./internal/quota/safety -run ClosedLimitsInAnUpgrade -first-history 9100455 -histories 1` allows 122 calls of 100. At e50cd542 it allows 114.

A spent limit of 100 is deleted, and a plan's limit of 1,100 is staged in its place. Gates draw on that one's reserve, a gate that had spent a draw stops,
and the limit comes back as 100. All draws then shrink in proportion, and the stopped gate's debt is lost. All of that happens in format 8. Format 9 neither
lets staging edit an account nor awards a draw of a closed window. Format 8's ledger must stay as it was released, so gates spend less: in that format they draw nothing from a staged limit, and use no award that comes while it is staged. `TestADrawOnAStagedLimitOverspendsNothing` allowed 2,849 of 2,000 without that. Gates of the old release still do.

### "A span with an edit in it" means an edit that is still taking effect (mended)

Both judges of buckets give the two seconds' margin to a span that begins up to 3 s after an edit. With no margin for a span that begins after the edit is acknowledged,
39 of 150 histories fail. Those that were read follow a raise of the rate: a burst of 4,000 whose rate goes from 7 to 1,333 passes 4,942 at once.
With early spending turned off 37 fail, so that is not the cause. Holding the old rate for one more window left 14, and delays every such raise, so it was not kept. [The later fix](../bugs/raised-rate.md) holds it for two more.

## What held

| Target | What was tried | Result |
|---|---|---|
| Early spending | Tight spans crossed with edits, moves between plans, gifts, stops, kills, weights, snapshots, calls that another limit refuses, and a raise of the format that gates hear of one by one. The other adversaries of buckets, on 300 or 600 fresh histories each. | No overspend |
| Windows that are dealt whole | `TestCountOverspentHistoriesOfHomes`, which is new: homes are learnt, declared and taken away at an edge, against draws, seats, regions that return, heirs and pins. It and the other adversaries of windows, on 600 fresh histories each. | None but the one in format 8 |
| Lowerings with no reserve | Package `safety`'s other tests, with a home declared for every window. Then `TestEditsAndFaultsEndExactlyAtAHome`, which is new, on 1,000 histories. | Every test with random histories passed. Fixed stories that expect even shares or a reserve failed, as they should. |
| Trading | Read: only custody moves units, the new fields bear on no bound and are zero in format 8, and `readAhead`'s buffer is never entered twice. | Nothing |
| Held calls | Read: a hold charges nothing, and each try takes the lease, the policy and the clock again. The stream and `front/gather` copy a call before it waits. | Nothing |
| Batches | Read every change to `policy`, `rules`, `urlpath` and `gate/wire.go`. With a marker in `Verdict`, `go vet` showed that `gate` and `policy` never copy one, which would share its lists. `TestBatchesThatAreReusedChargeEachTenantItsOwnLimitsExactly` is new. | Nothing |
| Real processes | `faults/homes.yaml`, which is new, once on a busy machine | 116,116 calls, and no wrongful allow |
| Beside c367350c | `faults/upgrade.yaml`, and then the same with 15 more tenants who burst past shallow buckets and windows | 249,285 and 341,727 calls, and no wrongful allow |

**One rule had no test.** While a change of weights is not sealed, a window has no reserve if *either* standing deals it whole. With the sealed one alone counted, or the newest alone,
none of 600 histories overspent. `TestNothingIsDrawnOfAWindowThatMayYetBeDealtWhole` then allows 6,354 calls of 4,000. Both ways are now in `rules_test.go`.

300 fresh seeds of `lab/sim` passed, but it declares no home and holds no call. Those are tested in `internal/quota`, in `internal/gate` and on real processes.

## The tests that changed

| Test | Change | Verdict |
|---|---|---|
| `safety`'s move `stand` | Half of its standings deal windows whole | As strict. It draws no new random number. |
| `safety`'s gates | They check the books of grant, custody and the holder at each step | Stricter |
| `holder`'s tests | New names. The test of an inbox moved to `custody`. | The same. `deposit_test.go` has 8,192 in place of twice `accountsAtOnce`, and so would not follow that constant. |
| `quota`'s world | It holds calls at edges and turns on the holder's beat, as a gate does. It panics if the ledger's check fails. | As strict. No floor in `table_test.go` changed, and one is new. |
| `policy`, `rules`, `table`, `usage` | New signatures | The same. The comparison of a batch with single calls leaves out one private pointer, which holds no result. |

## The golden tables

**Some tenants are a little worse off than at e50cd542.** No window's cell fell by more than 0.4 of a point, and no bucket's percentage by more than 0.6. These fell most, as of 88776759.

| Cell | Then | Now | Verdict |
|---|---|---|---|
| 100 a second, moving, at 80% | 97.93% | 97.54% | A fifth more refusals. Moving tenants lost at all four limits of a second. |
| 10 a second, skewed, at 150% | 91.57% | 91.37% | Small |
| `plans` in clumps: allowed | 97.773% | 97.696% | 3% more refusals |
| `plans` in clumps: records inside regions | 246,736 | 261,117 | 6% more, where steady traffic has a third fewer |
| A bucket of 10 a second and 50, moving | 95.3% | 94.7% | An eighth more refusals |
| A bucket of 100 a second and 1,000, after three tries | 941 | 901 | Partly chance: that column has 20 tenants. With 200, it is 912 and 898. The first try rose from 179 to 199. |
| The same with a burst of 300 | 223 | 210 | Chance: with 200 tenants, 207 and 217. But after five tries it is 300 and 279, so the last calls take a second longer. |

Holding calls at edges came in between, and hides a part of what homes and cheaper trading cost. 10 a second, skewed, at 80% went from 88.41% to 88.88% with holds, and is now 88.47%.
