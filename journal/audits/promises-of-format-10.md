# How each promise of 0.2.0 stands

**Of 179 promises, 131 held, 20 were broken and 28 were not checked.** No record lost an acknowledged change, allowed a revoked key after 2 s, or passed a limit.

An outside test ran its own checkers and stories, and the project's recorder, on 110d5016, which has the product's last change. It had five busy cores, and crashed, paused, cut off and upgraded nodes.
A row that held was often checked only in part, so [the known issues](../../docs/known-issues.md) still break some of those in rarer cases. Its checker caught all of 26 kinds of planted answer. Checks of time by the client's clock are not judged.

"Before" is another outside test, on 0330c124. It held 169 rows, but did not play the cases that break most of these. Its notes on each row are in this file's history.
A run on 6862e327 also found one short window of 82 for which `quota` showed 82 spent, with at most 60 allowed, in a record with crashes (D83). We did not trace that.

`B` rows are the customer's, and `D` rows the manual's. Each is given by its first words. [An earlier page](promises.md) has the older ones in full.

| Row | Promise | Result | Before | What broke it |
|---|---|---|---|---|
| B1 | A rule or revocation counts as saved once it is acknowledged, which … | held | held |  |
| B2 | The version a client sees never goes backward, even across failover. | **broken** | broken | [A client that roams with no token](../bugs/p2-roaming-client.md) |
| B3 | A request that presents a version token is never decided on an … | held | held |  |
| B4 | After a revocation is acknowledged, every region denies the revoked key within … | held | held |  |
| B5 | The total allowed per tenant per window never exceeds the limit across … | **broken** | held | [A first burst gets only its region's share](../bugs/burst-over-a-share.md). The bound held. |
| B6 | A session created in one region is honored in every other region, … | held | held |  |
| B7 | Killing, pausing, cutting off or restarting a node may cost time, but … | **broken** | broken | [A dead region's units are lost](../bugs/dead-regions-share.md) |
| B8 | A node that comes back with an old or empty disk catches … | held | held |  |
| B9 | A merchant whose traffic moves to another region must get the same … | **broken** | broken | [A first burst gets only its region's share](../bugs/burst-over-a-share.md) |
| B10 | Tollgate is only as good as its weakest region: if one region … | held | held |  |
| B11 | Each decision must take under 5 ms in the region that receives … | **broken** | not checked | [A shadow's call waits for the log](../bugs/ud4-shadow-waits-for-the-log.md) |
| B12 | A global rate limit is divided into leased per-region shares, which are … | **broken** | held | [A shadow's call waits for the log](../bugs/ud4-shadow-waits-for-the-log.md) |
| B13 | Rule and session changes commit through consensus across regions, and each region … | held | held |  |
| B14 | A region dies. If it held 30% of a tenant's quota share … | **broken** | broken | [A dead region's units are lost](../bugs/dead-regions-share.md) |
| B15 | B4 holds when "10,000 keys are revoked at once while those keys … | held | held |  |
| B16 | B5 holds when "one merchant sends 400,000 requests a second across all … | not checked | held |  |
| B17 | Every row holds with five regions, 40M keys, 120,000 tenants, 300,000 rules, … | not checked | not checked |  |
| D1 | An acknowledged change survives the loss of any two regions, including their … | held | held |  |
| D2 | After a total power cut, starting all five keepers brings service back … | held | held |  |
| D3 | With three or four disks empty, every gate refuses and the cluster … | held | held |  |
| D4 | `Apply` saves all of its changes or none, in order, and every … | held | held |  |
| D5 | For 24 hours at least, the same id with the same changes … | held | held |  |
| D6 | A read includes every change that was acknowledged before it was sent. … | held | held |  |
| D7 | The command exits with 0 for saved, 1 for nothing changed and … | held | held |  |
| D8 | A call with `Tollgate-Min-Version` is decided at that version or later, or … | held | held |  |
| D9 | With no token, a client goes only forward at one gate, even … | held | held |  |
| D10 | The Go and TypeScript clients present the highest version that they have … | held | held |  |
| D11 | After a restore or a restart of most voters, versions jump far … | held | held |  |
| D12 | No gate allows a call sent 2 s or more after its … | held | held |  |
| D13 | A revocation is for ever, even of an unknown id. No `putKey`, … | held | held |  |
| D14 | Once `Enforce` or `revoke --wait` returns, no gate or front decides a … | held | held |  |
| D15 | The allows that name one window never cost more than its limit, … | held | held |  |
| D16 | In any span, a bucket allows at most its burst plus that … | held | held |  |
| D17 | Windows begin at multiples of their length in Unix time, and months … | held | held |  |
| D18 | An allowed call is charged to every limit that matches it, and … | **broken** | held | [A shadow gets a call 503 in a cut](../bugs/tk4-shadow-refuses-on-slow-links.md) |
| D19 | Putting a limit again, deleting it and putting it back, changing plan … | held | held |  |
| D20 | Added or raised units can be spent as soon as the change … | **broken** | held | After a crash, one window of 24 could not be spent to its end. We did not trace it. |
| D21 | A lowered limit holds for every window that starts 2 s after … | held | held |  |
| D22 | From 5 s after a short window is lowered, no call takes … | held | held |  |
| D23 | The same holds for a long window, even if the leader is … | held | held |  |
| D24 | Putting a plan replaces its limits (32 at most) for all of … | held | held |  |
| D25 | 429 `limit_reached` means that the window is spent or forfeited, and `Retry-After` … | held | held |  |
| D26 | Long windows lose nothing to rolling restarts, scaling, SIGTERM, a cut, a … | **broken** | held | After a crash, one window of 24 could not be spent to its end. We did not trace it. |
| D27 | On long windows a killed gate forfeits at most 10 s of … | held | held |  |
| D28 | On short windows a clean stop or a start costs no units. … | **broken** | held | After a crash, one window of 24 could not be spent to its end. We did not trace it. |
| D29 | A new tenant's burst gets a fifth of a small limit, and … | held | held |  |
| D30 | Steady traffic gets the percentages of the two tables. At 80% use … | held | held |  |
| D31 | `RateLimit` gives what remains: exactly for a client that stays with one … | **broken** | broken | [`RateLimit` rises at a front](../bugs/ud7-header-rises-at-a-front.md) |
| D32 | `limit reopen` raises one long window by what is forfeited or silent, … | held | held |  |
| D33 | A session is acknowledged only once a majority has saved it. Every … | held | held |  |
| D34 | An ended, expired or forged session, or one with another key, gets … | held | held |  |
| D35 | After a 503, starting or ending a session again is safe, and … | held | held |  |
| D36 | A request past `sessions_per_second` (1,000) or `max_sessions` (20M) gets 429. Sessions that … | held | held |  |
| D37 | Every decision names its version, and allows or denies exactly as the … | held | held |  |
| D38 | No decision waits on another region, unless it has `Tollgate-Max-Wait` or its … | **broken** | held | [A shadow's call waits for the log](../bugs/ud4-shadow-waits-for-the-log.md) |
| D39 | Inside its region a call waits at most 5 ms for a … | **broken** | held | [A shadow's call waits for the log](../bugs/ud4-shadow-waits-for-the-log.md) |
| D40 | A keeper with an old or empty disk, or a damaged end … | held | held |  |
| D41 | A gate uses its copy of the policy only if a keeper … | held | held |  |
| D42 | A call is allowed if a `permit` or `allowByDefault` covers it and … | held | held |  |
| D43 | Rules see the path percent-decoded once. An ambiguous path or host, two … | held | held |  |
| D44 | A key is refused from its expiry, and a suspended tenant until … | held | held |  |
| D45 | After a rotation, every rule and limit that named the old key … | held | held |  |
| D46 | A shadow rule never changes an answer. `rule test` and `explain` decide … | held | held |  |
| D47 | Statuses, reasons and headers are those of the tables. Each call on … | held | held |  |
| D48 | Every 401, 403 and 429 has an id that `why` explains by … | held | held |  |
| D49 | `undo` reverses exactly one edit, or changes nothing if a later change … | held | held |  |
| D50 | The trail records every edit once, with actor, time and version, and … | held | held |  |
| D51 | No call is counted twice or invented, whichever disks are old, copied … | held | held |  |
| D52 | A gate's crash loses at most its last 15 s of counts. … | held | held |  |
| D53 | A clean stop loses nothing. A call shows within a minute while … | held | held |  |
| D54 | A bill is whole, or refused with exit 1, and the refusal … | held | held |  |
| D55 | What a bill has shown outlasts any two regions' disks. Every keeper … | held | held |  |
| D56 | A key's last day of use shows within a few minutes, even … | held | held |  |
| D57 | The Go client turns to the next gate when one is down, … | held | held |  |
| D58 | The TypeScript client does the same over HTTP, and gives a gate … | held | held |  |
| D59 | The clients' writes try one keeper after another for 30 s, and … | held | held |  |
| D60 | Behind nginx, Caddy, HAProxy or Traefik, no call fails while one gate … | **broken** | held | [Caddy 2.6 refuses an answer with no length](../bugs/whole-answers-are-refused.md) |
| D61 | A client cannot forge an address, scheme, method, path, tenant, session or … | held | held |  |
| D62 | Every admin request needs a token, and each role may do only … | held | held |  |
| D63 | A tenant's token changes only its own keys and rules. It cannot … | held | held |  |
| D64 | A tenant's token learns nothing of another tenant or of the cluster … | held | held |  |
| D65 | No keeper, disk, backup, log, span or metric gives away a key, … | held | held |  |
| D66 | Nodes talk only over mutual TLS 1.3, and listeners leave loopback only … | held | held |  |
| D67 | The thief of a gate's key cannot vote, use the admin API, … | not checked | held |  |
| D68 | One tenant cannot have another's calls refused or delayed, or delay a … | not checked | held |  |
| D69 | Under a flood of keys, sessions, connections or admin requests, every gate … | not checked | held |  |
| D70 | With the leader or any two regions lost, no other region is … | held | held |  |
| D71 | Faults mend with nothing restarted: a healed region decides within 2 s, … | held | held |  |
| D72 | `/readyz` fails 300 ms before the lease ends, and at once on … | held | held |  |
| D73 | A standby takes over its region's gates by itself, and sessions are … | not checked | held |  |
| D74 | No single clock moves the log's time, and a node does not … | not checked | held |  |
| D75 | A backup is the whole state at one version, with no secret, … | held | held |  |
| D76 | A cluster of 0.1.0 (c367350c, format 8) upgrades one node at a … | held | held |  |
| D77 | `tollgate apply` makes the cluster match its files, leaves keys, suspensions and … | held | held |  |
| D78 | No check waits for the decision log, a collector or usage. The … | held | held |  |
| D79 | If most disks were rolled back, the first node that shows a … | held | held |  |
| D80 | A token may revoke 250,000 unknown ids, or 500,000 in requests that … | held | held |  |
| D81 | When a shadow limit is enforced, what it counted stays spent, and … | held | held |  |
| D82 | A new bucket is full, and passes at most its burst less … | held | held |  |
| D83 | `tollgate quota` shows what is spent, left, forfeited, unreachable and refused with … | held | held |  |
| D84 | From its home a tenant can send 80% of its limit, or … | held | held |  |
| D85 | The region of a burst becomes the home within 15 s, and … | held | held |  |
| D86 | With a declared home, the very first burst of 80% passes whole, … | held | held |  |
| D87 | A tenant's home beats its plan's, and `--home ""` clears it. An … | held | held |  |
| D88 | A home that dies forfeits at most 93% of a short window … | held | held |  |
| D89 | With `waitMs` of 800, a whole window's limit, or 90% of a … | held | held |  |
| D90 | `waitMs` is 0 to 1,000 and counts from arrival, after which the … | held | held |  |
| D91 | A held call is decided again from the start: 401 if its … | held | held |  |
| D92 | A gate holds about 7,000 calls of one tenant, 1,800 from SPOE … | not checked | held |  |
| D93 | `Tollgate-Max-Wait` waits up to 2,000 ms for a version or a session, … | held | held |  |
| D94 | `share_empty` has `Retry-After: 1` and `Tollgate-Retry-After-Ms` of up to 1,000, after which … | held | held |  |
| D95 | A call within 25 ms of an edge is charged to both … | held | held |  |
| D96 | A limit's `path` matches the whole normalised path: `*` is one segment, … | held | held |  |
| D97 | With `costFromCall` a call spends its `Tollgate-Cost`, whole or not at all, … | held | held |  |
| D98 | A call that costs more than is left gets 429, and cheaper … | held | held |  |
| D99 | A caller's own `Tollgate-Cost` is dropped by every shipped proxy and middleware, … | **broken** | held | [The gate's proxy refuses a caller's cost](../bugs/ev2-facts-dropped-in-silence.md) |
| D100 | With `per`, a subject never gets more than the limit in one … | held | held |  |
| D101 | It is exact: the whole limit or burst passes at once at … | held | held |  |
| D102 | The subject is the key with its sessions, a JWT's issuer and … | held | held |  |
| D103 | A subject that is over its own limit uses nothing of the … | held | held |  |
| D104 | A gate's start or clean stop loses no count, and a call … | not checked | held |  |
| D105 | After the counting gate crashes, calls get 503 for about 4 s … | held | held |  |
| D106 | One limit holds over ten million subjects by default, at about 27 … | not checked | held |  |
| D107 | From nine gates in a region, one gate keeps each tenant's small … | held | held |  |
| D108 | `/v1/owners` names the owner of each of 1,024 shards, and clients with … | not checked | held |  |
| D109 | A join or a clean stop moves only that gate's shards, with … | not checked | held |  |
| D110 | Fronts can be added, stopped and killed at any time, and no … | **broken** | held | [A killed front shuts an enforced shadow](../bugs/enforced-after-a-death.md) |
| D111 | If a gate dies or hangs, charges on their way get 503 … | held | held |  |
| D112 | Regions share a new limit by their weights, 0 to 100, and … | **broken** | held | A region of weight 0 fetched 21 calls during a first burst, where this check allows 20. |
| D113 | Retiring a region that is up takes seconds, loses no unit or … | held | held |  |
| D114 | Retiring a dead region takes 20 s to a minute, forfeits its … | held | held |  |
| D115 | A retired gate that returns hands over its units and counts, and … | held | held |  |
| D116 | A region can be added while the cluster serves, and twelve can … | held | held |  |
| D117 | A gate past its capacity keeps its lease. It sheds with 503 … | held | held |  |
| D118 | A tenant that floods a gate is shed before the others. | held | held |  |
| D119 | Keepers that are short of CPU refuse excess sessions with 503, so … | not checked | held |  |
| D120 | With `allow_preflights`, a preflight with no key passes with no tenant, rule, … | held | held |  |
| D121 | A call with no credential is decided, limited and counted as the … | held | held |  |
| D122 | A bad credential is never taken for none. An empty header or … | held | held |  |
| D123 | At most one tenant is anonymous, and only an operator says which. … | held | held |  |
| D124 | A JWT passes only with an RS256, ES256 or EdDSA signature of … | held | held |  |
| D125 | A token acts only for a tenant that exists and that its … | held | held |  |
| D126 | Revoking a `jti` or a subject holds everywhere within 2 s, for … | **broken** | held | [A revocation trusts `iat`](../bugs/ev11-revocation-trusts-iat.md) |
| D127 | Only admin, on-call and revoke tokens may revoke JWTs, a million each … | held | held |  |
| D128 | Keepers fetch a `jwksUrl` about every 30 s, and gates never call … | not checked | held |  |
| D129 | A fetch is HTTPS, within 10 s, 128 KiB and 32 keys, … | not checked | held |  |
| D130 | New tokens are verified on a quarter of the cores, at 5,000 … | not checked | held |  |
| D131 | `units` adds up the believed `Tollgate-Cost` of allowed calls, or 1 each. … | held | held |  |
| D132 | A killed gate needs no write-off if a keeper saw it die, … | held | held |  |
| D133 | `RetryEmptyFor` and `retryEmptyForMs` retry `share_empty` after each `Tollgate-Retry-After-Ms`, within that time and … | not checked | held |  |
| D134 | Behind the middlewares a handler gets no untrusted `X-Forwarded-*` header and no … | not checked | held |  |
| D135 | The API gets each call at most once, and its whole body. … | held | held |  |
| D136 | Every config carries WebSockets and gRPC, checked once as they open, and … | held | held |  |
| D137 | HAProxy asks through SPOE, and after a 503 or no answer asks … | held | held |  |
| D138 | Behind one HAProxy, a client with no token never sees the policy … | held | held |  |
| D139 | Traefik 3.7 keeps D60, D61 and D135. With `#plugin`, allowed calls carry … | held | held |  |
| D140 | The gate's own proxy passes only allowed calls, each at most once, … | **broken** | held | [The gate's proxy refuses a caller's cost](../bugs/ev2-facts-dropped-in-silence.md) |
| D141 | Over `ext_authz` a refusal keeps its status, headers and body, and a … | not checked | held |  |
| D142 | An import sends only hashes. It stops and names the line at … | held | held |  |
| D143 | A stopped import says how many keys were saved, and resumes. A … | held | held |  |
| D144 | The console can do just what its token's role can, and a … | not checked | not checked |  |
| D145 | A portal can create, list and revoke keys, and only the id … | held | held |  |
| D146 | The commands of the README, tutorial, recipes and the rehearsal on one … | not checked | held |  |
| D147 | A revoked certificate is shut out at each node that gets the … | not checked | held |  |
| D148 | A front's certificate cannot join the roster or send a unit. A … | not checked | held |  |
| D149 | At each keeper a tenant's tokens get 32 requests, 250 small revocations, … | held | held |  |
| D150 | A token with `--prove-keys` cannot spoil a key whose id it has … | held | held |  |
| D151 | Every node serves the listed metrics, and no label holds anything from … | held | held |  |
| D152 | At full size, five regions decide 2M calls a second with no … | not checked | not checked |  |
| D153 | At 40M keys a node fits in 4 GiB. A gate is … | not checked | not checked |  |
| D154 | Two builds of one commit have the same sums, and installing the … | not checked | held |  |
| D155 | `tollgate replay` repeats the lost revocations of keys, JWTs and tokens, expiries, … | held | held |  |
| D156 | After a restore every open window stays closed, limits by the second … | held | held |  |
| D157 | Until `upgrade finish`, any node can go back, and the old program … | held | held |  |
| D158 | Before the finish, a new kind of change is refused and changes … | held | held |  |
| D159 | After the finish an old keeper stops with its disk intact, and … | held | held |  |
| D160 | Checks, the admin API and `--json` only gain things, and old configs … | held | held |  |
| D161 | `tollgate migrate` takes formats 4 to 7 to 9 with one stop, … | not checked | held |  |
| D162 | A migration never lets a tenant exceed a limit. Long windows go … | not checked | held |  |
