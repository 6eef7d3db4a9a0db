# K9: a gate's certificate could not be revoked, and a gate could report in another's name

Fixed. [One command](k9-reports.md) repairs what a thief has spent.

**Found by** our own attacks. It was already known when the outside readers of bea300c listed it, and they added that a gate could report in another's name.

**Revocation.** To shut out a stolen key took a new authority, three rounds of all nodes and a restart of each. Now `tollgate certificate revocation` prints a PEM block, which the operator appends to `ca.pem` on every node.
On SIGHUP a node refuses that key in handshakes, in both directions, and closes its open links to it. Other links stay up, even those of another key with the same name.

The block names the public key, because a thief can alter an ECDSA signature and so the certificate's hash. A damaged block is an error, and `init` copies the revocations to new nodes.
We chose the file over an entry in the log. It needs no new setting or format, older releases pass over it, and neither a restore nor a lost majority can undo it. The price is one round of all nodes.

**Reports.** A broker believed any spender's number from any link of its region. Now the link must have the spender's name, or for a hand-over a certificate that covers it (`brokerlink.speaksFor`).
Any other request is answered and changes no mark.

**Tests.** `TestAStolenGateKey` does both on real processes. `internal/wire/link/revocation_test.go` has the details of revocation.

**Cost.** Each link has one more goroutine. A gate with a certificate of its own that is renamed cannot hand over the marks that it left on its disk, so they count as a dead gate's.
Gates that share a certificate can still take each other's names.

**Operators' programs** read no revocations at first, and so gave their tokens to a keeper's thief. The command and the TypeScript admin client now refuse a key that their `ca.pem` revokes (`deployment.txtar`, `revoked.test.ts`).
A browser and `curl` know no such block, so a keeper's stolen key still calls for a new authority.

**A second reader** read the fix for a link that outlives its key's revocation, and for a report in another's name, and found only what the cost above admits.

**A third reader** followed the page's steps by hand, on three keepers and four gates, for a gate's own certificate and for a shared one. Both thieves were `stale` 2 s after the SIGHUP, and stayed out after restarts.
The honest gates, one of which had shared the stolen certificate, allowed all of 204 calls meanwhile.

**The test of what is open.** `TestAStandardClientRefusesAKeepersRevokedKey`, in `internal/wire/link`, is expected to fail. It makes the standard checks with Go's `x509`, and runs no browser.
