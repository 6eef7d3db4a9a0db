# Smaller things

**Open, or last seen at e73d2632.** None has a remedy that a user needs, so [the known issues](../../docs/known-issues.md) leave them out.

- A revocation [just behind an edit of a large plan](k10-cold-start.md) arrived 1.4 s later than usual, though still within 2 s.
- Revocations took [up to 9 s to be saved](../audits/log-batching-attack.md) in simulation, when very many were sent one by one while links were cut.
- With 10% of packets lost everywhere, at full load, a quarter of new sessions failed. [Sessions also fail](../decisions/session-window.md) on keepers with a tenth of a core.
- An import reads an `expires` of ten digits as a Unix time. Clocks that all gain under 1% are followed for ever.
- A forged session from a skipped range of versions gets `version_lost`.
- `replay` names a key, and exits with 3, if somebody took a scope from it after the restore.
- Given only an id, `key show` [cannot tell](ca11-false-proof-lifts-a-revocation.md) whether a voided revocation stands, and says so.
- Without `-race`, `TestAlone_TheGRPCPortHoldsOnlySoManyBytes` missed its bar of 400 MiB in 6 of 27 runs, by up to 36 MiB. That counts the test's own client.

## Changes and bills that wait

This adds to [the manual](../../docs/known-issues.md), and is kept current. These do have remedies.

| Bug | What to do |
|---|---|
| In simulation, a revocation can wait a minute [on a narrow uplink](l13-narrow-uplink.md), or 10 s [on bad links](two-lame-leaders.md). | Send it to another keeper. |
| A large revocation [waits seconds](k16-tenants-revocation-waits.md) while several tenants flood the keepers. | Revoke ten keys at a time, or as an operator. |
| A list of revocations [is refused](o5-grown-list.md) once its token has revoked 500,000 unknown ids. | Use another token. |
| A flood of handshakes [keeps a distant client out](k1-k5-strangers-connections.md). | Firewall it, or use our clients with `ca.pem`. |
| An edit that names a future key's id [is rejected](te6-decoy-deflects-a-limit.md), if its tenant has made a key of that id. | Put the key first, or revoke the decoy. |
| Bills [wait for gates](format-8-gates-awaited.md) that were running when a cluster of 0.1.0 was migrated with `--forfeit`. | Stop gates before keepers, and do not force it. |

## Bugs that other pages describe

This adds to [the manual](../../docs/known-issues.md).

These are open, and the page of the manual that each concerns says so.

| Bug | What to do |
|---|---|
| In a migration, a late or absent region holds up limits for 30 s and costs buckets their savings, a crashed gate shuts out its region's subjects, and `--forfeit` closes windows. | Follow [the steps](../../docs/upgrades.md#from-010-020-or-030). |
| After three voters were down, the cluster [waits for all five](../decisions/restart.md). | Start them, or [vouch](../../docs/runbook.md#a-total-power-cut). |
| A `vouch` with most disks lost [closes every window](c14-vouch-closes-windows.md), even if no change was lost. | `tollgate limit reopen --all` |
| nginx passes on [unknown `Tollgate-*` headers](unknown-headers.md). | Trust only [those that it sets](../../docs/proxies.md#what-each-side-sees). |
| Turning on autoscaling through `helm template` [leaves one gate](chart-dropped-values.md). | Have the tool leave `replicas` alone. |
| Middlewares of 0.1.0 [send a bad credential as none](cl11-old-clients-and-anonymity.md). | Upgrade them before you make a tenant anonymous. |
| The gate's proxy gives [400 to a caller's `Tollgate-Cost`](ev2-facts-dropped-in-silence.md), on a limit with `costFromCall`. | Use a proxy that drops the header. |
| A rule [sees the balancer's private address](ev16c-balancer-makes-callers-private.md), if the proxy was not told of that balancer. | [Tell it](../../docs/proxies.md#what-a-client-cannot-do), or set `trusted_proxies`. |
| An API that takes an unread body for the next call [can run that undecided](px14-anothers-answer.md), or have a long answer cut short. | Have it [read each body](../../docs/proxies.md#calls-that-stay-open), or close after it. |
| A tenant's token [gets round a rule on one key](tenant-gets-round-a-keys-rule.md) by making another, and [can spoil another's new key](k14-claimed-id.md) if it learns the id. | Write such rules for the whole tenant, and [use `--prove-keys`](../../docs/api.md#what-a-tenants-token-cannot-undo). |
| A withdrawn signing key [stays trusted for a day](last-key-cannot-be-withdrawn.md) if no keeper reaches its provider. | [Put the issuer with `--jwks`](../../docs/callers.md#following-a-providers-keys). |
| A subject's revocation misses tokens, or refuses later ones, if [the provider's clock is wrong](ev11-revocation-trusts-iat.md). | [Revoke again](../../docs/callers.md#revoking), or by `jti`. |
| A [frozen virtual machine](frozen-machine.md) allows a revoked key for 2 s after it wakes. | [Stop a gate](../../docs/guarantees.md#3-revoked) before you suspend its machine. |
| Browsers and `curl` [trust a keeper's revoked certificate](k9-stolen-gate-key.md). | [Replace the authority](../../docs/runbook.md#a-stolen-node-key). |
| If most keepers' disks are rolled back, [units can be spent again](g1-lost-past.md), and changes be lost unnoticed. | [Empty such a disk](../../docs/runbook.md#a-lost-disk), and repeat recent revocations. |
| If the log's time ran into a future window, a restore [lets that be spent twice](future-windows.md). | [Put the time back](../../docs/runbook.md#log-time-is-ahead) instead, if you can. |
| If most keepers' [clocks are wrong together](clocks-wrong-together.md), sessions and usage are deleted early. | [Use independent time servers](../../docs/runbook.md#a-wrong-clock). |
| If every keeper starts empty, a restarted gate with no `data` folder [follows the empty policy](le6-gates-follow-an-empty-cluster.md). | [Restore first](../../docs/runbook.md#a-lost-disk), and give gates a folder. |
| A client that changes gates [can see a policy 2 s older](p2-roaming-client.md). | [Send `Tollgate-Min-Version`](../../docs/guarantees.md#2-forward), as our clients do. |
| A gate's crash [takes its last calls from the bill](bill-is-silent-about-a-crash.md), as does [a stop with no keeper and no folder](diskless-stop.md). A call that is retried at another gate [is billed twice](retried-call-counts-twice.md). | [Stop gates cleanly](../../docs/usage.md#what-is-promised), and give them a folder. |
| An import [makes a key of a stray line](import-guessable-keys.md) that looks random. | [Check the file](../../docs/cli.md#importing-keys), and the count. |
| A stolen admin token [can push its own records](thief-trims-its-own-trail.md) out of the audit trail. | [Export the trail](../../docs/api.md#the-audit-trail) often. |
| `limit_reached` [is taken back](../audits/judges-with-banks.md) if a bank that was given up for lost returns with its units. | [Retry](../../docs/limits.md#answers) once a region is back. |
| If every gate stops at once, learnt homes are forgotten, and the next burst gets a fifth. | Restart gates in turn, or [declare the home](../../docs/limits.md#declare-a-home). |
| Limits by the second whose calls keep changing region [pass up to 6 points fewer](../../lab/banksim/steady_test.go) than they should. A burst of a whole limit can lose some calls even with a wait or a retry, and a slow bucket that every region calls keeps a fraction of a call in each. | [Use larger limits](../../docs/limits.md#what-steady-traffic-gets), and have clients retry. |
| Limits give 503 once most keepers' disks have hung for 30 s, and [for 30 s after most lose power](w16-wait-after-a-boot.md). | [Stop keepers cleanly](../../docs/guarantees.md#what-a-fault-costs). |
| A flood of [many credentials](flood-of-many-credentials.md), or of [forged JWTs](forged-tokens-crowd-out-new-ones.md), gets other tenants 503. | [Stop floods upstream](../../docs/threats.md#what-a-flood-can-still-do). |
| A retired region's shares of global subjects are lost until their windows end. | [Retire it late in the month](../../docs/runbook.md#retiring-a-region). |
| After two restores with wrong clocks, [clients get `version_ahead`](r8-two-restores.md). | [Use `restore --above`](../../docs/runbook.md#restoring-a-backup). |
| [Idle WebSockets cost CPU](tq6-idle-sockets-slow-express.md) behind a middleware. | [Allow for it](../../docs/checks.md#open-calls-behind-a-middleware). |
