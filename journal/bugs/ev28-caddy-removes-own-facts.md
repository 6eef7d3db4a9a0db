# EV28: Caddy removes the operator's own facts

Open.

**Found by** an outside test of everyday use.

**How it shows.** A fact that a `header_up` in `asking` sets never reaches a rule. So the forbid on currencies of rules.md lets the call through, though the gate has `trust_facts`.

**Cause.** `header_up -Tollgate-Attr-*` removes it, in either order.

**Suggested fix, untried.** Remove a client's facts in an earlier handler, and mark a place for the operator's.

**Test.** `TestAFactThatTheOperatorSetsReachesTheGate`, expected to fail.
