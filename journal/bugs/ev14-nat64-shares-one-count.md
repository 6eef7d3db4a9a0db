# EV14: callers behind NAT64 share one count

Open.

**Found by** an outside test of everyday use.

**How it shows.** At an IPv6-only site whose translator uses `64:ff9b::/96`, 80 of 100 IPv4 callers got 429 at their first call.

**Cause.** `subjectOfAddress`, in policy/subject.go, counts by the /64. A forbid on an IPv4 range misses such an address too.

**Suggested fix, not built.** Take such an address for its IPv4 one, as `mayDial` does. The tester's case passed with a rough patch.

**Test.** `TestCallersBehindATranslatorAreCountedApart`, expected to fail.
