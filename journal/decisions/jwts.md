# JWTs: verified once, aside, and tested against the policy at every call

**The decision, which stands.** An issuer's keys are in the log, and a gate verifies a token once, off the deciding loops. It remembers only who signed what.
The signing key, the tenant, the times and revocations are tested again at every call, against the version that decides. So a gate that has seen a token gives the same answer as one that has not.

## The problem

An API that had moved to JWTs could not use Tollgate: a token is longer than a key may be, and got 400. Other gateways verify tokens, and cannot revoke one. Three things had to hold at once:
a revocation within 2 s, a cost near a key's, and no way for a stranger to spend a gate's time. A signature takes some hundred times as long as a check.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| How does the cache stay right? | A result carries a digest of all that it depended on: the key, its issuer's terms, and any issuer that comes first for that `iss` and has the same key. It stands while some key in the version has that digest. | Emptying the cache at each change of an issuer. A provider that only adds a key would then have every token verified again, at a quarter of the cores. |
| How is a token looked up? | By its GMAC under a secret key, which never leaves the process. | SHA-256, which alone costs more than a key's whole check. Comparing the bytes needs a copy of each token. A fast hash that is not made for adversaries would let a collision stand for a signature. |
| Where do revocations go? | A table of their own, sent with the outline of a snapshot. | The table of keys. A tenant's token can put a key with any id, so it could have revoked a stranger's subject, or overwritten the time of a revocation. For the same reason no key can inherit a rule that names a subject. |
| What is a revocation filed under? | Both the issuer's id and its `iss`. | The id alone, by which deleting an issuer and putting it under another id would bring its revoked tokens back. |
| How far does a subject's revocation reach? | To the later of the keeper's clock and the log's time, plus 3 s: 2 s that an `iat` may be ahead, and 1 s for a gate's clock. The audit trail records that time, and `replay` reuses it. | A minute of skew, as is usual, which would lock a user out for a minute after a change of password. |
| Who fetches a `jwksUrl`? | Every keeper. A change names the version that it follows, so a slow keeper cannot bring back a withdrawn key. | The leader alone, whose region may be the one that cannot reach the provider. |
| What is fair among new tokens? | The caller's address, or its /64. | The tenant or the issuer, which a forger writes as he likes. |
| How does `why` know a caller that no keeper has heard of? | The decision id holds the tenant, the principal and the flaw. | Storing refusals. |

A private `jwksUrl` is refused unless `jwks.allow_private` lists its network. That is tested on each address as it is dialled, since a name can resolve differently a second time.
It is a list and not a switch, so that allowing one provider does not open the keeper's own loopback or its cloud's metadata.

## What it costs

All on four cores of an AMD EPYC whose other cores were busy, so single runs differ by half. Compare within a row.

**Unused, nothing that can be measured.** These are the least of twelve alternating runs, in ns:

| Benchmark | Before | After |
|---|---|---|
| `gate`: `BenchmarkCheck` | 153 | 153 |
| `policy`: `BenchmarkDecide`, 3 rules | 521 | 504 |
| The same, 500 rules | 749 | 774 |

**A token that has been seen,** in ns a check. `BenchmarkCredentials` has no rule, no limit and no socket, so it is the hardest test of the ratio. Its tokens have 620 bytes, and 100,000 others are revoked.

| | Key | Token | Ratio |
|---|---|---|---|
| `BenchmarkCredentials`, 1,000 in use, least of five | 230 | 405 | 1.8 |
| The same, 2,000,000 in use, one run | 322 | 767 | **2.4** |
| A gate's whole CPU time over the stream, 1,000 in use, with a rule and a limit: ES256, 341 bytes | 1,280 | 2,020 | 1.6 |
| The same: RS256, 597 bytes | 1,280 | 2,220 | 1.7 |

So the target of twice a key is met with 1,000 tokens, and missed with two million against the barest check. That many were not timed over the stream. They take 568 MiB, or about 300 bytes each.
The likely cause is that keys lie in one table on huge pages, while a token is a slot and then three lines on Go's heap. The next step would be rows without pointers, off the heap.
The fingerprint reads every byte, so a token of several KB also costs more than twice.

| Step | It gained |
|---|---|
| A Bloom filter before the table of revocations | With 1,000 tokens, from 717 ns to about 480. Four lookups that find nothing had cost as much as the rest. |
| Fetching the filter's words a stage ahead | Over the stream, RS256 went from 1.9 times a key to 1.7. |
| Fetching a batch's slots, and then its tokens, all at once, and putting the slots on huge pages | With two million, on a busy host, from 1,050 to 1,490 ns to 850 to 1,170, beside 520 to 590 for a key. That is about twice, and came after the table above. Page walks had been 45% of the time, and the fingerprint is now the largest part. These tokens were copied into the cache, and not signed one by one. |
| A token in three cache lines, from four or five | Nothing that showed through the noise. |

**A new or forged token** costs 66 µs with RS256, 99 with EdDSA and 108 with ES256, and 11 KB of garbage.

**A flood of forged ES256 tokens** was sent on one stream to `tollgate dev` on two cores, beside a caller with a key, over HTTP, and one with a new token each time:

| Flood, a second | The key's p50 | p99 | p99.9 | New tokens allowed |
|---|---|---|---|---|
| None | 0.31 ms | 1.5 | 3.1 | all |
| 20,000 unknown keys | 0.34 | 1.7 | 3.1 | all |
| 20,000 tokens, from one address | 0.22 | 1.3 | 4.8 | all |
| 200,000, from one address | 0.23 | 3.1 | 11.6 | all |
| 5,000, from many | 0.25 | 2.1 | 6.0 | 70 of 72 |
| 20,000, from many | 0.24 | 2.0 | 14.1 | 7 of 23 |
| 200,000, from many | 0.22 | 2.2 | 10.6 | 4 of 25 |

No call with a key was refused. Its median does not move, and its far tail does, on so small a gate. A flood from many addresses does crowd out new tokens, since nothing tells them apart but verifying.
`flood-tokens.yaml` cost no lease, and a revocation was enforced within 286 ms.

At first, a call whose address had a full line still took a place and a goroutine, only to be refused. With 200,000 a second from one address, that made the key's median 1.19 ms and its p99.9 30 ms.
The cache's table also began at its full 32 MB, which the collector read at every cycle. It now grows, though no gain from that showed through the noise.

## Callers with no key, and the plan

An anonymous call is one with no credential at all. On the stream, an absent key and an empty one looked the same, so a call gained `bad_credential`. Both clients also sent a keyless call of their own, to test a version token,
and took any answer but `key_unknown` for the caller's. With an anonymous tenant the Go client would have allowed a wrong key, and the TypeScript one refused a right one, so they now mark that call too. Older clients must be upgraded first.

Before rules could see the plan, `principal has plan` was valid, and false. A keeper marks each rule that names the plan, which also keeps it out of a cluster in format 8, and a rule without the mark is compiled as it was.

## Rare cases of keys and revocations

This adds to [the manual](../../docs/callers.md).

- **A cache that is out of date** cannot bring a withdrawn key back. A set that brings back a key, or that no keeper saw replace the present one, is saved only once most keepers see it, and until then `issuer list` says so. If most cannot reach the address, delete the issuer and put it again.
- **A signing key that cannot be used,** such as one for another algorithm, is named in `issuer list`. With `--jwks` you get a warning, and only the usable public keys are saved. A set with any private key is refused.
- **A new address** starts with no keys, so tokens get 401 until a keeper has fetched them, usually for under a second. If you `undo` a change of address while the former one fails, its keys come back after 2 s, and a warning names them. A deleted issuer's keys never do.
- **A set with no usable key** withdraws them all, once most keepers see it.
- A revocation also holds at other issuers with the same `iss`, even later ones. It spares only the signing keys that another provider has at that moment, which is an issuer that shares no key, address or tenant with this one. An edit that changes an issuer spares none, and nor does the rest of one that has spared a few thousand.
- Keepers see no tokens, so they cannot tell a mistyped `jti` or subject from a real one. The command rejects a whole token, a hidden character, and another issuer's subject such as `partner/carol`.

A token must not say that it is a logout or event token, in `typ`, `events` or `token_use`. Nor may it say that it is for a refresh, a password reset or verifying an e-mail address, in those or in `type`, `token_type`, `tokenType`, `tokenUse`, `purpose` or `refresh`. Nor may it be bound to a key by `cnf`, since gates check no proof. An ID token passes. One that is bound to a certificate (`x5t#S256`) passes only with [`allow_bound_jwts`](../../docs/config.md#a-gate), by which you say that your proxy or your API checks the binding.
