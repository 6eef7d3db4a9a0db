# CL2 and EV6: the Python recipe ignored sessions and version tokens

Fixed. Whoever copied the recipe must copy it again.

**Found by** outside tests of the clients and of everyday use. The app allowed a call whose session had ended, and one whose version the gate lacked.

**Cause.** It passed on only `Authorization`, so it also dropped a key in `key_header`. And it told callers their tenant, key id and scopes.

**Fix.** It passes on every header but a caller's facts and those about its connection or body. We rejected a longer list of names, which would have to repeat the gate's `key_header`.

**Test.** `TestThePythonRecipeShowsTheGateEveryCredentialAndNoForgedFact` runs the app as printed.

**Cost.** WSGI cannot tell `-` from `_`, so names are sent both ways. A call with about 8 KiB of such headers gets 400.
