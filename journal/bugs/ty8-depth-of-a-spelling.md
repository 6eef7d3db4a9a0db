# TY8: `/users/1/.json` passed a forbid that tests the depth

**Fixed,** from format 10, unless the rule does arithmetic on the depth.

**Found by** an outside test of rules, against a model of its own.

**How it showed.** `resource.path like "/users/*" && resource.depth == 2` refused `/users/1` and `/users/1.json`, and allowed `/users/1/.json`.

**Cause.** A forbid's tests of the path held for every spelling, and its tests of the depth only for the written one.

**Fix.** A test of the depth that makes a forbid match holds if any spelling has that depth. An exception stays exact.
At first `depth < 2` was still passed (TZ5), since it was compiled as a negation, and so taken for an exception.

**Test.** A row of the table in `internal/policy/spelling_test.go`.

**Cost.** At first each such test searched the path, [which held up other tenants](tz1-spellings-searched-for-each-test.md).
