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
