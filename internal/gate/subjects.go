package gate

import (
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A call with a limit for each subject is charged, to all of its limits, by the gate that counts its tenant's subjects (see package subject).
// If those limits are all shadows, its others may be charged apart from them (shadowcounts.go).

// subjectLimits reports whether a call has any limit for each subject, and whether one of those is no shadow.
func (a *Answer) subjectLimits() (some, enforced bool) {
	for i := range a.Limits {
		if l := &a.Limits[i]; l.PerSubject {
			some, enforced = true, enforced || !l.Shadow
		}
	}
	return some, enforced
}

// mayOweSubjects reports whether a call has limits for each subject, and they are all shadows.
func (a *Answer) mayOweSubjects() bool {
	some, enforced := a.subjectLimits()
	return some && !enforced
}

// counterOf returns the gate that counts the subjects of a call's tenant, or nil if that is this one, or none.
func (g *Gate) counterOf(a *Answer) *ledger.Gate {
	if to := g.quota.Subjects().Owner(account.ShardOf(a.Tenant), a.At); to != nil && to.Incarnation != g.quota.Table().Incarnation() {
		return to
	}
	return nil
}

// mayAwaitCounts reports whether a call that has just been charged here should wait for its subjects. A guest's sender does that for it.
func (a *Answer) mayAwaitCounts() bool {
	return hop.AsksAgain(&a.bill) && !a.isGuest() && (a.mayTravel() || a.mayOweSubjects())
}

// awaitCounts decides a call afresh after a pause, and for the last time if it has waited too long.
func (g *Gate) awaitCounts(c *Call, a *Answer) {
	paused := g.pauseForCounts(a, a.bill.RetryIn)
	g.judgeAside(c, a)
	g.charge(a, paused)
}

// pauseForCounts sleeps until a call whose subjects are on the move should be charged again, unless its time is up. The gate's own
// stalls are no part of that time. The pauses grow, so that waiting calls do not take the cores that the hand-over needs.
func (g *Gate) pauseForCounts(a *Answer, least time.Duration) (paused bool) {
	waited := g.clock.Awake() - g.clock.AwakeAt(a.arrived)
	patience, pause := hop.Patience, max(least, waited/4)
	if a.mayOweSubjects() { // it may be waiting for a notice, which lasts only while it is asked for
		patience, pause = notedWithin, min(pause, noticeHeldFor/4)
	}
	if waited >= patience {
		return false
	}
	time.Sleep(min(pause, patience-waited))
	return true
}

// fetchSubjects starts to fetch the rows of a batch's subjects.
func (g *Gate) fetchSubjects(b *Batch) {
	b.subjects = b.subjects[:0]
	for _, v := range b.verdicts[:len(b.Checks)] {
		for i := range v.Limits {
			if v.Limits[i].PerSubject {
				b.subjects = append(b.subjects, itemOf(&v.Limits[i]))
			}
		}
	}
	g.quota.Subjects().Prefetch(b.subjects)
}

// handOverSubjects returns once other gates no longer need this one to count subjects. Where there is no such limit that is
// at once. The next gate must still learn that nothing was counted, and finish waits for that.
func (g *Gate) handOverSubjects() (finish func()) {
	var handing sync.WaitGroup
	if g.front == nil {
		handing.Go(g.quota.HandOverSubjects)
	}
	if g.quota.Table().HasSubjects() {
		handing.Wait()
	}
	return handing.Wait
}
