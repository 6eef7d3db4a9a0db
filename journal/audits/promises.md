# What Tollgate promises

This is the list of what the customer's requirements and the project's documents promise at commit bea300c. **It is frozen.** A fix is checked against
this page, and not against the documents as they stand afterwards. A promise may be kept better, but rewording a document does not keep it.

- `B` rows are the customer's, quoted exactly. B7 and B8 are from a later note of the customer's, and the rest from the first requirements. `D` rows are the documents', with the file that states each. Files without a folder are in `docs/`.
- Where the documents promise less than the customer asked, the row says **Weaker in the documents**. The customer's version stands.
- A *record* is what clients and operators sent and got, with the times. *Sent after* means after the earlier answer had arrived.
- The faults that every row must survive are killing, stopping, pausing, cutting off and restarting nodes, and old or empty disks on a minority of regions.
  The documents add the loss of power in all regions at once. A row that needs more than that says so.

## How they stand

[Later runs](../measurements/format-9-last-checks.md), on the last change of the product, include the whole recorder. Beside the known issues, they broke only bounds on time (B12, D39). In simulation, [a lowered long limit was exceeded](shadows-and-starts.md#a-debt-that-is-known-late).

These are the runs of [the eleventh audit](audit-11.md). Each is `go run ./lab/recorder -out FILE` with these flags, on four cores that up to three runs shared.

| Run | Commit | Flags | Faults |
|---|---|---|---|
| 1 | 865ade6d | `-light -faults mixed -seed 5101 -for 3m` | 35: kills, pauses, cuts, stops, old and empty disks |
| 2 | 865ade6d | `-light -faults rolls -seed 5102 -for 3m` | 35 clean restarts |
| 3 | 865ade6d | `-light -faults upgrade -old C367350C/tollgate -then deaths -seed 5103 -for 7m` | Up, back and up again, then 11 deaths of regions |
| 4 | 865ade6d | `-light -faults fronts -gates 9 -fronts 2 -large 1 -seed 5105`, for 2m and for 60s | 42 deaths of fronts |
| 5 | 865ade6d | `-faults farewells -seed 5106 -for 100s` | A live and a dead region retired |
| 6 | 865ade6d | `-faults shedding -seed 5107` | A starved gate under a flood |

*Held* means that no case in these records broke it.

| Rows | Verdict | Runs | Remarks |
|---|---|---|---|
| N1 | Held | 1 to 5 | The first burst was judged in 4, and read by hand in 2. No run was without faults. |
| N2 | Held for its bounds. **Broken** by clean restarts | 1 to 5 | [A new gate holds no call.](../bugs/ready-before-dealt.md) The length of a hold was not checked. |
| N3 | Held for limits and units. **Broken** for refusals | 4 | Six calls of subjects got 503 on busy cores. No owner was killed. |
| N4, N6 to N10 | Held | 1 to 5 | In 3 their clients begin once the upgrade is finished. `jwksUrl` was not used. |
| N5 | Held for 429s. **Broken** for 503s | 1 to 5 | One of 23,235 calls in 2, at a new gate, and the six of N3 |
| N11 | Held in part | 5 | Nothing was overspent, no revoked JWT passed, and bills were whole. Weight 0, the floor of three voters and whole later windows were not checked. |
| N12 | Held | 6 | |
| B4, D12 | Held | 1 to 6 | For the age of every decision |
| B5, D15 | Held | 1 to 6 | Only for the tenants of N1, N2, N9 and N12 |
| D4, D5, D47, D71 | Held in part | 1 to 5 | Edits' versions and retries, answers' headers, and recovery |
| D60 | Held for bytes, and for each call once. **Broken** for Caddy | 1 to 5 | [Before eleven gates it gave 502.](../bugs/caddy-health-checks.md) |
| D76 | Held for uploads, but through c367350c's own proxy | 3 | That [loses bytes](../bugs/t24-hole-in-an-upload.md) until it is upgraded. |
| B2, B7, B9, B11, B14 | Not checked, and known to be broken as the customer words them | | [The known issues](../../docs/known-issues.md) |
| D39 | Not checked, and since made weaker | | From 17040f30, a call with a limit for each subject may wait 500 ms. |
| B1, B3, B6, B8, B10, B12, B13, B15 to B17, and every other D row | Not checked | | See [the last full record](half-way.md), and audits [5](audit-5.md) to [10](audit-10.md). |

## The customer's

| Id | The promise | A record breaks it if | Weaker in the documents? |
|---|---|---|---|
| B1 | "A rule or revocation counts as saved once it is acknowledged, which requires a majority of regions. It survives the loss of any minority of regions." | A change is acknowledged by a side without a majority, or an acknowledged change is missing from any later read or from any decision at or above its version. | **Yes.** D1 assumes that at most two voters lose data at a time. With a rolled-back disk among three, "nothing warns you", and the last changes may be lost. `vouch` and `restore` can lose changes. Only losses of a majority are outside B1, and B7 and B8 still apply to them. |
| B2 | "The version a client sees never goes backward, even across failover." | One client gets an answer with a lower `Tollgate-Version` than one that it had received before it sent the call, whichever gates answered. | **Yes.** D8 holds only if the client sends `Tollgate-Min-Version`. Without that header, a client that changes gates or whose gate restarts "can see a policy that is up to 2 s older". The shipped proxy configs change gates for the client, and add no header. |
| B3 | "A request that presents a version token is never decided on an older policy; the region waits or refuses instead." | A 200, 401, 403 or 429 names a version below the token, or lacks a change at or below the token. | No. After a restore, a token from the lost range gets `version_lost`, which is a refusal. |
| B4 | "After a revocation is acknowledged, every region denies the revoked key within 2 seconds. A region that cannot confirm it is current within that bound refuses (fails closed)." | A call or a new session that was sent 2 s or more after the acknowledgement is allowed, or a region that has been cut off for 2 s gives any decision. | **Yes.** D12 excepts a frozen machine that wakes with every clock where it was, for up to 1.9 s, and a gate's clock that runs over 5% slow. A restore brings revoked keys back. |
| B5 | "The total allowed per tenant per window never exceeds the limit across all regions, even during splits. Under-admission is allowed while a region is cut off." | The allows of one tenant in one window, over all gates, cost more than the limit. Under-admission is excused only while a region is cut off. | **Yes.** D15 to D24 except `limit reopen`; a window in which the limit was lowered, which is bound only by the old limit; a gate whose clock is ahead, which is bound only by the highest value that the limit ever had; wrong clocks; a stolen gate key; and a cloned process. A limit with a new name or length counts from zero. The documents also allow under-admission with no region cut off: for bursts, small limits, killed gates, and buckets after any restart. |
| B6 | "A session created in one region is honored in every other region, or is refused with a retry. It is never silently treated as new." | A live, acknowledged session that is presented with its key gets anything but a decision under the same session id, or a 503. That includes 401 `session_invalid`, and an allow with no session id or another one. | **Yes.** D33 excepts most clocks jumping ahead, which deletes sessions early, a restore, and a stolen gate key. |
| B7 | "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer." | After any such fault, any answer is wrong: a decision, a reason such as `limit_reached`, a read of the admin API, or a bill. | **Yes.** A crash may *forfeit* units, and the tenant is then told `limit_reached` below its limit, for up to the rest of a month (D25 to D28). A crash may shorten a bill (D52). A bill may leave out a whole file while a keeper is silent (D54). |
| B8 | "A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved" | A node that has just returned gives a decision, a read or a bill that lacks something acknowledged before it started, or anything confirmed as saved is gone later. | **Yes.** As B1. D40 does not name bills. Usage and last uses are outside "saved", and are in no backup (D55). |
| B9 | "A merchant whose traffic moves to another region must get the same answer there." | The same call, with no change in between, gets an allow in one region and a denial or a 429 in another. | **Yes.** D37 covers only allow against deny, and only at the same version. A tenant that moves can get 429 `share_empty` in the new region while its limit has room (D29). |
| B10 | "Tollgate is only as good as its weakest region: if one region lags, that is the region an attacker will use." | Any row of this page fails in the worst region, whatever the average. | No. |
| B11 | "Each decision must take under 5 ms in the region that receives it." | A decision takes 5 ms or more at a gate. | **Yes.** The documents aim at a p99.9 of 5 ms, and README.md reports that as missed: 6.1 to 14.8 ms warm, and 25 to 75 ms from a cold start. D39 lets a call wait 100 ms for units, and 250 ms for costly rules. |
| B12 | "A global rate limit is divided into leased per-region shares, which are rebalanced as traffic shifts, so the request path never waits on another region." | A decision takes as long as a round trip between regions, or takes longer when other regions are slow or cut off; or a tenant's units stay where its traffic no longer is. | **In part.** D38 excepts a caller that sends `Tollgate-Max-Wait`, which the TypeScript client does by default, and starting or ending a session. Shares are not leased: they never return merely because time has passed. |
| B13 | "Rule and session changes commit through consensus across regions, and each region applies them in log order. Every decision carries the policy version it used." | A decision has no version, or differs from what the changes up to that version say, taken in the order of their versions. | No. A 400 and a 503 carry no version, and are not decisions. |
| B14 | "A region dies. If it held 30% of a tenant's quota share and 1 million live sessions, reissuing its share blindly overspends the limit, and freezing the share forever starves the tenant." | After a region's death a window is overspent, a session made there is not honoured elsewhere, or the tenant cannot spend the dead region's share in later windows, or for as long as the present one lasts. | **Yes.** A dead region keeps its share of every open window until the window ends, which may be a month, and up to 57% of what was left. The only remedy is `limit reopen`, which "may overspend" (D27, D28). |
| B15 | "A revocation storm. Suppose 10,000 keys are revoked at once while those keys send 200,000 requests a second. With one second of lag, that is 200,000 wrong allows." | B4 fails during such a storm, or the revocations are not acknowledged. | No. |
| B16 | "A hot tenant. One merchant sends 400,000 requests a second across all regions against a limit of 500,000 per minute. Rebalancing shares for that merchant can thrash, or can flood the links between regions." | B5 fails for such a tenant, or traffic between regions grows with its calls. | No. See D30. |
| B17 | "It runs in five regions and serves 40 million API keys across 120,000 merchant tenants, with about 300,000 access rules and 2 million decisions per second at peak." "Operators change rules about 50 times a second, and many changes are urgent revocations of stolen keys." "Stand-in: simulate five regions on the test machines, with injected delays of 60 to 150 ms between regions." | Any row fails at that size, or the load cannot be carried. | No. README.md claims 2M a second "with no wrong answer". |

## The documents'

### Saved, and changes

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D1 | An acknowledged change survives the loss of any two of five regions, including their disks, whether those are emptied, rolled back or drop synced writes. Weaker than B1 and B8 beyond two. | guarantees.md | An acknowledged change is missing from a later read or decision. |
| D2 | After every keeper has been killed at once, starting all five brings service back by itself in seconds, with every saved change. Only the loss of three disks, `vouch` and `restore` can lose one. | runbook.md | Service does not return, or a change is missing. |
| D3 | If three or more voters' disks are empty, the cluster stops and waits for an operator, and every gate refuses. | guarantees.md, runbook.md | A change is acknowledged, or a call decided, before a `vouch`. |
| D4 | `Apply` commits all of its changes or none, in order. Every success raises the version. Any answer but 200 and `unavailable` means that nothing changed. | api.md | A part of an edit shows, two edits have one version, or a rejected edit takes effect. |
| D5 | For at least 24 hours, the same id with the same changes returns the first answer and applies nothing, at any keeper. With other changes it gets `already_exists`. A rejected request does not use up its id. | api.md, guarantees.md | One id gets two versions, a retry overwrites a later edit, or a retry of a saved edit is rejected. |
| D6 | A read covers every change that was acknowledged before it was sent, and is `unavailable` on a keeper that is cut off. Only `Status` answers there, with `current` false. | api.md | A read that succeeds lacks such a change. |
| D7 | The command exits with 0 for saved, 1 for nothing changed and 2 for unknown, and running it again is safe. An import saves each batch whole or not at all, and resumes where it stopped. `status` exits with 1 when there is no leader. | cli.md, api.md | Exit 0 without the change, exit 1 with it, or a finished import lacks a key. |

### Forward

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D8 | A call with `Tollgate-Min-Version` is decided at that version or later, waits, or gets 503 `version_ahead`. | guarantees.md, checks.md | Its answer names a lower version. |
| D9 | A running gate's version only rises. Without the header, a client that changes gates, or whose gate restarts, sees a policy that is at most 2 s older. Weaker than B2. | guarantees.md, checks.md | One process's version falls, or a step back is over 2 s. |
| D10 | The Go and TypeScript clients present the highest version that they have been told, so the policy that they see never goes back. A version forged by one caller harms no other. | checks.md, typescript.md | One client's later call has a lower version. |
| D11 | After a restore, versions go on from a far higher number, and a token or a session from the lost range gets 401 `version_lost`. | guarantees.md, checks.md | A version is used twice, or such a token is honoured. |

### Revoked

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D12 | No gate allows a call that was sent 2 s or more after its key's revocation was acknowledged, and every other change takes hold as fast. A gate that cannot prove that it is up to date answers 503 `stale` and fails `/readyz`. No clocks need to agree, and a pause is noticed. Weaker than B4 for frozen clocks. | guarantees.md, README.md | Any decision lacks a change that was acknowledged 2 s before the call was sent. |
| D13 | A revocation is for ever, even of an id that is not known yet. No `putKey`, import, rotation or `undo` lifts it, and the key's sessions die with it. | api.md, why.md, checks.md | The key is allowed at any later version. |
| D14 | Once `Enforce` or `key revoke --wait` returns, no call that is sent afterwards is decided on an older version, even at a gate that could not be reached. | api.md, runbook.md | Such a call gets a lower version. |

### Bounded

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D15 | The calls allowed in a window, over all regions, never exceed a tenant's own limit or its plan's, whatever is cut off, paused or killed. Each allow names its window. `limit reopen` is the one exception. Weaker than B5. | guarantees.md, limits.md, README.md | The allows that name one window cost more than the limit. |
| D16 | In any span of time, a token bucket allows at most its burst plus that span's refill, and two seconds' refill more if the span has an edit in it. It needs clocks within 25 ms. | guarantees.md, limits.md | Some span has more. |
| D17 | Windows begin at multiples of their length in Unix time, and months follow the calendar in UTC. With clocks within 25 ms, no true window holds more than the limit. | limits.md, guarantees.md | An allow names a window that was not open, or a true window is overspent. |
| D18 | An allowed call is charged to every limit that matches it, at its cost. A refused call spends nothing. A shadow limit never refuses, and appears in no header. | limits.md, rules.md | A matching limit is not charged, or refused calls use up a limit. |
| D19 | Putting a limit again, deleting it and putting it back, moving to another plan with the same name, rotating a key, and an upgrade all reset nothing. | limits.md, api.md, upgrades.md | The window then allows more than its limit. |
| D20 | When a limit is added or raised, the new units can be spent as soon as the change reaches a region. On a window of under an hour that leaves out the part of a gate that was killed, and three listed cases of a clean stop. After a rolling restart, 100 raised to 1,000 allows 1,000. | limits.md | A client that obeys `Retry-After` cannot spend the raise. |
| D21 | A lowered limit holds for every window that starts 2 s or more after the acknowledgement. A lower burst or rate holds from the first second that begins 2 s after it. Weaker than B5. | limits.md, guarantees.md | Such a window allows more than the new limit. |
| D22 | When a window of under an hour is lowered, each gate's part shrinks at once, and the window ends at most "somewhat above" the new limit, by what other gates had already spent. Weaker than B5. | limits.md | Gates go on allowing units that they had not spent when they heard of the change, far beyond the new limit. |
| D23 | When a window of an hour or more is lowered, at most the new limit more is allowed from 5 s after the change. A window that had no call until then ends at exactly the new limit. Weaker than B5. | limits.md | More is allowed, or an unused window gives less. |
| D24 | Putting a plan replaces its limits for all of its tenants at one version, and no answer changes while that is being prepared. | limits.md | An answer's limits are not the plan's at its version. |

### What can be spent

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D25 | 429 `limit_reached` means that the window is spent or forfeited, and that retrying will not help. Its `Retry-After` is the end of the window. A tenant with nothing left is told so within 20 s. | limits.md, checks.md, lab.md | With no raise and no `reopen`, a call that was sent afterwards is allowed in that window although room was left; or it is said with room left and nothing forfeited. |
| D26 | Windows of an hour or more lose nothing to restarts, scaling, SIGTERM in any order, a cut, a damaged copy, or keepers that are stopped, paused or killed. A dead keeper costs at most 3 s of `quota_unavailable`. | limits.md, CHANGELOG.md | A client that obeys `Retry-After` then gets less than 100%. |
| D27 | On such windows a killed gate forfeits at most 10 s of the tenant's calls there, and standing amounts of 3% in all. A gate that dies with its broker forfeits at most its region's share: a fifth of a small limit, 57% in the usual region, or 1 to 3% of a large one. Weaker than B7 and B14. | limits.md | More is lost, or `tollgate quota` shows less as forfeited than was lost. |
| D28 | A dead or cut-off region keeps its share of open windows until it returns, and loses nothing if it was cut off or stopped cleanly. Later windows are whole. On shorter windows a clean stop or a start costs nothing, and a killed gate costs its part of windows that are open or start within about 3 s. Weaker than B7 and B14. | limits.md, runbook.md | A later window is short, or units do not come back. |
| D29 | A burst gets a fifth of a small limit at once, or half of what is left in the usual region. The rest gets 429 `share_empty` with `Retry-After: 1`, and a client that retries after a second gets what the limit has left. Weaker than B9. | limits.md, README.md | With no fault, retries do not get the rest. |
| D30 | Steady traffic gets the percentages of the two tables in limits.md, such as 100% of 600 a minute. At full size 99.8% of within-limit calls pass first time when warm. Transfers between regions are held to 2 MB a second, or 200 kB a gate. | limits.md, README.md | A like run gets less, or sends more. |
| D31 | `RateLimit` gives what remains: exactly for a client that stays with one gate, and otherwise never too low. `RateLimit-Policy` gives the limit in force. A tenant with no limit is never limited. | limits.md | A header is wrong in those ways, or a tenant with no limit gets 429 or `quota_unavailable`. |
| D32 | `limit reopen` gives back every unit that is not known to have been spent, and overspends by at most the last 90 s before a crash. A restore closes every window that began before it. Weaker than B5. | limits.md, runbook.md | It overspends by more, or a window from before a restore allows a call. |

### Sessions

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D33 | A session is acknowledged only once a majority has saved it. It is then honoured in every region under its own id, or gets 503 `session_ahead`, and never `session_invalid`. Weaker than B6 for clocks that jump. | guarantees.md, checks.md | As B6. |
| D34 | An ended or expired session gets 401 `session_invalid`, as does a forged one or one presented with another key. An end is saved like any change. | checks.md, rules.md | Such a session is allowed at or above the version of its end, 2 s after that was acknowledged, or after its expiry. |
| D35 | After a 503, starting or ending a session again is safe. If the end was saved, the retry gets `session_invalid`. Neither runs a rule nor spends quota. | checks.md | A session works after its end was answered with 204 or `session_invalid`. |
| D36 | Sessions are bounded by `sessions_per_second` and `max_sessions`, and a request past a bound gets 429. Sessions that exist go on. | checks.md, guarantees.md | The bounds are passed, or a live session is dropped. |

### Same answer, local, and caught up

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D37 | Every decision names its version, and whether it allows or denies is exactly what the policy at that version says, in any region and over each of the five protocols. Weaker than B9. | guarantees.md, checks.md, README.md | A model of the policy at that version disagrees. |
| D38 | No decision waits on another region, unless its caller sends `Tollgate-Max-Wait`, which is capped at 2 s. | guarantees.md | As B12. |
| D39 | Inside its region a call waits at most 5 ms for a version, 100 ms for units and 250 ms for costly rules. A gate that is past its capacity keeps its lease, and sheds calls with 503 `overloaded`. Weaker than B11. | guarantees.md, checks.md | A call waits longer, or gets no answer from a gate that is up. |
| D40 | A keeper that returns with an old or empty disk, or a damaged end of its log, catches up before it votes or answers. One whose disk is full or corrupt stops, and says which. | guarantees.md | As B8, or such a keeper goes on serving. |
| D41 | A gate uses its copy of the policy only if a keeper has the entry with which it ends, and still waits for a lease. A copy that is damaged, foreign or from before a restore is thrown away, and a full or missing disk does not stop the gate. | guarantees.md, config.md | A restarted gate's decision lacks a change that was acknowledged before it started. |

### Rules and calls

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D42 | A call is allowed if a `permit` or `allowByDefault` covers it and no `forbid` does, as Cedar says, except that a `forbid` that errors denies. The tests run in the documented order, which fixes the reason. | rules.md | The status or the reason differs from Cedar's. |
| D43 | Rules see the path percent-decoded once. Any call or request that could be read in two ways gets 400, as do two keys and repeated headers. Facts are ignored without `trust_facts`. | rules.md, checks.md | A disguised call is allowed. |
| D44 | A key is refused from its expiry, by the gate's clock, and a suspended tenant's calls are denied until `resumeTenant`. Nothing else lifts a suspension, and a rotation never lengthens the old key's life. | rules.md, api.md, cli.md | Such a call is allowed. |
| D45 | After a rotation, every rule and limit that named the old key applies to the new one, and the two share one window. | api.md | The new key escapes a rule, or gets a fresh window. |
| D46 | A shadow rule never changes an answer. `rule test` and `Explain` decide as a gate would. | rules.md, api.md | An answer differs. |
| D47 | Statuses, reasons and headers are those of checks.md. Each call on the batch stream gets exactly one answer, under its id. Every answer but an allow has an RFC 9457 body, which never quotes the call. | checks.md | An answer is missing, doubled or malformed. |

### Why, undo and the audit trail

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D48 | Every 401, 403 and 429 carries an id. Any keeper explains it with the key, rule and limits as they were at that version, and names the change to blame. An altered id is refused, and an id gives away only its time. | why.md | The explanation is not the policy at that version. |
| D49 | `undo` reverses exactly one edit, or is refused and changes nothing if a later change has touched the same things. It never undoes a revocation. | why.md | It overwrites a later change, or leaves something else than was there before. |
| D50 | The audit trail records every edit once, with its actor, time and version. It is in every backup, and no token can push out another's records. | api.md, SECURITY.md | An acknowledged edit has no record, or two. |

### Usage and bills

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D51 | No call is counted twice or invented, whatever fails and whichever disks are old, copied or empty. Allowed, denied and limited calls count apart, each in its own hour. | usage.md, guarantees.md | A bill has more than was answered, plus the calls that got no answer. |
| D52 | A crash loses at most the last minute: 15 s for a gate, and 45 s for a keeper or a region. A gate that was cut off loses all that it could not report. Weaker than B7. | usage.md, guarantees.md | A settled bill lacks an older call. |
| D53 | A clean stop of a gate, a keeper or everything loses nothing, except a report that the network dropped just before its keeper stopped. A call shows within a minute while its region is in touch. | usage.md, guarantees.md | With no crash, a bill that is asked for a minute later lacks a call. |
| D54 | A keeper refuses a bill until it has caught up with a majority of regions, so a new keeper never gives a part of the history. The command warns of a silent keeper. A damaged file is copied again. A bill may lack a whole file that is damaged in a majority of regions while the good copies are silent, and a tenant's token is not told. Weaker than B7 and B8. | usage.md | A bill that succeeds lacks calls that an earlier bill had, or that were settled. |
| D55 | Every keeper has all of the history: hours for two days, and days for 400. A month is the sum of its days. The five copies protect it from lost disks, and copies from any times can be mixed. No backup holds it. | usage.md | Keepers disagree once settled, or history is gone after a minority of disks was lost. |
| D56 | A key's last day of use shows within a few minutes, unless a crash or a snapshot loses it before it is reported. | usage.md | With no fault it stays "not seen", or a day that was shown goes back. |

### Clients and proxies

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D57 | The Go client turns to the next gate when one is down, silent, stale or overloaded, and goes back when it recovers. If none answers, `Check` returns an error and the middleware answers 503. `RetryEmptyFor` never retries `limit_reached`, nor passes the deadline. | checks.md | A call fails while a listed gate is healthy, hangs, gets another call's answer, or passes without an allow. |
| D58 | The TypeScript client does the same over HTTP, and gives a gate up after 1.5 s. With no answer it throws, and its middleware answers 503. | typescript.md | The same. |
| D59 | The clients' writes try one keeper after another for 30 s, and take effect once. In TypeScript, `Code.Unavailable` means unknown, and any other code that nothing changed. A key never reaches a keeper. | portal.md, typescript.md | A write takes effect twice, or despite another code. |
| D60 | Behind nginx, Caddy or HAProxy with the shipped configs, no call fails while one gate is healthy, the API gets each call once, and it gets nothing without an allow. | proxies.md | A call fails, is doubled, or passes unchecked. |
| D61 | Through those configs or the gate's own proxy, a client cannot forge an address, a method, a path, a tenant, a session or a fact, nor tunnel past the check. | proxies.md, checks.md, SECURITY.md | The API or a rule sees a forged value. |

### Security

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D62 | Every admin request needs a token, and each role may do only what api.md lists. A revoked token stops at once for writes, and within 2 s for reads. A keeper that is cut off honours a named token only for `Status`. | api.md, SECURITY.md | A request beyond the role, or with a dead token, succeeds. |
| D63 | A tenant's token changes only its own keys and rules. It cannot change its limits or plan, lift its suspension, touch an operator's rule, give a reserved scope, or create a key that a rule for all tenants names. | api.md, SECURITY.md | Such a change is saved. |
| D64 | A tenant's token learns nothing of another tenant or of the cluster, from any list, error, page token, `Why`, `Quota` or `Explain`. | api.md, why.md, CHANGELOG.md | An answer names another tenant, its key, a region or a node. |
| D65 | Nobody can learn a key, a session's token or an admin token from a keeper, a disk, a backup, a log, a span or a metric. A key cannot act for another tenant. | SECURITY.md, opentelemetry.md, metrics.md | A secret appears there. |
| D66 | Nodes talk only over mutual TLS 1.3. Listeners go beyond loopback only with TLS or `plaintext`. SIGHUP reloads certificates with no interruption, and a bad file leaves the old ones in use. | SECURITY.md, config.md, runbook.md | A stranger opens a link, or a reload drops calls. |
| D67 | The thief of a gate's key cannot vote, use the admin API, change the policy, undo a revocation or give another gate a lease. What the thief can do stays within the bounds of the tables in guarantees.md. Weaker than B5 and B6. | guarantees.md, SECURITY.md | The thief does more. |
| D68 | One tenant cannot have another's calls refused or delayed, or delay a revocation, by calls, sessions, rules or edits. No revocation waits 1 s behind edits. | SECURITY.md, api.md, checks.md, guarantees.md | Another tenant's calls or a revocation suffer. |
| D69 | Under a flood of keys, sessions, connections or admin requests, every gate refuses a key within 2 s of the request to revoke it, no gate loses its lease, and memory stays within the stated bounds. No input from a network or a disk crashes a node. | guarantees.md, api.md | A node crashes, goes `stale` or grows without bound. |

### Staying up, time and upgrades

| Id | The promise | Source | A record breaks it if |
|---|---|---|---|
| D70 | With any two regions down or cut off, the rest decide and save changes as before, over round trips of up to 0.7 s. Gates go on deciding through an election. The target is that changes resume within 5 s, or 2 s for one region. | README.md, guarantees.md, runbook.md | A healthy region is `stale`, or changes do not resume. |
| D71 | Faults mend themselves once nodes and the network are back, with nothing restarted. A healed region decides again in about a second, and a keeper with a lost disk rejoins under its own name. A gate that starts is `stale` for at most 4 s from its first lease. | runbook.md, guarantees.md, checks.md | A node stays `stale`, `waiting` or `quota_unavailable`, hangs or exits. |
| D72 | `/readyz` is 200 only while a gate holds a lease, and fails 300 ms before that runs out, and at once on SIGTERM. A gate stops within 60 s, and calls in flight have 3 s to finish. `/livez` stays 200 while it is only out of touch. | checks.md | A ready gate is `stale`, or a stop hangs. |
| D73 | A standby takes over its region's gates by itself, and sessions are refused for 3 s at most. Adding, promoting and removing keepers keeps every promise. | architecture.md, guarantees.md, runbook.md | A change of members loses a change, or stops the cluster. |
| D74 | No single clock can move the log's time, and a node does not believe a clock that steps or strays from the majority's. A leap of over a minute is held for an operator, and nothing is deleted because of a leap for 30 minutes. Changes and revocations go on meanwhile. | architecture.md, runbook.md, guarantees.md | One wrong clock overspends a window, deletes a session or stops changes. |
| D75 | A backup is the whole state at one version, and a restore brings all of it back. Gates reload by themselves. | api.md, runbook.md, checks.md | Something at or below that version is missing. |
| D76 | Every promise holds during a rolling upgrade or restart, and no call fails, except on slow buckets. Any node can go back until `upgrade finish`, and an older node then stops or refuses with its disk intact. Keys, sessions, tokens and what was spent all last. A cluster in format 6 upgrades one node at a time, and one in format 4 or 5 with one stop. | upgrades.md, guarantees.md, CHANGELOG.md | A call fails, or any row fails, during an upgrade. |
| D77 | `tollgate apply` makes the cluster match its files, leaves keys and suspensions alone, and finishes the job when it is run again. Configs and JSON are strict: an unknown setting or field is refused. | cli.md, config.md, api.md | The result differs from the files, or an unknown field is ignored. |
| D78 | No check waits for the decision log, a collector or usage. The log file counts every line that it drops, and loses none to a rotation. | opentelemetry.md, runbook.md, usage.md | A slow sink slows a decision, or a line is lost uncounted. |

## Added with format 9

These rows were written from the interface that was agreed for each feature, and not from its code. The last column names the recorder's profile for the parts that not every run checks.

| Id | The promise | A record breaks it if | Profile |
|---|---|---|---|
| N1 | A tenant with a declared home can send 80% of its limit there at once, from its first burst. Putting the tenant again without a home leaves it. | With no fault, such a call is refused. Or a window is overspent. | `none` |
| N2 | With `waitMs`, a call that would get `share_empty` is held for up to that long while units come, and is then decided again under a current lease. | With no fault, a burst within the limit is refused, or a call is held for longer. Or a held call breaks B4 or B5. | `none` |
| N3 | Every row holds whether a gate owns a tenant's units, sends its charges to the owner, or is a front. Killing a front loses no unit. | Any row fails in a large region, or `limit_reached` comes early when only fronts have died. | `fronts` |
| N4 | A limit with `per` holds for each key, address (a /64 in IPv6) or value of an attribute, in each region, however many gates that has. Calls that lack the attribute share one count. | One subject's allows in one region cost more than its window or its bucket has. | |
| N5 | A subject is refused only once it has spent its limit. A call that one limit refuses is charged to none, though a charge that timed out may stay spent. A clean stop costs nothing, but for 50 ms of a bucket's refill at each change of gates. A crash may cost refusals until the window ends. | With no gate of its region harmed, a subject with room gets 429. With only clean stops, it gets 503 from a gate that has a lease. | `rolls` |
| N6 | A call with no credential is decided as the anonymous tenant, by its own permits and by forbids for all tenants. A wrong, empty or malformed credential gets 401. | Any other call of a stranger is allowed. | |
| N7 | A JWT is decided as the tenant that it names, if its issuer signed it for this audience and may name that tenant, and its times fit. | Another token is allowed, or the reason differs. | |
| N8 | A token or a subject is refused everywhere within 2 s of its revocation, which survives `undo` and `deleteIssuer`. | It is allowed later. | |
| N9 | A limit meets the calls that fit its pattern and its methods. With `costFromCall`, each spends its `Tollgate-Cost`, which must be a whole number from 1 to 2³¹−1. | Another call is charged, a window's costs exceed its limit, or a bad cost gets no 400. | |
| N10 | A bill's `units` are the sum over allowed calls of `Tollgate-Cost`, or else of one. | They are more, or lack a call that no crash excuses. | |
| N11 | A region can be retired, live or dead, but not if fewer than three voters would be left. That overspends nothing, and bills do not wait for it. A region of weight 0 gets units by asking. | A window is overspent, a later one is not whole, a retired gate allows a revoked key, or a bill is short or refused. | `retirements` |
| N12 | An overloaded gate keeps its lease, tells the excess `overloaded`, sheds a tenant's flood before others' calls, and is back to normal within 1 s. | A call is unanswered or `stale`, a quiet tenant is shed, or B4 or B5 fails. | `shedding` |
