# UI1: an upload that a Node API had accepted was lost

**Fixed.** No release had it.

**Found by** an outside test of [the fix for UE5](ue5-body-runs-as-a-call-behind-proxies.md).

**How it showed.** A Node API answered 202 at once, and went on reading. It lost 20 of 20 uploads of 300 KB behind Caddy, and as many texts behind nginx.

**Cause.** The configs said `Connection: close` with any body that began with a word, and Caddy with any long one. Node then closes as its answer ends.

**Fix.** They say it only with a body that begins with a method and a path. The same script then lost no more than before UE5's fix.

**Test.** `TestProxiesSayNoCloseWithAnOrdinaryBody` has texts, long bodies and images, and failed before.

**Cost.** UE5 is open again for a long body behind Caddy.
