# The tenth audit: real losses of power, and the oldest formats

**All five regions lost power 19 times, with their unsynced writes, and no acknowledged change or session was lost. No revoked key was allowed after 2 s, and no window that we judged was overspent.
We found one new bug, T16. The machine was badly starved, so this audit played far fewer calls and faults than [the ninth](audit-9.md), and says little about time.**
This page is a record. Its author wrote none of the product, and judged each run against [the promises](promises.md). Every node was a process of its own, built from 7de8598, so later fixes were not tested.

Up to four clusters shared seven cores, and the host usually withheld about 60% of the machine's processor time.

## What was found

- **[T16](../bugs/t16-added-after-a-migration.md) is new.** After a migration from format 4, a limit that was added later allowed nothing, in three runs of three. The same stop from format 6 gave the whole limit.
- **Starved clusters stopped serving for minutes,** as [K10](../bugs/k10-cold-start.md) warns. In run 5 the nodes were not ready for two minutes. An upgrade from bea300c lost its leader again and again, also after its clients had gone quiet. We stopped it after 43 minutes, and so have no record of it. [Its logs](#what-a-second-reader-traced) point to the machine.
- **In run 5, an unused bucket of 100 gave 58, and an edited one gave 41,** though no gate was killed or stopped. In run 11 they gave 67 and 66. Both clusters were starved. [The count ended early](#what-a-second-reader-traced), and does not show that units were lost.

## The runs

| Run | What was played | Size |
|---|---|---|
| 1 | [`lab/recorder`](../../lab/recorder/main.go) with `-faults leaps` | 376 calls, 21 faults |
| 2 | `-faults thief -seed 1002 -for 60s` | 81,105 calls, 1 fault |
| 3 | `-faults ages -gates 1` | 385 calls, 79 faults |
| 4 | `-faults details` | 24,075 calls, 13 faults |
| 5 | `-faults mixed -seed 1008 -for 90s` | 87,600 calls, 1 fault |
| 6 to 8 | Losses of power, also during recovery, after clean stops, and after two disks were emptied | 47,128 requests, 19 losses |
| 9, 10 | Migrations from real builds with formats 5 and 4, and then a crash, the loss of three disks and a vouch | About 2,000 comparisons each |
| 11 | `-faults tangles -seed 1007 -for 90s` | 141,955 calls, 9 faults |

In runs 6 to 8 each node had its own ext4 disk, which was shut down without writing anything back, and then a new boot id. A control showed that this drops unsynced writes. Run 8 used `data=writeback`.
Run 6 asked for bills wrongly, so only runs 7 and 8 judge them. A first try at run 10 stopped on a mistake in its script.

Runs 6 to 10 had checkers of their own. A second checker, which shares no code with the recorder, agreed with it about changes, versions and sessions in runs 2, 5 and 11, and about bills in runs 5 and 11. It caught four wrong answers that we planted in a record.

**The recorder misjudged run 11.** Its model held only acknowledged edits, and seven edits were saved without ever being acknowledged. So it reported an overspent window and 4,476 wrong headers.
Against the audit trail, all 68,060 headers were right, and the second checker found no window overspent. The recorder also failed 554 of 1,618 decisions against Cedar, 88 reads, 8 explanations and an undo.
One of the seven edits changed those rules. They have since been judged again, as the next section tells.

## What a second reader traced

**None of those failures in run 11 was real.** The recorder now adds an unacknowledged edit to its model if an audit trail has it, at that version. It checks that the trails have it once, and counts it as acknowledged when any later version was.
By that model the same record passes all 1,618 decisions against Cedar, all 520 reads, all 121 explanations, and its checks of windows and headers. The seven edits are in all five trails once. Run 5 had two such edits, and its verdicts did not change.
The undo named version 0, which the recorder had noted for an unacknowledged edit, and `not_found` was the right answer. It no longer sends that. `TestADoctoredRecordFailsItsCheck` has three new cases. A second reader found the judge as strict as before.

**The buckets were never called empty.** The recorder counts for 25 s at random gates, and sleeps a second after each refusal. In the four counts, 60 refusals were `share_empty`, five were `stale`, and none was `limit_reached`.
So each count slept for 15 to 17 s and made only 58 to 82 calls, and each was still given units within its last five calls. A gate waits at most 100 ms for units, which starved gates often miss.
We played that count in virtual time, with ten gates and 40 seeds for each of five cases. With no delay it gave 98 to 100. With every message between gates 150 ms to 3 s late, and in two cases with gates that stalled for up to 3 s, it gave 7 to 51.
When we ended the delays and counted on, all 200 buckets gave 100 or 101 with their refill, and none said `limit_reached` early. So this is [K10](../bugs/k10-cold-start.md), and the [count that ends early](../bugs/k3-q10-surplus.md), and we found no new bug.
The real buckets were not counted on, so we cannot prove that they lost nothing. We left the recorder's check as it is.

**The upgrade lost its leader when links between regions timed out.** Its term reached 133, and leaders stepped down for want of a quorum. The first did so while every node was still bea300c.
Keepers' handshakes timed out over 2,000 times. In the last eight minutes 395 of the gates' did too, and none of those was within a region. The lab carries all links between regions in one process, which was starved with the rest.
Once edits had stopped, one term lasted five minutes, and no handshake timed out in its first four. That ended in the minute after runs 5 and 11 began on the same cores. The clients also still asked for three bills a second at each keeper.
It does not look like [L14](../bugs/l14-retries-pile-up.md): one keeper's metrics show no edit in the last seven minutes, and a sixth of a core in use. But they do not show its outbox, and nobody measured the lab's process, so the cause is inferred.

We ran that upgrade once more, with the same seed, to 3e8cdf0 and without the TypeScript client. It had ten cores and was still starved: the lab's threads waited 20 times as long as they ran. It finished in nine minutes, and a leader stepped down once for want of a quorum.
As that happened some calls were `stale`, and 69 of 53,168 through clients and proxies failed in the upgrade, which breaks D76. No acknowledged edit was lost, none of 667,566 decisions broke the 2 s, and no window passed its highest limit. Its time for faults had run out by the finish.
Many checks of time failed, as did P2's, and 27 of 88 clients that retried were not done in 25 s. Before the finish, when the older release's bugs can show, so did checks of lowerings, early `limit_reached`, bills, a header, the gate's proxy, a tenant's token and sessions. We did not trace each of those.

## Each promise

*Held* means only that these records did not break it. We matched failures to known issues by their circumstances. Where a known issue did not show, it still breaks its promise.

| Id | Result | By what record |
|---|---|---|
| B1, B8, D1, D4, D50 | Held | Each of 1,917 acknowledged edits was found once in every keeper's audit trail, and 1,312 of those were in runs 6 to 8. |
| B2 | **Broken** with no token | P2 showed in 12 of 240 answers to a client that roams, in run 2. It held at one gate, and with a token. |
| B3, D8, D9, D10 | Held | Runs 2, 5 and 11 had 9,137 calls with tokens. Tokens also lasted through both migrations. |
| B4, D12, D13, D14 | Held | Runs 2, 5 and 11 had 201,877 decisions, and 642 revocations outlasted the losses of power. |
| B5, D21 to D23 | Held, on little evidence | Runs 5 and 11 had 366 windows, by the second checker. No limit was lowered while a gate was dead, and Q1, C32 and Q20 did not show. |
| B6, D33 to D36 | Held | Runs 2, 3 and 5 held, and 445 sessions were live or ended as before after the losses of power. |
| B7, B9, B14 | **Broken** for limits | After losses of power, daily limits of 150 allowed as few as 12 calls. C14 and T16 also broke them, as did the refusals of the starved buckets in runs 5 and 11. Allow and deny held. |
| B10 | As the other rows | Every check covers every region. |
| B11, B12, D38, D39 | **Broken**, probably by the machine | In run 2, 28,822 of 66,763 decisions took 60 ms or more. No run had quiet cores. |
| B13, D37, D42 to D44, D46 to D49 | Held | Runs 2 and 5 had 116,502 decisions against an exact model, and runs 2 and 11 had 4,126 against Cedar's own library. |
| B15, B16, B17, D30 | Not checked | The machine could not carry those loads. |
| D2 | Held, but not timed | Service came back by itself after every loss of power, in 11 to 42 s, which includes mounting the disks. |
| D3 | Held | In runs 9 and 10, none of 1,892 calls was decided before the vouch, and none of 99 edits was saved. |
| D5, D6, D7, D59, D77 | Held | Runs 2 and 5 held. In run 3 an id gave its first answer after 23 hours and 55 minutes. |
| D11, D24, D45, D75 | Not checked | No backup was restored, no large plan was played, and no rotation was judged. |
| D15 to D19 | Held | None of 366 windows in runs 5 and 11, or of 90 in runs 6 to 8, was overspent. Nor were 1,099 spans of buckets. |
| D20, D25, D26 | **Broken** | T16 showed, and so did C14 after both vouches. A keeper's death cost at most 1.9 s of `quota_unavailable`. |
| D27, D32 | Held | In run 4, a region that lost power took no more than its share, and a reopening gave that back. |
| D28 | **Broken** | Q16 showed in runs 6 to 8, where some windows of half an hour allowed nothing. |
| D29, D31 | **Broken**, probably by the machine | In run 4, 8 of 30 checks of bursts failed, as did 4 of 733 checks of what remains. |
| D40, D41 | Held in part | Runs 4 and 6 to 8 held. Keepers' disks were not filled or corrupted. |
| D51 to D56 | Held, but for a thief | None of 238 bills in runs 7 and 8 counted a call twice, went back, or lacked more than the 15 s before a loss of power. Runs 3 and 5 held too. In run 2, S29 had all 75 last bills refused. |
| D57, D58 | **Broken**, probably by the machine | They held in run 2. In run 5, 137 of 245 calls by the TypeScript client ended late, and middlewares failed 277 of 513 checks that they answer 503. |
| D60 to D66 | Held, but for one call | Run 2 had 1,534 calls through proxies and middlewares. In run 11, one of 551 through the TypeScript middleware failed while a gate was healthy, which breaks D60. Reloads of certificates were not played. |
| D67 | **Broken**, probably by the machine | In run 2 the thief opened no lane of the keepers, but 3,736 of 68,084 calls at other gates were `stale`. We ran no control, and did not measure the thief's bounds. |
| D68, D69 | Not checked | The ninth audit has the last record. |
| D70, D71, D72, D78 | **Broken**, probably by the machine | In run 5, healthy regions were `stale`, nodes were not ready, and `/livez` went unanswered. In run 4, changes once took 3.9 s to resume, and one call took 0.8 s while its log was stuck. |
| D73 | Held in part | No session was refused after a keeper's death in run 4. No member was changed. |
| D74 | Held | Run 1 stepped the clocks of a few regions and of all, and run 3 confirmed seven long stops. |
| D76 | **Broken** for limits | T16 showed. Keys, revocations, rules, sessions, tokens, ids and the audit trail all came across from formats 4 and 5. The first rolling upgrade has no record, and in the second some calls failed. |

## The last build

Another tester ran the recorder once on f3be127, after the testers' finds had been fixed, with `-faults mixed -seed 1171 -for 4m` and no TypeScript client. It made 364,868 calls and had 31 faults and repairs, none of which killed a gate.
The host withheld 61% of the cores' time, and a second cluster shared them. Of 150 checks, 137 held. No acknowledged edit was lost, none of 351,359 decisions broke the 2 s, none of 258 windows passed its highest limit, and sessions and bills held.

Five failures are P2. Seven are probably the machine, though we ran no control: five checks of time, 180 `stale` calls during another region's fault, and two probes of `/livez`. Every region also went `stale` for some seconds with no fault in place, as K10 warns.
The last is an unused bucket that gave 78 of 100. It never said `limit_reached`, and was still giving units as the count ended, so we cannot say whether it lost any.

That tester also played [T10's](../bugs/t10-raise-after-a-lowering.md) last two fixes on real processes, amid cuts, pauses, a stalled log and deploys. All 80 tenants ended at exactly their limit, but nobody confirmed that the rules for gates with no lease were reached.
A partial raise waited 4.9 s in a deploy of one gate at a time, and 24 s in one whose stops overlapped. The tester found no new bug.
