# UD12: an enforced shadow forfeited its window, though no gate was killed

**Fixed, in every format.** The cause fits the record, but the record has no entries of the log, so it cannot prove that it was the cause there.

**Found by** an outside check of clients' records against the promises, in one run.

**How it showed.** A gate stopped cleanly while its region was cut off, and started again with its folder. After the heal it followed another region's keeper for a second.
A long shadow was enforced 5 s later. It had spent 35 of 1,394, showed the other 1,359 as forfeited, and still gave `share_empty` after 90 s with every node up.
A second run forfeited 20 of 179 after the same fault, but a front was killed in that one too.

**Cause.** It is [C16's](c16-listed-after-its-farewell.md) old list, in the moment that C16's fix leaves open.

1. The keeper that is cut off proposes a list of its gates, and never gives that up. A gate in it then stops.
2. After the heal the log lists that gate's successor, and closes the stopped gate's spender.
3. The old list arrives before the stopped gate's last deposit, which would have barred it. The log lists that gate again, under a new number.
4. Nobody reports under that number, so it is closed for its silence, and every long shadow lacks its count (`Share.Uncounted`).

A successor has the clean stop on its disk, and answers for such numbers with an empty hand-over. But it looked only once, when it was first listed, and then threw the stop away.
For a later number it said that the gate had died and left nothing.

**Fix.** A gate keeps an earlier clean stop, and looks at each update, until the log neither lists nor misses that incarnation (`handOverUnused`).
No unit comes of it that was spent: the stop names the gate's last number, and it took no other.

**Tests.** `TestAnOldListThatNamesAStoppedGateCostsAnEnforcedShadowNothing`, in `internal/quota/broker`, failed first in all four cases.
`TestAMonthOfDeploys` wants nothing kept after a deploy, and its gates never said a farewell, as real ones do. They do now, and its limits are the same.

On real processes we held the race open. The keeper was paused across the heal, and the successor could not read its file of deposits for 18 s. A shadow of 100 had allowed 30.

| Build | Allowed once it was enforced |
|---|---|
| Before | 0, with 70 forfeited |
| Before, with an old list that does not name that gate | 70, and then `limit_reached` |
| After | 70, and then `limit_reached` |

We also had the broker's adversary send an old list within 15 s of every stop, for 300 histories from seed 8,420,000. None overspent.
Nine wrote off units that no fault excused before the fix, so the bug cost ordinary limits too if a broker was replaced. One does so still (8,420,203), and we have not traced it.
Those gates make no deposits, so nothing bars an old list there. That move is not committed.

**Cost.** A gate keeps a record of a few bytes for longer, usually by a second.

**What failed.**

- We first suspected the edge of a window, and then an unpaid notice of arrears. The tenant's was the only long shadow at the time, so the edge proves nothing, and no other shadow shared its gate's notice.
- 1,500 simulated histories of the record's cut and stop lost nothing, since the simulation's keepers have no late lists.
- Nor did 12 rounds of the record's faults on real processes. But a build that logged its closings showed a stopped gate getting a new number in one, two entries before its successor was listed. That gave the cause away.
- To keep a stop for ten minutes also worked, but the bound was a guess, and it kept stops that the log had long known.

**What is left, by reading.** A gate that the log has never listed is not missed either, so its stop is still dropped at once. Only its last deposit bars a list that names it.
