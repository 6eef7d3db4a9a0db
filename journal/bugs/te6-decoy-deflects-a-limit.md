# TE6: a decoy key deflected `limit put --key`

**Fixed, and never released.** A tenant made a key of the id of one that was yet to be imported. A limit of 5 on that id was saved for the decoy, and the real key got 100 calls.

**Found by** an outside test of the fixes.

**The cause.** [EV1's fix](ev1-key-taken-for-an-id.md) took the digits for a key, whoever had put it.

**The fix.** `limit put` takes a tenant's key for an id. If the limit's own tenant put it, the keeper rejects the edit, since the digits may be either, and must not reach the audit trail. So does `apply`.

**The test.** `revoke-decoy.txtar`. On real processes another tenant's decoy now changes nothing, and the tenant's own gets exit status 1. The tester's script still counts that rejection as a failure.

**The cost.** A tenant that knows an id before its key is put can hold up edits that name it in that tenant, until the key is put or the decoy is revoked.

**Why the rejection stays.** In one history the operator means the digits as an id, and the tenant has put a decoy. In the other the tenant really has a key of those 32 digits, and the operator has pasted it. The log and the request are the same in both.
To take the digits for an id would publish a key in the second, and to take them for a key would miss the limit in the first. Only a rejection is wrong in neither.

**The test of what is open.** `TestATenantsDecoyHoldsUpNoLimit`, in `internal/keeper/admin`, is expected to fail.
