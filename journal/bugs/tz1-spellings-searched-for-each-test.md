# TZ1: one tenant's forbids held up every other tenant

**Fixed, and never released.**

**Found by** an outside test of [TY8's fix](ty8-depth-of-a-spelling.md).

**How it showed.** A tenant wrote 3,800 tests of the depth, and called a path of 8,000 bytes. Each call took about 100 ms, and was not queued as costly. Another tenant's median went from 5 ms to 210.

**Cause.** Each test searched the path for its spellings, though it is reckoned at one step. Tests of a whole path or a prefix did the same.

**Fix.** Where the spellings end is found once for a call.

**Test.** `TestACheapTestTakesNoLongerOnALongPath` failed before, for all three kinds of test.

**Cost.** 48 more bytes of working space for a call.
