# CL14: the TypeScript admin client fails at once with a timeout of zero

**Fixed.**

**Found by** an outside test of the clients.

**How it shows.** A call with `timeoutMs: 0`, which in Connect means no timeout, said that its outcome was unknown.

**Cause.** `unary` in admin.ts takes zero for the deadline.

**Fix.** Zero or less is no deadline, for a call and for the client's default. Such a call is retried for as long as no keeper answers.

**Test.** A part of `TestTheTypeScriptAdminClient`, in e2e, failed first.
