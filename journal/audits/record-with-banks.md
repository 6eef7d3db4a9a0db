# A record of banks

**No change was lost. Two overspends were found, of which one is fixed, and so are two wrong reasons. The other, and five smaller wrong answers, were [open](#open).** That overspend and the first and fourth of those [have since been fixed](../decisions/rows-and-seats.md#wrong-answers-that-were-mended-with-these). Whoever made this record had written none of the product.

These are 17 runs on real processes, with 4,863,502 calls and 494 faults. Each ran for two to three minutes at about 1,500 to 3,000 calls a second, so none says anything of the full rate. Three or four ran at once on twelve shared cores.

| Build | Runs, as `-faults` or `-amid`, with the seed |
|---|---|
| 30e5fb28 | `harmless` 1, `takeovers` 1, `rifts,losses` 1, `mixed` 1 |
| c38673fe, with two parts of 67b4ed96 | `harmless` 2, `takeovers,rifts` 2, `losses` 2, rifts and stops 3, `mixed` 1, `power` 2, `histories` 2 |
| 2a51330e, with 67b4ed96, and for the last 4f8f9b73 | `losses` 4, `takeovers,rifts` 4, `histories` 2 |
| The product of 4f8f9b73, but for what was merged in its last two minutes | `harmless` 5, `takeovers,rifts,losses` 5, `power` 2 |

```sh
go run ./lab/recorder -faults accounts -amid takeovers,rifts,losses -gates 3 -lanes 50 -for 170s -seed 5 -out /tmp/record.jsonl
```

The profile `accounts` is new. Each tenant lives for 18 s, with a window, a month, a bucket or a limit for each key, and meets raises, lowerings, moves between plans or the enforcement of a shadow. It then takes what is left.
Meanwhile banks, backups and keepers are killed, paused, starved, stopped, severed from each other, or brought back on old or empty disks. Regions are cut off, and everything stops. A seed does not repeat the timing.

## Each promise

Counts are of all runs, so they include the builds before each fix.

| Promise | Result | Cases |
|---|---|---|
| B1, B8, D1, D2, D40, D41, D50: saved, and caught up | Held | 560,895 |
| B2, D10: forward, with a token or at one gate | Held | 183,907 |
| B2: with no token, changing gates | Broken 478 times, which is a known issue. No step was over 2 s (D9). | 101,788 |
| B3, D8, D14: tokens and `Enforce` | Held | 1,124,780 |
| B4, B10, D12, D13: every change holds in 2 s | Held | 3,098,382 |
| B5, D15, D17, D19: windows and months | **Broken 4 times by one bug, which is fixed.** Held since. | 23,400 sets of allows |
| B5, D22, D23: a lowering holds from 5 s | **Broken once,** before 6fe695eb. Held in one run since, which may not have met the case. | 438,040 |
| D21: a lowering holds for windows that begin 2 s later | Held, but twice for limits by the second, whose windows began 2.04 and 2.11 s later. Those are now given 3 s. | In the row of D15 |
| D16, D21: buckets | Held | 93,661 |
| D81: what a shadow has charged stays spent; the window stays within the enforced limit | Held; **broken once,** [below](#open) | 517; in the row of D15 |
| D100, D103: subjects' bounds | Held | 48,763, and in the row of D15 |
| D101, D104, D105: subjects are exact, and a takeover costs each a quarter at most | Held, but for 2 and 3 [below](#open) | 48,195 |
| D18, D25, D26, D28: `limit_reached` is not early, with no crash | **Broken twice:** 1 and 4 below | 4,550 windows, and 22,746 answers |
| B7, D27: a lost gate or bank forfeits no more than is stated | Held, for days, months and subjects. The manual gives no figure for shorter windows. | 1,641 |
| B7, B14, D88: what a lost region forfeits | Not bounded by the recorder. A home lost 85% of two minutes, and two regions 42% of an idle bucket. | |
| B14, D25: a client that retries gets its units or `limit_reached` | **Broken 17 times.** 16 are fixed, and the other is 3 below. | 5,354 |
| D25: an empty slow bucket says `limit_reached` | **Broken always, until `levels.go`.** Since then 2 of 3 said so within 10 s. | 9 |
| D25: `limit_reached` is not taken back | Held for tenants. **Broken 3 times** for subjects: 2 below. | 5,386 |
| D31: `RateLimit-Policy`; `RateLimit` is not too low | Held; **broken 21 times,** by 1 or 2 units in those that we read, after a stop of everything. Not traced. | 605,884; 73,742 |
| D83: `quota` | **Broken once:** 5 below | 6,294 |
| B6, D33 to D36: sessions | Held | 80,029 |
| B13, D37, D42 to D47: the same answer | Held | Over 4 million |
| D4 to D7, D48, D49, D77: edits, reads, `why` and undo | Held | Over 100,000 |
| D51 to D56, D131: bills | Held | Over 2 million |
| D57, D59 to D66, D78, D97, D121 to D126: the Go client, proxies, roles, costs and JWTs | Held | Over 300,000 |
| D70 to D72: all mends, and no node exits | Held. No bank was replaced without a fault, in 338 tenures. | 260,648 |
| B11, B12, D38, D39: how long a call waits | Broken in up to 6% of a run's calls, and not judged. Calls with no limit were slow too, and gates of different regions were slow in the same instant, so we take it for the machine. | |
| B9, B15 to B17, D3, D11, D20, D24, D29, D30, D32, D58, D67 to D69, D73 to D76, D79, D80, D82, D84 to D87, D89, D90, D92 to D95, and all others | Not checked. That includes `reopen`, restores, retirements, wrong clocks, Traefik and the TypeScript client. | |

## Fixed

| What a client saw | Cause | Commit |
|---|---|---|
| A new month of 0 allowed 9 calls, and a window of 400 allowed 490. | One edit put the limit twice. The first value got a step of its own, so the reserve had it for 2 s. | 4f8f9b73 |
| After a region was lost, a spent window said `share_empty` for over 25 s. | It is called spent once every line has twice said the same. Any edit of any plan began that wait again. So did each loan of a later window's share, by its time and by its flush. | 67b4ed96 |
| [An empty bucket said `share_empty`.](../bugs/empty-bucket-says-retry.md) | Nobody added up the regions' levels. | |

We first took the loan's time for the whole of the second cause. A sweep of 40 cases showed that every second answer was still held back by a flush.

## Open

**An edit that enforces a shadow and lowers it goes by the shadow's limit for 2 s.** A shadow of 900, with 333 allowed, was put as an enforced 4, and 102 more calls passed. The book does not know what is a shadow, and takes that for any lowering. It showed in a run of `TestRandomHistoriesKeepThePromises`, beside the 17.

None of these has a test but the recorder. The rest let no limit be passed.

1. **`limit_reached` came with 4 or 5 of 439 units unspent, after a rolling restart.** The tenant was made while a gate was stopping, and `quota` showed 5 as forfeited 8 s later. Our guess is that the gate had given back its units before it heard of an account in which its seat had a part, as in [C28](../bugs/c28-added-after-a-stop.md).
2. **A subject is told `limit_reached`, and is then allowed one call.** In both cases that we read, another of its calls had just got 503 and been refunded. [The design accepts that](../decisions/banks-in-trouble.md#a-hop-that-is-given-up).
3. **After a takeover, a subject that has spent all but its slack gets `share_empty` until its window ends.** That was at 112 of 113 a day. The bank does so on purpose, since the slack may not have been spent, but a retry cannot help.
4. **`limit_reached` came at 2,499 of 2,500, with no fault.** The window had just opened while shares were being lent, and such loans are rounded down. The simulation excuses that, and the recorder does not, so its test of random histories can meet it.
5. **`quota` showed 39 spent when 38 calls had been sent.** A gate and its bank are asked at different times, so a report may count at both. Not traced.

A new cluster also logs the error "a majority of disks is lost" for a moment, as it is founded.

## Checks that changed

| Check | Change |
|---|---|
| D81, with every call that a shadow allowed | Dropped, since a shadow no longer counts calls that it would refuse. What `quota` showed as spent must now stay spent. |
| D21, for limits by the second | They have 3 s, and had 2. The new design allows that. |
| A shadow's call near a restart may count twice | That excuse is gone. |
| D105: after a takeover a subject gets only `limit_reached` | This new check broke 82 times. It was stricter than the manual, and now allows `share_empty` within the slack. |
| An enforcement that also lowers | Allows within the shadow's limit, in the next 5 s, are now a check of their own, which is counted as a known issue. They had failed the check of D15. |
| Affinity | The clients no longer use it. |
