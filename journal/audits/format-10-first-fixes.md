# The first fixes of format 10

Eight outside tests ran on real processes: three on b16d4dae, and five on the fixes. Their finds have the ids TA to TF, TO and TR in [the bugs](../bugs/README.md).
Most finds in the fixes were new faults of those fixes. The repairs of TE1 to TE6 and TF1 to TF3 have had no outside test yet.

One test checked 15 records of b16d4dae, with 1.8M calls, against the promises. 103 held, 10 were broken, and 66 were not checked.

## Where fixes kept breaking

- **Telling a key from an id** (EV1, TB3, TE1, TE6). A tenant can make either of the other, so no rule that prefers one reading is safe.
- **Telling a stale cache from a provider that goes back** (EV12, TB5, TE4, TE5). Some of those cases look alike to every keeper.
- **A subject's earlier rates** (HP2, TA1, TA2, TD2, TD3, TE2). One summary of them loses something at each edit.

## Changed tests that are looser

Each was read by a tester who had not changed it.

| Test | What it now lets through | What we did |
|---|---|---|
| The broker's judge, `replaced` | An early `limit_reached`, if a region's grant is larger than its own loss. It reads that loss from the account under test. | Kept, since after MO6 a grant replaces only its region's loss. The judge still needs its own count of that. |
| `claimed_test.go` | CA11, for a key that has a session. TB4's test wants the opposite of CA11's, and a keeper cannot tell them apart. | CA11's expected failure now has that case too. |
| `history_test.go`, in jwks | One keeper withdraws a new key alone. | That was TE4. A case that had gone is back, and wants most keepers. |
| `race-replay.txtar` | A false alarm of a gained scope. | It now matches that message, and the known issues list it. |
| `TestACallThatWentForAShadowIsPaidForOnce` | A front's 503 for a charge that went to a slow gate only for a shadow's sake. | The known issues list it. |
| `TestAFactThatIsNeededAndNotBelievedRefusesTheCall` | An attribute after too many others. | That was TF3, and has a case. |
| `TestACopyOfAnotherPastIsThrownAway` | Beside a new cluster the test deletes the copy, so it no longer shows that a gate does. | Kept: after LE6 a gate must refuse that cluster, which it now checks. |

## Leads that nobody has followed

On b16d4dae:

- A window of 8 s said `limit_reached` at 57 of 72 amid cuts of single gates, and another at 212 of 216 as a keeper restarted in format 8.
- A gate that is cut from only its region's broker stays ready, and gives 503 on long limits.
- A long shadow in a window that begins 7 s after a dead region's retirement allows nothing once enforced.
- After every node was killed, three tenants got `share_empty` without end, and 8 calls got `stale` away from any fault.
- On a busy machine an unused bucket of 100 gave only 89 to 91, in the control of Q10's script. That was so in one run of b16d4dae, and in two of three on the fixes.

On the fixes:

- The broker's history 7750161 says `limit_reached` with 0 of 100 spent and 62 lost.
- A shadow that was enforced 6 s before a kill ended at 105 of a raised 700. The disk was full about then, and 18 variants did not repeat it.
- A deleted bucket that one edit puts back with a burst of 400 and then 100 allows 391 calls in its first 3 s.
- When the API breaks off early, the proxy's stock path can close with no status, and it logs a line for each such answer.
- `TestLabUpAndFault` once found no cluster of 20 nodes after its 60 s, at a load of nearly 300 on 32 cores. At a load of about 100, b16d4dae and the fixes each started that cluster in 9 to 11 s, without the race detector.
