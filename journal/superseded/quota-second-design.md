# Quota, second design

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** Every gate derives its own part of each window from two things in the log: a roster of the gates that are
up, and each limit's weights. After that, units travel between gates inside messages, and belong to whoever receives
one. Keepers hold no quota. This stands for windows of under an hour, and longer ones have [a design of their own](long-windows.md). It replaced package `escrow` in 838e152.

## The problem

The first design never overspent, but it refused honest calls whenever traffic was not smooth. It kept half of every
limit in the log, and a unit took 200 to 700 ms to come out. Ten quick calls on a new limit of 100 a day got one allow.
Its bookkeeping also grew with tenants times windows, through one keeper a region. On the benchmark `plans`, where all
120,000 tenants have limits by the second, it filled a 32-core machine and decided 884,000 of 2M calls a second.
[baseline](../measurements/baseline.md) has those figures.

## What was planned, and why we built something else

The plan was to hash tenants into shards, and have the log give each shard in each region to one gate for a *tenure*.
That holder would own the region's share, lend it to the other gates as standing grants that a heartbeat renews, and hand
it to a named successor when it stopped. Transfers would be running totals that name the tenure. A review of that plan had
already overspent it in six ways, and each way had added a rule.

Working it through, we found that most of those rules exist because *ownership* is a matter of safety: a successor must not
reuse its predecessor's windows, a grant must not outlive its holder's horizon, and a transfer must not reach the wrong tenure.
Three observations removed them.

1. **If the log can deal a window to regions, it can deal it to gates.** A region's share goes round its gates like a pack of
   cards. Nobody lends anything ahead of time, so there are no standing grants, and no heartbeat that renews them.
2. **A message that is received at most once needs no address for safety.** The sender subtracts, and whoever gets the message
   adds. Nothing is ever sent again. A sequence number for each sender guards against a repeat. So transfers, loans inside a
   region and a stopping gate's hand-over are all the same thing.
3. **Then the holder is only a broker.** It decides who should give to whom, and owns nothing but its own part. Two gates that
   both think they hold a shard can waste messages, and cannot overspend. So it can change at once, with no entry in the log.

What is left of safety is short: the openings add up to no more than the limit (`ledger/deal.go`), a gate opens each window
once (`grant/open.go`), and a message is received once (`holder/mail.go`). `internal/quota/safety` tests each rule.

We did not build the planned design, nor its rival with holders in the keepers. The comparison with them is reasoning, and
not measurement. The bars were met without them.

## Smaller decisions inside it

**Edits of a limit.** The plan kept grants and transfers as fractions, so that a lowering would reach them. We tried on paper to
tag units with the limit that they were cut under, and overspent it by raising and then lowering a limit. The way out was to
notice that a lowering is promised only for windows that start 2 s after it. A gate's lease lasts 1.9 s. So if a gate opens only
windows that start before its lease ends, the limit that it knows is always a valid one, and units need no tags.

**Rounding.** Gates may know different limits for a moment. With ordinary rounding a region can get *fewer* units of a higher
limit, and then the parts of two limits add up to more than either. Jefferson's method of apportionment never does that, and
nor does dealing cards.

**Horizons come with proofs.** In the first design they came from the log's time, so limits stopped 5 s after the leader was
lost. We considered using each keeper's wall clock, which is simpler, but a leap of the clocks while there was no leader could
then overspend. Now each voter reports a horizon that only rises, and a change to the roster takes two entries
(`lease/horizon.go`). With no leader for 25 s, tenants got 100% where they had got 23%.

**The lead is 2 s.** A shorter one would free a dead gate's part sooner. But a gate could then hold a lease and be unable to open
the present window, which would turn a slow proof into refusals. We kept the slack.

**Gates of a region talk directly.** Going through the keeper would have needed no new port. But a keeper that died would then
stop the borrowing between gates, and we estimated that this alone would cost a tenant at half of 100 a second 0.4 to 0.9% of
its calls, against a bar of 0.1%.

**Quota's entries are not versions.** They travel in the same feed as the policy, so one proof covers both, but they have an
index of their own. A quiet cluster's version therefore stays what the last change returned.

## Side by side

The first design's figures are from [the baseline](../measurements/baseline.md), on a running cluster. So are the second's. Percentages are of what one central counter allows.

| | First design | Second design |
|---|---|---|
| Cells of `bursts.yaml` at 99% or more | 2 of 40 | 40 of 40 |
| 100 a second, 80% used, spread over the regions | 97.6% | 99.0% |
| 10 a second, 80% used, changing region | 58.6% | 94.4% |
| 20 a minute, in clumps | 70.3% | 93.6% |
| The region's keeper killed, paused or starved | 84% to 97% | 99.98% or more |
| No leader for 25 s | 23% | 100% |
| Records a second in an idle cluster | 65,000 | 0 |
| `plans` at a small scale (0.04 and 0.12): allowed, and waited | 99.60%, 1.9% | 99.94%, 0.28% |
| The same: records a second in the log | 1,850 | 18 |
| Small limits after their region dies, of what was left | 85% to 99% | 43% to 97% |

## What it does worse

- **A crash forfeits more.** A region that dies takes a fifth of a small limit with it, or 57% if it was the tenant's usual
  region. The first design kept 85 to 99% of such limits, and this one keeps 43 to 58%. If every gate is killed at once, a limit
  of about a thousand or less is gone until its window ends, even if it was never used. That is the price of the bursts: what a
  region can allow at once is what it can lose. We considered keeping a tenth in the reserve, but a tenth is of little use.
- **Gates are trusted with quota.** A stolen gate key can send units that it never had. [guarantees.md](../../docs/guarantees.md)
  says how far that goes.
- **A gate takes about 3 s longer to start, and 3 s to stop** ([quota-joining](quota-joining.md)).
- **A region that was cut off** is dropped from the roster, and lives on transfers for about 3 s after the heal.
- **Gates need a port for each other,** and a region of N gates has N²/2 links.
- **Messages inside a region grow with its gates** when calls are not routed by tenant: in virtual time, 160,000 a second on
  `plans` with two gates a region and 645,000 with four.
- **A lost message loses its units,** where a running total would have been repaired by the next.
- **Gates do the arithmetic.** On `steady` at 600,000 calls a second, quota took about 40% of a gate's CPU, nearly all in the holder, and
  about 200 MiB of its heap. The profile is flat: cache misses on each account's picture of the regions, and the forecast's functions.

## What each fault costs a short window

This was true of 0.2.0.

| Fault | What it costs |
|---|---|
| A keeper is stopped, killed or paused | Almost nothing. Transfers go by another keeper within a second, and any that were on their way are sent again, on windows of over 10 s. |
| There is no leader | Nothing, for as long as gates hold their leases. Draws from the reserve, and changes of shares, wait for one. A tenant whose shares were just changing [can get less](../../docs/known-issues.md). |
| There is no leader for over four minutes, and meanwhile a keeper restarts or is out of touch for 4 s, or most clocks step ahead by as much | Gates that rely on that keeper, or all gates after a step, open no more windows until there is a leader. Their calls get `quota_unavailable`. |
| No majority is in touch for over four minutes | The outage, and about a second of `quota_unavailable` after it, until the log has a leader and its time has caught up. |
| Most voters restart at once, or their disks stall | The outage. After a loss of power, restarted gates also wait up to 30 s for units. Once disks have stalled for 30 s, calls get `quota_unavailable`. |
| A gate is stopped cleanly | Nothing. It takes about 3 s to hand its units to the other gates of its region. A region's last gate leaves them in the log for the next to start. With no keeper in reach it writes them to its data folder, so start it again with that folder. If its last neighbour went in the 10 s before, it first drains for at least 3.5 s, so that a deploy leaves no gap. If a window is about to begin, it waits up to 2.5 s to hand that over too. |
| A gate starts | No units. It fails `/readyz` until it can borrow from the other gates of its region or, if it is alone, until it is dealt units. That takes up to about 3 s. After the first 1.25 s it decides the calls that come anyway, and those that lack units get `quota_unavailable`. |
| A gate is killed | Its part of its region's shares, in every window that is open or starts within about 3 s. |
| A region dies | Its shares of those windows: see the next table. |
| A region is cut off | The same while the cut lasts. For about 3 s after it returns, it has only the units that other regions send it. |
| Every gate is killed at once | Everything but the reserves, until the window ends. |
| A restore from a backup | Every window that began before it, or within 5 s after. A `vouch` after the loss of most disks closes every open window too. |

The units that let a region allow a burst are the same ones that are lost if it dies:

| Limit | A region that dies forfeits | If it was the usual region |
|---|---|---|
| Any size, on a window of up to 10 s | Its share of the next 3 to 5 s | The same |
| Up to 1,050 calls, on a longer window | About a fifth of what is left | Up to 57% of what is left, or more in the middle of a burst |
| Larger, on a window of up to 2 minutes | 8% of the limit, or 3 s of its calls if that is more | Up to 23% early in the window |
| 20,000 or more, on a longer window | 1 to 2% of the limit, or 3 s of its calls | 3% |

If it was the tenant's home, it forfeits up to 93% of the open window, or of a bucket's units. The tenant may then get next to nothing until that window ends, which is why no home is learnt on a window of over two minutes.
