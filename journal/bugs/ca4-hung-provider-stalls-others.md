# CA4: a provider that hangs stalls another's keys

**Fixed,** in every format.

**Found by** an outside test of callers.

**How it showed.** While a provider of 990 issuers hung, a healthy provider's withdrawn key was still allowed, and its new key refused, after 150 s. Otherwise that takes under 30 s.

**Cause, as the code then stood.** `Follower.Run`, in keeper/jwks/follow.go, has one queue with 64 places, and a hung fetch holds one for 10 s.

**Fix.** A fetch gives up its place after 250 ms, and goes on without it. Places for each host would not help two providers behind one host.

**Test.** `TestAProviderThatHangsDelaysNoOthersKeys`.

**Cost.** A keeper can have a connection open for each issuer, which is 1,000 at most.
