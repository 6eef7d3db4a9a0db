# Every fault scenario, on both networks

**On bd83794c, no run broke a promise.** Of 92 runs, 85 met every bar, four missed one or more, and three ended with no verdict. The verifier judged 17.5M calls, and found no wrongful allow or refusal.

The runs are those of `make faults` and `make faults WAN=harsh`, each with a new seed, but with `--share-cores` and six or seven at a time on 14 cores. `mixed-callers` ran last, by itself.
For the first ten minutes, compilers and simulations also used some of those cores. Each cell has *the floor*, which is the p99 in milliseconds of calls to a server that does nothing. It is under 3 on a quiet machine. A run passed unless its cell says otherwise.

| Scenario | Normal | Harsh | Scenario | Normal | Harsh |
|---|---|---|---|---|---|
| `any-two` | 13 | 12 | `majority` | 5.8 | **missed**, 5.4 |
| `both-keepers` | 5.7 | 4.7 | `members` | 6.0 | 6.2 |
| `busy-subjects` | 4.8 | 4.9 | `mixed-callers` | 1.9 | 0.9 |
| `clocks` | 6.0 | 6.0 | `plans-and-buckets` | 5.7 | 5.4 |
| `costs` | **no verdict** | 4.9 | `regions` | 9.8 | 9.3 |
| `credits` | 14 | **no verdict** | `rolling-restart` | **missed**, 340 | 10 |
| `disks` | 2.6 | 2.8 | `settlement` | 1,130 | 59 |
| `edges` | 4.5 | 4.8 | `shadow-limits` | 4.1 | 3.6 |
| `flood-admin` | 3.7 | 3.7 | `shadow-rules` | 2.1 | 2.1 |
| `flood-connections` | 3.9 | 10 | `slow` | 3.8 | 3.6 |
| `flood-edits` | 2.1 | 2.0 | `sluggish` | 2.1 | 2.2 |
| `flood-keys` | 2.5 | 2.6 | `snapshots` | 4.2 | 4.9 |
| `flood-sessions` | 4.1 | 13 | `standby` | 4.0 | 3.5 |
| `flood-tokens` | 2.2 | 2.5 | `standby-near-limit` | 3.8 | 2.2 |
| `fronts` | 19 | 14 | `storm` | 5.9 | 5.3 |
| `global-subjects` | 2.7 | 3.9 | `subjects` | 6.7 | 7.7 |
| `healed` | 4.7 | 4.6 | `subjects-rolling` | **missed**, 5.8 | **missed**, 6.7 |
| `held-calls` | 6.9 | 4.8 | `subjects-under-load` | 3.6 | 4.0 |
| `homes` | 6.1 | 5.5 | `takeovers` | 4.2 | 4.1 |
| `keyless` | 3.8 | 3.7 | `upgrade` | 9.3 | 8.5 |
| `leader` | 4.9 | 3.6 | `upgrade-mix` | 27 | 37 |
| `leader-lost` | 2.7 | 3.0 | `usage-crashes` | 33 | 32 |
| `lopsided` | 5.0 | 6.4 | `usage-stops` | 1,970 | **no verdict** |

## The seven that did not pass

| Run | What happened |
|---|---|
| `majority`, harsh | `recovery` was 10.07 s, against 10 s. After every node is killed, gates decide again in 2 to 3.5 s, but pass `/readyz` up to 6.7 s later. The machine was not the cause. |
| `subjects-rolling`, both | A rolling restart must cost subjects no call, and it cost 7 and 4 of those that were within their limits. Hops timed out, mostly in clumps of about 0.1 s as a keeper stopped or some seconds after it had started. This is not traced. |
| `rolling-restart`, normal | Only 16% of calls passed, and changes paused for 82 s. The cores were full, and 13 of the lab's threads were queued on average. [Links did not come back](#links-that-do-not-come-back). |
| `costs`, normal, and `credits`, harsh | The lab found no leader to kill. They ran beside the last, on the same cores, and lost their links in the same way. |
| `usage-stops`, harsh | A keeper took 19.6 s to stop while it was cut off, so its start came 0.4 s before the scenario stopped every node. It died of that signal, and the lab gave up. |

The three with no verdict were played once more, on cores that were otherwise idle, and passed with floors of 1.1 to 1.2 ms. No other run was repeated.

### Links that do not come back

When cores are full, links between regions time out together, and so do the handshakes that would replace them. That can last for over a minute.
In four such runs we counted 3,897 warnings of this, and none was of a link inside a region. Links between regions all pass through the lab's one process, which gets no more CPU than any node.
So the lab's network is the likely cause, but that is not proved.

## Planted bugs

`make plant` **was not run whole on bd83794c,** for lack of cores. Of its 65 bugs, 26 were played there, at the lowest priority on busy cores, with three of the 21 controls. The controls passed, and 25 bugs were caught.
`accept-unknown-sessions` was **missed**: its gates were `stale` throughout, and decided none of 12,982 calls.

On 936e84fe, a few commits earlier, all 65 were caught, that one too. Eighteen controls passed there, and the other three are those above.

The simulation's 87 rules were taken out in turn on afa4f137, and all but two had a witness. No seed of 2,000 failed without the rule that a gift waits for the backups.
The patch for the rule that a backup has every row no longer broke it. Each now has a story that fails without its rule. On bd83794c all 87 had a witness, and `TestTuningCannotBreakTheBound` passed.

## An earlier pass, and what it changed

The same scenarios ran from afa4f137 on, three to five at a time on six cores, except `mixed-callers` on the harsh network. No promise was broken, 78 of 91 runs passed, and `subjects` on the harsh network had no verdict.
Eight missed bars with a floor of 15 ms or more: `both-keepers`, `members`, `mixed-callers`, `rolling-restart`, `slow`, `standby-near-limit` and `subjects-rolling`, and `upgrade` on the harsh network. `takeovers` lost two hops that took 0.2 s, with a floor of 7.4 ms.
The other three showed these:

- **A clean hand-over of a bank failed hops for about 130 ms on slow links.** A keeper applies a new post a round trip before gates are shown it, and it stopped answering the old bank at once. It now waits until gates can know. On the harsh network `subjects-rolling` had lost 69 good calls, and then lost none in one run and 4 in the run above.
- **Stopping every node at once takes 6 to 10 s,** so `majority` ended under 3 s after its last start, and missed `recovery` on both networks. Some keepers leave while other regions' gates are still reporting usage. We guessed that [voting 1.5 s longer](../tried/keepers-vote-longer.patch) would mend that, but four stops then took 5.1 to 9.2 s, against 6.0 to 9.2 s. The scenario now lasts 10 s longer, with the same bar.

The scenarios of `lab/scenarios/quota`, `merchants` and `mix` were not run again. [Their last results](faults-with-banks.md) are from a starved machine.
