# CK1: a keeper that came back showed used keys as not seen

**Fixed,** unless over a million uses wait at the other keepers.

**Found by** two outside tests that recorded answers under faults.

**How it showed.** On five regions of real processes, a keeper showed 200 keys as used. It was killed and started again, and then showed up to 196 of them as not seen. On an old disk it showed up to 187 so, and after a clean stop none.

**Cause.** A use waits in each keeper's memory for its bucket's turn, which takes two minutes or more. It is [passed on once](bi3-crash-forgets-uses.md), so a keeper that lost its memory did not get it again.
That keeper called a key unused as soon as it had the others' files, which did not have the use yet.

**Fix.** The first list on a lane of the copier also names `pending-key-uses`, which stands for the uses that wait and those saved in the last minute. A keeper fetches them before the lane counts as level, and until every lane does it says "unknown".
Older releases pass over that name, and are never asked for it. The same runs then showed all 200 keys as used at every look.

**Tests.** `TestAKeeperThatCrashedShowsTheUsesThatWaitAtTheOthers` failed before. `TestALaneThatBeginsBringsEachWaitingUseOnce` holds that several lanes do not multiply the uses.

**Cost.** Each time a lane begins, it takes one more round trip and up to 10 MB. We did not time it with that many.

**What is left.** A keeper sends at most a million uses, and one of an older release sends none. The rest show once their buckets have been saved.

**The test of what is open.** `TestALaneThatBeginsBringsAUseThoughAMillionWait`, in `internal/keeper/archive`, is expected to fail.
