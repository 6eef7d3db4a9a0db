package gate

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// putOnAll has the whole region apply one update, with a row of the ledger.
func (r *region) putOnAll(update *nodev1.Update, row *nodev1.AccountRow) {
	for _, b := range []bench{r.front, r.owner, r.second} {
		b.must(b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: update}, Ledger: &nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{row}}}))
		b.awaitHolder()
	}
}

func puttingLimit(version uint64, id uint32, limit *tollgatev1.Limit) *nodev1.Update {
	return &nodev1.Update{Version: version, LimitAccounts: []uint32{id}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}}}
}

// addTenantOfSecond adds a tenant with an ordinary limit that the second gate charges, and returns its call.
func (r *region) addTenantOfSecond() *Call {
	name, c := "other", callWith(0, 0)
	for r.front.quota.Table().Deal().Latest().Holder(0, account.ShardOf(name)).Incarnation != r.second.quota.Table().Incarnation() {
		name += "s"
	}
	c.Key = []byte("a key of another tenant's")
	id, row := policy.HashKey(c.Key), dealtAway(1e9)
	row.Id, row.Shard = 2, uint32(account.ShardOf(name))
	r.putOnAll(&nodev1.Update{
		Version:  12,
		Changes:  []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: name, AllowByDefault: true}}}},
		Profiles: []*nodev1.Profile{{Number: 2, Tenant: name}},
		Keys:     &nodev1.Keys{Ids: id[:], Profiles: []uint32{2}, Expiries: []uint32{0}},
	}, row)
	r.putOnAll(puttingLimit(13, 2, &tollgatev1.Limit{Tenant: name, Name: "api", Limit: 1e9, WindowSeconds: 1800}), row)
	r.second.beginCounting()
	r.second.quota.Table().Receive(2, r.second.openWindow(), 5, 0, r.second.Now())
	return c
}

// decideTogether has a gate read some calls at once, as a listener does. It returns how long each took.
func (b bench) decideTogether(all []Check) []time.Duration {
	var needs Needs
	began, took := time.Now(), make([]time.Duration, len(all))
	for i := range all {
		if c := &all[i]; b.Check(&c.Call, b.Now(), &c.Answer) {
			c.Done = true
		} else {
			needs.Add(&c.Answer)
		}
	}
	answered := make(chan struct{})
	b.Borrow(&needs, func() { close(answered) })
	<-answered
	for i := range all {
		if c := &all[i]; !c.Done && !b.Resume(&c.Call, &c.Answer) {
			b.Wait(&c.Call, &c.Answer)
		}
		took[i] = time.Since(began)
	}
	return took
}

// The listener has as many places for waiting calls as Envoy's has.
func TestABurstThatHopsIsNotRefusedForWantOfPlaces(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hops bool) {
		virtual.Test(t, func(t *testing.T) {
			r, places, all := newRegion(t, new(tollgatev1.Limit)), NewPlaces(1000), make([]Check, 1000)
			r.owner.gain(1000)
			for i := range all {
				all[i].Call = *callWith(0, 0)
				all[i].Call.Places = places
			}
			if hops {
				r.front.decideTogether(all)
			} else {
				r.owner.decideTogether(all)
			}
			reasons := map[policy.Reason]int{}
			for i := range all {
				reasons[all[i].Answer.Reason]++
			}
			for reason, calls := range reasons {
				if reason != policy.Allowed {
					t.Errorf("%d of 1,000 calls got %q", calls, reason)
				}
			}
		})
	})
}

func TestACallDoesNotWaitForAnotherTenantsCountingGate(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, stalls bool) {
		virtual.Test(t, func(t *testing.T) {
			r := newRegion(t, &tollgatev1.Limit{Per: "key", Scope: "region"})
			both := []Check{{Call: *r.addTenantOfSecond()}, {Call: *callWith(0, 0)}}
			if r.owner.beginCounting(); stalls {
				r.stalls <- 2 * hop.Patience
				go r.front.Decide(callWith(0, 0), new(Answer)) // so that it is the counting gate which stalls
				time.Sleep(time.Millisecond)
			}
			took := r.front.decideTogether(both)[0]
			if reason := both[0].Answer.Reason; reason != policy.Allowed {
				t.Fatalf("the other tenant got %q", reason)
			} else if took > hop.Timeout+time.Millisecond {
				t.Errorf("the other tenant's call took %v", took)
			}
		})
	})
}

// The client stays with one gate. Its last call also meets a limit for each key, which the other gate counts.
func TestRateLimitIsExactAtOneGateThoughACallHops(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hops bool) {
		virtual.Test(t, func(t *testing.T) {
			r, row := newRegion(t, &tollgatev1.Limit{Per: "key", Scope: "region", PathPrefix: "/each"}), dealtAway(1e9)
			row.Id, row.Shard = 2, uint32(account.ShardOf("acme"))
			r.putOnAll(puttingLimit(12, 2, &tollgatev1.Limit{Tenant: "acme", Name: "all", Limit: 1e9, WindowSeconds: 1800}), row)
			for _, b := range []bench{r.owner, r.second} {
				b.beginCounting()
				b.quota.Table().Receive(2, b.openWindow(), 100, 0, b.Now())
			}
			eventually(t, "the lane between the gates", func() bool { return r.second.courier.Reaches(r.owner.quota.Table().Incarnation()) })
			for range 30 {
				r.second.callTaking(policy.Allowed, 0, 0)
			}
			last, a := callWith(0, 0), new(Answer)
			if hops {
				last.URI = []byte("/each")
			}
			r.second.Decide(last, a)
			i := slices.IndexFunc(a.Windows, func(w batch.Window) bool { return string(w.Name) == "all" })
			if a.Reason != policy.Allowed || i < 0 {
				t.Fatalf("got %q with %+v", a.Reason, a.Windows)
			} else if w := a.Windows[i]; w.Remaining != w.Limit-31 {
				t.Errorf("after 31 calls, %d of %d are said to remain", w.Remaining, w.Limit)
			}
		})
	})
}

func TestACallThatGets503AtAFrontSpendsNothing(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, stalls bool) {
		if stalls && knownbug.Shows(t, "hop-503-stays-charged", "the owner has spent 1 and the second 0; want 0") {
			return
		}
		virtual.Test(t, func(t *testing.T) {
			r, a := newRegion(t, new(tollgatev1.Limit)), new(Answer)
			if r.owner.gain(5); stalls {
				r.stalls <- 2 * hop.Timeout
			}
			r.front.Decide(callWith(0, 0), a)
			if time.Sleep(time.Second); a.Reason == policy.Allowed {
				r.wantSpent(1, 0)
			} else {
				r.wantSpent(0, 0)
			}
		})
	})
}

func TestACallWaitsNoLongerForItsCountsThanForAVersion(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, onTheMove bool) {
		if onTheMove && knownbug.Shows(t, "quota-waits", "after 500ms; want") {
			return
		}
		virtual.Test(t, func(t *testing.T) {
			r, want := newRegion(t, &tollgatev1.Limit{Per: "key", Scope: "region"}), policy.QuotaUnavailable
			if r.owner.awaitHolder(); !onTheMove {
				r.owner.beginCounting()
				want = policy.Allowed
			}
			r.owner.callTaking(want, 0, DefaultWait)
		})
	})
}
