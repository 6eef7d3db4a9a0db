# CN9: the console hides what one is about to revoke

**Fixed.**

**Found by** an outside test in a browser.

**How it showed.** In a window of 390 px, the subject's box was 26 px wide. At 1,280 px a long name hid a key's hint, so two keys looked alike.

**Cause.** In console.css a form's row does not wrap, and a name's cell cuts off its end, which has the hint.

**Fix.** The row wraps, and only the name is shortened.

**Test.** `TestOneCanReadWhatOneIsAboutToRevoke`, in internal/keeper/console.
