# U16 and U24e: commands that read and then write

**Fixed, from format 8.** What a command has only read, the log now keeps or checks.

**Found by** the outside readers of bea300c.

`tenant put --plan` read `allowByDefault` and wrote it back, over a lockdown that was saved in between. `tenant put NEW` did the same to a tenant that had just been created, and sent
other changes when it was run again under its `--id`. `key rotate` gave the new key a scope that the old one had just lost.

`putTenant` now has `keepDefault`, so the command sends the same change whatever it reads. `putKey` has `ifSameScopes`, and a rotation that is refused for it reads again.
The other commands that read first are the deletions, which only check a name, `undo`, which the log checks, and `apply`, which [the log checks too](ev16d-apply-overwrites-an-edit.md).

The tests are `race-plan.txtar`, `race-rotate.txtar` and `slips.txtar` in `cmd/tollgate/testdata`.

**Cost.** Two fields in the log. Before `upgrade finish` the commands fall back to what they did, with its race. `tenant put` of a tenant that exists now counts as touching it, for `undo`.

**A second reader** rotated imported keys whose scopes were unsorted and repeated, and undid a `tenant put` that kept the default. Nothing was found.
