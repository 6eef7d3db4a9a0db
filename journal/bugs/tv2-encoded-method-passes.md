# TV2: an encoded `_method` passes a forbid

**Fixed.**

**Found by** an outside test of [the fix for a method in a body](method-in-a-body.md).

**How it shows.** Behind the gate's proxy, Express ran `DELETE` for JSON in UTF-16 or UTF-32. A quoted-printable part passed the Go middleware.

**Cause.** The search decoded only the escapes of forms and of JSON.

**Fix.** [The finder](tv1-mentioned-method-is-refused.md) also reads UTF-16 and UTF-32 in both byte orders, and parts in quoted-printable or base64. A part with an encoded name may be `_method`.
A body in a charset that it cannot read, such as UTF-7, which Express accepts, is decided for every method.

**Tests.** `TestAMethodIsFoundInWideCharsets` and `TestAMethodIsFoundHoweverABodyIsWrittenAndCut`.

**Cost.** A form or JSON with an unknown charset is refused wherever any method is forbidden.
