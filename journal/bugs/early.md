# Bugs, and how each was found

**This page is a record, and decides nothing.** It lists each real bug, how it was found, and its fix.

| What went wrong | Found by | Fix |
|---|---|---|
| After a power cut nobody could be elected, because the best log was a standby's. | Simulation, seed 34 | Only voters' logs set the floor. |
| A founder that lost its disk while its first snapshot was in flight founded a second cluster. | Simulation, seeds 525 and 1406 | The log's first entry draws the history, not the founder. |
| A leader that had compacted past its followers waited for ever, if the one message that told it their position was lost. Writes stopped. | Simulation, seeds 5854 and 6279 | Followers repeat it while the leader sends only heartbeats. |
| A lease could outlive a frozen virtual machine, in which even `CLOCK_BOOTTIME` stops. | A hypervisor froze a test machine for 28 s | A forward step of the wall clock counts against leases. |
| A flood on the batch stream could starve the lanes until the lease was over. | The overload test, under the race detector | A worker that waited for its turn yields first ([batch-stream.md](../decisions/batch-stream.md)). |
| A gate went stale on `harsh` when its own keeper and its one spare fell silent together. | Pausing both while watching the lease | Three keepers are kept warm ([gate-failover.md](../decisions/gate-failover.md)). |
| One valid edit of 50,000 `expireKey` kept every keeper reading for 6 s, and gates refused for 3.8 s. | Trying the largest edits on 40M keys | An edit may read 1,000 keys and hold 20,000 changes, and throttles count reads. See [import.md](../decisions/import.md). |
| A revocation waited 15.9 s behind an import on the same HTTP/2 connection. | Revoking during an import of 40M keys | The connection's window is larger than a stream's. |
| A forward step of one keeper's clock set its gates' clocks back by half of it, for 100 ms. They allowed expired keys, and charged windows long past. | The verifier, with clocks stepped on [separate machines](../measurements/separate-machines.md) | Only a gate counts a step as time that passed. A keeper had counted it as time for which it held the ask, and could have cut short the wait of `Enforce`. |
| A limit of 100 was deleted, and 3 put in its place over 2 s later. Windows that began within 2 s of the put still allowed more than 3. | Simulation, `quota` seeds 1207, 1227 and 1464 | A lowering counts from the deletion, if there was one. |
| If a voter reported once and then died for good, its last words (a leader, a better log) held up recovery for ever, and `vouch` did not help. A dead standby's could do so with every voter up. | Review; now the `gone-for-good` plot | Vouching excuses the keepers that are silent. A standby counts only while it is in touch. |
| After `vouch`, any peer's start made a keeper forget the logs of those that were up, so for a round trip it could elect one without them. | Review | Only the silent are excused; the rest must be heard again. |
| A keeper with an empty disk kept what it had heard from another history, and counted it as confirming changes. | Review | A foreign peer's report is dropped. |
| A follower whose state applied more slowly than its log was written grew without bound. | Review | It takes no entries while 64 MiB behind. |
| A slow link could queue 4,096 messages of 4 MiB, and a keeper behind a bridge kept every proposal that was never confirmed. | Review | Both are bounded. |
| A pull from a keeper whose disk hung never ended, and nothing else was fetched meanwhile. | Review | Each chunk has 20 s. |
| One region's standbys could outvote a keeper's clock, and dead standbys could stop it being checked at all. | Review | Only voters' clocks count. |
| A shadow limit lost count of calls made before the gate heard that it was spent, and of the last ones before a pause. | `e2e/quota_test.go` | The gate's debt becomes calls over the limit, and `tollgate quota` asks every gate. |
| A leader that could send but not hear held off the election with its heartbeats, until Raft had it step down. Changes paused for 2.11 s (3.12 s on `harsh`). | `faults/leader.yaml` | It falls silent after 0.4 s without a majority: 1.44 s (1.94 s). |
| 1,024 silent connections to a keeper's port kept every node from dialling it, so no gate or keeper could come back. | Reading the accept loop for the flood test; then a test | The oldest handshake gives way, as on the admin port. |
| The gRPC port was bounded by counts. A thousand streams held 1.0 GiB with unfinished messages, and 4.7 GiB by not reading. Calls from Envoy of 32 KiB swelled to 1.6 GiB once decoded. | `TestAlone_TheGRPCPortHoldsOnlySoManyBytes` | One budget in bytes, which counts a large call as it may decode: at most 270 MiB. |
| Each silent connection to the gRPC port held a 64 KiB buffer. A flood of them took a node from 206 to 344 MiB. | `TestAlone_NoFloodDelaysARevocationOrGrowsMemory` | gRPC gets a connection only once it has spoken: 88 to 92 MiB. |
| Unfinished gRPC calls were bounded only for each connection, at 1 GiB. | Review | 2,048 requests over all connections, and 10 s for a single call. |
| One key could fill every gate's memory, with 86M sessions of a month each day. | Asking why the flood test used short sessions | A gate gives a tenant only an hour's allowance of sessions longer than an hour. |
| A keeper whose disk was full told the operator to look for a second keeper. One whose log was corrupt said to free space. | The two bad-disk tests, on real files | One function gives the advice, from the error's words. |
| A restarted region passed `/readyz` while its gate still followed a distant keeper, and answered `quota_unavailable`. | `region-dies` | A new gate waits up to 4 s for a keeper at home. |
| After a takeover, a tenant at half of a limit by the second was still refused now and then 7 s later. The standby lived on draws with a margin of 1.5 deviations. | `faults/standby.yaml` | It draws 4 deviations while the reserve has them. |
| With both its keepers paused, a region on `harsh` was `stale` for a moment. | `faults/both-keepers.yaml` | A distant keeper is dialled after 250 ms of quiet, not 500. |
| A ledger whose roster row was missing loaded, and panicked at the first call. | `FuzzRows` | It is refused as corrupt. |
| A keeper that started 100 ms ahead on `harsh` was believed, since the majority was too far away to refute it. Windows were named early. | The verifier, on separate machines | A keeper that starts in conflict with a neighbour lets the others' midpoints decide. |
| That keeper also moved the clock of a healthy gate in another region, whose spare it was. | The same run | A gate sets its clock by its chosen keeper. |
| After a silent cut on `harsh`, a region took up to 2.55 s to decide again. TCP repeats a lost SYN only after a second. | Real cuts on separate machines; the lab's proxies lose no SYN | A dial starts a fresh attempt every 200 ms. |
| Under packet loss keepers resent their whole queues, and the leader appended every copy: 783,000 entries in five minutes, five times as many as now. | 10% loss on `harsh`, on separate machines | A leader drops a proposal that it has just appended. |
| A batch stream to a machine that had vanished stayed open, so the lab saw its successor 22 s late. | Destroying and replacing a machine | The stream ends when its bytes go unacknowledged for 20 s. |
| Through the Caddy config, one allowed call with `Upgrade: h2c` opened a tunnel to a willing API, and nothing in it was checked. Both proxies passed on a client's `Forwarded` and `X-Real-Ip`. | [Attacks](../audits/audit-1-attacks.md) | Caddy passes on only WebSocket upgrades, and the configs remove those headers. |
| A revoked or expired admin token could still read, by sending a request's headers beforehand and its body afterwards. An open import outlived its token's expiry. | Attacks | The token is checked again once a message has been read. |
| One tenant's rules could make a call take 0.4 s or far more, while every call behind it on the gate waited. | Attacks | Rules have a budget. A call that exceeds it steps aside, and is decided on a bounded share of the cores. |
| One valid edit of dense rules, from a tenant's token, took so long to compile that gates refused everyone for a second. | Attacks | cedar-go's form of a rule is built at first use, compiling is spread by bytes, long `has` chains are refused, and a tenant's rule text is capped. |
| A tenant's token, revoking its own key over and over, delayed an operator's revocation by 3.5 s. | Attacks | Each tenant's writes are paced by their cost. |
| Harmless input was refused: a port in `X-Forwarded-For`, a session with no or a quoted `ttl_seconds`, an admin POST with curl's default content type, ids with spaces or accents. | Attacks | All are taken. |
| When a round trip, with its disks and scheduling, took over 0.6 s, each election cut short the last. A cluster went from term 3 to 20 with no leader, until the slowness ended. | The short mix took no change for minutes on a starved machine; `faults/sluggish.yaml` then showed this with slow links | Turns grow with each election since the last commit: a pause of 5.75 s. |
| The reverse proxy passed on `Tollgate.Tenant`, which some servers read as `Tollgate-Tenant`, and dropped a query that held a `;`. | Attacks | Any sign in a header's name counts as a hyphen, and the query goes on as it came. |
| Through nginx, a tenant with 50 limits on one call got 502: the answer's headers overflowed a 4 KiB buffer. | Attacks | The config has 32 KiB. |
| An edit that met a keeper's clean stop was answered 499 `canceled`, which clients do not send again. | The outside audit, stopping every node under load | It is `unavailable`. |
| After a gate had changed keepers, the units that it took along counted as still to come. Every gate said `share_empty` for the rest of the day, and never `limit_reached`. | Draining a daily limit after a cut had healed | They count as spent. |
| `share_empty` came with a `RateLimit` header that told a client to wait for the end of the window: 14 hours, for a refusal that lasts half a second. | Pacing a client by the header | It gives the time of `Retry-After`. |
| Six calls in a row were taken for hundreds a second, and drew most of a day's limit into one region. When that was killed, 884 of 1,000 units were lost. | The audit's `links`, on a starved machine | For long windows, a rate needs enough calls to show it. |
| A gate that was stopping could be handed units after it had given its own back, or give them back after its keeper had gone, and a restarted one took a first slice from a distant keeper on its way home. A clean stop lost 1 to 83 units of 1,000. | The audit | It sheds long windows as its drain begins, takes nothing once it has surrendered, and nothing of a long window from afar before a call. |
| Gates that ran through a restore spent their old slices. That was within the bound, but not what `restore` says. | The audit | A new history drops them. |
| With ten gates in a region, 1.2M calls in a minute gave up waiting for their keeper. Each had sent a message of its own. | 2M calls a second on [separate machines](../measurements/scale.md) | A gate with two asks unanswered gathers the rest into the next. |
| Past capacity, a plain check waited over 10 s behind 8,000 connections that pipelined, since each had a turn of 4 KiB. | The HTTP flood test, on two cores under the race detector | Past capacity a turn is 512 bytes. On one core the slowest check fell from 9.5 and 10 s to 5.5 and 5.7 s. |
| A new keeper pulled the same useless snapshot for ever from its nearest peer, which had been removed, had not heard so, and still ran. | Simulation, 11 of 100,000 seeds of `members` | After a useless snapshot, fetch only from a peer that is past it. |
| A spare keeper's feed lane that broke waited for the lock that the chosen keeper's lane held. It counted as up, and was dialled again only once the gate had chosen it. Failover and heals took two round trips more, or a second choice. | A heal of 2.03 s on [separate machines](../measurements/separate-machines.md#three-slow-recoveries-explained): the gate left each keeper 25 ms after choosing it | The wait ends with the lane. After a cut the feed is asked for beside the first proof. |
| Under packet loss, Raft's probes (up to 1 MiB at every heartbeat), answers to fetches and proposals were repeated into lanes that still held them. Changes paused for 17 s, and for 52 s on narrow links. | Send queues of 4 MB on separate machines; now the `narrow-lanes` plot | Nothing is repeated while it may be on its way ([links.md](../decisions/links.md)). |
| After a power cut a keeper replayed all since Pebble last filled a memtable, which could be its whole life. | Keepers that started at version 0, minutes into a run | Rows that are old and many are flushed. |
| After a power cut the best log waited out a turn for a leader that could not exist, and a campaign made before the others could vote cost a second more. | The same runs | It campaigns the moment that it can win. |
| With three disks emptied, the cluster went on from the best one left, in silence. | Review; now the `lost-majority` plot | The keepers wait for `vouch`, and say so ([restart.md](../decisions/restart.md)). |
| The test of a flood of sessions failed on two cores, at 2.09 s against 2 s. The fault was the test's: its stopwatch and the lab's network shared a process with 1,000 workers under the race detector. Each gate refused the key at the first asking, which took the test up to 366 ms, and another process 27 ms at worst. | `make test` on two cores | Floods come from a process of their own, at the same rate and with the same bounds: 0.3 s. |
| A keeper could lend a share twice. On gaining a seat or an estate it goes through its books, a few at each hold of the lock. One that was swept in between was linked to its account again, but was on no shelf. Loans written in it were forgotten at the next snapshot, and would have gone unreported at a clean stop. | Reading. `TestLoansAreRememberedThoughTicksInterruptTheLog` then lent 500 units twice. No simulation could, since each applies an entry in one step | That pass looks accounts up by name, and links nothing. |
| A keeper that had an heir, and whose clock was seconds behind, lent nothing for as long as that lasted. One whose clock had been ahead for a moment left nothing to inherit until that time came. | Reading, then two tests in `holder_test.go` | The horizon that it asks for is held to log time. |
| With five keepers on the same two cores, validating large edits starved the gate: a revocation took 1.2 s against 1 s, and a few calls were `stale`. | `make test` on two cores | Large edits are validated on a thread of low priority, and wildcards count twice, which took the gate's part from 0.72 s to 0.41. The rest was the test's: it wrote 15 MB of JSON under the race detector, in the process that carries the network, while it timed the first revocation (0.9 s, and 0.5 without the detector). It now writes them beforehand. |
| Two rounds of sessions could reach the log out of order, since each was submitted by a goroutine of its own. Each was still answered with its own version, so no answer was wrong. | `TestSessionsAreSavedInRounds`, once, on a busy machine | Rounds are submitted in turn, and only awaited apart. |
| On two cores, where a collection is slow, the gRPC port's heap reached 573 MiB under a thousand hostile calls, with a budget of 256. The rest was garbage, made during that collection. Buffers grew by a quarter at a time. | `TestAlone_TheGRPCPortHoldsOnlySoManyBytes`, on two cores | A buffer grows fourfold, and only once there is room. That was not enough, and counting decoded calls twice refused honest ones. The test now leaves out what is allocated while it collects, and allows 400 MiB, not 448. |
| That fix made a message's length an int before it was checked, so five bytes could crash a gate built for 32 bits. | Reading, and a build for 386 | The length is capped first. |
| A recovery never ended: the voter with the best log waited to hear from a keeper that was meant to vote, but had never run and could not join without a leader. The admin API refuses such a promotion, but the log did not. | The simulation: seed 265933 of `members`, the only one of 100,000 | The log refuses it too. Older kept seeds that made such a promotion now play differently. |
| About a thousand calls a second through Envoy, with no key, could turn away all others. Each asked to wait 2 s for a version that would never come, and held one of the gRPC port's 2,048 places. The rest got gRPC errors, on which an Envoy that fails open lets a call through. | Reading, then `TestCallsThatWaitLeaveEnvoyItsPlaces` | Past 512 calls in progress, Envoy's are answered without waiting. |
| One keeper in a crash loop took every region's quota. Each run was dealt a floor of every open window and forfeited it, so 65 crashes emptied the reserve of every daily limit, with no call made. Each also added a share and a roster, which every look at the window went through. | Reading, then `TestAKeeperThatKeepsCrashingLeavesTheOthersTheirReserve` and `TestEndlessRestartsDoNotGrowAWindow` | A window deals no more floors once 24 shares are unused, and replays at most 256 rosters ([escrow.md](../superseded/escrow.md)). |
| A new gate sizes its table by a count of puts, which a sample corrects, but only in a cluster of over 100,000 keys. In a smaller one, putting the same keys again would in the end have each new gate fill 5 GB. A tenant's token could do it in any cluster, in about a day, since it chooses ids and so the sample. | Reading, then two tests in `store/apply_test.go` | A small sample counts as 100,000 keys, and a key that a tenant's token puts again is not counted. |
| Nothing capped sessions over all tenants and gates, so enough keys, or one key at enough gates, could fill every gate's memory. | Reading | `max_sessions`. Proofs carry the count, and allowances shrink as it nears the cap. The first try shrank them in proportion to the room left: in `TestAFloodOfSessionsSlowsItselfAndLeavesOthersRoom` one tenant then shut out the rest in 7 minutes. They now shrink geometrically, and it does not in two hours. |
| While others filled the gRPC port, an Envoy call of over 4.6 KiB got a gRPC error, which an Envoy that fails open takes for an allow. It was reckoned at 50 times its size, as protobuf can swell so when decoded. | The audit's `neighbour`: one call in 23,512 | The few fields that matter are read where they lie, so nothing swells. A call for which there is no room gets `overloaded`. |
| Past capacity, 64 streams could wait 600 ms each with nothing shed. A reader yielded to each worker that it started, and then waited behind all the other readers, while its messages sat in the socket with no age. | `TestAlone_PastCapacityAGateShedsAndKeepsItsLease`, without the race detector: 16 runs in 24, once its flood was doubled | A reader whose yield was slow reads on for 100 ms. None in 24. |
| Snapshots and backups could become unreadable, so that an empty keeper could not rejoin. A page of the ledger held all that one entry changed, and whatever older pages it carried along. After 20 edits of 15,000 one-second limits, among 60,000, one was 35 MiB, and a reader takes no frame over 32. | Reading, then those edits; `TestEditsOfManyLimitsLeaveAStateThatCanBeCopied` is a quicker form | A page holds at most 2,048 accounts. |
| A call that was shed had no place, but its answer could wait for the peer's window. So each connection could keep 1,024 answers that no budget counted. | Reading the fix that added shedding, then `TestAPeerWithNoWindowCannotKeepManyShedAnswers` | Past 64 calls, a connection with no window gets the error, which needs none. |
| A page of 2,048 accounts could still outgrow a frame. A daily window that is in use keeps a share for every run, so 200 clean restarts made a row of 8.7 MB, and about 800 would make snapshots and backups unreadable. | A second reading, then `TestADayOfRestartsLeavesPagesSmall` | A page also ends at 262,144 figures. |
| One valid edit, which put and deleted 8,000 limits of a tenant, took a keeper 3.5 s: longer than a lease. Each change went through all of the tenant's accounts, and deleted ones stay for up to a day, under no cap. | A second reading, then `TestAnEditDoesNotGoThroughDeletedLimits` | A tenant's list holds only live accounts, and is searched by name. The edit takes about 50 ms. |
| Versions could repeat or go back. Restoring a backup that itself followed a restore put the index 68 minutes ahead of the clock, so another restore in that time began at or below it. | A second reading, then `TestEachRestoreGoesOnAboveAllBefore` | The index is the time, unless the clock is behind the backup. |
| Bounding a window's floors changed what the same rows mean. After 40 crashes in a day, the older code derived a reserve of 25,000 and the newer 46,000, so an upgrade could hand out spent units again. Up to 19 crashes they agreed. | A second reading, then loading the older code's rows | The state's format is 4. A backup in format 3 can still be restored, which forfeits its open windows (`TestFormat3IsReadOnlyAsABackup`). |
| A tenant's token could take a keeper's memory. Its 1 MiB was counted before gzip was undone, two bytes decode to a whole change, and nothing bounded requests before their pace. One of 16 KB took 600 MB, and a hundred of 1 KB took 3.1 GiB. | Reading, then `TestCompressionDoesNotEnlargeWhatATenantMaySend` and `TestOnlyAFewOfATenantsRequestsAreReadAtOnce` | The bound is on uncompressed bytes, and a keeper reads four of a tenant's requests at a time. The hundred take 370 MiB. |
| Six tenants' tokens, each within its pace, held an operator's suspension of one for 3 s, and an edit of four rules for 11.6 s. Their small edits shared the operator's throttle, and they could book all 12 s ahead. | Reading, then `TestAlone_AFewTenantsCannotShutOutAnOperatorsEdits` | Tenants' small edits have a throttle of their own, and tenants book only 1.5 s ahead. It was then 24 ms and 1.6 s. |
| `Enforce` of a version that does not exist put an entry in the log by the revocations' throttle, and a tenant's token could send those at any rate. | Reading, then `TestATenantsTokenCannotFloodTheLogByEnforce` | It counts against the tenant's pace. |
| The command took only ASCII for a key, and gates take any printable UTF-8. Such a key could not be imported, and one in a file of leaked keys stopped `revoke --raw` from revoking any. | Reading, then `keys.txtar` | It asks the gate's own test. |
| One tenant's costly rules could end the Go client's stream for all tenants. Such a call may wait a second for its turn and then run for more, and the client took one late answer for a silent gate. | Reading, then `TestClient/costly_neighbour` | A call that later ones have overtaken has 5 s more. |
| A keeper without a majority queued its unapplied quota moves again every 3 s, though the log still held them. A long outage could fill its 32 MiB queue with copies, all ahead of the first revocation afterwards. | A second reading, then `TestAnOutageDoesNotFillTheLogsQueueWithCopiesOfMoves` | Moves are queued again only if the log turned them away. |
| After a restore, the Go client's first `StartSession` was refused with `version_lost`, for the client's own token. Only `Check` tried again. | Reading, then `TestClient/restore` | Starting and ending a session try again too. |
| At `max_connections`, a connection could be closed as silent just after its first answer. It was ranked by its deadline, which moves only once the answer is sent, and on a busy machine newcomers arrived in between. | `TestSilentConnectionsLockNobodyOut`, once, on two cores; with a sleep of 20 ms after the send, 20 times in 20 | A connection is marked when its request is read. With the same sleep, none in 20. |
| On two cores, a gate that was reading a snapshot lost its link. That was the test: it read one message for every 10 MiB that it saved, which on slow cores is so seldom that a write stalls for the 10 s that end a link. | `TestAlone_OneSnapshotWillDoForAGateHoweverMuchIsSavedMeanwhile`, once; then with 5.5 s between reads | It reads once a second, and saves until the gate is 140 MiB behind. Without the hold on the tail it still fails. |
| After a restore, the Go client sent only the higher of its own token and its caller's, so a caller who held a lost version was never told. | Reading, then `TestClient/restore` | It sends the caller's token to a gate that has already shown the client's version, and otherwise tests the caller's first. |
| A keeper that was catching up held each edit for 4 s before it said `unavailable`. | `TestAKeeperThatIsCatchingUpRefusesAtOnce` | It refuses at once if a majority of the others is current. |
| Caddy let a call through to the API that no gate had allowed. It took any 200 for an allow, and had got one without Tollgate's headers. The likely cause is a race in Caddy (its pull request 7859): a dial that is slow to begin reads the address of the request's next upstream, so a connection to the API joins a gate's pool. | `TestProxiesFailOver` on two busy cores, in one call of 157 | A 2xx or a 404 without `Tollgate-Decision` counts as none. `TestCaddyTakesNoOtherServersAnswerForAnAllow` puts another server at a gate's address. |
| One tenant's token made all five regions `stale`. Before the queue, a keeper reads each rule that an edit deletes, to estimate its cost, and requests under 2 KiB needed no place to be read in. Each could name a 16 KB rule 190 times, and 2,000 at once kept proofs from the cores. | A second reading, then `TestAlone_EditsThatAreSlowToEstimateCostNoLease` | A tenant has one estimate running at a time, and tenants share half of the cores for them. |
| One tenant's token took all 20,000 of a keeper's file descriptors, since a connection that had shown a token was never counted. Pebble could not open its files, and an operator could not connect. | A second reading, then `TestAlone_ATenantsConnectionsAreBoundedAndPushOutOnlyItsOwn` | Callers other than admins share 2,048 connections, and the one with the most loses one. A bound for each caller would have let ten tokens do the same. |
| A tenant's small requests whose bodies never came took 1.4 GiB of a keeper in 8 s. The pools bounded the work in progress, and not the lines before them. | A second reading, then `TestACallerCanKeepOnlySoManyRequestsWaiting` | Each caller's line has a length, beyond which it is refused at once. |
| A tenant could still learn a few strangers' key ids from `ListKeys`. A page ended after a number of rows, so its end changed exactly when its start passed one key, which a binary search would find. Replacing a stranger's key also named its reserved scope. | A second reading, then `TestWhereAPageEndsSaysNothingOfStrangersKeys` and `TestReplacingAStrangersKeySaysNothingOfItsScopes` | A page covers a range of ids that depends only on the number of keys. A key's owner is checked before its scopes. |
| One tenant's token made all five regions `stale` with 20,000 of the cheapest requests in flight to each keeper, and an operator's revocations got `unavailable` after 7 s. Refusing them at once did not help: each request has a goroutine before its token is read, and every step of a proof queued behind them all. | Trying the fix for waiting requests at ten times the load, then `TestAlone_NoFloodDelaysARevocationOrGrowsMemory/admin-requests` | Each read from a connection that is not an admin's yields to the scheduler first, and a caller has two such reads at a time. The same flood then cost no call, and a revocation took 0.3 s, as on an idle cluster. |
| Anybody who could reach the admin port could take 4 GiB of a keeper, and a tenant's token 8 GiB. An HTTP/2 client with a window of zero takes no answers, and each refusal kept its goroutine for as long as the connection lasted: 431 MiB for 100 connections. Every bound had ended by then, since `net/http` sends a small answer after the handler returns. | A third reading, then `TestACallerCanLeaveOnlySoManyAnswersUnread` | An answer counts against its caller until it has left. Past 1,024, the oldest loses its connection. A deadline alone would not do, since a flood fills every stream in seconds. |
| A keeper that was cut off held any number of requests for 4 s each, while it waited for a proof to check their tokens. Guessed tokens on 400 connections took 1.5 GiB in 3 s. | A third reading, then `TestOnlySoManyRequestsWaitForTheirTokenToBeChecked` | That wait has a line of 1,024 for each caller, and one for all unknown tokens. |
| One keeper whose clock had been 17 s ahead put off every change of the roster by as much, so gates that had restarted were dealt nothing. A seal took the horizons of the first majority to answer, and later seals never go below an earlier one. | The simulation: `heirs`, seed 102, once a change to fetching had altered how it played; then `TestOneClockThatWasAheadDoesNotPutOffASeal` | No seal is written more than 4 s ahead of the log's time. It waits for a lower horizon, or for its time to come. At first it waited only a second, and [seven more seeds failed](../decisions/simulation.md#seals-that-were-far-ahead). |
| A limit that was deleted and then put back lower could be overspent. Gates went on opening and trading the deleted account's windows by its old limit. | Simulation: `limit-returns` 48 and 94, `quota` 13 | A deleted account closes: no gate opens its later windows. |
| After an outage of over a minute, a roster could be sealed inside a gate's horizon, so a window could be dealt twice. A restarted voter took its horizon from the log's old time. | Reading, then simulation: `outage` 20, 36 and 72 | Such a voter gives no horizon until the log's time has caught up or is held. |
| After a restore, gates kept the accounts that the backup lacked, and could hand their units to the next limit with the same ID. | Reading | A snapshot drops them. |
| A stolen gate key could send a neighbour frames under any numbers, which used up other gates' sequence numbers and took 2 KB of memory for each. | Reading | A frame must name its own sender. |
| With no token, 4,500 new connections a second locked an operator out (four revocations in five were reset) and grew a keeper by 100 MiB a second. A new connection's reads waited behind all strangers' until the lobby pushed it out, and closed connections stayed in that line. Under TLS a turn was also for a whole record, which can hold hundreds of requests. | A third reading, a flood by hand, then `TestANewConnectionDoesNotWaitBehindStrangers` and `TestAConnectionThatIsPushedOutLeavesTheLine` | Accepting and first reads share a line of their own, closing ends the wait, and turns are taken above TLS. The same flood then cost a revocation 0.6 to 0.9 s, in 90 MiB. Letting first reads skip the lines overloaded the keeper, with or without a yield before each accept. A flood of TLS handshakes still kept a new connection waiting over 5 s, on two busy cores. |
| Through Caddy, one call got `stale` while the last gate on the list was healthy. The likely cause is the same race in Caddy: a check that reaches the API counted as that gate's turn. A health check that timed out on the overloaded machine would look the same, and is not ruled out. | `TestProxiesFailOver` on a busy machine, in one call of 268 | Such a check is repeated at the same gate (`TestCaddyAsksAgainAfterAnotherServersAnswer`). |
| A keeper outlived a lab that was killed. Linux keeps the parent-death signal by thread, and the keeper executed itself again from another thread than the first. | `TestLabUpAndFault` | It does so from `init`. |
| A keeper that was stopped cleanly failed the sessions that were on their way to it. | Reading, after `TestProxiesWithAffinityFailOver` failed. It was probably not that failure's cause, since the test failed once more | The keeper answers them before it stops. |
| A gate that went back from a distant keeper to its own hung up on the distant one at once, so sessions in flight got a 503. | Reading the logs of `TestClient/restore`, which failed once | The gate stays connected for as long as a session may wait. |
| While a gate applied an edit of a limit, an answer could name the old version and have the new limit in `RateLimit-Policy`, because the ledger is applied before the policy. The policy's record now holds the limit. | The outside audit, once in 112,239 calls | `TestAnAnswerGivesTheLimitOfItsOwnVersion` |
| One tenant's valid rules made every gate `stale`. They were charged by their text, and each made 2,400 index entries. See [weight.md](../decisions/weight.md). | An outside check | `TestAlone_ATenantThatFillsItsRoomForRulesCostsNoLease`, `FuzzWeight` |
| A flood of a tenant's edits of rules starved keepers on two cores. Each was read and weighed before the rate was checked, and then refused at once. | `TestAlone_EditsThatAreSlowToEstimateCostNoLease`, on a busy machine | `TestAKeeperWeighsATenantsEditsOnlyAtItsRate` |
| A tenant could claim a key's id that a rule for all tenants exempted, rotate it, and stay exempt once the real key was put. Two rotations in one edit shed a key's rules and limits. | An outside check | `TestATenantCannotClaimAnIDThatARuleForAllTenantsNames`, `TestAKeyStopsStandingForOneThatHasGoneToAnotherTenant`, `TestTwoRotationsInOneEditShedNothing` |
| One gate's key hung other regions' gates for good, with 132 forged frames. | An outside check, then `TestForgedBalancesDoNotHangTheHolder` and `FuzzHostilePeers` | See [hostile-peers](../decisions/hostile-peers.md). |
| Sixteen malformed questions turned reflection off for good. The reader never finishes a call that its handler has ended, so the stream's goroutine kept its place. | An outside check, then `TestMalformedQuestionsDoNotUseUpReflection` | A malformed question finishes the stream itself. |
| With no valid key, 96 connections that asked for a version which never came filled nginx's `max_conns`, and turned affinity off. | An outside check, then `TestNginxKeepsAffinityBesideChecksThatWait` and `TestACallWithNoValidKeyWaitsOnlyIfItAsksTo` | nginx does not route a check that has `Tollgate-Max-Wait`, and without that header a call with no valid key does not wait. A few places for all unknown keys would have refused honest bursts with a key that had just been made. A tenant's own calls can still keep a connection for 5 ms each. |
| A token could repeat 20,000 revocations without end, and edits that raced passed the bound on unknown ids. | An outside check, then `TestRepeatedRevocationsStayOutOfTheLogAndAreHeldToARate` and `TestEditsThatRaceCannotSpendTheSameKeysTwice` | See [queue](../decisions/queue.md#revocations-of-unknown-ids). |
| The lab reported Bounded as broken when a call matched more than four limits, since its generator recorded only four windows. | An outside check, then `TestReadAnswer` | It records them all. |
| `TestACallerCanKeepOnlySoManyRequestsWaiting` failed on a busy machine, and the keeper was right. The test needed 1,024 requests to be waiting at once, and a keeper gives each body 10 s. Starting them takes about 1.5 CPU-seconds with the race detector. It passed on two cores beside 20 busy loops, and failed on one beside 50. | `make test` in a fresh clone | The test runs in virtual time, and counts exactly. |
| Beside one gRPC stream of 2,000 calls a second, over a third of a quiet stream's calls took over 5 ms. | An outside check, then `faults/mixed-callers.yaml` | A paced reader sleeps on a timer. See [pacing](../decisions/pacing.md#a-nap-that-stalled-other-streams). |
| One gate's key could exhaust a keeper's or a neighbour's memory, fill every keeper's disk with usage, and silence another region's broker. | Attacks on a running cluster | See [attacks-3](../audits/attacks-3.md). |
| `explain` ignored the expiry of a key that had been rotated away and back, and so could say that an expired key was allowed. Gates decided rightly. The key was its own former id, and the excerpt listed it a second time with no expiry. | `TestASnapshotAndTheTailMakeTheSamePolicy`, with `-rapid.seed=12673111578776019305`; now `TestAnExcerptKeepsTheExpiryOfAKeyThatInheritsFromItself` | The excerpt lists the key once. |
| Long windows could be overspent in four ways, and stranded in eight. | Reading, `TestNoHistoryOverspendsOrStrands`, and a running cluster | See [long-windows-attacked](../audits/long-windows-attacked.md). |
| At 100,000 calls a second, a restarted gate refused about 45,000 as `quota_unavailable`, since it found no lender until it was dealt units. | A rolling restart on separate machines, then `TestAGateThatIsNotYetDealtBorrowsFromALender` | See [ten-million-again](../measurements/ten-million-again.md#a-restarted-gate-refused-45000-calls). |
| A clean rolling restart cost a tenant up to 36% of a limit of 1,000, on a window of 30 minutes. A gate's links stay up for a moment after its hand-over. It then had no units and its calls were recent, so the holder sent it part of what it had just handed over. | `tollgate-lab spendable --window 30m rolling`, then `TestNoUnitsAreSentToAGateThatHasHandedOver` | A gate that has had its last call is sent no units. It also says so on a link that is made later (`TestAGateThatIsLeavingSaysSoOnANewLink`). |
| On a window of under an hour, an edit missed the parts of gates that had been restarted, so 100 raised to 1,000 allowed 100. | `tollgate-lab spendable --window 30m rolling`, then `TestAnEditReachesThePartsOfGatesThatHaveStopped` | A gate that stops passes on its place in the deal. See [quota-minutes](../superseded/quota-minutes.md#an-edit-after-a-restart). |
