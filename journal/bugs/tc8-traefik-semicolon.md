# TC8: behind Traefik, a semicolon in a query began a new parameter

Fixed.

**Found by** an outside test of the clients. `memo=rent;amount=9000` reached the API with `&`.

**Cause.** Traefik does that by default.

**Fix.** The config sets `encodeQuerySemicolons`.

**Test.** `TestProxiesMakeNoParameterOfASemicolon`.

**Cost.** The API gets `%3B`, which means the same but would not match a signature of the raw query.
