# T2: one `limit reopen --from-zero` granted the limit several times

**Fixed.**

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A tenant had spent its 100 a day, and kept calling. The operator ran the command once, and it printed a grant of 100. With a slow first keeper the tenant was then allowed 183 calls.
With `--all`, 8,001 tenants, busy cores and no fault, it was allowed 612.

**The cause.** The request makes three to five commits in a row, so it can take over 3 s. The command then sent it to the next keeper, as it does any write. But this request has no id, and each one is a new grant.

**The fix.** The command first makes a read, to find a keeper that is current. It then sends the request once, and waits for the whole of `--timeout`. If no answer comes it exits with 2,
and warns that to run it again is a new grant. `TestAReopeningFromZeroGrantsOnce` failed before. The TypeScript client already sent this request only once.

A reopening that is not from zero replaces each loss once, so it is still repeated. If it was, the command now says that its figure leaves out what an earlier try granted.

After the fix, the tester's runs with 8,001 tenants and on the harsh network each allowed exactly 100 more. [T21](t21-slow-reopening.md) has the same cause.

A second tester killed, paused or cut the keeper in the middle of ten such commands, and none granted twice. That tester also read that before format 8, `--all --from-zero` opened the limits that are yet to be made, and only then was refused.
It is now refused first. `TestAReopeningFromZeroThatIsTooNewChangesNothing` failed before.

**The cost.** One more read for each 8,000 limits. If the keeper fails in the middle, the operator must look at `tollgate quota` and decide. An id in the log would spare that, but would change the format.
