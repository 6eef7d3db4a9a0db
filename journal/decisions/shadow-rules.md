# Shadow rules run apart, and gates keep the counts

**Decision (it stands).** A tenant's shadow rules are a short list of programs, which a gate runs once a call's answer is final. Each gate counts in
memory, and a keeper adds the counts up when somebody asks.

**The problem.** A shadow rule must never change an answer, must cost a tenant that has none nothing, and must count each call once, though a call that
waits for a version or for units is judged several times.

## Where they run

| Option | |
|---|---|
| In the tenant's index, with an effect of their own | The least code. But they would spend the call's budget of steps, and a call that runs out gets 503, which is a changed answer. |
| A second index in the tenant's record | Any number of shadow rules would be fast. It needs a search that finds every match and none twice, and a larger record for every tenant. |
| **A list, of at most 100** (chosen) | It shares nothing with the rules that decide, and each rule holds its own counters. |

Only the last was built. `BenchmarkShadows` gave about 620 ns for a decision with no shadow rule, the same with one, 960 with 10 and 3,000 with 100, on a busy shared
machine. While no tenant has ever had one, a call pays for two tests of a word.

## How the counts travel

| Option | |
|---|---|
| In the gates' reports of usage | They would outlast a restart. But they would need tickets, rows on disk and a rule for forgetting them, and would show minutes late, where someone who has just put a rule wants to look at once. |
| **By the survey that `Quota` uses** (chosen) | It sends nothing until somebody asks, and the answer is current. A gate that restarts forgets its part, so the answer says since when it is complete. |

The survey shares its links with quota's messages, so a gate puts at most ten samples in an answer, and a caller's surveys are spaced by the number of its rules.

## How counts are kept and shown

This adds to [the manual](../../docs/rules.md), and is true of 0.2.0.

- Gates count in memory, and a keeper adds up their counts when it is asked. Putting the rule again starts it from zero, and a gate that restarts or
  reloads its policy forgets its part. `completeSince` says since when the present gates have all counted, and `silentGates` names any that did not answer.
  A tenant's token is told `a gate` in place of each name.
  For a lasting record, `tollgate_gate_rules_shadowed_total` counts the calls that any shadow rule matched.
- A gate samples at most one call a second for each rule. A sample has no query and no attributes. Name the rule to see more of its samples.
- A tenant's token can write and read its own tenant's. It is told of no gate, and gets no `completeSince` while one is silent. Only operators can read the counts of one for all tenants, since its samples are every tenant's calls.
- A tenant may have 100, of which its own tokens may write 90. They count toward its caps and its [weight](../../docs/rules.md#weight) like any rule. They have no index, so each runs for each of the
  tenant's calls, within 4,096 steps of their own. A rule for which those run out counts the call as `unjudged`.
