# A subset of Cedar that always compiles

**Decision (it stands).** Tollgate parses, type-checks and compiles rules itself, in one pass, and refuses the parts of Cedar that say
nothing about a call. cedar-go is no longer in the product; it is the tests' oracle. A call's rules run against a count of
steps, and a call that needs many still steps aside. `rules.Cost` is gone: see [weight.md](weight.md).

## The problem

An outside review of 85b82f1 stopped all tenants with one tenant's token, in three ways. Each was inside cedar-go, behind an estimate
of cost from the rule's length.

| Rule | At 85b82f1 | Now |
|---|---|---|
| `{a:context,b:…}.a.amount`, 30 deep, 739 bytes | The validator is exponential. Five regions were `stale` in 3 s. | Refused in 42 µs |
| 600 `hasTag`s | 22 s to validate | Accepted in 1 ms |
| `[[resource.depth],[1,-1],…].isEmpty()`, 4 KB | Counted as cheap, and ran inline for 7 ms | Refused in under 1 ms |
| An ordinary rule | 19 µs to validate | 5 µs |

    go test ./internal/policy/rules -run xxx -bench Hostile -cpu 2

That was the second time that an estimate had failed ([booking.md](booking.md) was the first).

## The options

These were reasoned about, and only the last was built.

- **Better limits in front of cedar-go.** Each limit answers one attack that somebody found. A library that was not written for hostile
  input will have more, and a new version brings new ones.
- **cedar-go in a process that can be killed.** That bounds validation. Gates would still have to run the rule for every call.
- **Keep only cedar-go's parser.** It is also not linear: `x has a.b.c` repeats `x`, and a pattern's parts can be read only by printing it.
- **Our own parser and types** (chosen). It is about 1,100 lines in place of 650, and we can say what every one of them costs.

The subset had to keep whatever a person would write. Arithmetic became steps on a small stack, and Cedar's error became a third way for a program
to end. An `if` that gives a string, an address or a set is moved outside its comparison, so that programs still hold no values but numbers.
That, and a set compared with a set, are the only places where a term is repeated. Both spend from an allowance that is derived from `rules.Cost`, so
the compiler enforces the figure that the keepers admit edits by. Of 25 hostile rules, the worst takes twice its `Cost` (600 nested `if`s) and
most take under half.

## A call's total

Each rule is bounded, but a tenant may have 100,000, and a call may bring a path of 8 KB. So every test, probe and search is charged
*before* it runs, by the bytes that it may read. The hostile rules take from 0.01 to 14 ns a step. What should happen past the budget?

- **Refuse the rules when they are put.** A keeper would have to assume the longest path and every index entry at once, and would refuse
  honest tenants with 50,000 rules.
- **One budget, and 503 past it.** This would delete `gate/costly.go`, and we wanted to. But no one number serves. A batch of 32 calls must
  stay near a millisecond, which allows 4,096 steps a call. That is 600 rules that no index tells apart, and an honest tenant with 1,000 would get 503 for ever.
- **Step aside** (kept, and tightened). The inline budget fell from 32,768 steps to 4,096, and the most that a call may take from over a second to
  about 20 ms. Turns now go round by tenant, on a quarter of the cores.

On five regions at 333e188, one tenant sent 1,000 calls a second over HTTP to rules that were as costly as each budget allows, or more. Another
tenant's p99 at the same gate was from 0.7 to 1.1 ms, and 0.9 beside cheap calls. The costly tenant's own slowest answer took 290 ms.

## Rules that were already saved

A gate that cannot compile a saved `forbid` must not drop it, and denying all of the tenant's calls would be an outage. So only the
refused comparison becomes an error, which for a `forbid` denies the calls that reach it. `tollgate rule check` finds such rules before an upgrade.

## What we got wrong

- Cedar checks no types in a branch that is out of reach, so that `context has x && context.x` is valid. We first skipped such branches
  altogether, and the fuzzer found in three seconds that `false && nonsense` was then accepted. Names and literals are checked everywhere.
- Linear is not the same as cheap. 4,000 minus signs took 30 times their `Cost`, all of it in growing the stack. Runs of operators are now bounded like brackets.
- `principal == Key::"nobody"` can never be true, and folding it to `false` would have hidden a missing guard in the rest of the rule.

## What is left out of Cedar

This adds to [the manual](../../docs/rules.md).

Every gate reads every tenant's rules, so Tollgate takes only the part of Cedar whose cost it can bound. It leaves out:

| Refused | Write instead |
|---|---|
| Records, `{a: 1}`, and `context` as a value | One comparison for each fact |
| A set whose members are sets, sums or `if`s | A set of literals and facts, or comparisons joined by `\|\|` |
| `decimal`, `datetime` and `duration` | No fact has these types. Give amounts as whole numbers, and let keys expire. |
| A computed tag name, `hasTag(resource.path)` | A literal name |
| An attribute of a named entity, `Key::"…".scopes` | `principal.scopes` |
| `\x2a` or `\u{2a}` in a pattern, on which implementations of Cedar disagree | `*` for any text, `\*` for a star |
| A comparison of many values with many others, such as two long sets or two long chains of `if` | A set and a fact, with the `if` outside |

Builds from before the first release accepted these, and a rule that they saved stays. Where a call reaches the refused part, that rule fails with an error: a
`forbid` denies the call, and a `permit` is skipped. **Before you upgrade, run the new release's `tollgate rule check`,** which lists such rules.

## Rules that get a warning, or are refused

This adds to [the manual](../../docs/rules.md).

A rule with a test that is never true is saved with a warning, which the commands print and `Apply` returns, since a `forbid` that depends on it forbids nothing.
Examples are `context has ammount`, a key's id or a tag's name with capitals, a host with capitals or a port, `context.ip ==` a range, and a path that is still encoded.

An operator's rule is refused if it restricts a plan that does not exist, so put the plan first.
A new `forbid` is refused if it has a path in a router's syntax, such as `/charges/{id}`, `/charges/:id`, or `*` after `==`. Write `resource.path like "/charges/*"`. Such a `permit` gets a warning, and so does a `forbid` that is saved already, or that `undo` or `replay` brings back.
