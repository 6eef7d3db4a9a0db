# S29: two fixes let the thief of a gate's key do more

**Open, after an attempt that failed.** We found it by comparing the tables of [what a stolen gate key can do](../../docs/threats.md#what-a-stolen-gate-key-can-do) with those of bea300c, which are promised as bounds (D67).
Neither power gives a wrong answer or loses data, and the bugs that those fixes ended were worse.

**Found by** our own comparison of the guarantees with those of bea300c.

| The thief can now | Cause | How it ends |
|---|---|---|
| Make bills wait, by joining as a gate and never reporting. | [A bill waits for every silent gate](u26-usage-left-open.md). | Revoke the certificate, and write the gate off 80 s later. |
| Slow large edits and imports to a third of their pace, by saying that its lease is running low. Operators' revocations and small edits do not wait. | [Keepers slow costly edits for any gate that says so](k8-slow-nodes.md). | Revoke the certificate. |

**Why it stays.** In both cases the thief sends just what an honest gate sends, when that is cut off with its last counts or is falling behind. A keeper that ignored the one would ignore the other.
Bills would then be short again and not say so, and slow gates would go `stale` again.

| Fix | Why it was not kept |
|---|---|
| Wait only for a start that has had a part entered, or has named one that it owes. | We built this. The thief's test passed, but bills no longer waited for an honest gate that is paused before its first report, and `TestABillWaitsForAGateThatIsPausedBeforeItsFirstClaim` failed among others. A thief would also need to send only one part. |
| Let the revocation of a certificate write its gates off. | Not built. The revocation also cuts off the honest gate whose key was stolen, with its last counts, so its bills would be short and not say so. And a row does not name a key. |
| Heed one certificate's low lease only for so long. | Not built. An honest gate that is slow stays so for a whole import, and would go `stale` once its time was up. Refused calls are worse than a slow import. |

**A write-off that came too soon did not last, and is now refused.** The attempt found this. A keeper remembers a gate's last ask for a minute, and takes it for the gate's return if it came over 5 s after its last claim.
Bills then waited again, although the command had exited with 0. That was so for an honest gate too. A keeper cannot date an ask exactly, and one that ignored an ask from just after the write-off would give a short bill.
So a write-off now leaves out a gate of which any keeper may still have such an ask, does the rest, and fails with the gate's name. That costs a wait of up to 80 s from its last word, since the log hears of asks only every 20 s.
A keeper that could not reach the log may have later asks than that allows for, and bills then wait for a second write-off.

**Tests.** `TestAThiefThatFallsSilentHoldsUpNoBill` shows the first, and is expected to fail. `TestAWriteOffEndsTheWaitForAThiefThatIsShutOut` shows the way out.
`TestAWriteOffIsRefusedUntilItWouldLast` and `TestAWriteOffThatLeavesOutAGateSaysSoAndDoesTheRest` show the refusal.
`TestCostlyEditsSlowDownWhileAnyKeepersGateIsShortOfLease` shows the second, as it is meant to work for an honest gate.

**A second reader** paused a gate in five regions, and asked for a write-off every 3 s once bills were refused. It was rejected with the gate's name until 79 s after the pause, and then succeeded, and bills were no longer refused.
Only a gate that keeps asking for proofs can delay a write-off for longer, and a write-off of such a gate never lasted. Stop it first.

**Still open:** a broker believes a gate's marks, so a stolen key can call a long window spent. No fix is possible while a gate decides calls alone. An honest gate that is sent a tenant's whole limit asks for those units and reports them spent,
and a thief can send the same messages at the same pace. To tell them apart, a broker would need the callers' own proof of each call. Nor can anything keep a thief's own process from saying "allow".
`TestAStolenGateKeyCannotCallADaySpent`, in `internal/quota/broker`, is expected to fail. Its control passes.
