# K14: a tenant can spoil a key that is yet to be put

**Open, and no fix can keep the promises.** A tenant that learns a key's id before the key is put can put that id itself and revoke it. The key then never works for its owner.
`TestATenantCannotSpoilAKeyThatIsYetToBePut` shows it, and is expected to fail.

Take two histories. In one, tenant A owns a key, puts it, and revokes it because it was stolen. An operator then imports it for B, by mistake or in a merger. In the other, A has only learnt the id of B's key, and sends the same two changes.
A key never reaches a keeper, and a hash cannot be checked without it, so the log holds the same entries in both. In the first the key must stay dead, since no `putKey` or import lifts a revocation. So it stays dead in the second.

Each way out gives up a promise: that revocation is for ever, that a keeper never sees a key, or that a tenant's token can put its own keys by their ids.

**What was mended** is the silence. An edit that put such a key was warned of, and an import was not. A keeper now says how many keys of each batch are revoked, and `key import` warns with the place of the first.
The test is `cmd/tollgate/testdata/import-revoked.txtar`. It costs two fields in the answer, a sort of each batch, and at most one seek for each of its keys. We did not measure that.
