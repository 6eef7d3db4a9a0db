# UB5: a no-break space hid a multipart `_method`

**Fixed, and never released.**

**Found by** an outside test of [TV1's fix](tv1-mentioned-method-is-refused.md).

**How it showed.** With such a space beside `name=`, Go's `FormValue` gave `DELETE` past a forbid.

**Cause.** Go's parser skips every Unicode space there, and the search only ASCII's.

**Fix.** Each space in a part's head is made the usual one first.

**Test.** A row of `TestAMethodIsFoundHoweverABodyIsWrittenAndCut` failed before.

**Cost.** One more pass over each part's head.
