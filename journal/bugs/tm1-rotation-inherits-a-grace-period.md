# TM1: a second `key rotate` gave a key that ended with the grace period

**Fixed.**

**Found by** an outside test of the fixes to keys and restores.

**How it showed.** A key with no expiry was rotated, and then again, as after a lost answer. The second new key expired a day later. With `--grace now` the second run was rejected.

**Cause.** [EV15's fix](ev15-rotation-drops-the-expiry.md) copied the old key's present expiry, which the first rotation had set.

**Fix.** `GetKey` also gives `ownExpiry`. It walks back through the key's past, over each expiry that an edit set while it replaced the key. The command copies that, and asks for `--expires` if it is not known. No format changes.

**Test.** `TestARotationThatIsRunAgainDoesNotPassOnTheGracePeriod`, in cmd/tollgate, failed before.

**Cost.** `GetKey` reads the past of a key that expires. To rotate such a key takes `--expires` if the trail has dropped the edit that set its expiry, or the keeper is of 0.2.0. An expiry from `key expire` counts as the key's own.
