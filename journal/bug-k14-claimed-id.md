# K14: a tenant can spoil a key that is yet to be put

**Open.** A tenant that learns a key's id before the key is put can put that id itself and revoke it. The key then never works for its owner.
An edit that puts such a key gets a warning, and an import gets none. `TestATenantCannotSpoilAKeyThatIsYetToBePut` shows it, and is expected to fail.

No fix was built. These were considered.

- **Let a tenant's revocation bind only its own key,** and lift it when an operator gives the id to another tenant. That breaks the promise that no `putKey` or import lifts a revocation,
  and would revive a stolen key that an operator moves between tenants. Gates would need a new kind of update, too.
- **Make a tenant show that it has the key.** A key never reaches a keeper, and its id is all that a keeper could check.
- **Warn in an import.** That needs a look-up of each key, or a merge of each batch with the revocations, and leaves the key as dead.
