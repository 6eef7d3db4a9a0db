# A prefix for keys

**An operator's prefix, such as `sk_live_`, goes before the usual generated key, outside its checksum, and is kept in the key's hint.** This stands.

## The problem

People tell a test key from a live one by how it begins. Every generated key began with `tg_`, so the only way to have another prefix was to make keys elsewhere and import them, and a rotation then lost it.

## The options

None of these has a figure. They were weighed by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| The key's form | `sk_live_tg_…`. Scanners, and the keeper's guard against a key that is pasted into a name, look for `tg_` and check the sum, so they find such keys with no change. | The prefix in place of `tg_`. It looks better, but the guard would have to checksum every long word of every edit. |
| Where it is kept | In the hint, as `sk_live_a1b2`. No stored field is added, lists show it, and a rotation reads it. That bounds it to 12 bytes. | A field of the tenant. No key could then get the wrong prefix, but the command and both clients would need a read, a round trip between regions, before each key. |

So nothing stops an operator from giving a live tenant a key that says `sk_test_`. The recipe says that an API must go by the tenant.

## The form of keys and tokens

This adds to [the manual](../../docs/rules.md).

Both end in a checksum: the CRC-32 (IEEE) of all the text before it, as 8 hex digits.

- A generated key is `tg_`, a hash of its tenant as 8 hex digits, `_`, 26 random letters and digits, and the checksum.
  A prefix of your own, such as `sk_live_`, may come before all that, and is not under the checksum. Gates do not require this form, so imported keys work too.
- A session's token is `tgs_`, a 16-byte secret in hex, the version that saved the session as 16 hex digits, and the
  checksum. The session's id is the first 16 bytes of the SHA-256 of the secret's 16 bytes. Clients should treat the token as opaque.
