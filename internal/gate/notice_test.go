package gate

import (
	"cmp"
	"fmt"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/virtual"
)

func (r *region) applyToAll(u *nodev1.LedgerUpdate) {
	for _, b := range []bench{r.front, r.owner, r.second} {
		b.quota.Apply(u, false)
		b.awaitHolder()
	}
}

func newRegionInFormat10(t *testing.T, limit *tollgatev1.Limit) *region {
	r := newRegion(t, limit)
	r.applyToAll(&nodev1.LedgerUpdate{Long: &nodev1.LongUpdate{Format: 10}})
	return r
}

// note does as the log would with a gate's notice, and returns that.
func (r *region) note(b bench) *nodev1.ArrearsRow {
	row := b.dueNotice()
	if row != nil {
		row.NotedIn = 11
		r.applyToAll(&nodev1.LedgerUpdate{Long: &nodev1.LongUpdate{Arrears: []*nodev1.ArrearsRow{row}}})
	}
	return row
}

// callUntilNoted makes a call, which must be allowed just after the log has its gate's notice.
func (r *region) callUntilNoted(b bench) {
	const logTakes = 3 * hop.Timeout
	var call sync.WaitGroup
	call.Go(func() { b.callTaking(policy.Allowed, logTakes, logTakes+lookForNoteEvery) })
	time.Sleep(logTakes)
	r.note(b)
	call.Wait()
}

func TestAnEnforcedShadowLeavesRoomForWhatIsOwed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		limit := &tollgatev1.Limit{Shadow: true, Per: "key", Scope: "region"}
		r := newRegionInFormat10(t, limit)
		time.Sleep(2 * time.Second) // so that every lease runs out
		r.front.prove(1, 11, 0)
		r.callUntilNoted(r.front)
		r.call(policy.Allowed, 0, hop.Timeout)

		row := dealtAway(3)
		row.PerSubject, row.Shard = true, uint32(account.ShardOf("acme"))
		row.Edits = &nodev1.LimitEdits{Epoch: 1, Enforced: int64(account.TimeOf(r.owner.Now().Wall)), TightenedIn: 12}
		limit.Shadow, limit.Limit = false, 3
		for _, b := range []bench{r.owner, r.front} {
			b.putLimit(limit, row)
			b.awaitHolder()
			b.prove(1, 12, 0)
		}
		r.owner.beginCounting()
		if a := r.owner.callTaking(policy.ShareEmpty, 0, 0); len(a.Windows) != 1 || a.Windows[0].Limit != 3 {
			t.Errorf("the refusal does not name its limit: %v", a.Windows)
		}
		if time.Sleep(2 * hop.Timeout); r.note(r.front) != nil || !r.front.payRound() || !r.note(r.front).GetPaid() {
			t.Fatal("the front did not call its arrears paid just when they were")
		}
		r.owner.callTaking(policy.Allowed, 0, 0)
		r.owner.callTaking(policy.LimitReached, 0, 0)
	})
}

func TestAShadowsCallIsAllowedOnlyWhereTheLogCanLookForIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRegionInFormat10(t, &tollgatev1.Limit{Shadow: true})
		r.call(policy.Allowed, 0, 0)
		r.second.callTaking(policy.Allowed, 0, 0)
		if n := cmp.Or(r.note(r.front), r.note(r.second)); n != nil {
			t.Errorf("with no fault, the log was sent %v", n)
		}

		r.applyToAll(&nodev1.LedgerUpdate{Rosters: []*nodev1.RosterRow{{Number: 2}}})
		for _, b := range []bench{r.front, r.second} {
			b.prove(1, 11, 0)
			b.callTaking(policy.QuotaUnavailable, notedWithin, notedWithin)
			b.callTaking(policy.QuotaUnavailable, 0, 0)
			r.note(b)
			b.callTaking(policy.Allowed, 0, 0)
			r.note(b)
			if time.Sleep(noticeTerm); r.note(b) != nil {
				t.Error("a notice was changed, though no gate of the roster has the count")
			}
			b.prove(1, 11, 0)
			r.callUntilNoted(b)
		}

		listed := &nodev1.GateRow{Incarnation: r.second.quota.Table().Incarnation(), Number: 10, Name: "home/b"}
		r.applyToAll(&nodev1.LedgerUpdate{Rosters: []*nodev1.RosterRow{{Number: 3, Gates: []*nodev1.GateRow{listed}}}})
		if time.Sleep(time.Second); !r.note(r.second).GetPaid() || r.note(r.second) != nil || r.second.hasNoticeOut() {
			t.Error("a gate that has been listed is still in arrears")
		}
	})
}

// Otherwise nothing would wait for the subject's count, if the gate died or the shadow were enforced.
func TestAGateOwesNoSubjectsCountUnknownToTheLog(t *testing.T) {
	const logTakes = 6 * hop.Timeout
	faults := map[string]func(*region) (called bench){
		"the owner declines":          func(r *region) bench { r.owner.guests.close(); return r.second },
		"the owner stalls":            func(r *region) bench { r.stalls <- 15 * hop.Timeout; return r.second },
		"the gate stands in for that": func(r *region) bench { r.owner.guests.close(); return r.front },
	}
	endings := map[string]func(r *region, called bench) (owed int64){
		"the log notes it": func(r *region, called bench) int64 {
			time.AfterFunc(logTakes, func() { r.note(r.second) })
			called.callTaking(policy.Allowed, logTakes, logTakes+noticeHeldFor)
			called.callTaking(policy.Allowed, 0, 0)
			return 2
		},
		"the log has no leader": func(r *region, called bench) int64 {
			called.callTaking(policy.QuotaUnavailable, notedWithin, notedWithin+lookForNoteEvery)
			return 0
		},
		"an enforcement comes first": func(r *region, called bench) int64 {
			time.AfterFunc(logTakes, func() {
				r.second.putEachKey(13, false)
				r.note(r.second)
			})
			called.callTaking(policy.QuotaUnavailable, logTakes, logTakes+hop.Patience+lookForNoteEvery)
			return 0
		},
		"the call has no room to wait": func(r *region, _ bench) int64 {
			for _, want := range []policy.Reason{policy.QuotaUnavailable, policy.Allowed} {
				c, a := callWith(0, 0), new(Answer)
				if c.Places = NewPlaces(0); !r.second.Check(c, r.second.Now(), a) || a.Reason != want {
					r.front.Errorf("got %q; want %q", a.Reason, want)
				}
				r.note(r.second)
			}
			return 1
		},
	}
	for fault, begin := range faults {
		for ending, end := range endings {
			for _, allShadows := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s/%s/all shadows %v", fault, ending, allShadows), func(t *testing.T) {
					virtual.Test(t, func(t *testing.T) {
						r := newRegionInFormat10(t, &tollgatev1.Limit{Shadow: allShadows})
						r.addShadowForEachKey(t)
						if want, owed := end(r, begin(r)), r.second.arrears.calls.Load(); owed != want {
							t.Errorf("%d calls are owed; want %d", owed, want)
						}
					})
				})
			}
		}
	}
}

func TestAFrontThatIsStoppingFallsIntoNoArrears(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRegionInFormat10(t, &tollgatev1.Limit{Shadow: true})
		r.front.AnnounceStop(time.Second)
		r.call(policy.Allowed, 0, 0)
		r.owner.guests.close()
		r.second.guests.close()
		if r.call(policy.QuotaUnavailable, 0, 0); r.note(r.front) != nil {
			t.Error("it has left a notice that it cannot pay")
		}
	})
}

func TestANoticeCoversOnlyTheShadowsThatItNames(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRegionInFormat10(t, &tollgatev1.Limit{Shadow: true})
		r.owner.guests.close()
		r.second.guests.close()
		r.callUntilNoted(r.front)
		row := dealtAway(5)
		row.Id, row.Shadow = 2, true
		r.putOnAll(puttingLimit(12, 2, &tollgatev1.Limit{Tenant: "acme", Name: "other", Limit: 5, WindowSeconds: 1800, Shadow: true}), row)
		r.callUntilNoted(r.front)
		r.call(policy.Allowed, 0, 0)
	})
}
