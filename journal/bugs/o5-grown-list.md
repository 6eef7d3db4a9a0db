# O5: a list of mostly real keys was refused

**Fixed,** up to 500,000 unknown ids. Past its bound on unknown ids, a token could not revoke a list whose real keys were mostly revoked already, so its new keys went on working.

**Found by** the outside readers of bea300c.

Only live keys made room for unknown ids. Now a key that is revoked already does too, and the list is saved whole. A thief could send the same revoked keys for ever,
so they make room only until the token has revoked 500,000 unknown ids. An id that is revoked and never named a key makes none.
The keeper counts such keys as known in the edit, so the log does as it did, in any format.

The tests are the end of `TestAlone_ATokenRevokesOnlySoManyUnknownIDsAndEveryKey`, and `TestRevokedKeysMakeRoomOnlyUpToTwiceTheBound`.

**A second reader broke the first fix,** which saved such an edit without its unknown ids, and warned. A client got 200 for a revocation that was not saved, and the key worked once it was put.
Two ids were enough, if one was revoked already. That is worse than a refusal, so it was undone.

**Cost.** One token can make every gate keep 18 MB of unknown ids, where it was 9. Past 500,000, a grown list is refused whole, as before, with the position of an unknown id.
No keeper can save every such list whole and also bound what a thief adds.

**What is open** is that refusal. `TestAGrownListIsTakenHoweverManyUnknownIDsItsTokenHasRevoked` shows it, and is expected to fail.

**No fix can end that and keep gates' memory bounded (D69).** Suppose that every list of which half are real keys is saved whole. A thief with a token that can revoke sends 10,000 revoked keys and 10,000 random ids, again and again.
Each request is just like an honest list that has grown. Each id must stay revoked for ever (D13), and a gate decides from memory, so every gate grows without bound. To save a part of the list is the first fix, which was worse.
So there must be a last list, and only its place can move. A count of the live keys that each token has revoked would move it further out, and was not built, since another token already has a count of its own.

**A third reader** found the test's new last case stricter about what is saved, but it no longer watched how many unknown ids the token adds, so it now checks that count too, and is as strict as before.

**Another reader** found the restored check in `TestAlone_ATokenRevokesOnlySoManyUnknownIDsAndEveryKey` as strict as the one that it replaces: it asks for exactly 99 more unknown ids, and that a refused id is not revoked.

**A reader of the argument** found a gap in it, and agrees with its end. Gates need not hold an id that names no key, since they refuse such a key anyway, though with another reason. But keepers would then have to keep each id
for ever, so their disks and every backup would grow without bound instead.

**A last reader** checked that the thief's requests can be just like an honest token's from its very first, so that no count of a token's past tells them apart. The argument holds.
