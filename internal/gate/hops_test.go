package gate

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
)

var oneRegion = []string{"home/bank", "home/gate", "home/front"}

// A region is a bank, a gate that backs it up, and a front.
type region struct {
	*cluster
	bank, gate, front *member
}

// inRegion runs a test on a region in which acme has some limits.
func inRegion(t *testing.T, name string, test func(r region), limits ...*tollgatev1.Limit) {
	t.Run(name, func(t *testing.T) {
		inCluster(t, oneRegion, func(c *cluster, gates []*member) {
			c.put(limits...)
			test(region{c, gates[0], gates[1], gates[2]})
		})
	})
}

func perMinute(limit uint64) *tollgatev1.Limit {
	return &tollgatev1.Limit{Limit: limit, WindowSeconds: 60}
}

// wantLeft fails unless a gate can still spend so much of acme's limits.
func (m *member) wantLeft(want int, changes ...func(*Call)) {
	m.Helper()
	if left := m.drain(changes...); left != want {
		m.Errorf("%d calls were left; want %d", left, want)
	}
}

// aHop is the longest that a hop takes when nothing is wrong, with a wait for the backups.
const aHop = 6 * step

func TestAFrontHasItsCallsChargedByTheBank(t *testing.T) {
	const stall = 2 * bank.HopTimeout // which is too short for a takeover
	inRegion(t, "the bank pays and the front counts", func(r region) {
		if w := r.front.wantIn(policy.Allowed, step, aHop).Windows; len(w) != 1 || string(w[0].Name) != "api" || w[0].Limit != 100 || w[0].Remaining != 99 || w[0].Seconds != 60 {
			r.Errorf("the windows are %+v", w)
		}
		if atFront, atBank := r.front.Totals().ByReason[policy.Allowed], r.bank.Totals().ByReason[policy.Allowed]; atFront != 1 || atBank != 0 {
			r.Errorf("the front has counted %d, and the bank %d", atFront, atBank)
		}
		r.front.wantLeft(99)
	}, perMinute(100))

	inRegion(t, "a silent bank costs one timeout, and pays for no hop that it finds after its stall", func(r region) {
		r.bank.deafen(stall)
		r.front.wantIn(policy.QuotaUnavailable, bank.HopTimeout/2, bank.HopTimeout)
		time.Sleep(stall)
		if r.front.wantLeft(100); r.front.metric("quota_charges_lost_total") != 1 {
			r.Error("the hop is not counted as lost")
		}
	}, perMinute(100))

	inRegion(t, "a call that may have been paid for is not denied", func(r region) {
		r.bank.mute(stall)
		time.AfterFunc(10*ms, func() { r.revoke() })
		r.front.wantIn(policy.QuotaUnavailable, bank.HopTimeout/2, bank.HopTimeout)
	}, perMinute(100))

	// asLeaseEnds has the front's next hop end 10 ms after its lease, and does something in between.
	asLeaseEnds := func(r region, meanwhile func()) {
		r.front.cutOff(true)
		time.Sleep(r.front.LeaseLeft() - 50*ms)
		r.bank.mute(60 * ms)
		time.AfterFunc(5*ms, meanwhile)
	}
	inRegion(t, "a receipt does not outlast the lease", func(r region) {
		asLeaseEnds(r, func() {})
		r.front.wantIn(policy.Stale, 60*ms, 60*ms+aHop)
	}, perMinute(100))

	inRegion(t, "but one under a new lease needs no second charge", func(r region) {
		asLeaseEnds(r, func() { r.front.cutOff(false) })
		r.front.wantIn(policy.Allowed, 60*ms, 60*ms+aHop)
		r.front.wantLeft(99)
	}, perMinute(100))

	inRegion(t, "and is not allowed if its key has been revoked", func(r region) {
		asLeaseEnds(r, func() { r.revoke(); r.front.cutOff(false) })
		r.front.wantIn(policy.QuotaUnavailable, 60*ms, 60*ms+aHop)
	}, perMinute(100))

	inRegion(t, "nor if it has another limit now", func(r region) {
		asLeaseEnds(r, func() { r.put(&tollgatev1.Limit{Name: "new", WindowSeconds: 60}); r.front.cutOff(false) })
		r.front.wantIn(policy.QuotaUnavailable, 60*ms, 60*ms+aHop)
	}, perMinute(100))

	inRegion(t, "a flood over its limit stays at the front", func(r region) {
		const turns = 400
		r.front.wantLeft(100)
		before := r.front.metric("quota_waits_total")
		for turn, i := r.front.turn(MaxBatch, policy.LimitReached), 0; i < turns; i++ {
			turn()
			time.Sleep(ms)
		}
		if hops := r.front.metric("quota_waits_total") - before; hops > turns {
			r.Errorf("the bank has seen %v of %d calls", hops, turns*MaxBatch)
		}
	}, perMinute(100))

	inRegion(t, "a limit that the bank has yet to hear of is waited for", func(r region) {
		r.bank.cutOff(true)
		r.put(&tollgatev1.Limit{Name: "new", Limit: 5, WindowSeconds: 60})
		time.AfterFunc(20*ms, func() { r.bank.cutOff(false) })
		r.front.wantIn(policy.Allowed, 20*ms, bank.HopTimeout)
		r.front.wantLeft(4)
	}, perMinute(100))

	inRegion(t, "a burst is not refused for want of places", func(r region) {
		places := NewPlaces(1000) // as Envoy's listener has
		if got := r.front.burst(1000, func(c *Call) { c.Places = places })(); got[policy.Allowed] != 1000 {
			r.Error(got)
		}
	}, perMinute(100_000))
}

func TestACallThatGets503AtAFrontSpendsNothing(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, stalls bool) {
		inCluster(t, oneRegion, func(c *cluster, gates []*member) {
			c.put(perMinute(100))
			left := 100
			if stalls {
				gates[0].mute(2 * bank.HopTimeout)
			}
			if gates[2].call().Reason == policy.Allowed {
				left--
			}
			time.Sleep(time.Second)
			gates[2].wantLeft(left)
		})
	})
}

// turn returns what has a gate answer so many calls together, as a listener would. Some things may happen before it reads their receipts.
func (b bench) turn(calls int, want policy.Reason, meanwhile ...func()) func() {
	var all []*Check
	for range calls {
		all = append(all, &Check{Call: *callWith(0, 0)})
	}
	var batch Batch
	var needs Needs
	answered := make(chan struct{}, 1)
	then := func() { answered <- struct{}{} }
	return func() {
		for batch.Checks = range slices.Chunk(all, MaxBatch) {
			b.CheckAll(&batch, b.Now())
		}
		for _, c := range all {
			if !c.Done {
				needs.Add(&c.Answer)
			}
		}
		b.Borrow(&needs, then)
		<-answered
		for _, f := range meanwhile {
			f()
		}
		for _, c := range all {
			if !c.Done && !b.Resume(&c.Call, &c.Answer) || c.Answer.Reason != want {
				b.Fatalf("got %q", c.Answer.Reason)
			}
		}
	}
}

func TestATurnsHopsShareAMessageAndAllocateNothingEach(t *testing.T) {
	inRegion(t, "at a front", func(r region) {
		before := r.front.metric("quota_records_total", "region")
		r.front.turn(MaxBatch, policy.Allowed)()
		if sent := r.front.metric("quota_records_total", "region") - before; sent > 2 { // one may be a heartbeat
			r.Errorf("a turn sent %v messages", sent)
		}
		// The network in memory allocates for each message, and with the race detector a pool drops things now and then.
		allocations := func(calls int, meanwhile ...func()) float64 {
			return testing.AllocsPerRun(100, r.front.turn(calls, policy.Allowed, meanwhile...))
		}
		if one, many := allocations(1), allocations(MaxBatch); many > one+MaxBatch/4 {
			r.Errorf("%d calls make %v allocations, and one makes %v", MaxBatch, many, one)
		}
		// Under load most hops outlast a version.
		newVersion := func() { r.apply(new(nodev1.Update), func() {}) }
		if one, many := allocations(1, newVersion), allocations(MaxBatch, newVersion); many > one+MaxBatch {
			r.Errorf("across a version, %d calls make %v allocations, and one makes %v", MaxBatch, many, one)
		}
	}, perMinute(1e9))
}

func TestRateLimitIsExactForAClientThatStaysWithOneGate(t *testing.T) {
	each := &tollgatev1.Limit{Name: "each", Limit: 1000, WindowSeconds: 60, Per: "key", Scope: "region", PathPrefix: "/each"}
	for name, at := range map[string]func(region) *member{
		"the bank": func(r region) *member { return r.bank }, "a gate": func(r region) *member { return r.gate }, "a front": func(r region) *member { return r.front },
	} {
		inRegion(t, name, func(r region) {
			for calls := uint64(1); calls <= 1000; calls++ {
				uri := "/a"
				if calls%30 == 0 { // which hops
					uri = "/each"
				}
				if a := at(r).call(to(uri)); a.Reason != policy.Allowed || a.Windows[0].Remaining != 1000-calls {
					r.Fatalf("call %d got %q, with %+v", calls, a.Reason, a.Windows)
				}
				time.Sleep(10 * ms)
			}
		}, perMinute(1000), each)
	}
}

func TestNothingIsLostOrGivenTwiceWhenABankGoes(t *testing.T) {
	month := &tollgatev1.Limit{Limit: 200, CalendarMonth: true}
	each := &tollgatev1.Limit{Limit: 200, CalendarMonth: true, Per: "key", Scope: "region"}
	spend := func(r region, then func()) {
		var remaining uint64
		for range 50 {
			remaining = r.front.wantIn(policy.Allowed, 0, bank.HopTimeout).Windows[0].Remaining
		}
		then()
		time.Sleep(time.Second)
		if a := r.front.wantIn(policy.Allowed, 0, bank.HopTimeout); a.Reason == policy.Allowed && a.Windows[0].Remaining >= remaining {
			r.Errorf("RateLimit rose from %d to %d", remaining, a.Windows[0].Remaining)
		}
	}
	for name, limit := range map[string]*tollgatev1.Limit{"a month": month, "a subject": each} {
		inRegion(t, name+", when it stops", func(r region) {
			spend(r, r.bank.stop)
			r.front.wantLeft(149)
		}, limit)
		inRegion(t, name+", when the other gate stops", func(r region) {
			spend(r, r.gate.stop)
			r.front.wantLeft(149)
		}, limit)
		inRegion(t, name+", when it is killed", func(r region) {
			spend(r, r.bank.kill)
			got := 0
			for range 200 {
				if r.front.call().Reason == policy.Allowed {
					got++
				}
			}
			if got > 149 || got < 149-200/4 { // a subject owes a slack of up to a quarter
				r.Errorf("%d more calls were allowed, of 149", got)
			}
		}, limit)
	}
}

func TestAGateThatReachesNoBankDecidesAndIsNotReady(t *testing.T) {
	inRegion(t, "at its start", func(r region) {
		g := r.start("home/late")
		g.deafen(3 * time.Second)
		g.mute(3 * time.Second)
		g.run()
		g.wantIn(policy.Stale, 0, 0, to("/free"))
		time.Sleep(1500 * ms)
		g.wantIn(policy.Allowed, 0, 0, to("/free"))
		if g.wantIn(policy.QuotaUnavailable, 0, bank.HopTimeout, to("/limited")); g.Ready() {
			r.Error("the gate is ready, and has no units")
		}
		time.Sleep(3 * time.Second)
		if g.wantIn(policy.Allowed, 0, aHop, to("/limited")); !g.Ready() {
			r.Error("the gate has reached its bank, and is not ready")
		}
	}, &tollgatev1.Limit{Limit: 1000, WindowSeconds: 60, WaitMs: 800, PathPrefix: "/limited"})
}
