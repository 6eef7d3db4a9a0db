# TC3: `key import --allow-moves` brought a rotated key back with no warning

**Found by** outside tests of the operator's tools (as OP6 a) and of the clients. A key that had been rotated out went from 401 to 200, and the command said nothing.

**Cause.** One field of the request turned off both the refusal of moves and the count of changed keys.

**Fix.** The command always compares, and `allow_moves` only lets moves pass. A moved key counts too, if its scopes or its expiry change.

**Test.** `import-revives.txtar`.

**Cost.** Such an import now makes the read for each key that every other import makes.
