# TI1: a shadow that was used before an upgrade was passed once it was enforced

**Fixed.**

**Found by** an outside test of upgrades, on real processes.

**How it showed.** Under 0.2.0, a shadow of 100 a day allowed 500 calls. After `upgrade finish` it was enforced at 500, and allowed 345 more. A shadow with `per` could also be enforced before the finish.

**The cause.** Older gates do not count a call that is over a shadow, and format 10 took their counts for whole.

**The fix.** The entry that begins format 10 notes every shadow as having [arrears that nobody will pay](rc4-shadows-dropped-counts.md), so its open window would allow nothing once enforced.
That could shut a tenant out for a month, so keepers refuse the edit until the window has ended. They also refuse a shadow with `per` before the finish.

We considered trusting a count that is well under its shadow. But one dear call can be over a shadow that has counted nothing, and older gates also dropped counts as they restarted.

**The cost.** Such a shadow cannot be enforced until its next window. A limit with a new name can, and counts from zero.

**The tests.** `TestAShadowFromBeforeFormat10IsNotEnforcedInThatWindow`, in `internal/keeper/store`, and `TestACountThatDiedInFormat8DoesNotPassAnEnforcedShadow`, in `internal/quota/broker`.
