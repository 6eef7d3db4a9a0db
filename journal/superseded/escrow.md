# Escrow: what we took, and what we added

**This no longer stands.** It describes the first design of quota, whose code is at 85b82f1. [The second design](quota-second-design.md) has replaced it.

A limit must hold over five regions through any fault, and no call may wait on another region. Of the limiters that we surveyed before
the first commit, none does both. Of the papers below we had the abstracts, and AntidoteDB's code for the last.

| From | We took | We left |
|---|---|---|
| Escrow (O'Neil) | Units are set aside before they are used, so a holder decides alone. | The refund when a transaction aborts. We cannot tell a dead holder from a slow one, so a timeout refunds nothing. |
| Demarcation (Barbará and Garcia-Molina) | The giver tightens before the receiver loosens. A holder counts a return as gone before it proposes it, and a draw as its own only once it is applied. | Transfers between peers. A region without a majority refuses every call anyway, and one log is one place to check the sum. |
| Bounded counters (Balegas et al.) | Running totals: granted and returned only grow. A holder can work out its balance from any later ledger, so a snapshot that skips its own entries is no special case. | Rights that outlive their site. A share belongs to one run of a process, which is why what it handed out need never reach a disk. |

## Windows are derived, not opened

Storing 120,000 windows at every minute would be the stampede. A window is a function of its account and of the rosters, the
history of who held each region's seat, and it is stored only when something moves in it. A restart's fresh floor and a clean
shutdown's return are rosters too, replayed whenever someone looks. So either is one entry, for any number of quiet tenants.

The seat goes to the keeper that has the gates, not to the one that votes. A standby takes over when gates turn to it, before
anyone is declared dead, and a wrong declaration costs only opening shares. A gate goes on asking its old keeper for 600 ms while the
new one is seated. Restarting all ten keepers in turn allowed 99.97% of within-limit calls (`scenarios/quota/rolling.yaml`).

## Lowering

The first plan was to scale frozen shares down and forfeit the difference. Then a limit lowered by mistake just before midnight
and raised again would lose the day. Instead the reserve goes into debt, like any shortage, and in a window that starts 1.9 s or more
later nothing is handed out until the debt is paid. Such a window is still a second away, so no call notices. A slice is good only
under the limit that it was cut for, and a keeper that has not heard of the lowering gives nothing to a gate that has. With a dead
region, a deep lowering can leave such a window in debt for good. We accept that.

## Freezing six seconds ahead

Log time trails by up to 0.8 s and stops during an election, which may take 5 s. Less lead would make an election refuse calls. The
cost: when a keeper dies, its standing shares of the next six one-second windows die with it, and a tenant at 80% of its limit, 30% of it
there, got 81 to 99% in those.

That is 7 s of refusals after a takeover, where we wanted 3, and no lead gives both. A dead keeper cannot be told from one that hears no log, so
whatever lets a keeper spend through a pause of the log must be forfeited when it dies. Gates ask 0.8 s ahead, log time trails by 0.8 s, and
elections have taken 2 s: a lead of 3.6 s would leave no margin, and still refuse for 4.6. Shares that ripen in two stages are the shorter lead under
another name. What would work is to lend only under a fresh proof, which needs no leader, and to take a share back once that has lapsed. It would make
the bound depend on clocks, and we did not build it. Later we found a way that needs no clock: [heirs](heirs.md).

## The header

`RateLimit` could give what this region is sure of, or the most that can be left. The first tells a client with a limit of 5 that
nothing remains after one call. We send the second, so that on an allow zero means zero. Drafts up to 11 call the parameters `r` and `t`;
a merged change to the draft (pull request 164) proposes `a` and `w`, and a secondary source shows them in draft 12, which we could not
read. Unknown parameters are allowed, so both are sent.

## A second reading

Someone who had not written it read it for ways to overspend: rosters made while a window freezes, edits that return to an old limit while a keeper
is behind, deletion and rebirth, units given back to another keeper than gave them, a clean shutdown cut short, a snapshot over a run's own entries, a
restore, and calls that race an edit. None was found. What carries the lowering is worth stating: *a slice marked with a limit holds only units that
were lent under that limit or a lower one.*

## A third reading: wills and pages

It found one way to lend a share twice, and two ways in which a wrong clock spoiled a will ([bugs](../bugs/early.md)). The first lay between two holds
of a lock, where no simulation goes, so `race_test.go` now runs two holders on real goroutines. The will's own three rules held, and so did the pages.

Six mutants of the will were tried: nothing withheld, consent taken ahead of a claim, consent taken short of what was lent, a holder that is free
as soon as it dismisses, a claim honoured from any run, and a holder that overlooks a bequest. `TestTheBoundHoldsWhenTheLivingAreInherited` catches all six.
24 seeds of the plot `heirs` caught only the last, since few windows fill in a storm. With a spell of quarrels alone before the storm they catch four:
all but the second and third.

**Too many rosters.** Rosters are kept for a day, and nothing else limits their number: each change of seat and each bequest adds one. A window that has not been
stored is derived through all that were made since it froze, under the lock. On a shared machine that took 6 µs for 100 rosters, 61 µs for 1,000 and
0.44 ms for 10,000. Windows of a minute see few. But gates that changed between a region's two keepers every second, for hours, would make each look
at a daily limit that slow until the day ended.

So a window now replays only the first 256 made since it last changed, and passes over the rest. A later look still sees all that an earlier one
saw, so everyone derives the same. What is passed over is a floor, a return or a bequest, and each only costs units or a draw. Two other ways were
weighed and not built. Spacing rosters out would leave a seat with the wrong keeper, which hurts every short window for the sake of a few long ones.
Storing all windows so as to drop old rosters is the stampede that rosters exist to avoid. They still take memory for a day, about 200 bytes each.

## Is the test any good?

`TestTheBoundHolds` floods three tenants through kills, pauses, cuts, elections, snapshots, old disks, edits, clock steps, and repeated
and overtaken messages. We broke the product in nine ways: no bar while in debt, no second charge at an edge, a repeated want served,
a clean shutdown returning what was spent, standing shares changed without storing the frozen windows, a return not counted by its giver,
opening by the latest roster, lending under a limit that the gate knows to be lowered, and keeping slices through a lowering.
The last two got past it at first. They need a keeper that serves gates and hears no log, so that became a fault, and a test of its own.
Now all nine are caught, and the test also runs with one gate a region and with slices fetched before any call. A tenth, letting rosters count for 3 s after the freeze, was not.

    go test ./internal/escrow -run Bound -seeds 1000
