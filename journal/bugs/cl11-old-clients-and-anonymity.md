# CL11: the clients of 0.1.0 mistake calls for anonymous ones

**Open. No gate can mend it without breaking programs that follow the manual of 0.2.0.**

**Found by** an outside test of the clients.

**How it shows.** With an anonymous tenant, the Go middleware of 0.1.0 allows an empty bearer or another scheme as that tenant. The TypeScript one gives 403 to a good key that has an older version token.

**Cause.** Go sends a bad credential as none. TypeScript's probe has no credential, so it is decided as anonymous.

**The argument.** For a bad credential, the Go middleware of 0.1.0 sends a method, a URI, an address and a token. An anonymous `Check` of 0.2.0 with no `Host` sends the same fields.
The old TypeScript probe is likewise an anonymous check of `GET /`. One of each pair must be refused and the other decided, and a gate gets nothing by which to tell them apart.
Having new clients mark anonymous calls would refuse those of every 0.2.0 client and proxy config.

The old Go client gives a bad credential only what its caller would get by sending none.

**Test.** `TestAnOldClientsBadCredentialIsNotAnonymous`, expected to fail. It sends a gate what the old Go client does.
