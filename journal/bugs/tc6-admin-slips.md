# TC6: the TypeScript admin client turned a slip into a wider request

Fixed.

**Found by** an outside test of the clients. `dry_run` really undid an edit, a key with `expires_at` never expired, and `tenant: undefined` listed the keys of all tenants.

**Cause.** protobuf-es drops unknown fields, and takes `undefined` for the default.

**Fix.** slips.ts checks each request against its type. An empty tenant still means every tenant, as the API documents.

**Test.** "an admin request with a slip that would widen it is not sent".

**Cost.** Code that passes extra fields, or `tenant: undefined` on purpose, must leave them out.
