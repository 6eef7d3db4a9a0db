# TV2: an encoded `_method` passes a forbid

**Open.**

**Found by** an outside test of [the fix for a method in a body](method-in-a-body.md).

**How it shows.** Behind the gate's proxy, Express ran `DELETE` for JSON in UTF-16 or UTF-32. A quoted-printable part passed the Go middleware.

**Cause.** The search decodes only the escapes of forms and of JSON.

**Fix and test.** None yet.
