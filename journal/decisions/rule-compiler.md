# The rule compiler

**Decision, which stands.** Each rule is compiled to a short program of tests, and indexed by something that a call must have for the rule to match (its *guard*). The parts that cedar-go played (parsing, checking types
and running what was not compiled) are gone: see [rule-subset.md](rule-subset.md). The index is now built as [flat blocks](flat-policy.md).

In a prototype we had measured cedar-go on 300,000 rules at 16,700 ns and 35 allocations a decision, with a heap of 518 MiB
that put p99.9 at 20 ms. So cedar-go parses, type-checks and serves as the oracle, and something else has to run the rules.

All figures are from a busy shared 32-core VM. Allow 30%.

    go test ./internal/policy -run xxx -bench 'Decide|Rule' -cpu 2 -count 3
    go test ./internal/policy/rules -run xxx -bench . -benchtime 1x

| A whole decision, hashing and parsing included (median of 3) | ns | Allocations |
|---|---|---|
| A tenant with 3 rules | 404 | 0 |
| With 500, of eight kinds | 832 | 0 |
| With 50,000, of eight kinds | 1,083 | 0 |
| With 3, and one more that goes to cedar-go | 6,900 | 50 |

The bar for 50,000 rules is 3 times the cost of 3, and this is 2.7. That is little room: single runs gave from 2.0 to 4.0 as the
machine's load changed. Validating a rule takes 19 µs. Putting one takes 15 µs, or 210 µs in the tenant with 50,000.

## The program

A rule becomes one string of tests, each with a place to go if true and another if false, as in a packet filter. There is no
stack and no value, jumps go only one way, and the collector sees one object without pointers. A tree of closures would have been
less code, and several objects with pointers for every term.

Tests compare one fact with a literal, so in a valid rule none can fail. Arithmetic can, and is left to cedar-go along with everything
rare. The program then holds the conditions *before* the first that it does not cover, and hands over only if they pass. It cannot use the
later ones: Cedar might have overflowed first, and a `forbid` that errors denies.

## The index

A rule is filed under a *guard*, a hash of something that a call must have: a key, a folder, a range. A call derives its own guards and
probes for each. These were reasoned about and not built:

- **A trie for paths and another for addresses.** Two more structures to copy on write, a dependent miss for each level, and nothing for keys,
  tags, or `/v1/*/refunds/*`.
- **Hashing a rule's path and range together.** The most selective, but probes multiply: lengths of path times lengths of range.
- **A fixed order, path before address.** 50,000 rules on `/v1/*`, each with its own range, would land in one bucket. So a rule goes under
  whichever of its guards is least crowded when it is put. The price is that two gates may name different rules for one
  call, when several match. The answer is the same.

Most of the step from 3 rules to 500 is the score of probes that seven shapes of guard need, not the rules. `hash/maphash` was a tenth of
such a decision, which is why there is a hash of our own.

An edit copies the list of pages and the pages that it touches. The list is what makes the large tenant's 210 µs; a second level would
remove it, and at 50 changes a second is not worth its code.

## What we got wrong

- **A call could make the index run one rule 4,000 times,** with a path that repeats a segment: 160 ms with a costly pattern. The benchmark of hostile
  rules showed it. Paths now have at most 64 segments, and the same case takes 5 ms, compiling included.
- **Deleting 50,000 rules that share a guard took 8.5 s,** as each scanned the bucket. Entries are now ordered by id within it: 1.0 s.
- **cedar-go's `Policy.UnmarshalCedar` ignores whatever follows the first policy.** A `forbid` pasted after a `permit` would have been saved and never
  run. We scan the text first, which also bounds its nesting.
- **Its validator checks each clause alone,** so `when { context has amount } when { context.amount > 5 }` would fail. We join the clauses first. It gives no
  positions either, so we find the first clause that fails, and in it the name that the complaint quotes.
- **A bound on bytes does not bound the tree.** `x has a.b.c` repeats `x`, so nesting it is exponential. Terms are counted too. The costliest
  rule that we could write takes 30 ms to validate, compile and run.

## How we know it agrees

Generated rules and calls are judged by both, with the rule reachable only through the index: 600,000 pairs in one long run (`-rapid.checks=5000`),
12,000 in each ordinary one. Sets are edited at random and every earlier version is judged again. Three planted bugs (`<` as `<=`, an `||` filed under one side
only, a page changed without a copy) were each caught in about a second.

## How steps are counted

This adds to [the manual](../../docs/rules.md).

A gate counts the steps that a call's rules take, with more for a search of a long path or attribute. A step is at most about 10 ns.

| Steps | The call |
|---|---|
| Up to 4,096, or some 600 simple rules, and 65,536 more for the rules of all tenants | is decided at once. |
| Up to 2,097,152, or 100,000 rules of a dozen tests | is put in a queue, so that it holds up no other call, and then gets the same answer. Such calls take turns, tenant by tenant, on a quarter of a gate's cores. One that finds no turn within 250 ms, or 1,024 of its tenant's already waiting, gets 503 `overloaded`. |
| More | is stopped, and gets 503 `overloaded`. |

Every gate stops the same calls. For that last bound, it counts the steps of the forbids and then of the permits, each by id, up to the first that matches.
It leaves out every rule that requires something by which it could be indexed, and which the call lacks.
