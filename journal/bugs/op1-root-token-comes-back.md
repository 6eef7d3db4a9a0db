# OP1: a keeper that was added later took a stolen root token

**Found by** an outside test of the runbook. It replaced the root token, and later added a keeper with the original `init` command. The old token made an admin token there.

**Cause.** `init` hashed the old file `token` into the new config, and a keeper went by its own config alone.

**Fix.** `init` writes no new keeper if a config beside it has another token than that file. That was not enough: configs are usually edited on the keepers' machines, and the folder then shows nothing.
So each keeper tells the log a fingerprint of its root token. A token is refused everywhere once more keepers have replaced it than there are members who have kept it all along (`store/roottokens.go`).
If one replacement were enough, a typing error in one config would lock everybody out. A new keeper checks again after each proof, and sends no write for the root token before its first.

**Tests.** `root-token.txtar` and `TestWhenARootTokenCountsAsReplaced`.

**Cost.** One entry in the log for each keeper and token, and a few small reads for each request with the root token.

**What is left.** The log knows only of tokens that keepers have had in format 10. A keeper that has not caught up still takes its config's token for `Status`, `WhoAmI` and `Vouch`.
