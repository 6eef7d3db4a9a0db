# TV3: the Go middleware leaves uploads on disk

**Fixed.**

**Found by** an outside test of [the fix for a method in a body](method-in-a-body.md).

**How it shows.** With a `describe` that calls `FormValue`, four uploads of 34 MB left four temporary files, though two had no valid key. 0.2.0 left none.

**Cause.** `describe` gets a copy of the request, and net/http removes only the original's files.

A handler that parsed an upload left its files in the same way, as it had in 0.2.0.

**Fix.** The middleware makes one copy, for `describe` and the handler, and removes its files when the handler returns. A form that an outer handler parsed is left to that handler.

**Test.** `TestAnUploadLeavesNoFile`.
