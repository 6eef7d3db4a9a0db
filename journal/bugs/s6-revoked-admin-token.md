# S6: a revoked admin token kept what it had open

Fixed. A keeper closes a named token's connections within 2 s of its end.

**Found by** the outside readers of bea300c.

**How it showed.** 46 s after the revocation, a thief still read a backup, kept root from taking one, and took a keeper to 2.5 GiB with refused requests.

**Cause.** `Backup` checked its token once and had no deadline, and a connection that had shown an admin's token was free of every bound for good.

**Fix.** A connection relies on the token of its latest request, and on that of each request that is still running (`keeper/admin/ended.go`). Four times a second the keeper looks those tokens up.
One second after it finds that one has ended, it closes those connections. That second lets requests be told why they fail.
A connection that shows a bad token, or none, is a stranger's again. A backup checks a named token before each megabyte, since a keeper that is cut off hears of no revocation, and gives its caller a minute to take each.

**Tests.** `TestARevokedTokenLosesItsConnections` and `TestAnAdminsConnectionThatShowsABadTokenIsAStrangersAgain`. `TestABackupByANamedTokenEndsWhenItsKeeperIsCutOff` fails without the check. `TestABackupsClientHasAMinuteForEachPart` fails without the deadline.

**Cost.** A connection that several tokens share is closed if the one that ended was its latest. A backup by a named token fails if the token expires, or its keeper is cut off, meanwhile.
The same holds for an ID token that expires, so a long backup needs a token that outlasts it.

**A second reader** found that an ID token from OIDC kept its connections, and so its backups, after it had expired. They are now closed too: see the end of `TestAnIDTokenGetsTheRoleOfItsGroup`.
