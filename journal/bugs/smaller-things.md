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
