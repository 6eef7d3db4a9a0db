# TV3: the Go middleware leaves uploads on disk

**Open.**

**Found by** an outside test of [the fix for a method in a body](method-in-a-body.md).

**How it shows.** With a `describe` that calls `FormValue`, four uploads of 34 MB left four temporary files, though two had no valid key. 0.2.0 left none.

**Cause.** By reading, `describe` gets a copy of the request, and net/http removes only the original's files.

**Suggested fix, untried.** Remove the copy's files too. There is no test yet.
