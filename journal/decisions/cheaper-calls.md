# A fifth off each call, and why it is not two thirds

**Decision (it stands).** A call still takes [one path](flat-passes.md), through the same structures. That path now waits less for memory, hashes keys quickly on more processors, and has a tenth fewer instructions.
**In live gates without AVX-512, deciding takes 0.81 of the time that it did, and in a benchmark with it 0.90. The aim was a third, or 0.6 µs, and it was missed.** One record for all of a tenant's data was not built, for the reasons at the end.

## The problem

Deciding was 43% of all CPU at 2M calls a second. [Two](flat-passes.md) [earlier](call-path.md) attempts had found nothing large in a benchmark, so we profiled live gates.

## How it was measured

- **Live gates:** `plans` at 2M calls a second for 36 s, with all tenants and rules but **500,000 keys,** on a virtual AMD EPYC of 32 cores that ran nothing else. It had **no AVX-512.** `perf` sampled every gate, which adds load.
  *Deciding* is all that lies under the stream's `decide` in twelve warm seconds, interrupts included.
- **In one process:** the data of `go test ./internal/gate -run xxx -bench Plans -keys 8000000`, in reads of 200, on a busy Zen 5. Builds took turns on one core. Two copies of one build differ by up to 3%.
- **Instructions** were counted by stepping through 64 calls with `ptrace`, with the clock frozen and every other thread stopped. That repeats to about 0.2%.

## Results

The build "without" is 3e26875b with these changes reverted. There are only two runs of each, in turn, and the host withheld more time during the first pair.

| `plans`, live | Deciding, ns a call | All of the gates | Thousand decisions a CPU-second, warm |
|---|---|---|---|
| Without | 2,999; 2,715 | 6,135; 5,615 | 149; 158 |
| With | 2,408; 2,209 | 5,544; 5,120 | 168; 169 |

Both builds spent about 200 ns in `Book.IsOverdealt`, which has since gone. The live runs were not repeated after that.
Before these changes, a call of `real` cost 1.12 times one of `plans` in live gates (2,464 ns against 2,191, one run each). It has not been timed there since.

In the next table, a live gain is that of the change's own functions in the second pair's profiles.

| Change | What it gained by itself |
|---|---|
| A table's 64 shards lie side by side, and six slots are compared with no loop. Each shard had been a miss in every turn. | Live, finding a key's row went from 83 ns to 36. |
| Keys are hashed in pairs with the SHA instructions. Without AVX-512, each had gone through the library, whose work around one block is more than the block. | 97 ns to 31 for a key in a batch, and 105 to 60 for a lone one. Live, `present` went from 254 ns to 139. With AVX-512 a full batch is as it was. |
| What most calls touch of a check lies together, and is fetched as a turn begins. | Live, 1.5%, or 30 ns. In one process that changes core at each read, 4%. |
| A batch is charged under one lock of the purse, sold to by the gate's own bank in one step, and tallied once. | Live, spinning on locks went from 47 ns to 10 or less. |
| A block's probes are noted in one loop with their buckets, and sifted in another. Records and limits say where they end. | 370 instructions of 5,800. Live, judging went from 441 ns to 385. |
| Paths, tokens, session ids and charges are read in loops with no call in them. | About 210 instructions. |
| Envoy's checks are read by offsets, and the names in its answers spelt by words. | Reading takes 0.88 of its time, and writing 0.8. That is 0.2 µs of 16. |
| `Book.IsOverdealt` first asks whether any account of the same 256th is newly enforced. | While some limit is newly enforced, other calls cost 1.5% more, where it was 19%. That is in one process. |

The last was found only by the live profile. After any tenant's shadow was enforced, every call read the book for 4 s.
Until 13fba340 a limit that was put back did the same, so in `plans` that never ended.

In one process, with AVX-512, the changes together gain only a tenth. Each column adds to those before it, and has other work of those minutes too.

| Time, over that before | Before, in ns | Shards and pairs | Fetching checks | One lock | Probes | Loops | A second copy of the first build |
|---|---|---|---|---|---|---|---|
| One read again and again | 447 | 0.98 | 0.99 | 0.97 | 0.93 | 0.92 | 1.00 |
| A hot loop | 520 | 0.99 | 0.98 | 0.98 | 0.95 | 0.95 | 0.99 |
| Paced | 799 | 0.99 | 0.95 | 0.95 | 0.94 | 0.91 | 1.00 |
| Caches emptied | 1,156 | 1.00 | 0.91 | 0.93 | 0.97 | 0.93 | 1.01 |

With 40M keys on that machine, a paced call now takes 947 ns on `plans` and 951 on `real`, and one in a hot loop 726 and 781 (one run, under other load).

## What failed

Live gates changed between nine variants every 7 ms, and timed their own turns ([the code](../tried/fetching-variants.patch), against 3e26875b). A turn had 174 calls on average.

| Variant | ns a call |
|---|---|
| As it is, twice | 2,017; 2,014 |
| Checks are not fetched | 2,048 |
| The path's 116 KB of code is fetched as a turn begins | 2,038 |
| So are the batch's workspace, the message and the room for answers | 2,008 |
| Batches of 16, and of 24 | 1,999; 1,997 |
| Four lines of a tenant's record, in place of three | 2,027 |
| Keys' slots are fetched so as not to stay in the cache | 2,012 |

| In one process | Result |
|---|---|
| Two lines of a record, or of a key's slots | 1 to 2% slower. |
| No fetching of profiles and of tenants' places | 2 to 3% slower. |
| Profile-guided optimisation | 5.5% fewer instructions, and 4% less time in a hot loop. Nothing when paced. |
| Varints with no branch, and `addLimits` and `appendAllow` split so that they spill less ([the code](../tried/split-limits-and-word-varints.patch), against 11fdeb4f) | 18 instructions, where we had reckoned on 300. No change in time. |

## What stands in the way

**A call is about 5,200 instructions in some 90 functions, and none has over 8% of them.** In live gates, functions that touch little memory took about 0.22 ns for each, probably since a virtual core shares a real one. At that rate they alone are 1.1 µs.

| Instructions | Rules | Limits, purse and windows | Decoding and encoding | Hashes and tokens | Checking the call | Lookups and fetching | Identity, lease, counting and glue |
|---|---|---|---|---|---|---|---|
| About | 1,150 | 950 | 850 | 550 | 400 | 500 | 800 |

Waits for memory are about 0.35 µs more. Refusals' ids, sales by the gate's own bank and interrupts are about 0.25.

- **One record for a tenant would save little.** Its rules, limits and flags are in one already. Fetching its place, id, cell and counter takes about 80 ns together, and cells and counters are written while records are replaced whole.
- **The general structures are not the cost.** Go saves every live register around a call, and a slice costs about ten instructions to make and store. A function that does one thing for one limit takes 50 to 150.
- **A second path for usual calls was [a fifth quicker](flat-passes.md#one-path-or-two).** We see no way to 0.6 µs but a kernel in assembly or C that knows only those calls, and each rule would then be written twice.
- **Envoy's 16 µs are mostly not the call's.** Its codec takes 1.2 µs in a hot loop. In one overloaded run at 80,000 calls a second on ten gates, the reader was 9.4 of the gates' 21 µs, and the scheduler with its monitor 5.7. We did not time it on a quiet machine.

## Wrong guesses

- **That a turn's cold start was a quarter of deciding.** It is on an overloaded machine, where the first batch took 60 µs more than the rest. In live gates it took 31 µs more, which is 9%.
- **That fetching the checks would gain 150 ns.** The profile showed that much on their first lines, and most of it moved to the fetch.
- **That the machine which we develop on was like the one that we measure on.** The lanes of AVX-512 had never run there.
