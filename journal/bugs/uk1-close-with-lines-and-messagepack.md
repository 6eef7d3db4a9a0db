# UK1: "close" was said with chunked lines near 1 MB, and with MessagePack

**Fixed.** No release had it.

**Found by** an outside test of the fixes for [UJ1](uj1-binary-bodies-say-close.md) and [UJ2](uj2-tiny-chunks-hide-a-call.md).

**How it showed.** A Node API lost 10 of 10 accepted uploads: 930 KB of JSON lines, one to a chunk, behind nginx, and MessagePack at the gate's proxy.

**Cause.** The chunks' framing pushed the body past nginx's buffer of 1 MB. The gate's patterns took every byte that is not UTF-8 for a space.

**Fix.** The buffer has 2 MB, and the gate reads a body's start as Latin-1. The same script then lost none of those.

**Tests.** `TestNginxSaysNoCloseWithALongBodyInLines` and `TestTextThatIsNoCallDoesNotTellTheAPIToClose` failed before.

**Cost and what is left.** nginx may hold 2 MB for an upload. A binary body that happens to begin with a word and a space still meets [UI3](ui3-close-hides-a-broken-answer.md), as one protobuf message that was chosen for it did.
