# CN1: the console revoked the key that had been in the box before

**Found by** an outside test in a browser. It looked up key A, pasted key B over it, and pressed "Revoke for good". A was revoked, and B still worked under "No gate can allow this key now". The form for JWTs did the same.

**Cause.** The button kept the changes of the last look-up, and neither it nor the result named the key.

**Fix.** Any edit of the form clears its offer or result, and a look-up that ends after an edit is dropped. The offer and the result name the key, or the subject and its issuer.

**Test.** `TestThePageRevokesWhatItShowsAndClaimsNoMore`, in Chromium. It hung once while it clicked with the mouse, probably because the page was still moving, so it now uses the keyboard. The fix costs nothing.
