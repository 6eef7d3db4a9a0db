# UE4: `_method` passes the Go middleware in a form that was read further out

**Fixed.**

**Found by** an outside test of the middlewares, on real processes.

**How it showed.** A CSRF check outside the middleware called `PostFormValue`. Under a rule that forbids `DELETE`, a `POST` with `_method=DELETE` then ran as one, with 200. Without that check it got 403.

**Cause.** `watchForm` looked only in the body, which was spent. The API found the field in `r.PostForm`.

**Fix.** The middleware reads `r.PostForm` too, with the reader that it uses for a body. net/http puts a multipart form's fields there as well.

**Test.** `TestAMethodInAFormThatWasReadFurtherOutIsDecided` failed before.

**Cost.** A form that was parsed further out is encoded once more. A handler that keeps the fields somewhere of its own still hides them.
