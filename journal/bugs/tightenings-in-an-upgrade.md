# Tightenings in an upgrade: a limit that was lowered or enforced before `upgrade finish` could be passed

**Found by** the audits of [enforced shadows](../superseded/enforced-shadows.md), [lowerings](../superseded/lowerings-hold.md) and [bursts](../audits/bursts-attack.md).

**How it showed.** In format 8 an enforced long shadow allowed its count again, and a window that was lowered in a fault allowed up to the new limit more. Gates of 0.1.0 also drew on a staged limit,
and passed a burst after a raised rate. Nodes of 0.2.0 have [MO2](mo2-enforced-long-shadow.md), [BU7](bu7-enforced-shadow.md) and [the late debt](late-debt.md).

**Cause.** Older nodes do not answer for their debts, and until `upgrade finish` any node may be one.

**Fix.** An upgraded keeper refuses those edits with `failed_precondition`, and says to finish the upgrade (`store.View.VetTightenings`). It compares each limit with the tenant's account,
so it also sees a move between plans, the deletion of an own limit over a plan's, and a limit that is put back.

**Test.** `TestAnEditWhoseBoundNeedsFormat10IsRefusedBeforeIt`.

**Cost.** No window can be lowered during an upgrade from format 8 or 9, and no tenant moved to a plan with a smaller one.

**A count that died in format 8** was unknown to the log, and a long shadow that was enforced after the upgrade allowed 1,700 of 1,000 in simulation. [No count from before format 10](ti1-shadow-from-before-an-upgrade.md) is now taken for whole (`TestACountThatDiedInFormat8DoesNotPassAnEnforcedShadow`).

**What no later release can reach.** An old keeper still takes these edits, and applies those that race past the check, so no new keeper may apply them differently.
Nor can `upgrade finish` mend such a window. Older gates leave no trace of the counts that they drop, so a limit that was enforced with a whole count looks just like one that was not, and the extra calls may all come before the finish.
To close every window that might have been enforced would shut tenants out for up to a month at each upgrade, and take back no call. A gate's death under an older release matters only in this case, since any other shadow is noted at the finish.
`TestAShadowThatAnOldKeeperEnforcesIsNotPassed`, in `internal/quota/broker`, is expected to fail.
