package gate

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

func eachKey(shadow bool) *tollgatev1.Limit {
	return &tollgatev1.Limit{Tenant: "acme", Name: "each", Limit: 2, WindowSeconds: 1800, Shadow: shadow, Per: "key", Scope: "region"}
}

// putEachKey gives acme a second limit, of two calls for each key.
func (b bench) putEachKey(version uint64, shadow bool) {
	row := dealtAway(2)
	row.Id, row.Shadow, row.PerSubject, row.Shard = 2, shadow, true, uint32(account.ShardOf("acme"))
	update := &nodev1.Feed_Update{Update: puttingLimit(version, 2, eachKey(shadow))}
	b.must(b.take(&nodev1.Feed{Kind: update, Ledger: &nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{row}}}))
	b.awaitHolder()
}

// addShadowForEachKey also gives both gates units of the first limit.
func (r *region) addShadowForEachKey(t *testing.T) {
	r.front.putEachKey(12, true)
	for _, b := range []bench{r.owner, r.second} {
		b.putEachKey(12, true)
		b.beginCounting()
		b.gain(5)
	}
	eventually(t, "the lane between the gates", func() bool { return r.second.courier.Reaches(r.owner.quota.Table().Incarnation()) })
}

// wantCounts checks what the owner has counted of that limit, and what the second gate owes.
func (r *region) wantCounts(counted, owed int64) {
	r.front.Helper()
	subject, _ := policy.ParseSubject(eachKey(true), policy.HashKey([]byte(testKey)).String())
	if spent, _, _ := r.owner.quota.Subjects().Look(2, subject, r.owner.Now()); spent != counted || r.second.arrears.calls.Load() != owed {
		r.front.Errorf("%d calls are counted and %d owed; want %d and %d", spent, r.second.arrears.calls.Load(), counted, owed)
	}
}

// The call has an enforced limit, of which both gates have units, and a shadow for each key, which the owner counts.
func TestACallThatWentForAShadowIsPaidForOnce(t *testing.T) {
	const moment = 10 * time.Millisecond
	enforceAtOwnerFirst := func(r *region) {
		r.owner.putEachKey(13, false)
		r.owner.beginCounting()
		time.AfterFunc(2*moment, func() { r.second.putEachKey(13, false) })
	}
	for name, play := range map[string]func(*region){
		"it is counted before it is answered": func(r *region) {
			for calls := range int64(3) {
				if w := r.second.callTaking(policy.Allowed, 0, 0).Windows; len(w) != 1 || string(w[0].Name) != "api" {
					r.front.Errorf("the windows are %+v", w)
				}
				r.wantCounts(calls+1, 0)
			}
			r.second.turn(2, policy.Allowed)()
			r.wantSpent(0, 5)
			r.wantCounts(5, 0)
			if over := r.second.tallies.shadowLimited.Load(); over != 3 {
				r.front.Errorf("the shadow would have refused %d calls of 5", over)
			}
		},
		"and not if it is refused": func(r *region) {
			r.second.turn(5, policy.Allowed)()
			r.second.quota.Table().Receive(1, r.second.openWindow(), 0, 1e9, r.second.Now())
			r.second.callTaking(policy.LimitReached, 0, 0)
			r.wantCounts(5, 0)
		},
		"a lost receipt changes no answer": func(r *region) {
			r.stalls <- 5 * hop.Timeout
			r.second.callTaking(policy.Allowed, hop.Timeout, hop.Timeout)
			r.wantSpent(0, 1)
			r.second.callTaking(policy.Allowed, 0, 0)
			r.wantSpent(0, 2)
			r.wantCounts(1, 2)
		},
		"but the call does not outlast the lease": func(r *region) {
			time.Sleep(r.second.LeaseLeft() - moment)
			r.stalls <- 2 * moment
			r.second.callTaking(policy.Stale, 2*moment, 2*moment)
		},
		"and under a new one it needs no second charge": func(r *region) {
			time.Sleep(r.second.LeaseLeft() - moment)
			r.stalls <- 5 * hop.Timeout
			time.AfterFunc(moment/2, func() { r.second.prove(1, 12, 0) })
			r.second.callTaking(policy.Allowed, hop.Timeout, hop.Timeout)
			r.wantSpent(0, 1)
		},
		"at a front a lost receipt gives 503, as with no shadow": func(r *region) {
			r.stalls <- 5 * hop.Timeout
			r.call(policy.QuotaUnavailable, hop.Timeout, hop.Timeout)
			r.wantSpent(1, 0)
			r.call(policy.Allowed, 0, 0)
			r.wantSpent(1, 1)
			r.wantCounts(1, 1)
		},
		"with no room to wait it is allowed, and owed": func(r *region) {
			for _, places := range []int{0, 8} {
				c, a := callWith(0, 0), new(Answer)
				if c.Places = NewPlaces(places); !r.second.Check(c, r.second.Now(), a) {
					r.second.Forgo(c, a)
				}
				if a.Reason != policy.Allowed || a.isPaidHere() {
					r.front.Errorf("with %d places, got %q", places, a.Reason)
				}
			}
			r.wantSpent(0, 2)
			r.wantCounts(0, 2)
		},
		"a shadow that is enforced meanwhile is charged": func(r *region) {
			enforceAtOwnerFirst(r)
			r.second.callTaking(policy.Allowed, 2*moment, 3*moment)
			r.wantSpent(0, 1)
			r.wantCounts(1, 0)
		},
		"and is not passed": func(r *region) {
			r.second.turn(2, policy.Allowed)()
			enforceAtOwnerFirst(r)
			r.second.callTaking(policy.QuotaUnavailable, 2*moment, 3*moment)
			r.wantSpent(0, 3)
			r.wantCounts(2, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				r := newRegion(t, new(tollgatev1.Limit))
				r.addShadowForEachKey(t)
				play(r)
			})
		})
	}
}

func TestAShadowCountsACallOnceThoughItsReceiptIsLost(t *testing.T) {
	if knownbug.Shows(t, "RC4", "2 calls are counted and 0 owed") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		r := newRegion(t, new(tollgatev1.Limit))
		r.addShadowForEachKey(t)
		r.stalls <- 2 * hop.Timeout
		r.second.callTaking(policy.Allowed, hop.Timeout, hop.Timeout)
		time.Sleep(time.Second)
		r.second.payRound()
		r.wantCounts(1, 0)
	})
}
