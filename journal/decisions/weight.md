# Weight: a tenant pays for what its rules compile to

**Decision (it stands).** The compiler counts what it makes of a rule, and that count is the rule's *weight*. Keepers charge a tenant's rate by
weight and cap a tenant at 128 million, and a gate's work to file a rule is linear in its weight. `rules.Cost`, which judged a rule by its text, is gone.

## The problem

An outside check of 320b781 stopped every gate with one tenant's valid rules, within every rate and cap. A rule of 2 KB that compares ten tags with 240
strings makes 2,400 index entries. It was charged for its 2 KB, the tenant could hold 16 MiB of such text, and a gate looked up each entry in each of the
tenant's segments, of which there were soon hundreds. `TestAlone_ATenantThatFillsItsRoomForRulesCostsNoLease` repeats it: before the change, all five gates were `stale`
from the 30th second of its minute to the end. Now none is, and the tenant is told that it is full.

It was the third estimate from a rule's text to fail ([booking.md](booking.md) and [rule-subset.md](rule-subset.md) have the others).

## What was done

1. **Counting.** A weight is the rule's bytes, tokens, terms, bytes of program and guards, each counted as the compiler makes it ([the table](../../docs/rules.md#weight)).
   It counts every guard that the rule could be filed under, since the choice among them depends on the gate. The keeper that takes the edit saves the weight in the rule,
   so the cap is the same on every keeper whatever its release, and no keeper compiles inside the log.
2. **A cap.** A full tenant has a dozen or so segments.
3. **Linear filing.** To choose a rule's guard, a gate reads three segments at most. Joining the guards of an `||` no longer copies them.
4. **Work only at the tenant's rate.** A cost that takes work to learn must not be learned for free. `fair.Queue.Prepay` weighs one edit of a tenant's at a time, and
   none while the tenant is ahead of its rate. Invalid edits are charged too.

| Other ways, reasoned about and not built | Against them |
|---|---|
| File new rules with no index, and build one beside the feed | With a cap, indexing is already linear and a small part of the work. It would add a second writer to the policy, and a time in which a tenant's calls are slow. |
| At most a few entries for a rule | A list of 1,000 paths would run for every call. Honest tenants write those. |
| Charge the time that compiling took | It differs by machine and by moment, so it cannot be a cap that all keepers agree on. |

## How far a rule can exceed its charge

A unit of weight is charged 32 ns. `FuzzWeight` compiles and files copies of a rule, and fails above 40 bytes allocated, 1 byte kept, or 16 times the charged
time, for each unit. All times are from a busy shared machine, so allow a factor of two.

    go test ./internal/policy/rules -run xxx -fuzz FuzzWeight
    go test ./internal/policy/rules -run xxx -bench FullTenant -benchtime 1x

In 232,836 inputs over ten minutes it found nothing past those bounds. Of the 1,187 inputs that it kept, the worst were:

| For each unit of weight | Worst | Rule |
|---|---|---|
| Time | 18.8 ns, or **0.59 of the charge** | A product of hundreds of unknown names, which is invalid |
| Allocated | 21.7 bytes | The same |
| Kept | 0.49 bytes | A pattern of 8,000 wildcards |

That time is the compiling thread's. It leaves out the collector's other threads, and the copy into a gate's arena. The fuzzer's first run, at an earlier scale with no weight for terms, found
that product in 47 s: its tests are folded away, so it made little program and much garbage.

| A full tenant, added four rules at a time | ns a unit: first tenth | Last tenth | MiB | Segments |
|---|---|---|---|---|
| Ordinary rules | 6.4 | 7.7 | 14 | 4 |
| Ten tags against 240 strings | 5.7 | 4.8 | 25 | 5 |
| Lists of 100 paths | 8.4 | 11.4 | 21 | 5 |
| Products of 2,000 terms | 18.5 | 14.1 | 49 | 13 |

On five regions, we filled one tenant with the tags and then another with the products. One `Explain` took 0.5 s and 0.8 s, where the check had seen 30 s. A killed gate
was ready again in 2.7 s and 3.2 s, against 2.8 s with no rules and the check's 80 s. Straight after the edits, its resident memory had gone from 48 MiB to 185, and then to 412. That is
far more than the rules keep. [Most of it](../measurements/one-size-further.md#why-two-full-tenants-took-412-mib) is garbage, and a second arena while the first is compacted.

## The flood of edits that are slow to weigh

`TestAlone_EditsThatAreSlowToEstimateCostNoLease` had failed on a busy machine, and the cause was the product. Held to two cores of a busy machine,
with its ten nodes and its 5,000 senders, it failed 4 times in 9. A keeper read the rules of every request before it looked at the tenant's rate.

We thought that `Prepay` alone would fix it, and it still failed once in 3. A request that is refused at once is sent again at once, and keepers spent
all the time that they could get on decoding those. So an edit of rules that comes too fast now hears so only after 4 s, and holds no changes in memory meanwhile. It then passed 6 times in 6.

## What is left

- A merge of segments is paid for by the edits that led up to it, but it happens in one of them, and can rewrite 4 MiB. Many tenants that each
  brought a merge to its edge, and then all sent one small edit, would cost gates more at that moment than they were charged. Forty such tenants held a version up by 0.3 s ([attacks-3](../audits/attacks-3.md#a-second-reading)).
- The cap is for each tenant. Nothing bounds the sum over tenants but the operator, who creates them.

## How a rule is weighed

This adds to [the manual](../../docs/rules.md), and is true of 0.2.0.

Every gate compiles every rule, so one tenant's rules could use up every gate's memory and time. To prevent that, each rule has a *weight*, and a tenant's total is capped.
Ordinary rules come nowhere near the cap. A keeper works the weight out as it compiles the rule, and saves it as `weight`, which `tollgate rule list --json` shows.

| A rule weighs | For |
|---|---|
| 128 | itself |
| 1 | each byte of its text, and each byte of program that it makes |
| 4 | each word, literal and sign |
| 16 | each term: a fact, a literal, or an operation on terms |
| 128 | each key, scope, value of a tag, address range or part of a path by which it could be looked up |

The examples on this page weigh 600 to 1,100. A list of 1,000 paths weighs about 230,000. Comparing two sets makes a test for each pair,
so ten tags against 240 strings weigh 400,000. A tenant's rules may weigh 128 million in all, and its own tokens may fill nine tenths
of that. A full tenant's rules take 15 to 65 MiB at each gate, and a few times that while they are being written. They take up to about 2 s of a core
when a gate starts, or when a keeper explains one of its calls.
