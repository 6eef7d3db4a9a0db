# How each promise of 0.2.0 stands

**Of 179 promises, 169 held, 5 were broken and 5 were not checked.** No run lost a change, exceeded a limit or allowed a call wrongly.

An outside test wrote its own recorder and checkers, and ran them on 0330c124, after which only one line of HAProxy's script changed: seven recorded runs under faults, and nineteen direct stories, on five busy cores.
A row that held was checked only as far as its note says, so [the known issues](../../docs/known-issues.md) still break some of those in rarer cases. No bug was planted to test these checkers, and they give recorded waits a second of slack.

`B` rows are the customer's, and `D` rows the manual's. Each is given by its first words. [An earlier page](promises.md) has the older ones in full.

| Row | Promise | Result | How |
|---|---|---|---|
| B1 | A rule or revocation counts as saved once it is acknowledged, which … | held | Recorded: every edit is in every keeper's trail |
| B2 | The version a client sees never goes backward, even across failover. | **broken** | [A client that roams with no token](../bugs/p2-roaming-client.md). |
| B3 | A request that presents a version token is never decided on an … | held | Recorded: version tokens |
| B4 | After a revocation is acknowledged, every region denies the revoked key within … | held | Recorded: within 2 s; recorded: a flooding key is refused in 2 s; recorded: revocations hold in a storm |
| B5 | The total allowed per tenant per window never exceeds the limit across … | held | Recorded: windows are bounded; recorded: a flood is bounded; recorded: a storm is bounded. the bound only; for under-admission see B9 |
| B6 | A session created in one region is honored in every other region, … | held | A dead region's 500 sessions go on; recorded: sessions |
| B7 | Killing, pausing, cutting off or restarting a node may cost time, but … | **broken** | `limit_reached` comes early after [a gate's crash](../bugs/q16-killed-gates.md). |
| B8 | A node that comes back with an old or empty disk catches … | held | Recorded: every edit is in every keeper's trail |
| B9 | A merchant whose traffic moves to another region must get the same … | **broken** | `share_empty` with room. |
| B10 | Tollgate is only as good as its weakest region: if one region … | held | Recorded: version tokens; recorded: within 2 s; recorded: a flooding key is refused in 2 s |
| B11 | Each decision must take under 5 ms in the region that receives … | not checked | Needs idle cores. 0.9990 of decisions under 5 ms by the gate's histogram, on shared cores |
| B12 | A global rate limit is divided into leased per-region shares, which are … | held | With round trips of over 0.56 s, no call takes one |
| B13 | Rule and session changes commit through consensus across regions, and each region … | held | Recorded: same answer; recorded: versions rise |
| B14 | A region dies. If it held 30% of a tenant's quota share … | **broken** | This run did not flag it, but earlier ones on these fixes did: a crash forfeits units, and a shadow that is enforced after a death allows nothing. |
| B15 | B4 holds when "10,000 keys are revoked at once while those keys … | held | 10,000 keys at once, at 25,000 calls a second; recorded: revocations hold in a storm. not at 200,000 a second |
| B16 | B5 holds when "one merchant sends 400,000 requests a second across all … | held | Recorded: a storm is bounded. not at 400,000 a second over regions; link traffic not measured |
| B17 | Every row holds with five regions, 40M keys, 120,000 tenants, 300,000 rules, … | not checked | Needs 32 cores and 40M keys |
| D1 | An acknowledged change survives the loss of any two regions, including their … | held | Recorded: every edit is in every keeper's trail. one disk at a time |
| D2 | After a total power cut, starting all five keepers brings service back … | held | 5 keepers after a power cut; three wait for a vouch; 3 keepers after a power cut |
| D3 | With three or four disks empty, every gate refuses and the cluster … | held | Three empty disks, and a vouch |
| D4 | `Apply` saves all of its changes or none, in order, and every … | held | Recorded: versions rise; recorded: a refusal changes nothing; recorded: every success has its own version |
| D5 | For 24 hours at least, the same id with the same changes … | held | Recorded: a retry is not refused; recorded: an id is used once |
| D6 | A read includes every change that was acknowledged before it was sent. … | held | A keeper that is cut off answers only Status; recorded: reads match their version; recorded: the trail is current |
| D7 | The command exits with 0 for saved, 1 for nothing changed and … | held | Exit statuses |
| D8 | A call with `Tollgate-Min-Version` is decided at that version or later, or … | held | The default wait is short; recorded: version tokens |
| D9 | With no token, a client goes only forward at one gate, even … | held | One answer in 62,661 was flagged. Its call had gone through HAProxy with an older token of its own, which the answer met, and the row is about calls with none. |
| D10 | The Go and TypeScript clients present the highest version that they have … | held | A write goes past a hung keeper, once |
| D11 | After a restore or a restart of most voters, versions jump far … | held | Versions jump after a restart of all; a lost version and session |
| D12 | No gate allows a call sent 2 s or more after its … | held | Recorded: within 2 s; recorded: revocations hold in a storm |
| D13 | A revocation is for ever, even of an unknown id. No `putKey`, … | held | Recorded: same answer |
| D14 | Once `Enforce` or `revoke --wait` returns, no gate or front decides a … | held | Recorded: Enforce |
| D15 | The allows that name one window never cost more than its limit, … | held | Recorded: windows are bounded; recorded: a flood is bounded; recorded: a storm is bounded |
| D16 | In any span, a bucket allows at most its burst plus that … | held | Recorded: buckets are bounded |
| D17 | Windows begin at multiples of their length in Unix time, and months … | held | Recorded: the window that is named |
| D18 | An allowed call is charged to every limit that matches it, and … | held | Recorded: the limits that are charged |
| D19 | Putting a limit again, deleting it and putting it back, changing plan … | held | Recorded: windows are bounded |
| D20 | Added or raised units can be spent as soon as the change … | held | Recorded: the rest can be spent once all is mended; recorded: the rest can be spent once all is mended, after a crash |
| D21 | A lowered limit holds for every window that starts 2 s after … | held | Recorded: windows are bounded; recorded: buckets are bounded |
| D22 | From 5 s after a short window is lowered, no call takes … | held | Recorded: a lowering holds |
| D23 | The same holds for a long window, even if the leader is … | held | Recorded: a lowering holds |
| D24 | Putting a plan replaces its limits (32 at most) for all of … | held | A plan of 4,000 tenants changes at one version |
| D25 | 429 `limit_reached` means that the window is spent or forfeited, and `Retry-After` … | held | Recorded: limit_reached is not early, long; recorded: limit_reached is not early, short; recorded: limit_reached is not early, subject |
| D26 | Long windows lose nothing to rolling restarts, scaling, SIGTERM, a cut, a … | held | And charged once; recorded: the rest can be spent once all is mended; recorded: limit_reached is not early, long |
| D27 | On long windows a killed gate forfeits at most 10 s of … | held | A killed gate's forfeit of 100; a killed gate's forfeit of 2000; a dead region keeps a fifth, and later windows are whole |
| D28 | On short windows a clean stop or a start costs no units. … | held | Recorded: the rest can be spent once all is mended; recorded: limit_reached is not early, long; recorded: limit_reached is not early, short |
| D29 | A new tenant's burst gets a fifth of a small limit, and … | held | A first burst gets a fifth, and a retry the rest; half after ten calls |
| D30 | Steady traffic gets the percentages of the two tables. At 80% use … | held | Steady calls at 600/1m, less sampling error; steady calls at 100/1s, less sampling error; steady calls at 10/1s, less sampling error |
| D31 | `RateLimit` gives what remains: exactly for a client that stays with one … | **broken** | At a front just after a restart ([RC3](../bugs/rc3-header-after-a-hop.md)). Also 14 answers of one window at one gate of nine, which we did not trace. |
| D32 | `limit reopen` raises one long window by what is forfeited or silent, … | held | Reopen grants the forfeit, once |
| D33 | A session is acknowledged only once a majority has saved it. Every … | held | Recorded: sessions |
| D34 | An ended, expired or forged session, or one with another key, gets … | held | Lives, and a forged session; recorded: sessions; recorded: a session's life |
| D35 | After a 503, starting or ending a session again is safe, and … | held | A second end at a gate that lags, TW3; recorded: a second end is refused; recorded: starts and ends |
| D36 | A request past `sessions_per_second` (1,000) or `max_sessions` (20M) gets 429. Sessions that … | held | Sessions_per_second. not max_sessions |
| D37 | Every decision names its version, and allows or denies exactly as the … | held | 15 paths, asked in four ways; recorded: same answer; recorded: same answer, JWTs |
| D38 | No decision waits on another region, unless it has `Tollgate-Max-Wait` or its … | held | With round trips of over 0.56 s, no call takes one; recorded: waits are bounded, give or take a second |
| D39 | Inside its region a call waits at most 5 ms for a … | held | With round trips of over 0.56 s, no call takes one; recorded: waits are bounded, give or take a second |
| D40 | A keeper with an old or empty disk, or a damaged end … | held | Three wait for a vouch |
| D41 | A gate uses its copy of the policy only if a keeper … | held | A damaged copy is replaced |
| D42 | A call is allowed if a `permit` or `allowByDefault` covers it and … | held | Recorded: same answer |
| D43 | Rules see the path percent-decoded once. An ambiguous path or host, two … | held | 15 paths, asked in four ways; two keys, repeats and size |
| D44 | A key is refused from its expiry, and a suspended tenant until … | held | Recorded: same answer |
| D45 | After a rotation, every rule and limit that named the old key … | held | Rules and limits follow two rotations |
| D46 | A shadow rule never changes an answer. `rule test` and `explain` decide … | held | Recorded: reads match their version |
| D47 | Statuses, reasons and headers are those of the tables. Each call on … | held | A 429 names its limit while counts are owed, TW2; recorded: a 429 lists the limits that refused; recorded: one answer for each id, in a flood |
| D48 | Every 401, 403 and 429 has an id that `why` explains by … | held | A 429 names its limit while counts are owed, TW2; recorded: why; recorded: why blames the right change |
| D49 | `undo` reverses exactly one edit, or changes nothing if a later change … | held | Recorded: reads match their version |
| D50 | The trail records every edit once, with actor, time and version, and … | held | Recorded: every edit is in every keeper's trail; recorded: the trail's times; recorded: the trail is current |
| D51 | No call is counted twice or invented, whichever disks are old, copied … | held | HAProxy's calls are run and billed once through deploys and cuts; recorded: a flood's bill; recorded: no call is invented |
| D52 | A gate's crash loses at most its last 15 s of counts. … | held | Recorded: a bill is whole |
| D53 | A clean stop loses nothing. A call shows within a minute while … | held | HAProxy's calls are run and billed once through deploys and cuts; recorded: a flood's bill; recorded: a bill is whole |
| D54 | A bill is whole, or refused with exit 1, and the refusal … | held | Recorded: a bill is whole; recorded: a storm has a bill; recorded: an hour that has ended has just its calls |
| D55 | What a bill has shown outlasts any two regions' disks. Every keeper … | held | Recorded: what a bill has shown stays. no loss of two disks at once |
| D56 | A key's last day of use shows within a few minutes, even … | held | Last uses, of a refused call too |
| D57 | The Go client turns to the next gate when one is down, … | held | Recorded: no call fails while one gate is healthy |
| D58 | The TypeScript client does the same over HTTP, and gives a gate … | held | A hung gate is given up; it turns back, and throws with no gate |
| D59 | The clients' writes try one keeper after another for 30 s, and … | held | A write goes past a hung keeper, once. TypeScript only |
| D60 | Behind nginx, Caddy, HAProxy or Traefik, no call fails while one gate … | held | Haproxy0: no call fails as each gate is killed, stopped and paused; haproxy0: a hung gate's bound (HAProxy's second try is the known TG1); nginx1: no call fails as each gate is killed, stopped and paused |
| D61 | A client cannot forge an address, scheme, method, path, tenant, session or … | held | Nginx1: no forgery, and a whole body; haproxy0: no forgery, and a whole body; caddy2: no forgery, and a whole body |
| D62 | Every admin request needs a token, and each role may do only … | held | 15 requests by 6 tokens; a revoked token |
| D63 | A tenant's token changes only its own keys and rules. It cannot … | held | 14 things that a tenant may not do |
| D64 | A tenant's token learns nothing of another tenant or of the cluster … | held | 20 reads by a tenant name no other, and no node |
| D65 | No keeper, disk, backup, log, span or metric gives away a key, … | held | No disk, log or metric has a secret; the decision log has no key or query; a backup has no secret |
| D66 | Nodes talk only over mutual TLS 1.3, and listeners leave loopback only … | held | A keeper refuses TLS 1.2; a revoked certificate is shut out, with no break for others; recorded: SIGHUP reloads, and a bad file leaves the old |
| D67 | The thief of a gate's key cannot vote, use the admin API, … | held | A gate's certificate alone gets nothing of the admin API. the admin API only, and no forged node |
| D68 | One tenant cannot have another's calls refused or delayed, or delay a … | held | Revocations beside a tenant's flood of edits |
| D69 | Under a flood of keys, sessions, connections or admin requests, every gate … | held | Revocations beside a tenant's flood of edits; revocations beside a flood of sessions; recorded: a flooding key is refused in 2 s. memory not measured |
| D70 | With the leader or any two regions lost, no other region is … | held | Kill of 1 with the leader leaves the rest serving; cut of 2 with the leader leaves the rest serving; kill of 2 with the leader leaves the rest serving. changes resumed 1.4 s after kill of 1 (target 2); changes resumed 1.4 s after cut of 2 (target 5); changes resumed 1.4 s after kill of 2 (target 5) |
| D71 | Faults mend with nothing restarted: a healed region decides within 2 s, … | held | A healed region decides in 2 s; recorded: all is mended; recorded: an edit gets an outcome in 150 s |
| D72 | `/readyz` fails 300 ms before the lease ends, and at once on … | held | Readyz fails before the lease ends, and livez does not; SIGTERM |
| D73 | A standby takes over its region's gates by itself, and sessions are … | held | A standby takes over, and is promoted |
| D74 | No single clock moves the log's time, and a node does not … | held | The leader's clock steps (patched clocks); a leap of all is held, and deletes nothing (patched clocks) |
| D75 | A backup is the whole state at one version, with no secret, … | held | A backup has no secret; a restore, after one that failed, brings all back |
| D76 | A cluster of 0.1.0 (c367350c, format 8) upgrades one node at a … | held | From 0.2.0 with its configs, no call fails and no unit is lost |
| D77 | `tollgate apply` makes the cluster match its files, leaves keys, suspensions and … | held | Apply |
| D78 | No check waits for the decision log, a collector or usage. The … | held | Five rotations, beside a collector that hangs |
| D79 | If most disks were rolled back, the first node that shows a … | held | Every disk rolled back under running gates |
| D80 | A token may revoke 250,000 unknown ids, or 500,000 in requests that … | held | A list with an unknown line; 250,000 unknown ids |
| D81 | When a shadow limit is enforced, what it counted stays spent, and … | held | A front's late counts stay spent; recorded: an enforced shadow holds, long; recorded: an enforced shadow holds, long, in its first 5 s |
| D82 | A new bucket is full, and passes at most its burst less … | held | A new bucket is full; a small burst is refused; an edit keeps the units |
| D83 | `tollgate quota` shows what is spent, left, forfeited, unreachable and refused with … | held | Quota shows a silent region; status tells of forfeits; recorded: nothing is forfeited with no crash, long |
| D84 | From its home a tenant can send 80% of its limit, or … | held | 80% at a declared home, sec; 80% at a declared home, min; 80% at a declared home, big |
| D85 | The region of a burst becomes the home within 15 s, and … | held | A burst makes a home, where 90% passes |
| D86 | With a declared home, the very first burst of 80% passes whole, … | held | A new bucket is full; 80% at a declared home, sec; 80% at a declared home, min |
| D87 | A tenant's home beats its plan's, and `--home ""` clears it. An … | held | A tenant's home beats its plan's, and is cleared |
| D88 | A home that dies forfeits at most 93% of a short window … | held | A dead home's part, and the warning |
| D89 | With `waitMs` of 800, a whole window's limit, or 90% of a … | held | A wait passes the whole short; a wait passes the whole long; a wait passes the whole bucket |
| D90 | `waitMs` is 0 to 1,000 and counts from arrival, after which the … | held | A wait is bounded; limit_reached is not held; 1,001 ms is refused |
| D91 | A held call is decided again from the start: 401 if its … | held | A held call's key is revoked, spop; a held call's gate is cut off, spop; a held call's key is revoked, stream |
| D92 | A gate holds about 7,000 calls of one tenant, 1,800 from SPOE … | held | A gate holds 6500 from stream; a gate holds 1700 from spop; a gate holds 400 from envoy |
| D93 | `Tollgate-Max-Wait` waits up to 2,000 ms for a version or a session, … | held | A tenant has at most 7,168 waiting; the default wait is short; recorded: waits are bounded, give or take a second |
| D94 | `share_empty` has `Retry-After: 1` and `Tollgate-Retry-After-Ms` of up to 1,000, after which … | held | A first burst gets a fifth, and a retry the rest; recorded: share_empty's Retry-After |
| D95 | A call within 25 ms of an edge is charged to both … | held | A job may start on the edge |
| D96 | A limit's `path` matches the whole normalised path: `*` is one segment, … | held | Patterns; case counts, and the whole path matches, TW1; recorded: the limits that are charged |
| D97 | With `costFromCall` a call spends its `Tollgate-Cost`, whole or not at all, … | held | Large and bad costs |
| D98 | A call that costs more than is left gets 429, and cheaper … | held | Large and bad costs |
| D99 | A caller's own `Tollgate-Cost` is dropped by every shipped proxy and middleware, … | held | Go's middleware; nginx1: no forgery, and a whole body; haproxy0: no forgery, and a whole body |
| D100 | With `per`, a subject never gets more than the limit in one … | held | 100,000 subjects, not ten million; a front's late counts stay spent; recorded: subjects are bounded |
| D101 | It is exact: the whole limit or burst passes at once at … | held | Recorded: RateLimit is exact for a subject; recorded: limit_reached is not early, long; recorded: limit_reached is not early, short |
| D102 | The subject is the key with its sessions, a JWT's issuer and … | held | An address, or its /64; a key with its sessions; no wait with per |
| D103 | A subject that is over its own limit uses nothing of the … | held | Recorded: a lowering holds |
| D104 | A gate's start or clean stop loses no count, and a call … | held | All gates stop, and no count is lost |
| D105 | After the counting gate crashes, calls get 503 for about 4 s … | held | A crash shuts subjects out until reopen --from-zero |
| D106 | One limit holds over ten million subjects by default, at about 27 … | held | 100,000 subjects, not ten million |
| D107 | From nine gates in a region, one gate keeps each tenant's small … | held | Recorded: gates agree on the owners of 1,024 shards |
| D108 | `/v1/owners` names the owner of each of 1,024 shards, and clients with … | held | Recorded: gates agree on the owners of 1,024 shards. no proxy with affinity |
| D109 | A join or a clean stop moves only that gate's shards, with … | held | Recorded: no bound breaks as owners stop and join. no owner was killed |
| D110 | Fronts can be added, stopped and killed at any time, and no … | held | A killed front loses no unit |
| D111 | If a gate dies or hangs, charges on their way get 503 … | held | A front turns from a hung gate; a front with no gate |
| D112 | Regions share a new limit by their weights, 0 to 100, and … | held | Weights |
| D113 | Retiring a region that is up takes seconds, loses no unit or … | held | Retiring a region that is up; fewer than three voters are refused; a retired gate returns, hands over and exits; bills are exact |
| D114 | Retiring a dead region takes 20 s to a minute, forfeits its … | held | Retiring a region that is cut off |
| D115 | A retired gate that returns hands over its units and counts, and … | held | A retired gate returns, hands over and exits; bills are exact |
| D116 | A region can be added while the cluster serves, and twelve can … | held | A retired name comes back as a place with only gates |
| D117 | A gate past its capacity keeps its lease. It sheds with 503 … | held | Recorded: a flooded gate keeps its lease |
| D118 | A tenant that floods a gate is shed before the others. | held | Recorded: others are not shed |
| D119 | Keepers that are short of CPU refuse excess sessions with 503, so … | held | Revocations beside a flood of sessions |
| D120 | With `allow_preflights`, a preflight with no key passes with no tenant, rule, … | held | Preflights |
| D121 | A call with no credential is decided, limited and counted as the … | held | The anonymous tenant's rules |
| D122 | A bad credential is never taken for none. An empty header or … | held | Eight bad credentials, in three ways |
| D123 | At most one tenant is anonymous, and only an operator says which. … | held | One anonymous tenant |
| D124 | A JWT passes only with an RS256, ES256 or EdDSA signature of … | held | Ten bad tokens; recorded: same answer, JWTs |
| D125 | A token acts only for a tenant that exists and that its … | held | Ten bad tokens; recorded: same answer, JWTs |
| D126 | Revoking a `jti` or a subject holds everywhere within 2 s, for … | held | Recorded: same answer, JWTs |
| D127 | Only admin, on-call and revoke tokens may revoke JWTs, a million each … | held | 15 requests by 6 tokens |
| D128 | Keepers fetch a `jwksUrl` about every 30 s, and gates never call … | held | A rotation, a withdrawal and an outage |
| D129 | A fetch is HTTPS, within 10 s, 128 KiB and 32 keys, … | held | A redirect, 140 KB, 33 keys and plain HTTP. not allow_private's refusal |
| D130 | New tokens are verified on a quarter of the cores, at 5,000 … | held | 20,000 new tokens leave other calls alone |
| D131 | `units` adds up the believed `Tollgate-Cost` of allowed calls, or 1 each. … | held | Recorded: a storm's bill |
| D132 | A killed gate needs no write-off if a keeper saw it die, … | held | Recorded: the last bill needs no write-off |
| D133 | `RetryEmptyFor` and `retryEmptyForMs` retry `share_empty` after each `Tollgate-Retry-After-Ms`, within that time and … | held | RetryEmptyForMs; Go's RetryEmptyFor |
| D134 | Behind the middlewares a handler gets no untrusted `X-Forwarded-*` header and no … | held | Go's middleware; Express's middleware |
| D135 | The API gets each call at most once, and its whole body. … | held | Nginx1: no forgery, and a whole body; nginx1: an API that closes; haproxy0: no forgery, and a whole body |
| D136 | Every config carries WebSockets and gRPC, checked once as they open, and … | held | Nginx1: WebSockets; haproxy0: WebSockets; caddy2: WebSockets. no gRPC, no names |
| D137 | HAProxy asks through SPOE, and after a 503 or no answer asks … | held | Haproxy0: no forgery, and a whole body; haproxy0: an API that closes; haproxy0: no call fails as each gate is killed, stopped and paused |
| D138 | Behind one HAProxy, a client with no token never sees the policy … | held | Versions go forward behind one HAProxy |
| D139 | Traefik 3.7 keeps D60, D61 and D135. With `#plugin`, allowed calls carry … | held | Traefik4: no forgery, and a whole body; traefik4: an API that closes; traefik4: no call fails as each gate is killed, stopped and paused |
| D140 | The gate's own proxy passes only allowed calls, each at most once, … | held | The gate's proxy |
| D141 | Over `ext_authz` a refusal keeps its status, headers and body, and a … | held | Ext_authz, with a client and no Envoy |
| D142 | An import sends only hashes. It stops and names the line at … | held | Seven bad lines |
| D143 | A stopped import says how many keys were saved, and resumes. A … | held | An import stops, resumes and repeats |
| D144 | The console can do just what its token's role can, and a … | not checked | Needs a browser; only the roles behind it were checked (D62) |
| D145 | A portal can create, list and revoke keys, and only the id … | held | A tenant's token creates, lists and revokes; a write goes past a hung keeper, once |
| D146 | The commands of the README, tutorial, recipes and the rehearsal on one … | held | Init, and a cluster from its files. init only, not the pages' commands |
| D147 | A revoked certificate is shut out at each node that gets the … | held | A revoked certificate is shut out, with no break for others |
| D148 | A front's certificate cannot join the roster or send a unit. A … | held | A shared certificate covers only its own region. not a front's certificate, nor 128 names |
| D149 | At each keeper a tenant's tokens get 32 requests, 250 small revocations, … | held | 500 keys a second. not the other rates |
| D150 | A token with `--prove-keys` cannot spoil a key whose id it has … | held | A liar's revocation is voided |
| D151 | Every node serves the listed metrics, and no label holds anything from … | held | Metrics and alerts |
| D152 | At full size, five regions decide 2M calls a second with no … | not checked | Needs 32 idle cores |
| D153 | At 40M keys a node fits in 4 GiB. A gate is … | not checked | Needs 40M keys |
| D154 | Two builds of one commit have the same sums, and installing the … | held | Two links of one commit from one cache; not the package or the chart |
| D155 | `tollgate replay` repeats the lost revocations of keys, JWTs and tokens, expiries, … | held | Replay |
| D156 | After a restore every open window stays closed, limits by the second … | held | Limits after a restore |
| D157 | Until `upgrade finish`, any node can go back, and the old program … | held | A keeper and a gate go back; from 0.2.0 with its configs, no call fails and no unit is lost; recorded: a node goes back, and the finish names it |
| D158 | Before the finish, a new kind of change is refused and changes … | held | The finish names old nodes; from 0.2.0 with its configs, no call fails and no unit is lost; recorded: a node goes back, and the finish names it |
| D159 | After the finish an old keeper stops with its disk intact, and … | held | Old programs after the finish |
| D160 | Checks, the admin API and `--json` only gain things, and old configs … | held | From 0.2.0 with its configs, no call fails and no unit is lost; old programs after the finish; 0.2.0's backup is restored |
| D161 | `tollgate migrate` takes formats 4 to 7 to 9 with one stop, … | held | The saved cluster of format 4; the saved cluster of format 5; the saved cluster of format 6 |
| D162 | A migration never lets a tenant exceed a limit. Long windows go … | held | From format 4, a day that began after the stop is whole, and no more; from format 5, a day that began after the stop is whole, and no more; from format 6, a day that began after the stop is whole, and no more |
