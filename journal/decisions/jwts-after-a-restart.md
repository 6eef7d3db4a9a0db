# Verified JWTs outlast a restart, and good ones earn more cores

**Stands.** A gate saves what it has verified when it stops. An empty gate verifies on three quarters of its cores while most new tokens prove good.

## The problem

A gate verified new tokens on a quarter of its cores, at about 6,500 a second on each, and began every start with none. With 300,000 tokens in use, 42% of calls passed in its first 40 s.

## Figures

ES256 tokens were drawn evenly, and sent over the batch stream. The gate, its keeper and the generator shared three cores of a busy machine. Each row is one run, and no answer was wrong.

| Start | Load | Passed, in each second | 100% from |
|---|---|---|---|
| Empty, on one verifying core, as before | 33,000 a second, 200,000 tokens | 18% at first, 41% in the tenth, 58% in the 18th | not in 18 s |
| Empty, on two | the same | 29% at first, 77% in the tenth | 13 s |
| After a clean stop, with the file read whole | 50,000 a second, 300,000 tokens | 100.00%, with a p99 of 5 ms | the start |
| The same, with the file streamed, as it is now | the same | 100.00%, with a p99 of 86 ms | the start |

The empty gate's load is two thirds of 50,000 and 300,000, for two verifying cores in place of the three that a gate of four has. The aim was 10 s. A gate with four cores to itself was not measured.

**What stands in the way** is the signature, at 75 µs of a token's 150. Parsing takes 30, and most of the rest is a core's wait between two turns. A table for each public key would speed up the curve's arithmetic, but Go's library has none, and we write no cryptography.

## What is saved

- **Not the cache's fingerprints.** They are GMACs under a secret of the process, and whoever read that secret could make a token that matches one. The file has each token's SHA-256, so it opens nothing.
- **Not just "this signature is good".** That would survive upgrades, but leaves the parsing: by the profile, one and a half cores at 50,000 a second. It was not built.
- **The whole result,** with a digest of every issuer that has its `iss`. If any of those has changed, or the release has, the token is verified again. Expiry and revocations are tested at each call, as ever.

A saved token still steps aside once, and takes no turn. So the path of a remembered token is unchanged.

## What new tokens cost

This adds to [the manual](../../docs/callers.md).

New tokens, forged ones included, are verified apart from other calls, at 5,000 to 10,000 a second on each core. They get a quarter of the gate's cores, or three quarters while most prove good. Callers' addresses take turns, and all requests for sessions count as one address. Past that capacity a call with a new token gets 503 `overloaded`, and all other calls go on.

A gate that stops cleanly leaves what it has verified in its `data` folder, in about 250 bytes for each token: a hash, the subject, the tenant and the scopes. It verifies them again only if their issuer or the release has changed. [The journal](jwts-after-a-restart.md) has the figures.
