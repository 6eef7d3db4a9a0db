# TE1: a decoy id shielded a stolen key

**Fixed.** A tenant put another's key of 32 hex digits as an id. `key revoke --wait` of that key said "enforced everywhere", and the key still worked.

**Found by** an outside test of the fixes.

**The cause.** [EV1's fix](ev1-key-taken-for-an-id.md) let any known id win, whoever had put it.

**The fix.** The command looks every text up both ways. If it is both, the command and the console revoke both.

**The test.** `revoke-decoy.txtar`. On real processes the key got 200 before, and 401 after. The console's part has no test of its own.

**The cost.** A list of ids takes twice the look-ups. The first form of this fix bred [TH1](th1-operators-key-shields-an-id.md), and left [TH3](th3-decoy-id-before-an-import.md) and [TH5](th5-expiry-of-the-wrong-reading.md).
