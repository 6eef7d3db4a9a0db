# Measurements

These pages only record runs. [Performance](../../docs/performance.md) has the latest figures.

| Page | |
|---|---|
| [bars-of-banks](bars-of-banks.md) | Each bar of the new quota, met or missed, with `merchants`, `bursts` and the size of its source |
| [last-comparison](last-comparison.md) | bd83794c in turn with 526698ad at full size, where its time goes, and the bars that it misses |
| [banks-at-full-size](banks-at-full-size.md) | 40M keys on separate machines: the upgrade from 0.3.0, both benchmarks, the three events, and faults |
| [interfaces-and-cliffs](interfaces-and-cliffs.md) | HTTP, Envoy, overload, the cliffs of 526698ad and the new features, each beside its bar |
| [after-the-work-on-speed](after-the-work-on-speed.md) | 4505b544 in turn with 526698ad, and where its time goes |
| [banks-on-separate-machines](banks-on-separate-machines.md) | 38 gates in a region and 10M calls a second on 100, with slow, dead and returning machines |
| [banks-at-the-full-rate](banks-at-the-full-rate.md) | Banks in turn with 526698ad on `plans`, `real` and eight gates, and where their time goes |
| [where-the-time-goes](where-the-time-goes.md) | 526698ad beside the hardware's limit, by phase, call and core, and where it stops |
| [one-size-further](one-size-further.md) | A gate's memory as it starts and through edits, and how nodes grow with the data |
| [where-the-cpu-went](where-the-cpu-went.md) | Why `steady` lost its gain, an exact pause for the stream, fewer loans, and huge pages that stall |
| [fixed-costs](fixed-costs.md) | Why plain HTTP and Envoy miss their bars on CPU |
| [spendable](spendable.md) | Measuring what a merchant can still spend, and what that was before long windows were rebuilt |
| [faults](faults.md) | Real processes, harmed under load |
| [faults-on-both-networks](faults-on-both-networks.md) | Every scenario of faults on the finished banks, and the planted bugs |
| [faults-with-banks](faults-with-banks.md) | Every scenario of faults and quota on banks, on a starved machine, and the defects that they found |
| [subjects-on-banks](subjects-on-banks.md) | Limits for each key, user and address: pauses, cost, and the cliff past a bank's capacity |
| [separate-machines](separate-machines.md) | Power, disks, packets and clocks on machines of their own |
| [scale](scale.md) | Full size on separate machines: 2M a second over HTTP, 100 gates, half an hour |
| [ten-million](ten-million.md) | 10M a second on 100 gates, and the collapse that the first attempt found |
| [ten-million-again](ten-million-again.md) | The same runs after loans and usage: a worse cold start, and a restarted gate that could not borrow. Then 48 gates, and shorter waits |
| [twenty-gates](twenty-gates.md) | A rehearsal for 100 gates with no routing, from cold and through a region's death, which missed its bars |
| [last-runs](last-runs.md) | The long checks on the last commits, and those that did not run |
| [baseline](baseline.md) | The figures that later versions are measured against |
| [benchmarks](benchmarks.md) | The full-size runs since then, commit by commit |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes cost in speed |
| [performance-until-c367350c](performance-until-c367350c.md) | Benchmarks up to c367350c |
| [changes-of-format-8](changes-of-format-8.md) | Each change of behaviour and protocol that came with format 8, and its cost |
| [format-9-first-fixes](format-9-first-fixes.md) | What the first changes of format 9 cost in speed |
| [format-9-first-checks](format-9-first-checks.md) | The long checks, on the first changes of format 9 |
| [homes-and-first-speed-work](homes-and-first-speed-work.md) | Full-size `plans` and `merchants`, after homes and the first work on speed |
| [fewer-threads-and-cheaper-looks](fewer-threads-and-cheaper-looks.md) | Full-size `plans` again, with owners, subjects and costs merged |
| [changes-of-format-9](changes-of-format-9.md) | Each change since c367350c, what it gained by itself, and what it cost |
| [five-ways-to-ask](five-ways-to-ask.md) | Each listener, the upkeep and the overload scenarios, beside c367350c |
| [format-9-last-checks](format-9-last-checks.md) | The long checks, on the last change of format 9 |
| [plans-buckets](plans-buckets.md) | A bucket and a monthly limit for every tenant: the cold start, and why its runs do not count |
| [twenty-gates](twenty-gates.md) | The rehearsal for 100 gates |
| [format-9-beside-c367350c](format-9-beside-c367350c.md) | Three events at full size, bursts and the main benchmark, on a quiet machine |
| [format-10-beside-b16d4dae](format-10-beside-b16d4dae.md) | What the first fixes of format 10 cost the main benchmark |
| [format-10-at-full-size](format-10-at-full-size.md) | What the fixes of format 10 cost at 2M calls a second, beside b16d4dae |
| [format-10-last-checks](format-10-last-checks.md) | Planted bugs, faults, fresh seeds, outside reproductions and three events at full size |
