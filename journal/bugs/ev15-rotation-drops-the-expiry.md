# EV15: `key rotate` drops a key's expiry

**Fixed.**

**Found by** an outside test of everyday use.

**How it shows.** A key for seven days was rotated into one that never expires, and the output did not say so.

**Cause.** `--expires` defaults to never.

**Fix.** The new key expires when the old one would have, and the output says so. To rotate a key that has expired takes `--expires`. We did not keep the lifetime, since each rotation would then prolong a trial.

**Test.** `TestRotatingAKeyThatExpiresGivesOneThatExpires`, in cmd/tollgate, failed before.

**Cost.** A script that rotates keys in order to renew them must give `--expires`.
