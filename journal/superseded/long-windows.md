# Long windows belong to regions

**This no longer stands.** It describes the second design of quota, whose code is last at e73d2632. [Banks](../decisions/banks.md) have replaced it.

**Decision.** The units of a window of an hour or more belong to regions, and the log says how many each has. One process in each
region, the *broker*, lends them to gates. That is the region's keeper, or one of its gates while it has no keeper. Units go from one
region to another only through the log. This stands. Shorter windows stay with [the second design](quota-second-design.md).

## The problem

The second design deals every window to the gates that are up when it begins. A day outlives those gates. After one clean deploy, a
merchant who called one gate got 65 of its 100 calls a day on average, and 29 at worst. SIGTERM to every node left it 4. A limit of 100
that was raised to 1,000 after a deploy allowed 60. [spendable](../measurements/spendable.md) has the whole baseline. Every row of it has the same cause.

## What forces the shape

Two things are promised of an idle tenant. It can send a fifth of its limit at once to any gate, with no wait on another region. And it keeps 97%
of its limit however many gates are killed. If the gate could allow that burst by itself, its death would have to forfeit the burst. So some other process
in the region must hear of a small limit's calls before they are allowed, and that process's death must refuse calls for a moment.
Windows of under an hour may not refuse calls when a keeper dies, so they cannot use this design. That is why there are two kinds.

## Options

| Option | Why, or why not |
|---|---|
| Keep dealing to gates. Each gate tells its keeper a high-water mark, and a dead gate's right to derive its openings passes to a successor. | This was the plan, and it was modelled. It needs marks, seats, successors, debts, a detached mode for when the keeper is gone, and running totals between neighbours, since a burst must still be collected from eight gates. Old rosters must be kept for a month. We did not build it. |
| The keeper owns the region's share. With no keeper, the log deals the share to the gates. | That is two mechanisms, and a burst at one of eight gates would get an eighth while the keeper is away. |
| **The broker is a role, which the log gives to a keeper or a gate.** | Chosen. One mechanism serves with a keeper and without. A broker has no state that the gates cannot tell its successor, so it needs no disk, and an old disk cannot mislead it. |

Only the third was built, so the comparison is reasoning and not measurement.

## Smaller decisions inside it

**Marks are absolute, and a gate has one request on its way.** A request says what the gate has spent and has in hand now. So a lost or repeated message
does no harm, a new link needs no handshake, and a new broker is told everything by the same message. A call can wait for the request before its own, which costs
one more round trip inside the region.

**Seats are granted, and not derived.** The plan gave every gate a small derived seat in every window, so that its first call need not wait. That seat
must be accounted for when the gate dies, for 120,000 idle accounts, under limits that change. We found no rounding of it that stayed monotone under edits. Now a gate asks for
a seat like any other mark, when the log shows that some region uses the window. An idle tenant has no seat, and loses nothing. The price is that a tenant's first call of a window
in the whole world waits about a millisecond. A tenant that called in the last window has its seats a few seconds before the next begins.

**The horizon comes from the log.** A region may grant units only of windows that begin within 5 s of its broker's last entry. So after any
crash the log itself shows which windows a region cannot have used, and nobody has to sync a horizon to disk. The same fact lets the log take an absent region's share
when another region needs it, so there is no special dealing when the region returns. The price: if the log has no leader for more than 4 s across the start of a long
window, that window gets 503 until it has one.

**A missing gate is waited for.** When a new broker has not heard from some gate, it treats all that the region held as spent, and asks other regions
for units. It writes that loss to the log only when a gate of the same name starts with nothing on its disk, or after ten minutes. So a cluster whose nodes were all stopped, and
whose gates come back one by one, loses nothing.

**A lowering moves no units.** Shares are the opening under the present limit, plus what has been moved. After a lowering some are negative, and every region then uses only
the same fraction of its share (`broker/debt.go`). We first thought of having the log take units back, but a region's true use is not in the log, and a raise afterwards then overspends.

**`limit_reached` needs no poll.** It is said only when the units that are *known* to be spent or lost leave too few for a call. A request for units has every region log
what it has spent, so the last units of a day are counted within a round trip of the log. Until then the answer is `share_empty`.

## Results

`tollgate-lab spendable`, with two gates a region, on a machine that was shared and overloaded. Each figure is the percent of a daily limit that the worst tenant got, and then the mean.

| After | 100 a day, before | Now | 20,000 a day, before | Now |
|---|---|---|---|---|
| A rolling restart | 29 / 65 | 100 | 100 | 100 |
| SIGTERM to every node | 0 / 4 | 100 | 60 / 86 | 100 |
| The cluster was killed before the window began | 0 | 100 | 95 | 100 |
| Every keeper is killed during bursts | 86 / 99 | 100 | 100 | 100 |
| 30 gates are killed in turn | 0 / 12 | 99 / 99.8 | 59 / 84 | 98 / 98.9 |
| Every gate is killed at once | 0 / 4 | 100 | 64 / 88 | 98.5 / 99.6 |
| A rolling restart, and then a raise (to 1,000; to 29,000) | 3 / 6 | 100 | | 100 |

## What it does worse

- A call on a small limit waits for the broker, about a millisecond. A keeper's sudden death refuses such calls with 503 until the log has appointed another broker.
- A transfer between regions takes two entries of the log, about 600 ms, where a message took one round trip.
- If a gate and its region's broker die together, the region loses all that it held. Before, it lost that gate's part. Keep gates and keepers on different machines.
- `internal/quota` grew. Windows of 10 s to an hour still need the reserve, the seats and the deposits of the second design, so none of that could be deleted.

## What we had wrong

- We expected to delete the old reserve by sending every window of over 10 s through the broker. A keeper's death may not refuse calls on those.
- A region in a burst asked once for what it lacked at that moment, and again only when it lacked twice as much. A burst of 1,000 then got 415 of its 800 retries.
- After a lowering, a region asked for the one unit that it lacked, and was then made to hold most of that unit back against another region's debt. Tenants ended one or two calls short,
  with `share_empty` for 20 s. The request is now scaled by the part that will be held back.
- A region kept whatever a burst had drawn, so a power cut 20 s later cost 6.5% of 20,000 where the bar is 3%. It now gives the excess back within seconds.
- The broker counted units that it had granted to waiting calls as still in hand, until the gate's next report. With twelve gates it asked for more too late, and refused 8 of 60 calls.
- A plan's edit writes no row for each tenant, so an account could not remember that its limit had been higher. The plan's slot remembers it (`long/lowering.go`).
- We thought that a power loss needed the exact highest limit of a window. [Any higher figure does as well](../audits/long-windows-attacked.md#a-loss-is-recorded-with-the-limit-that-it-was-counted-under), if the loss is recorded with it.

## What each fault costs a long window

This was true of 0.2.0.

These are the percentages of a daily limit that a tenant could still spend after each fault, calling one gate and obeying `Retry-After`.
Each is the worst of 15 tenants: some idle, some bursting and some calling steadily. [`tollgate-lab spendable`](../../lab/README.md#the-bars-of-spendable) measured them.

| After | 100 a day | 1,000 | 20,000 |
|---|---|---|---|
| A rolling restart, scaling up or down, or a region's gates stopping together | 100 | 100 | 100 |
| SIGTERM to every node, in any order | 100 | 100 | 100 |
| A restart with a damaged copy of the policy | 100 | 100 | 100 |
| The cluster was stopped or killed 10 s or more before the window began | 100 | 100 | 100 |
| A region was cut off, or was dead from 6 s before the window began | 100 | 100 | 100 |
| Keepers were stopped, paused or killed, even all of them | 100 | 100 | 100 |
| 30 gates were killed in turn | 100 | 94 | 98 |
| Every gate was killed at once | 100 | 98.7 | 99.4 |
| A region lost power, keeper and all | 49 | 58 | 97.9 |

- **A gate that is killed** forfeits the units that it had in hand. That is nothing of an idle tenant, and up to 10 s of an active tenant's calls at that gate.
  If a limit is 2,000 or more and is in use anywhere, every gate also holds 0.05% of it, so that its first call need not wait. So a killed gate takes 2,500 of a limit of 5M, even if that tenant hardly called it. Those amounts never cost more than 3% in all.
- **A gate that is paused, or cut off from its broker,** gives back what it had in hand when it returns. From 3 s into its silence, `tollgate quota` shows those units as forfeited.
  A tenant that has spent the rest gets `share_empty` until the gate is back, or is known to be dead.
- **A gate is known to be dead** once a keeper has seen its process end, or a gate of the same name starts. Nobody sees the loss of a machine, nor a kill behind a proxy or NAT.
  Its tenants then get `share_empty` in place of `limit_reached` until their windows end, or until you reopen them.
- **A keeper that dies** costs no units. For up to 3 s, calls in its region that need the broker get 503 `quota_unavailable`. That is nearly every
  call on a small limit, and few on a large one. A keeper that is stopped cleanly hands over first, and refuses none. One that is paused or cut off when a gate dies records that gate's marks when it returns, if that is within ten minutes.
- **A gate that dies together with its broker** forfeits all that the region held. That is about a fifth of what is left of a small limit, or 57% in the tenant's usual region, and 1 to 3% of a large limit.
  Units that the region is sent later are safe, however often its broker changes. So is a raise that it had not begun to use.
  It counts in full against a limit that you lower afterwards.
  **So run gates and keepers on different machines.**
- **A gate that stops with no keeper in reach** writes what it spent to its data folder. Start it again with that folder, within ten minutes of the rest of its region.
  A gate with neither a keeper nor a disk logs a warning, and counts as having died with its broker.
- **A region that is dead or cut off** keeps its share until it returns, and a tenant that has used the rest gets `share_empty`. `tollgate quota` shows those units as unreachable,
  `tollgate status` names the region, and the alert `TollgateQuotaUnreachable` fires after five minutes.
- **If the log has no leader** for more than 4 s across the start of a window, calls on that window get 503 until it has one.
- **A restore from a backup** closes every window that began before it, since nobody knows what was spent. That holds even for a limit that you put after the restore: a daily one allows nothing until midnight, unless you have run `tollgate limit reopen --all` since.
