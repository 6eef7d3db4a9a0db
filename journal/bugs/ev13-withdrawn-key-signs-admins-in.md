# EV13: a withdrawn signing key still signed admins in

**Found by** an outside test of `admin_oidc`. Two minutes after the provider withdrew a key, a new token by it saved an edit.

**Cause.** The library's key set fetches again only when a signature fails, so it kept the old key until somebody used the new one.

**Fix.** A keeper holds these keys itself, and once it has any, fetches them every `jwks.refresh`. In an outage the last ones stay, since ID tokens are most needed when things are broken.
We did not reuse the fetcher for callers' issuers, which refuses private addresses, proxies and algorithms that `admin_oidc` has always taken.

**Test.** `TestTheAdminsProviderIsFollowedAndNotFlooded`.

**Cost.** One request to the provider every 30 s from each keeper. Each follows its own answers, so one behind a stale cache keeps the key as long as that cache does.
