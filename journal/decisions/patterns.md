# Any number of patterns in one pass, and long paths

**Decision (it stands).** A pattern's literals are guards, called windows, which one pass over each of a call's texts finds (`policy/rules/window.go`).
A path is scanned 64 bytes at a time whatever its length, and is folded only if something needs that. Rules that nothing can index cost in proportion to their number.

## The problem

Only a path's ends and segments were indexed, so a list of crawlers or of e-mail domains ran rule by rule. At 150 such rules a call passed its budget, stepped aside,
and there sorted all of its rules. Most good calls were then shed. A path of over 64 bytes was read byte by byte three times, and one with a capital, as most ids have, went through Unicode's tables.

## Results

One keeper and one gate shared five cores of a busy virtual Zen 5, with their caller, which sent 50,000 calls a second on the stream and checked each answer. None was wrong.
Each figure is one run of 4 s, of both nodes' CPU for a decision. The new build had this release's other changes too, and did not yet file most literals whole.

| | 0.3.0 | Allowed first time | Now | Allowed first time |
|---|---|---|---|---|
| A plain call, two runs | 5.0, 5.0 µs | 100% | 4.1, 4.4 µs | 100% |
| 150 crawlers by user agent | 269 | 17% | 4.2 | 100% |
| 5,000 crawlers | 6,064 | 0.8% | 4.6 | 100% |
| 5,000 e-mail domains | 7,694 | 0.8% | 4.7 | 100% |
| 5,000 words in the path | 5,105 | 1.0% | 4.7 | 100% |
| A path of 2 KB | 24.4 | 100% | 5.8 | 100% |

`go test ./internal/gate -run xxx -bench Cliffs` leaves out sockets and charging, and so shows what is left. These are medians of three, in µs. The machine's speed moved by up to 1.6 times between runs.

| | 0.3.0 | Now | Times a plain call |
|---|---|---|---|
| A plain call, whose path has an id with capitals | 0.91 | 0.38 | |
| 5,000 crawlers, names, domains, hosts or words | 1,600 to 2,100 | 0.46 to 0.63 | 1.2 to 1.7 |
| 5,000 whole user agents, which all begin as the call's does | 1,860 | 0.90 | 2.4 |
| 50 rules of 100 names each | 461 | 0.67 | 1.8 |
| A path of 2 KB | 20 | 0.70 | 1.9 |
| The same with 50 escapes | 29 | 1.8 | 4.9 |
| The same against 5,000 words | Refused | 2.2 | 5.9 |
| The same, all escapes of letters beyond ASCII | 19 | 8.2 | 22 |
| A POST with a query of 2 KB | 14 | 1.1 | 2.9 |
| A key of 107 bytes, which is now hashed in lanes too | 1.0 | 0.39 | 1.0 |
| 8 and 250 limits on other routes | 1.2 and 11 | 0.52 and 4.3 | 1.4 and 11 |

## Options

| For many patterns | |
|---|---|
| Aho-Corasick | Not built. Its tables would be made anew at each merge of segments, and are far larger than a rule's weight allows. |
| Guards for the ends of tags, as paths have | Not built. They need a probe for each length, and leave substrings out. Windows cover both. |
| Windows of 1, 2, 3, 4, 6, 8, 16 or 32 bytes | As quick for one pattern to a rule. But a list in one rule took 8.6 µs, since a part of one name was in every call and had the whole list run. |
| **Windows of 1 to 12 bytes, and four larger sizes** | That list takes 0.4 to 0.7 µs. |
| One place of the text for each branch, and then four | 4.1 and 2.1 µs for 2 KB. |

A block with four windows or fewer just runs their rules, which is quicker than a pass.

## Past the budget

| Rules that no index covers, in µs | 500 | 1,000 | 2,000 | 5,000 | 20,000 |
|---|---|---|---|---|---|
| 0.3.0 | 10 | 221 | 477 | 1,202 | 436 |
| Now, for all tenants | 6 | 18 | 36 | 63 | 298 |
| Now, a tenant's own | 9 | 26 | 50 | 109 | 385 |

- A call that has stepped aside first runs the ordinary search, with a quarter of its budget, and sorts its rules only if that does not end. At 1,000 rules that alone took 229 µs to 44.
- Rules for all tenants have 16 times the budget before a call steps aside, since all others have those rules too. That took 44 to 17.
- A search gives up when its first 32 rules show that the budget will not last. For a tenant's own 1,000 that took 41 to 26.

**A step is left for a tenant's own rules.** In a live gate at 5,000 calls a second, 200, 400, 800 and 1,600 rules with arithmetic took 38, 110, 158 and 210 µs. The first did not step aside.
Such calls have a quarter of the cores, here one, so at 1,600 rules 8% were shed. That is the price of protecting other tenants.

## Wrong guesses

- **That a rule which cannot match need not run.** A claim that cannot be read must be refused if a rule needs it, and the rule found that out by running. So such a call runs every rule that is filed under a tag's window.
  Filing those under one more guard was tried first. It made a crowd in one bucket, which by chance could make every call of a gate slow.
- **That a pass over a text is too cheap to bound.** A tenant can make every place begin a window of every size, so a pass now stops at the budget.
  A last try needs all of a call's windows, which for the largest call took 110 to 120 ms in a map. A flat table takes 17 to 27, and is made only if a rule has a window.
- **That the tests of costly calls would fail.** One did, and two passed with rules that had become cheap. All now negate their patterns.
