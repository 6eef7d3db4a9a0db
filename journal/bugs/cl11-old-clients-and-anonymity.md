# CL11: the clients of 0.1.0 mistake calls for anonymous ones

Open.

**Found by** an outside test of the clients.

**How it shows.** With an anonymous tenant, the Go middleware of 0.1.0 allows an empty bearer or another scheme as that tenant. The TypeScript one gives 403 to a good key that has an older version token.

**Cause.** Go sends a bad credential as none. TypeScript's probe has no credential, so it is decided as anonymous.

**Suggested fix, untried.** Have new clients say that a call is anonymous. Those of 0.2.0 do not, so they would need an upgrade.

**Test.** `TestAnOldClientsBadCredentialIsNotAnonymous`, expected to fail. It sends a gate what the old Go client does.
