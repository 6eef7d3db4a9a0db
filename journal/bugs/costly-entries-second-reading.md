# Six more ways in which entries cost more than was thought

**All are fixed.** A second reader found them while attacking the fixes of [L1 and its kind](l1-costly-entries.md).

**Found by** a second reader of the fixes to L1. The outside readers of bea300c had suspected that an edit of a plan walks all accounts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Suspending 250 tenants with 2 MB of limits each was estimated at 5 ms, and held a gate's feed for up to 2.2 s. | A gate copies a tenant's whole record for any change of it. | The estimate charges for those bytes. In format 8 a sweep stops at 16 MiB of them, and a new limit is staged if its tenants have more. | `TestTheLimitsThatGatesMustCopyAreChargedForOrSweptInSteps` |
| Among 3.8 million accounts, an edit of a plan with no tenants took a keeper up to 330 ms. The log's time closes one plan's abandoned slots every 250 ms, at the same cost. | Keepers and gates read every account, several times, to find those that follow a slot. | They keep each account's slot in a small array. It now takes about 10 ms. | `TestAnEditOfASlotReadsOnlyTheAccountsThatFollowIt` |
| An edit of every limit of a huge plan had a turn of 500 ms, and took a gate longer. So a run of them would put gates further and further behind. | The charge is capped, so that one plan is never too large to put. | What is over the cap counts towards the turn, and not towards the bound on a request. | `TestAnEditOfAHugePlanIsAdmittedAndChargedInFull` |
| The search showed a gate taking 830 ms over an ordinary edit, as its accounts grew into millions. | By our reading, the holder grew one slice, as the ledger had. | It keeps them in blocks. | `TestNewAccountsDoNotMoveTheOldOnes` |
| Giving six plans of 31 limits one more each was refused as too large, though the last release took it. | The edit was charged for a sweep that staging does. | It is charged only for a sweep of its own. | `TestAnEditIsNotChargedForASweepThatStagingWillDo` |
| A keeper that caught up on a large plan's tidying could be taken for stuck, and exit at each start. | Entries with no change added nothing to the limit on a batch. | Each adds 50 ms. | `TestAKeeperThatCatchesUpOnManyTicksIsNotTakenToBeStuck` |

Each test was seen to fail without its fix.

## The search at full size

The search's gate now keeps the record of long windows too, which it had left out. With 120,000 tenants, one round of one seed on a busy machine, the search now passes its bar of 1 s, though narrowly.

| Worst entry, as keeper and gate | Before, without that record | After |
|---|---|---|
| Removing or restoring 31 limits of the plan | 601 and 1,075 ms | 281 and 631 ms |
| Editing every limit of it | 321 and 502 ms | 108 and 295 ms |
| Putting tenants on it | 325 and 830 ms | 526 and 38 ms |

The array of slots alone was not enough: the first row was still 1.2 s. So each pass also looks up a slot once, and fetches accounts ahead. The work still grows with the plan's accounts, and is still done in one entry.

## What held

`TestKeepersAgreeOnPlansAndQuotaAcrossRestarts` gives two keepers one random log of plans, limits, undos, seals, reopenings and leaps, in which the format is raised. One takes it in groups, restarts and installs snapshots.
Their answers, feeds and accounts agreed for 300 seeds. We also replayed 150 such logs in formats 6 and 7 on the last release's store. The answers, the feeds and the rows were the same, byte for byte.

## Cost

- Each copy of the ledger takes 4 more bytes for an account, and a gate's holder 8 more.
- The estimate of an edit reads the limits of each tenant that it names.
- After an edit of a plan with millions of accounts, other large edits wait for up to 3 s.
