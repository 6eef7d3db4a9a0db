# X5: more forbids that never match

**Fixed,** as [G7](g7-k4-g8-rules.md) was, by a warning. The answers are Cedar's, and none changes.

**Found by** someone who was not recorded.

**How it showed.** A forbid with `context.ip == ip("10.0.0.0/8")` was saved in silence, and a call from that network was allowed. To Cedar, an address never equals a range.
These were silent too: a set of ranges with `contains(context.ip)`, an IPv4 address written as IPv6, `resource == Resource::"/admin"`, `principal == Tenant::"acme"`, `principal is Tenant` and `principal in Tenant::"*"`.

**Fix.** Each gets a warning that says why. The test is `TestAnAddressOrEntityThatNoCallHasIsWarnedOf`.

**Cost.** `rule test --strict` now fails for such a rule. A well-formed id of a key or a tenant that does not exist still gets no warning in a rule, since it may be put later.

**A second reader** found no test that can be true among those now warned of. A limit whose key was unknown, or another tenant's, was also saved in silence, and limited nothing.
It now gets a warning, at the cost of up to 20 reads after an edit. The test is `cmd/tollgate/testdata/limit-key.txtar`.
