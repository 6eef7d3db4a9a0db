# EV3: scopes in `scp` are dropped

Open.

**Found by** an outside test of everyday use.

**How it shows.** Some providers, such as Okta, write scopes in `scp`. A token with `read-only` there gets 200 for a `POST` that a rule forbids to it. One with `orders:read` gets 403 from a permit for that scope.

**Cause.** `claims`, in policy/jwt/verify.go, reads only `scope`.

**Suggested fix, not built.** Read `scp` if there is no `scope`. That changes decisions, so it needs a format, or a mark on the issuer. The tester's case passed with a rough patch.

**Test.** `TestRulesSeeTheScopesInScp`, expected to fail.
