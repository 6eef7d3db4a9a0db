# TB3: a tenant's key shielded an id from revocation, and held up imports

**Found by** an outside test of the fixes. A tenant made a key whose text was the id of a key that was yet to be imported. `key revoke` of that id revoked only the decoy, and said "enforced everywhere". An import of such an id was refused.

**Cause.** The fix of EV1 believed any key, whoever had put it.

**Fix.** If a tenant's token put the key, an operator's revocation takes the text both ways, in the command, the console and the API. Such a key stops only its own tenant's changes, and never an import. `FindUnknownKeys` says which keys those are.

**What we rejected.** Revoking both readings of every such key is simpler, but would show imported keys in the audit trail, and they may still work in the system that they came from.

**Tests.** `revoke-decoy.txtar` and `TestATenantsKeyShieldsNoID`. The console's part has no test of its own.

**Cost.** The trail shows a revoked key of 32 hex digits that a tenant put, unless it was given with `--raw`. A keeper no longer notices one in an import. `FindUnknownKeys` reads three more rows for each known id, which we did not measure.

**What is left.** A decoy counts as an operator's key once an operator has put or expired it, as a portal does that saves keys of its users' choosing with an operator's token.
