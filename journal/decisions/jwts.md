# JWTs: verified once, aside, and tested against the policy at every call

**The decision, which stands.** An issuer's keys are in the log, and a gate verifies a token once, off the deciding loops. It remembers only who signed what.
The signing key, the tenant, the times and revocations are tested again at every call, against the version that decides. So a gate that has seen a token gives the same answer as one that has not.

## The problem

An API that had moved to JWTs could not use Tollgate: a token is longer than a key may be, and got 400. Other gateways verify tokens, and cannot revoke one. Three things had to hold at once:
a revocation within 2 s, a cost near a key's, and no way for a stranger to spend a gate's time. A signature takes some hundred times as long as a check.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How does the cache stay right? | A result carries a digest of all that it depended on: the key, its issuer's terms, and any issuer that comes first for that `iss`. It stands while some key in the version has that digest. | Emptying the cache at each change of an issuer. A provider that only adds a key would then have every token verified again, at a quarter of the cores. |
| How is a token looked up? | By its GMAC under a secret key, which never leaves the process. | SHA-256, which alone costs more than a key's whole check. Comparing the bytes needs a copy of each token. A fast hash that is not made for adversaries would let a collision stand for a signature. |
| Where do revocations go? | A table of their own, sent with the outline of a snapshot. | The table of keys. A tenant's token can put a key with any id, so it could have revoked a stranger's subject, or overwritten the time of a revocation. For the same reason no key can inherit a rule that names a subject. |
| What is a revocation filed under? | Both the issuer's id and its `iss`. | The id alone, by which deleting an issuer and putting it under another id would bring its revoked tokens back. |
| How far does a subject's revocation reach? | To the later of the keeper's clock and the log's time, plus 3 s: 2 s that an `iat` may be ahead, and 1 s for a gate's clock. The audit trail records that time, and `replay` reuses it. | A minute of skew, as is usual, which would lock a user out for a minute after a change of password. |
| Who fetches a `jwksUrl`? | Every keeper. A change names the version that it follows, so a slow keeper cannot bring back a withdrawn key. | The leader alone, whose region may be the one that cannot reach the provider. |
| What is fair among new tokens? | The caller's address, or its /64. | The tenant or the issuer, which a forger writes as he likes. |
| How does `why` know a caller that no keeper has heard of? | The decision id holds the tenant, the principal and the flaw. | Storing refusals. |

A private `jwksUrl` is refused unless `jwks.allow_private` lists its network. That is tested on each address as it is dialled, since a name can resolve differently a second time.
It is a list and not a switch, so that allowing one provider does not open the keeper's own loopback or its cloud's metadata.

## Callers with no key, and the plan

An anonymous call is one with no credential at all. On the stream, an absent key and an empty one looked the same, so a call gained `bad_credential`. Both clients also sent a keyless call of their own, to test a version token,
and took any answer but `key_unknown` for the caller's. With an anonymous tenant the Go client would have allowed a wrong key, and the TypeScript one refused a right one, so they now mark that call too. Older clients must be upgraded first.

Before rules could see the plan, `principal has plan` was valid, and false. A keeper marks each rule that names the plan, which also keeps it out of a cluster in format 8, and a rule without the mark is compiled as it was.
