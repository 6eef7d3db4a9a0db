# The banks are judged from outside, in virtual time

**Decision.** `lab/banksim` plays the real `bank.Node` and `book.Ledger` on one goroutine, around a model of the log, the links and the mail.
Its judge sees only the operator's edits and what each call was told. It stands.

## The problem

The protocol had been checked in a model that shares no code with the product. The product differs from it in its buckets, floats, loans and subjects, and an
overspent unit shows on real processes only if a fault and a full limit meet. A judge that read the banks' balances would repeat their mistakes.

## What is played

A seed picks up to five regions, and limits from a second to a month: windows, buckets, plans, shadows and limits for each subject, with uneven costs and several limits a call.
For 10 to 40 s an adversary calls, sweeps, edits, moves accounts between plans, deletes limits, enforces shadows, reopens windows, declares homes, and weighs and retires regions. It starts, stops, kills and pauses nodes, cuts regions and links, starves feeds, deposes live banks,
offers old files, restores the log and steps clocks. It loses, delays and repeats mail and proposals. Then the faults end, and one region spends all that it can.

| Failure | It means |
|---|---|
| overspent | A window paid more than its limit, or a bucket more than its burst and refill in some span. Buckets are not judged when clocks are beyond the tolerance. |
| reached early | A window paid such a call after it was said to be reached. |
| endless | A hop took over 100 ms, or was answered twice or never. |
| stuck | A node could not stop, or a region did not come back. |
| stranded | One region could not spend what was left. |

A third of the histories have no fault that may lose units, since losses hide a unit too many or too few. In those, a window may lose only: calls that paid both sides of an edge; two units of rounding, if it lends shares; and an unknown amount if it was made while a gate was stopping.

The log is taken as correct, and so is the way of mail through keepers. `lab/sim` plays banks on the real log, one to a region.

```sh
go test ./lab/banksim -run TestSeeds -seeds 5000   # about 12 CPU-minutes
go test ./lab/banksim -run TestSeeds -seed 17 -v   # prints each event and message
go test ./lab/banksim -rules -timeout 120m         # plants each bug
```

## What it found

| Kind | Bug |
|---|---|
| Never returned | A hop whose recall ended in doubt recalled again at once. At the bank's own gate that filled the memory. |
| Overspent | A negative float from tuning added units to the pool. Every amount is now cut to what there is. |
| | A window that a restore had closed still had a float, and gained units by a loan. |
| | Two loans that crossed at a window's edge were rounded on different totals, which made one unit. |
| | An heir whose clock was behind lent a share that the gates still had, and opened a subject's window again. |
| | A gate that was cut off paid one call from a bucket past its horizon. |
| | A bank paid for hops that were dated up to 75 ms past its horizon, and so past a lowering that it lacked. |
| | A bucket's units were in the mail while its burst was lowered and raised again, so nothing cut them down. |
| | After a line was lost, a subject owed only the present burst, and not the higher one that it had spent. |
| | After two crashes within 2 s, a pool that the first heir had been refunded was sold twice. |
| Reached early | A gate counted a hop twice. A deposed bank counted sales that its heir lacked. A bank went by what others had left before a raise. |
| | Units passed to and fro between two regions' words, and both said twice that they had none. A retired region's deposits were still on their way. |
| Lost | A limit that was made just after a retirement was dealt to the ended line. A window that opened just after a long cut, or ahead of the deal that it waited for, kept back a float that no gate had. |
| | Two top-ups for the same room. The float of a window that was dealt while no gate had a lease. Refunds just before a hand-over. |
| Miscounted | A gate that closed before it heard that its line had ended gave its units to the next. |
| Charged twice | At the bank's own gate, a call with a spent shadow for each subject was sent again while its receipt waited. |
| Stuck | A deal that was replaced as it began kept a window shut for good. A retired region's keeper would not stop. |
| | With a round trip of over a millisecond, a bank never began to hand over. A gate's reports waited for ever behind one busy account. |

Some of these showed in only one seed of several thousand, and each new range has found another, so play more after any change.

## Whether it can fail

`rules_test.go` takes out 57 clauses, one at a time. Most are caught within 96 seeds, and a few only by a story of their own, such as that a late top-up or refund is credited only where there is room.
Its last run caught all 57. The clause that a window is said to be spent only once the backups know has a story, and so has that a keeper's copy goes on only from the heir's flush. Two about repeated refunds rest on one seed of 768.
One bug first looked uncaught, because it made an earlier story panic, which ended the run before its own.
With every amount from package tuning replaced at random, even by ones that are negative or not numbers, none of 1,000 seeds overspent.

We expected a draw beyond the reserve to overspend. It does not, since the entry that grants it also freezes the window. It looked caught at first, by a seed that failed with the rule too, so the test now plays each such seed both ways.

## Still wrong

- Of seeds 1 to 6,500, played once lowerings held from when they are due, two fail. Neither overspends.
  - In 6480, an operator replaces 4 units of a region that is up, which then draws 9,848. Until it has deposited those 4, other banks leave all that it has out of what is left, and a gate then goes on saying `limit_reached`.
  - In 5611, with clocks ahead, a bank finds that its gates have 102 of a region's 99. We guess that a gift dated after a deal has ended a loan early, so that the bank counts too little.
- In seed 591 of `lab/sim`'s plot `boots`, a limit that is raised after a power cut pays 319 of 400 calls, where 80% is the bar. It did so before that change too.
- Seeds 50,001 to 53,000, which were played after the last fix, all pass. Of an earlier 12,000, ten failed, and each led to a fix of the banks or the judge.
  The fixes change how seeds play, so we could not check that they are what cured those seeds. One loss of three units of a minute, where two are allowed for rounding, was never traced.
- After a clean stop, a gate waits 15 s for the node that has the bank's file. Then it begins a new line, and subjects are shut out as after a crash.
- An heir that missed the lowering of a float keeps back too much, until the float next changes.
- A restore forgets a higher burst that a subject has spent.
- A slow bucket allows for the clocks as if every call had the usual cost, so a cheaper call can come up to 50 ms early.
