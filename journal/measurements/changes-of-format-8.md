# What the fixes of format 8 changed, and what each cost

**This is a record.** It is the changelog as it was kept while format 7 became format 8, with the first fixes after that. [The changelog](../../CHANGELOG.md) has what a user needs of it.

- **Calls that passed unchecked.** `CONNECT`, a list of different hosts and a name in brackets now get 400. Trailers and look-alikes such as `X~Forwarded~For` no longer reach the API, and HAProxy answers 400 to a call with trailers. The reverse proxy and the middleware remove an ambiguous `Authorization`, and a second key that no gate has checked. The configs also remove a caller's `X-Forwarded-Prefix` and `X-Forwarded-Server`. **Copy the proxies' configs again.** Caddy now opens a connection for each check.
- **Floods.** Strangers' connections push out their own, and not a node's or an operator's. The reverse proxy answers 431 to over 100 headers and 400 to `OPTIONS *`, and when it is full it closes an old connection, which may be a WebSocket. A revoked admin token loses its connections, and `tollgate certificate revocation` shuts out a stolen gate key.
  One tenant's flood of large edits no longer delays another's revocation, and its large writes to several keepers go in turn.
- **A slow leader** is replaced, so three healthy regions save a revocation within 10 s. So does a keeper that returns from a cut with a backlog. A healthy region's vote no longer moves while two others are down. `member add` really moves a keeper, and a long pause no longer stops one.
- **Slow keepers cost no lease.** Gates go on deciding while the keepers apply a costly edit, and the edit's author waits instead. Keepers take about 13% more CPU when calls are few, and gates 6%, so a cluster that is starved of CPU can refuse more than it did. At full size, a CPU-second makes 7% fewer decisions.
  A revocation no longer waits for quota, except briefly behind an edit of a plan. Calls to a limit that has just been edited may wait 100 ms instead. A slow gate that is applying one tenant's large edit of rules refuses only that tenant, with `overloaded`.
- **No version is used twice.** Versions jump at each election, and after most voters have restarted they skip ahead to 16 digits, so a token from a lost past gets `version_lost`. A `vouch` after the loss of most disks closes every open window, as a restore does, and says so.
  So does a rollback of most disks, once a node that outlived it is heard. So does a second `vouch`. One wrong clock no longer delays changes of shares, or misplaces a restore of a backup that is over ten minutes old.
  `status` names a stranded keeper, a keeper can be added again at a new address, and none starts on an unfinished restore.
- **Gates** drop a past that the keepers have lost, never go back across a restart, and leave a keeper that does not serve them. A change reaches them later than before, so a token or a session that is presented at once in another region must more often wait or retry: 35% of such calls in our test, up from 4%.
- **Large edits.** A move between plans is charged for every limit that is gained or lost, so one request moves fewer tenants, and `tollgate apply` splits it. All tenants' rules together have a bound, and one edit can change the rules of about 18 of the largest tenants. Every gate gives the same answer to a call whose rules are too costly.
- **A bill is whole, or it is refused.** `tollgate usage --partial` shows what there is, and `--write-off` gives up counts that are lost for good, as with a gate whose machine has gone. A keeper is ready only once it has the history. An acknowledged count outlasts two regions' disks.
  Bills go on by themselves after a gate is killed, and the bill of a period that has just ended can come up to a minute later.
  Bills are also refused when a gate's disk is lost with over 15 s of calls, while one of two gates that share a name is silent, and after a restore without the usage folder. A used key is no longer "not seen" after keepers restart.
  A write-off leaves out a gate that was heard in the last 80 s, and says so. Bills wait if a gate shows counts that any earlier restore or rollback lost.
  Days expire a month at a time, so they are kept for up to 30 days longer.
  Before format 8, a lost disk takes the same calls from the hours as from the day. Bills wait for a gate that dropped counts and then stopped while the log stalled. Keys' last uses outlast a copy of another keeper's folder.
  Bills wait if a gate dropped counts in a cut and then started again. A running bill is refused once the log has stood still for about 45 s.
- **Limits.** A lowered limit holds within 5 s, if no gate is dead or silent. Cuts, pauses and deploys no longer cost windows of over 10 s their units, and cost slow buckets few. A crash forfeits only what the dead nodes held. `limit reopen` is a grant, which `quota`, the headers and the audit trail show.
  `limit_reached` comes 1 to 2 s later on windows of under an hour, and a bucket that gains a call in under 5 s refuses with `share_empty`. A gate that stops with no keeper leaves its units in its data folder.
  After a kill that no neighbour sees, a tenant that has spent a long limit gets `share_empty` for a while, since the gate may only be paused.
  Short limits can take 30 s to return after most keepers' machines lose power, and stop once most keepers' disks have stalled for 30 s.
  A gate that waits for its first units now decides calls, with `quota_unavailable` for those that need them, where it said `stale`. A gate's clean stop can take some seconds longer, and up to 10 s more if its disk hangs.
  A lowering also holds in a window that was open at `upgrade finish`, where it refuses calls for about 3 s. Slow buckets keep most of their units while every gate is stopped, and a limit that is added just after a gate's clean stop is nearly always whole.
  `limit_reached` comes early in fewer cases: after a gate was slow to answer its neighbour, a cost was raised, or a limit was put back after a deploy.
  A lowering that outlasts a split of over four minutes no longer lets a window pass its limit. Short limits return about a second later after such a split, and can stop after four minutes with no leader.
  A raise that undoes part of a lowering no longer overspends a window of under an hour. If the window was used up, the raise can take about 5 s to become spendable, and after a kill it can be withheld until the window ends. A shadow limit that is lowered holds once it is enforced.
  A gate that stops or dies while a large plan's limit is being added no longer takes the window over that limit, and a clean stop no longer loses its part.
  After a gate is killed, a spent window that is called from several regions says `limit_reached`. A window that was open at `upgrade finish` says `share_empty` for units that it lost.
- **Proxies. Update your copies of the configs.** nginx, Caddy and the gate's own proxy no longer repeat a call that the API dropped. So nginx and Caddy keep no connections to the API, and pass about half as many calls. Set `net.ipv4.tcp_tw_reuse=1` if the API is on another machine.
  The gate's proxy keeps an upload whole if the API begins its answer early. nginx tries every gate, however many hang, and passes on a live gate's 503 while another is down. Caddy waits 6 s for a session, and takes large cookies.
  Behind HAProxy, a refused call that is still sending its body gets its refusal; replace `haproxy.cfg` and `tollgate.lua` together. Envoy is told to remove other spellings of `key_header`.
- **Clients** take a session or a version that one gate lacks to the next, and do not take a stall of your process for a gate's silence. In TypeScript, a broken import fails with `Code.Unavailable`, and a fact that a header would alter is refused.
- **Repeats and undo.** `limit reopen --from-zero` grants once, and a reopening waits for a slow network. A repeat of a saved edit or undo is not refused. An undo that could not take back a key's inheritance is refused.
  `backup`, `key import` and long revocations pass a keeper that is cut off. `audit --since` misses no recent record, and `tollgate quota` shows a small bucket as it was put.
- **Retries.** A gate that loses its keeper tries new sessions once more, and nginx takes a session past gates that cannot save it. Edits wait while 64 abandoned writes have been stuck before the log for 4 s, unless they revoke or suspend.
- **Commands.** Names in YAML keep their text, and numbers are decimal, so **run `apply --dry-run` first.** An empty expiry, and `member remove` of an unknown name, are rejected. `key revoke -f` takes any length and says which lines name no key, and with `--raw` it then exits with 3. `tollgate replay` ends keys again after a restore. `tollgate dev` no longer loses a port as it starts. Each page of a list waits for a proof, which adds 30 to 45 s to a list of 300,000 rules. `key import` ends at its timeout. A command that fails after it has saved exits with 2, except an import that stops at a bad line. `apply` reads `.YAML` files, and a map's own entry overrides a merged one. Errors no longer tell a tenant's token a keeper's name.
  Numbers on the command line are decimal too. A command rejects an empty or repeated selector that it used to pass over, and `backup` rejects a pipe. A limit on a key that its tenant lacks gets a warning, and so do more rules that can never match, so `rule test --strict` may newly fail.
- **The TypeScript client** reports a lost version, spells every tenant correctly, and sends a key as UTF-8.

These are the changes of format and protocol since format 7, and what each costs.

| Change | What it costs you |
|---|---|
| Format 8 | After `tollgate upgrade finish`, no node can go back to an older build, except by a restore of an older backup. |
| The log names the files of usage, and gates keep numbered parts until it does | Gates need their `data` folders, and sync a small file every few seconds. Each keeper adds an entry every 4 to 30 s even when idle, and reads its whole `usage` folder before it is ready. No count is entered without a majority of regions. |
| Two more kinds of connection, on the same port for nodes: one between keepers for usage, and one by which a keeper sees a gate die | Four pings a second on the latter. With a proxy or NAT between a gate and its keeper, bills wait after that gate is killed, until it starts under its name or is written off. |
| The log has chapters, and versions skip | Store a version in 64 bits, and do not count changes by subtracting two. A snapshot grows by up to 20 KB. |
| Keepers send gates only confirmed versions, and a voter reports only what it has applied | A change reaches gates up to a round trip later, and a costly edit is acknowledged later. This holds as soon as the keepers are upgraded. |
| A voter saves a ceiling on the windows that gates may open | The two waits of 30 s under **Limits**. This too needs no `upgrade finish`. |
| Units between gates are acknowledged, and the log records deposits, draws, missing gates and doubts | More messages between gates, and a write and a commit at each clean stop. With 120,000 limits, a snapshot can be 3 MB larger. |
| Before `upgrade finish`, each hour's file of usage has a twin for its day, and both have 8 bytes more | Each day that passes before the finish takes up to 24 times the room, and its bills are 20 to 30 times slower to read. So finish an upgrade soon. An older build still reads the files. |
| A part of usage can say that counts were dropped | One empty part for each hour in which a gate drops counts. Bills for that time wait for a write-off. |
| A keeper's file `pending-key-uses` has a checksum and a copy | A keeper writes up to 40 MB more as it stops. An older build still reads the file. |
| A node's TLS hello names one more protocol, and `ca.pem` can hold revocations | Nothing, since older nodes pass over both. But an older node lets a revoked key in. |
| The admin API gains `FindUnknownKeys`, `WriteOffUsage` and some fields | Older keepers refuse the new fields. `ListUsage` fails with `unavailable` where it used to warn, unless you send `allowPartial`. |
