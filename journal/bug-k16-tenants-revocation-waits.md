# K16: a tenant's large revocation waits behind other edits

**Open.** No revocation should wait 1 s behind edits (D68). No fix has been tried.

**How it shows.** While a gate reports a low lease, an operator makes one large edit of a tenant's rules. Another tenant's token then revokes 400 keys, and that takes 2.8 s.

**Cause.** A tenant's revocation of more than about ten keys queues as one of its edits (`queueEntryFor` in `keeper/admin`). If it costs over half of what is left of its keeper's allowance, it takes a turn in the whole cluster,
after every turn that has been given. Turns are three times as long while any gate reports a low lease.

With one keeper and an unused allowance, revocations of 20 and of 200 keys did not wait. Keepers divide the allowance, so by our reading about 60 keys are enough among five, and about ten once tenants' edits have used it up.
An operator's revocations take no turn, and nor do a tenant's of up to about ten keys.

**Test.** `TestATenantsRevocationOfManyKeysDoesNotWaitBehindAnothersEdit` in `keeper` is expected to fail.
