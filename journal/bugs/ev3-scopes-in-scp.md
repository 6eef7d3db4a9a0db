# EV3: scopes in `scp` are dropped

**Fixed,** from format 10.

**Found by** an outside test of everyday use.

**How it showed.** Some providers, such as Okta, write scopes in `scp`. A token with `read-only` there gets 200 for a `POST` that a rule forbids to it. One with `orders:read` gets 403 from a permit for that scope.

**Cause, as the code then stood.** `claims`, in policy/jwt/verify.go, reads only `scope`.

**Fix.** A token has the scopes of both claims. Reading `scp` only if `scope` is missing would still let a token with both pass a forbid.

**Test.** `TestRulesSeeTheScopesInScp`.

**Cost.** A permit for a scope now allows a token that has it in `scp`. Gates verify every token again after `upgrade finish`.
