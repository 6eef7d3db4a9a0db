# EV15: `key rotate` drops a key's expiry

**Open.**

**Found by** an outside test of everyday use.

**How it shows.** A key for seven days was rotated into one that never expires, and the output did not say so.

**Cause.** `--expires` defaults to never.

**Suggested fix, untried.** Keep the old key's expiry or lifetime.

**Test.** `TestRotatingAKeyThatExpiresGivesOneThatExpires`, in cmd/tollgate, is expected to fail.
