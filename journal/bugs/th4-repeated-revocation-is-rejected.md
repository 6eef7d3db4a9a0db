# TH4: a repeated `key revoke --id` was called rejected

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** An unknown id was revoked, and its key was then imported. The same command said that its id had been used for other changes.

**Cause.** The edit held every reading of the digits, and those depend on which keys exist.

**Fix.** The other readings are a second edit, whose id comes from its content.

**Test.** `revoke-decoy.txtar`.

**Cost.** Such a revocation takes two trips to the log. A repeat is still rejected if the digits themselves have since been imported as a key. The key stays revoked.
