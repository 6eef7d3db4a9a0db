# A tenant gets round a rule on one of its keys

Open.

**Found by** a review of the promises against [the manual](../../docs/api.md#what-a-tenants-token-cannot-undo), which admits it.

**How it shows.** A tenant's token makes another key, moves an expiry or writes a permit. Or it rotates an exempt key, and the new key stays exempt when the old one is revoked.

**Cause.** Each is something that the role is there to do.

**What we weighed, and did not build.** A key that is made to escape a forbid is the same request as any other new key, so only taking the right away would stop it.
Ending an exemption with the old key's revocation would end it after every honest rotation of a leaked key. Allowing one successor for each key is passed by rotating the successor.
Expiries and permits could have an owner, as rules do, but programs that follow the manual would then be refused.

**Test.** `TestRevokingAnExemptKeyEndsWhatItsTenantMadeOfIt`, expected to fail.
