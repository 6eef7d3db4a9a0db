# What a tenant's token can undo, and what it can learn

**Decision (stands).** A rule records whether a tenant wrote it, and a tenant's token can change only such rules. Operators can
reserve scopes. A key that replaces another gets *former ids*, and rules and limits that name one of those bind it too. A page token
names only a row that its reader may see.

## The problem

With a tenant's token, a review deleted a forbid that the operator had put on that tenant. It shed a per-key limit and a forbid by
rotating the key, and gave itself a scope that a rule for all tenants trusted. It also read 200 of 200 strangers' key ids in 4 s, because `ListKeys`
gave the next row's id as its page token.

## Following a key through a rotation

These options were reasoned about, and only the last was built.

| Option | What goes wrong |
|---|---|
| Rewrite the rules and limits to name the new key | Both keys must be bound during the grace period, and the next `tollgate apply` puts the old id back. |
| Show rules the first key's id, for all of its successors | A forbid that names the id in today's decision log would not match. |
| Give every key all of its predecessors | A key that is rotated daily costs a gate a thousand look-ups for each call after three years. |
| **Give a key those predecessors that a rule or a limit names** | Chosen. Keepers must search the rules during a rotation. |

Former ids live in the key's profile, beside its scopes, so a gate's row for a key is as small as before and a call touches no more memory.
The limit is not rewritten, so it keeps what it has spent with no help from quota. An import or a `putKey` overwrites a key without reading it, and
would have dropped the former ids. So they are also kept in a small table of their own, which both consult.

The search runs as the edit is applied. If the keeper that took the request did it beforehand, a forbid saved in between would be missed.
`BenchmarkRotation`, on a shared machine:

| The tenant's rules | Decoding each rule, and splitting at every quote | Searching the raw row, and skipping near quotes |
|---|---|---|
| 10 ordinary ones | 0.10 ms | 0.09 ms |
| 100,000, of 16 MB | 148 ms | 37 ms |
| 16 MB of quotes | 179 ms | 9 ms |
| 16 MB of ids, written as escapes | not measured | 96 ms |

The edit is charged for the worst of these, so the admin queue paces it. An index of the ids that rules name would make it constant. It was left out
because older states would have to be migrated to it, and one rule can name hundreds of ids.

*A bug on the way:* the search splits the text at quotes, so a piece can end in the backslash of `\"`, and reading that escape ran off its end. It would have
stopped every keeper at the same entry. `FuzzKeysNamed` now holds the search to the compiler.

## Reserved scopes

The first idea was to let a tenant rotate a key that has a reserved scope. But a rotation need not end the old key, so the tenant could make copies
that outlive the operator's expiry or revocation. Now a tenant can only revoke such a key, or make it expire sooner.

Two smaller ways round an operator came up. A tenant could fill its room for rules, so that no forbid could be added; it now gets nine tenths. And it could
write the operator's rule first, so that `tollgate apply` saw no difference and left the rule the tenant's; the author is now part of the difference.

## Leaks

An index of keys by tenant would cure the page token too, and make the list fast. But it doubles the rows of every import and every copy between keepers, and
needs a migration, so it is a decision about speed and was left for that work. The token is now the tenant's own next key or, if the walk
runs out of budget first, one byte of an id. (The [index](key-index.md) has since been built, and that walk is gone.)

The other lists stay within the tenant's own rows. Reading the rest of the API found two more leaks. Tenants could read rules for all tenants that name
strangers. Request ids were also shared, so a tenant could learn which ones had been used, or use up one that an operator's script was about to send.

## The bounds on requests

This adds to [the manual](../../docs/api.md), and is true of 0.2.0.

A revocation never queues behind edits, and no tenant can starve another. Operators' and tenants' revocations and edits each have their own part of the log's capacity, in which callers get equal shares.
Small writes go at once. Large edits, imports, and tenants' revocations of over about ten keys take turns across the cluster.
An operator's large edit waits about 2 s at most for tenants' edits, or 4 s if the standbys are flooded too. An operator's lists never wait for a tenant's.

| One `Apply` may hold | Which is about |
|---|---|
| 20,000 changes and 3 MiB | |
| 1,000 changes that read the disk | `expireKey`, rotations, and a tenant token's changes of keys |
| Half a second of a node's work | 11,000 ordinary rules, or far fewer [heavy ones](../../docs/rules.md#weight); 16,000 limits; 600 tenants that join or leave a plan of 32 limits; the rules of 150 tenants with 1,500 each, or of 18 of the largest; tenants with 150 MB of their own limits in all |

Gates keep every revoked id for ever, so each token may revoke 250,000 ids that name no key, which take 9 MB at a gate. Past that it gets 400, unless at least half of a request's ids are real keys, revoked or not.
If it sends several such requests at once, all but the first may get `unavailable`. `Status` has the total, as `unknownRevocations`, which is an estimate for large requests.

Revoking an id again changes nothing, and in a request of over 128 the audit trail may leave it out. A keeper takes 100,000 such repeats from a token, and then 1,000 a second, by delaying its requests of over 2 KiB.

A tenant's tokens share these allowances. Invalid edits count, and so may an `Enforce`. Faster writes wait, and then get `unavailable`.

| | At once | Each second, at each keeper |
|---|---|---|
| Rules, by size | 150 KiB | About 60 KiB |
| Rules, by [weight](../../docs/rules.md#weight) | 5 million | 2 million |
| Keys | 1,000 | 500 |
| Requests | | 32, and 250 small revocations besides |
| A keeper's time, apart from small revocations | | 64 ms |

- They may add 100,000 keys in all, and 1 MiB of distinct sets of scopes. Past that, a new key or set gets 400. Creating a token for the tenant resets the count, and what an admin adds is not counted.
- A tenant with 100,000 rules can edit them about twice a second. One that has deleted half a million needs an operator to rotate its keys, until the keepers' disks are compacted.

An ordinary client meets none of these.

| Bound | Value |
|---|---|
| A request, uncompressed | 16 MiB for an admin, 2 MiB for `ROLE_REVOKE` and `ROLE_ON_CALL`, and otherwise 1 MiB |
| A request of any role but admin | 100,000 values, which must arrive within 10 s. A keeper reads four of a caller's requests of over 2 KiB at a time, and works on 32 other than `Apply`. |
| One caller's requests in progress | 1,024 edits, 1,024 others, and 256 not yet read. More get `unavailable`. |
| One caller's unread answers | 1,024, and then the connection with the oldest is closed. All callers without a valid token count as one. |
| Connections of all but admins | 2,048 a keeper. Then the caller with the most loses its idlest. |

A flood slows whatever shares its connection. **Do not let a proxy carry operators' and tenants' requests on one HTTP/2 connection.**

## Rotations, and the proof of a new key

This adds to [the manual](../../docs/api.md).

- `GetKey` lists the inherited ids in `inheritsFrom`. A key can inherit 16, and keeps them if it is put or imported again.
- If nothing named the old key when it was rotated, a later rule or limit on it applies to the old key alone.
- If an operator moves the old key to another tenant, the keys that replaced it no longer stand for it.

A tenant that learns any other key's id before the key is put can spoil it, by putting and revoking that id. Whoever then puts the key is warned, and must make another.
To prevent that, make the token with `provesKeys` (`--prove-keys`). It must then send each new key's whole SHA-256 as `sha256`, as `tollgate key create` does. If it lied, an operator's `putKey` for another tenant with the true `sha256` voids the revocation. If it did not lie, gates go on refusing the key, whatever the operator sends. An id does not tell which it was, so such a key shows as `maybeRevoked`. To settle that, send `sha256` with `GetKey` or `Explain`, or give `key show` or `explain` the key itself.
The key's old sessions stay ended. No keeper can check that hash, so a key that goes back to the tenant which revoked it is revoked again.

## The usual bounds on requests

This adds to [the manual](../../docs/api.md).

### The size of one request

**Send a large load in parts of a few thousand changes,** as `tollgate apply` does. [Rules](../../docs/rules.md#valid-changes) has the bounds on what one tenant may hold.

One `Apply` may hold 20,000 changes and 3 MiB. At most 1,000 of those may be expiries, rotations, or a tenant token's changes of keys, since each reads the disk.
It may also take only half a second of a node's work, which is about 11,000 ordinary rules or 16,000 limits.

### Revoking unknown ids

Gates keep every revoked id for ever, so each token may revoke 250,000 ids that name no key. Past that it gets 400, though a request of which half are real keys is taken up to 500,000.
`Status` has the total, as `unknownRevocations`. Revoking an id again changes nothing.

### How much a tenant's tokens may write

At each keeper, a tenant's tokens may together send 32 requests a second, and 250 small revocations besides. They may write 500 keys and about 60 KiB of rules a second, or about twice that at once.
Faster writes wait, and then get `unavailable`.

They may add 100,000 keys in all, and 1 MiB of distinct sets of scopes. Past that, a new key or set gets 400. Creating a token for the tenant resets the count, and what an admin adds is not counted.

### Bounds on requests and connections

A request may be 16 MiB for an admin, 2 MiB for `ROLE_REVOKE` and `ROLE_ON_CALL`, and otherwise 1 MiB, uncompressed. One caller may have 1,024 edits in progress, and as many other requests.
A keeper holds 2,048 connections, apart from admins'.

A flood slows whatever shares its connection. **Do not let a proxy carry operators' and tenants' requests on one HTTP/2 connection.**

## Rules that a tenant can get round

This adds to [the manual](../../docs/api.md).

| You wrote | The tenant can | So instead |
|---|---|---|
| A limit or a forbid that names a key | Create another key | Apply it to the whole tenant |
| A forbid on keys with some scope, or an expiry | Create a key without it, or move the expiry | Forbid `unless` the key has a reserved scope; revoke |
| No permit, with `allowByDefault` off | Write a permit | Write a forbid, which beats every permit |
| A rule that exempts one key | Rotate it into several, which outlive its revocation | Exempt a reserved scope |

## What a tenant's token can learn

This adds to [the manual](../../docs/api.md).

Lists, page tokens and errors name no other tenant or its keys, and another tenant's key gets the same error as one that does not exist.
It can read the rules for all tenants, except the text of those that name a key or a tenant. Their ids are always shown, so keep names out of ids.
Three things do show: `putKey` is refused for an id that is taken, versions tell how busy the cluster is, and its usage says when that may be short, as in the hour of a gate's crash.
