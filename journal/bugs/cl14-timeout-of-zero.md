# CL14: the TypeScript admin client fails at once with a timeout of zero

**Open.**

**Found by** an outside test of the clients.

**How it shows.** A call with `timeoutMs: 0`, which in Connect means no timeout, said that its outcome was unknown.

**Cause.** `unary` in admin.ts takes zero for the deadline.

**Suggested fix, untried.** Take zero or less for no deadline, as `stream` does.

**Test.** A part of `TestTheTypeScriptAdminClient`, in e2e, is expected to fail.
