# O5: a list of mostly real keys was refused

**Fixed.** Past its bound on unknown ids, a token could not revoke a list whose real keys were mostly revoked already, so its new keys went on working.

Only live keys earn room for unknown ids, or a thief could add those without end. So if at least half of the ids are not unknown, the keeper now saves the edit without the unknown ids, and warns of that.
The test is the end of `TestATokenRevokesOnlySoManyUnknownIDsAndEveryKey`.

**Cost.** Such an edit succeeds although it leaves out some of its changes. `key revoke -f` prints that warning, and the numbers of those lines.
