# EV21: each false admin token made a keeper fetch its provider's keys

**Found by** an outside test of `admin_oidc`: 100 requests made 100 fetches in under a second.

**Cause.** The library fetched after every signature that failed. Our own discovery did the same while the provider was down.

**Fix.** Requests cause at most one fetch in 5 s, discovery included. It came with [EV13's](ev13-withdrawn-key-signs-admins-in.md).

**Test.** `TestTheAdminsProviderIsFollowedAndNotFlooded`.

**Cost.** A token by a key that was published a moment ago may be refused for up to 5 s.
