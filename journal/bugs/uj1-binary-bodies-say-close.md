# UJ1: the proxies said "close" with protobuf, gzip and ZIP

**Fixed.** No release had it.

**Found by** an outside test of [the fix for UI3](ui3-close-hides-a-broken-answer.md).

**How it showed.** At the gate's proxy, a Node API lost 10 of 10 accepted uploads of protobuf, of gzip, and of JSON with a byte order mark. Behind nginx it lost as many ZIP files. Half of Jetty's answer to most of them looked whole.

**Cause.** The patterns took any byte that is not printable for a space, and the gate's let the method be empty.

**Fix.** A space is a byte that servers split a line at, and a method has a letter.

**Tests.** `TestTextThatIsNoCallDoesNotTellTheAPIToClose` and `TestProxiesSayNoCloseWithAnOrdinaryBody` have such bodies, and failed before.

**Cost.** An API that splits a call's first line at other bytes is not protected. We know of none.
