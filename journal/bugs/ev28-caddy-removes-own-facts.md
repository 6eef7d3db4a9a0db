# EV28: Caddy removes the operator's own facts

Fixed.

**Found by** an outside test of everyday use.

**How it showed.** A fact that a `header_up` in `asking` sets never reaches a rule. So the forbid on currencies of rules.md lets the call through, though the gate has `trust_facts`.

**Cause.** `header_up -Tollgate-Attr-*` removes it, in either order.

**Fix.** A client's facts are removed before the check, and the Caddyfile marks a place after that for the operator's.

**Test.** `TestAFactThatTheOperatorSetsReachesTheGate`.
