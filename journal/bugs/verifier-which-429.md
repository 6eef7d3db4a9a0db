# The verifier did not judge which 429 is right

**Fixed.** It took `limit_reached` and `share_empty` for the same answer, so it could not have seen K2, Q4 or P8. [The verifier](../../lab/verify/README.md#which-429-is-right) has the rules, which are in `lab/verify/refusals.go`.

**Found by** the outside readers of bea300c, who listed it among the blind spots of our tests.

**That it can fail.** `TestOnlyOneOfTheTwo429sIsRight` has 16 pairs of records that differ in one thing, of which one must pass and the other fail. Two new plants, `give-up-early` and `never-give-up`, are caught on real processes, and their scenario passes without them.

**One record in a test was wrong.** `TestAdmissionIsMeasuredAgainstACentralCounter` had `limit_reached` after three allows of four. It now has `share_empty`, and its figures are unchanged.

**What it cannot see.** Buckets are not judged. Any kill excuses any loss in the windows that it touches, unless a later call is allowed. A wrong `limit_reached` within 2 s of an edit passes, and so would most of C7.

On real processes it found nothing in three runs of mixed faults with 1,500 tenants, which had 250,000 `limit_reached` answers.

**A second reader found what seemed a false alarm.** A gate that was paused for 3 s forfeited what it had in hand of a long window, and the verifier took that for a wrong answer.
It was excused at first, but the verifier had been right, and [the product is fixed](w18-paused-gate.md). Only a silence of ten minutes, or a stop in the midst of one, is still excused. Seven pairs of records show where that ends. Another reader found the new excuse narrower than the old but for the first 2 s of a silence, which are now judged again. A later allow in that window is still a violation.
A third reader found the excuse wider than it need be: it covers any cut of a gate's region, and any size of loss. The verifier judged no 429 before, so nothing is weaker than it was.
The reader found none in runs with hundreds of tenants over their limits, through edits, a region's death and mixed faults.

**The audit has the like.** `lab/audit/refusals.go` takes four checks from the recorder: `limit_reached` only of a spent window, no allow after it, its `Retry-After`, and that `RateLimit` never says too little. `TestEachLieAboutAWindowsRoomIsCaught` shows that each can fail.
