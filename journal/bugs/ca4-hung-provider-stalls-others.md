# CA4: a provider that hangs stalls another's keys

Open.

**Found by** an outside test of callers.

**How it shows.** While a provider of 990 issuers hung, a healthy provider's withdrawn key was still allowed, and its new key refused, after 150 s. Otherwise that takes under 30 s.

**Cause.** `Follower.Run`, in keeper/jwks/follow.go, has one queue with 64 places, and a hung fetch holds one for 10 s.

**Suggested fix, untried.** Let failing issuers, or one host, have only some of the places. Report an issuer that is overdue.

**Test.** `TestAProviderThatHangsDelaysNoOthersKeys`, expected to fail.
