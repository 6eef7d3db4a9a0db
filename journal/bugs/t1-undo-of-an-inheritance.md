# T1: an undo left a key with another key's permits

**Fixed.** Such an undo is now refused.

**Found by** a tester of the log and the policy, on real processes with no fault. A tester of the operator's tools found it too.

**How it showed.** A rule permitted key A, and key B of the same tenant got 403. An edit put B with `replaces: A`, and B got 200. `Undo` of that edit succeeded with no warning,
but B still got 200 at all five gates, even after A was revoked. That breaks D49. `tollgate key rotate` always makes a new key, so only the API could do this.

**The cause.** A key's former ids have their own row, and no change removes one. The reverse was a plain `putKey`, which keeps them.

**The fix.** `Reverse` refuses an edit that gave new former ids to a key which already existed, and says what to do instead. It compares the key before and after that very edit, so a request that is sent again gets the same answer.
To take the ids away would need a new kind of change in the log. `TestAnEditThatMadeAnOlderKeyInheritIsNotCalledUndone` failed before.

A second tester found that the fix refused the repeat of a saved undo of over 100 changes, if the key inherited later. That is mended, and is a case of the same test. Ten ways to make an older key inherit were all refused.

**The cost.** The rest of such an edit must be reversed by hand. No format changed.
