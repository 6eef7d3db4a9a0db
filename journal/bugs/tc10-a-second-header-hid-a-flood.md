# TC10: with `key_header`, a second header made one tenant's flood shed others

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Over SPOE, every call had its key in `X-Api-Key`, and the same `Authorization: Edge shared` after it. One tenant flooded a gate, and another, with 2% of the calls, had only 53 to 94% allowed in seven of eight spells.

**Cause.** To choose whom to shed, Envoy's and HAProxy's listeners each took the last header that could hold a key, even if it held none. So all tenants were one. By reading, a flood could also hide by varying that header's spelling.

**Fix.** Both now find the key itself, as a decision would (`request.KeyFinder`). The other listeners already went by the key.

**Test.** `TestAKeyIsFoundForSheddingAsItIsForDeciding`.

**Cost.** Under overload, a key that comes as Basic is decoded before its call is shed.
