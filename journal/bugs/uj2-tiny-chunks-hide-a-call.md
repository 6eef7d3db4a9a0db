# UJ2: behind nginx, a body in tiny chunks ran as a call

**Fixed.** It is a case of [UE5](ue5-body-runs-as-a-call-behind-proxies.md) that the fix for UI1 had opened again.

**Found by** an outside test of that fix.

**How it showed.** With 200 KB in chunks of one byte, the hidden call ran in 10 tries of 10.

**Cause.** The chunks' framing filled nginx's buffer, so the body went to a file, which the config cannot search. nginx then passed it on with a length.

**Fix.** A chunked body that is in a file is sent with "close".

**Test.** `TestProxiesLetNoBodyRunAsACall` has the case, and failed before.

**Cost.** So is an honest one [whose framing fills the buffer](uk1-close-with-lines-and-messagepack.md). If you allow bodies of over 1 MB and do not raise `client_body_buffer_size`, every such chunked one says "close".
