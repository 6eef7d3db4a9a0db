# What came of each suspicion that came from reading

The outside check listed these without reproducing them. Those about [gates](decisions-found-by-reading.md) and [usage](usage-found-by-reading.md) have pages of their own, and the rest are here.

**Found by** the outside readers of bea300c, by reading.

| Suspicion | What came of it |
|---|---|
| A late seal, or a region's return, outgrows the feed. | [Fixed](l1-costly-entries.md). |
| Every edit of a plan walks all accounts. | [Fixed](costly-entries-second-reading.md). |
| Nothing bounds all tenants' rules together. | [Fixed](k7-all-rules.md). |
| The limit on applying covers a whole batch. A keeper whose state is stuck never exits. The log's Pebble is opened in its newest format. | [Fixed](l2-long-pause.md). |
| A new cluster takes its format from each keeper's own release. | [Fixed](two-formats-at-founding.md). |
| A keeper whose snapshot fails asks the same peer again. | [Fixed](l9-slow-leader.md). |
| The log's time is held after the restore of an old backup. | [Fixed](held-after-a-restore.md). |
| A killed `migrate` says that there is nothing to do. `audit --since` stops at 50 records. | [Fixed](u24-l7-s9-small-outcomes.md). |
| A keeper ignores what a killed `restore` has left. | [Fixed](killed-restore.md). |
| An undo misses a later deletion whose record has been dropped. | [Fixed in format 8](u18-u19-undo.md). |
| A region's vote can be added, and never taken away. | True, and no promise is broken: it is a command that we lack. The vote can [move to a keeper anywhere](../../docs/runbook.md#a-dead-region), and one more voter never lowers the number of regions that may fail. |
| Gates of a thirteenth region are never listed. | [Fixed](thirteenth-region.md). |
| `reopen --all` misses a limit that is made while it runs. | [Fixed](w7-r4-reopen.md). |
| A scrape of `/metrics` holds the broker's lock for long. | [Fixed](k12-k13-open.md). |
| The feed and the heartbeat wait for a busy holder. | Real, and [fixed](k10-cold-start.md), except that the feed still waits behind an edit of a plan. |
| A deposit that is saved just after the next gate has joined waits a minute. | [Fixed in format 8](q7-q8-loading-gates.md). |
| A keeper drops a deposit of over 256 KiB. A last gate loses a window that begins 2 s after it stops. | [Fixed](k17-deposits.md). |
| The log drops a region's deposits beyond 8 MB. | Real, and [open for a gate with no disk](k17-deposits.md). |
| A wait for a loan does not count towards a call's 100 ms. | [Fixed](q12-wait.md). |
| nginx takes any 2xx for an allow. A key with a space or a colon can pass for another at the API. Both were seen by hand. | [Fixed](k15-what-reaches-the-api.md). |
| Envoy passes on dotted headers. The runbook overlooks the tokens that a thief has made. | [Fixed](k15-what-reaches-the-api.md), though nothing has run on a real Envoy. |
| The TypeScript middleware lets a call through when `describe` fails. | [Fixed](s8-p3-s10-typescript-client.md). |

These were each seen once at bea300c, with no script.

| What was seen | What came of it |
|---|---|
| A slow bucket was empty after a restore. | Real, and open as [R9](r9-bucket-after-a-restore.md). |
| With three disks hung, revocations got 503 while gates went on allowing calls. The runbook said that no gate would. | It is still so, and no promise is broken. A revocation needs the disks of a majority, and none is acknowledged, so the gates' policy is the latest. By reading, a keeper exits once a write has hung for a minute, and with no majority gates then go `stale`. The runbook and the known issues now say what to do. |
| A raise during an upgrade from format 6 allowed 450 of 600. | The older build does not hand on its place. We did not run it again. [C26](c26-lowered-after-a-finish.md) is of the same kind. |
| A month of 3,000 said `limit_reached` at 2,999, after a keeper had been killed at its edge. | Not traced. A call that was [charged to both windows](q18-charged-twice.md) would explain it. |
| On windows of under 5 s, `limit_reached` was a guess. | [Fixed](q4-k2-counted-twice.md). |
