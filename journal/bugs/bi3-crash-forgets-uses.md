# BI3: a keeper's crash forgot a stopped gate's last uses

**Found by.** An outside test of bills, on real processes.

**How it showed.** 23 of 30 used keys showed as not seen, for good.

**Cause.** The uses were only in one keeper's memory, and the restarted gate had none to report again.

**Fix.** A keeper passes its gates' uses to every other within a quarter of a second (`archive/share.go`). A crash within that time, or of a keeper that reaches no other, can still lose them. Nothing is passed on while over a million uses wait.

**Test.** `TestAUseShowsAtEveryKeeperBeforeItsBucketIsSaved`.

**Cost.** Each keeper holds and merges other regions' new uses too. That was not measured.
