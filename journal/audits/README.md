# Audits

Each checks the promises against a record of real processes, or tries to break them.

| Page | |
|---|---|
| [long-windows-attacked](long-windows-attacked.md) | One adversary tries both to overspend a long window and to strand it. What it found, and what is left |
| [audit-1](audit-1.md) | Every promise, checked from the documents alone while nodes fail |
| [audit-1-attacks](audit-1-attacks.md) | Attempts to get a wrong allow, or to write without the role |
| [audit-2](audit-2.md) | The same check, after quota moved to the gates and gates got disks |
| [audit-3](audit-3.md) | The same check for plans, buckets, months, usage, why, undo and upgrades; and a review of the tests that changed |
| [audit-4](audit-4.md) | The same check through an upgrade to format 7, and a bill that was short after a power cut |
| [promises](promises.md) | The frozen list of what was promised at bea300c and for format 9, and how each row stands |
| [audit-5](audit-5.md) | The same check against that list, through the fixes that made format 8 |
| [audit-6](audit-6.md) | That check again, aimed at the promises that the fifth left out |
| [audit-7](audit-7.md) | That check again, with faults that overlap |
| [audit-8](audit-8.md) | That check again, with edits at every moment of a fault |
| [audit-9](audit-9.md) | That check again, with cuts, stalls and upgrades on the last changes |
| [audit-10](audit-10.md) | That check again, with real losses of power and the oldest formats |
| [audit-11](audit-11.md) | The promises of format 9 under restarts, an upgrade, deaths and retirements; uploads through six proxies |
| [attacks-3](attacks-3.md) | Tenants, lesser roles and a stolen gate key, against usage, brokers and the other new parts |
| [attacks-4](attacks-4.md) | Strangers' TLS handshakes, and floods that end in no message |
| [changed-tests](changed-tests.md) | A second reading of each test that was changed, with planted bugs |
| [changed-tests-log-and-usage](changed-tests-log-and-usage.md) | The same for the log and for usage, and bills through ordinary restarts |
| [changed-tests-quota](changed-tests-quota.md) | The same for the tests of quota and of formats that changed with format 9, and attempts to break those changes |
| [last-changes](last-changes.md) | The same, by reading, for the last fixes of format 9: voters, edited buckets, shadows and hand-overs |
| [shadows-and-starts](shadows-and-starts.md) | Faults just after a lowering or an enforcement, floods after a deploy, and the tests that had lost lines |
| [changed-listener-tests](changed-listener-tests.md) | The same for the fast proxy, SPOE and held calls, and what using them showed |
| [log-batching-attack](log-batching-attack.md) | Urgent proposals, fingerprints and slowed flushes, and the tests that changed with them |
| [callers](callers.md) | JWTs and anonymous callers, through real proxies, an upgrade and a flood; and the tests that they changed |
| [first-reader](first-reader.md) | Deploying from the docs alone, and what misled the reader |
| [bounds-on-attackers](bounds-on-attackers.md) | The exact bounds on the thief of a gate's key, and on floods |
| [bursts-attack](bursts-attack.md) | Buckets that spend early, homes, held calls and batches; and the tests and tables that they changed |
| [half-way](half-way.md) | A record under faults, half way through format 9 |
| [subjects-and-the-hop](subjects-and-the-hop.md) | Limits for each subject, charges between gates, owners and fronts, crossed with edits and faults; and the tests that they changed |
| [regions-endpoints-and-costs](regions-endpoints-and-costs.md) | Retiring regions, path patterns and costs, attacked; and a bill that was short without saying so |
| [subjects-and-costs](subjects-and-costs.md) | Subjects, costs, fronts and retirements, from outside |
| [format-10-first-fixes](format-10-first-fixes.md) | Outside tests of the first fixes of format 10, the tests that those changed, and leads |
| [promises-of-format-10](promises-of-format-10.md) | Held, broken or not checked, for each promise of 0.2.0 |
| [excuses](excuses.md) | What each checker excuses, and which of those excuses were narrowed |
| [record-with-banks](record-with-banks.md) | Held, broken or not checked, for each promise, with faults aimed at banks |
| [judges-0.4](judges-0.4.md) | A second reading of the judges and tests that changed with format 11, held restores and the proxies' new design |
| [judges-with-banks](judges-with-banks.md) | The same for those that changed when banks replaced holders, and the stories that lost their tests |
| [judges-with-settlement](judges-with-settlement.md) | The same for those that changed with settlement, credits, global subjects and the bank's speed |
| [record-with-settlement](record-with-settlement.md) | Held, broken or not checked, for each promise of settlement, credits, parents and global subjects |
| [features-as-a-user](features-as-a-user.md) | Settlement, credits, meters, parents and global subjects, tried through each interface from the manual alone |
| [record-of-format-11](record-of-format-11.md) | Held, broken or not checked, for each promise, on the last commit of format 11; and a second reading of the judges |
| [old-bugs-and-upgrades](old-bugs-and-upgrades.md) | The reproductions of old bugs, programs written for 0.3.0, and upgrades, on the last change of 0.4.0 |
