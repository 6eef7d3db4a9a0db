# EV14: callers behind NAT64 share one count

**Fixed,** from format 10.

**Found by** an outside test of everyday use.

**How it showed.** At an IPv6-only site whose translator uses `64:ff9b::/96`, 80 of 100 IPv4 callers got 429 at their first call.

**Cause, as the code then stood.** `subjectOfAddress`, in policy/subject.go, counts by the /64. A forbid on an IPv4 range misses such an address too.

**Fix.** Rules and limits see such an address as its IPv4 one. A rule that was written for a range within the translator's prefix goes on matching. A translator with a prefix of its own cannot be recognised.

**Tests.** `TestCallersBehindATranslatorAreCountedApart` and `TestAForbidOnAnAddressHoldsBehindATranslator`.

**Cost.** `isIpv6()` is now false of such a caller.
