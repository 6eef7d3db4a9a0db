# TL8: finishing the upgrade locks out good tokens

**Fixed.** No release had it.

**Found by** an outside test of the fixes to rules and issuers.

**How it showed.** Three tokens that 0.2.0 allowed got 401 in format 10: one with no `kid` by the fifth key of its set, one with `typ: access+jwt`, and one that was bound to a certificate.

**Cause.** [The fix of CA7](ca7-forgeries-with-no-kid.md) tried only four keys. [That of EV9](ev9-tokens-of-other-kinds.md) refused every `typ` that it did not know, and any `cnf`.

**Fix.** Every key is tried again, but after four the token moves to one short line that all such tokens share. Only kinds that are known not to be for access are refused. An `events` claim counts only if it names an event by a URI, and an `scp` of an odd form gives no scope.
A token that is bound to a certificate [passes with a setting](bound-tokens-pass-unchecked.md), since refusing all of those left such an API no way to work. One that is bound by DPoP is still refused: its honest holder does not send it as a bearer.

**Tests.** `TestATokenWithNoKidMayBeSignedByAnyKey` and `TestOnlyATokenThatSaysSoIsOfAnotherKind` failed before. `TestTokensWithNoKidShareOneShortLine` guards the line.

**Cost.** A flood of forgeries with no `kid` can get 503 for other new tokens in that line.
