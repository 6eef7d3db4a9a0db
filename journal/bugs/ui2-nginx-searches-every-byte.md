# UI2: nginx spent 40 ms of CPU on each MB of a body

**Fixed.** No release had it.

**Found by** an outside test of [the fix for UE5](ue5-body-runs-as-a-call-behind-proxies.md).

**How it showed.** With one tenant posting 930 KB twenty times a second, another's median call took 30 ms, against 1.1.

**Cause.** The pattern had a branch with no anchor, so PCRE tried it at every byte.

**Fix.** The one pattern is anchored. An upload then took 5.5 ms, and the other tenant's call 1.2.

**Test.** None times it. The search for `HTTP/` cannot return unseen, since `TestProxiesSayNoCloseWithAnOrdinaryBody` has a body with that in it.

**Cost.** An API that reads only a part of a body is not protected.
