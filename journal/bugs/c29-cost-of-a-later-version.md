# C29: `limit_reached` went by a cost that only the broker had heard of

**Fixed.** In [the eighth audit](../audits/audit-8.md), a daily limit had 11 units left when its cost was raised from 1 to 25. One call got `limit_reached`, and named a version from just before that edit. The answer was true a few milliseconds later.

**Found by** [the eighth audit](../audits/audit-8.md).

**The cause.** The region's broker had applied the edit, and the gate had not. A broker's grant names the limit that it went by, so a gate that is behind does not believe it of a lowering. It does not name the cost.
[C20's fix](c20-limit-of-a-later-version.md) covers only an edit that the gate's own table has.

**The fix.** The grant does say what has been spent elsewhere. So the gate does the broker's sum again, by its own record and its own cost (`Spender.hasRoom`). If that leaves room for a call, the refusal is `share_empty`, and the gate asks again.

**The test.** `TestAGateIsNotToldThatAWindowIsSpentByAnEditThatOnlyItsBrokerHas` failed first. It also checks that the answer is `limit_reached` once the gate has the edit.

**The cost.** A gate divides the window once more for each answer that says it is spent. While its record is behind the broker's, a true `limit_reached` may be given as `share_empty`. No message has changed, and nothing more is allowed.

**A second reader** looked for a spent window that is answered `share_empty` for good. In all the broker's tests and histories, `hasRoom` overruled a broker 15 times, and each time the gate's record was the older. The rows `healthy`, `rolling`, `gate-pauses` and `reopen` of `tollgate-lab spendable` met every bar.
