# K14: a tenant can spoil a key that is yet to be put

**[Fixed for tokens that must prove their keys](#tokens-that-prove-their-keys), and open for the rest.** A tenant that learns a key's id before the key is put can put that id itself and revoke it. The key then never works for its owner.
`TestATenantCannotSpoilAKeyThatIsYetToBePut` shows it with an ordinary token, and is expected to fail.

**Found by** a second reading of the code. It was already known when the outside readers of bea300c listed it.

Take two histories. In one, tenant A owns a key, puts it, and revokes it because it was stolen. An operator then imports it for B, by mistake or in a merger. In the other, A has only learnt the id of B's key, and sends the same two changes.
A key never reaches a keeper, and a hash cannot be checked without it, so the log holds the same entries in both. In the first the key must stay dead, since no `putKey` or import lifts a revocation. So it stays dead in the second.

Each way out gives up a promise: that revocation is for ever, that a keeper never sees a key, or that a tenant's token can put its own keys by their ids.

**A second reader looked for a way round this,** and found none.

- **Let a tenant's revocation bind only its own key.** The first history then allows a stolen key again, which breaks D13. That promise does not ask whose key it is.
- **Ask for proof that the tenant has the key.** The other half of its SHA-256 would do, and a gate could check that later, so the argument above is too quick to say that a hash cannot be checked.
  But a `putKey` with only an id must go on working, so a thief leaves the proof out, and is then just like every client that exists today.
- **Go by whether the key was ever used.** A key can be stolen and revoked before its first call, and a crash can lose a last use.
- **Refuse the operator's later `putKey`.** The key is just as dead, and the contract says that this succeeds.

A claim gains nothing else that lasts. The operator's `putKey` replaces the key's tenant, scopes and expiry, and a key that was rotated from the claimed one stands for it only while both are the same tenant's.
To be safe from it, put a key before its id is shown to anybody.

**What was mended** is the silence. An edit that put such a key was warned of, and an import was not. A keeper now says how many keys of each batch are revoked, and `key import` warns with the place of the first.
The test is `cmd/tollgate/testdata/import-revoked.txtar`. It costs two fields in the answer, a sort of each batch, and at most one seek for each of its keys. We did not measure that.

**A third reader** agrees. The two histories give the log the same entries, and D13 and the frozen `putKey` fix the answer in one of them.

**A fourth reader** tried the claim with no revocation, where the owner's own token is then refused. The two histories are again the same to the log, and a tenant's token must not take another's key. The argument holds.

## Tokens that prove their keys

A thief can leave a proof out only if its token may. A token with `provesKeys` must send the whole SHA-256 of each new key, and the store keeps that claim beside a revocation that rests on it (`store/claims.go`).
If an operator then puts the id for another tenant with the true hash, and that differs, the claimant never had the key, and the revocation is void. Any other revocation, and any by an operator, is final.

We first meant gates to compare the claim with each key that is presented, which needs no hash from the operator. But no keeper could then say whether such a key works: `GetKey` would call a working key revoked.
So the keeper decides, and the price is that the operator must send the hash. An import does not, and warns as before.

It is off by default, since a `putKey` with only an id must go on working. `tollgate key create` and `key rotate` send the hash if the token needs it. The Go and TypeScript helpers do not yet.
`TestOnlyARevocationThatRestsOnAFalseClaimIsVoid` has ten histories, and `prove-keys.txtar` runs one through a gate.
