package gate

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate/courier"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

// A region is a front and two gates, with lanes between them and no keeper. All are at version 11, where acme has one limit.
// No gate is dealt any of that, so the test says which has units.
type region struct {
	front, owner, second bench
	// stalls holds up the owner's answer to the next message, for the time that is put in it.
	stalls  chan time.Duration
	charges atomic.Int64 // that have reached either gate
}

func newRegion(t testing.TB, limit *tollgatev1.Limit) *region {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	r := &region{stalls: make(chan time.Duration, 1)}
	ca, err := pki.NewAuthority()
	bench{TB: t}.must(err)
	all := []bench{newNamedBench(t, ca, "home/a", false), newNamedBench(t, ca, "home/b", false), newNamedBench(t, ca, "home/front", true)}
	roster := &nodev1.RosterRow{Number: 1, Gates: []*nodev1.GateRow{{Incarnation: 1, Number: 9, Name: "away/gate", Region: 1}}}
	for i, b := range all[:2] {
		listener, err := socket.Listen("127.0.0.1:0")
		b.must(err)
		server := link.NewServer(b.creds)
		server.Handle(link.NeighbourCharges, pki.Gate, func(_ context.Context, conn *link.Conn) { b.courier.Serve(conn, r.stalling(b.newReception())) })
		running.Go(func() { server.Serve(t.Context(), listener) })
		roster.Gates = append(roster.Gates, &nodev1.GateRow{
			Incarnation: b.quota.Table().Incarnation(), Number: uint32(i + 1), Name: b.creds.Identity().Name, Address: listener.Addr().String(),
		})
	}
	limit.Tenant, limit.Name, limit.Limit, limit.WindowSeconds = "acme", "api", 1e9, 1800
	row := dealtAway(1e9)
	row.Shadow, row.PerSubject, row.Shard = limit.Shadow, limit.Per != "", uint32(account.ShardOf("acme"))
	for _, b := range all {
		b.load(1, 10)
		b.must(b.update(&nodev1.Update{Version: 11, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}}}))
		table, at := b.quota.Table(), account.TimeOf(b.Now().Wall)
		b.quota.Apply(&nodev1.LedgerUpdate{
			Epoch: &nodev1.EpochRow{Epoch: 1}, Rosters: []*nodev1.RosterRow{roster}, Accounts: []*nodev1.AccountRow{row}, Long: &nodev1.LongUpdate{Format: 9},
		}, false)
		b.awaitHolder()
		table.SetHorizon(grant.Horizon{Epoch: 1, Deal: at.Add(time.Hour), Lease: at.Add(time.Hour)})
		table.Holding(1, table.Account(1).Period.At(at)) // which opens the window
		b.quota.AssumeDealt()
		b.courier.Tend(t.Context(), table.Deal(), &running)
	}
	r.owner, r.second, r.front = all[0], all[1], all[2]
	if r.front.quota.Table().Deal().Latest().Holder(0, account.ShardOf("acme")).Name != "home/a" {
		r.owner, r.second = r.second, r.owner
	}
	for r.front.tendFront(); !r.front.front.ready.Load(); r.front.tendFront() {
		time.Sleep(time.Millisecond)
	}
	for _, b := range all {
		b.prove(1, 11, 0)
	}
	return r
}

// dealtAway is acme's account, with all of its weight in another region.
func dealtAway(limit int64) *nodev1.AccountRow {
	return &nodev1.AccountRow{Id: 1, Epoch: 1, Seconds: 1800, Limit: limit, Cost: 1, Grain: 1, Standings: []*nodev1.StandingRow{{Weights: []byte{0, 255}}}}
}

func newNamedBench(t testing.TB, ca *pki.Authority, name string, front bool) bench {
	b, dir := bench{TB: t}, t.TempDir()
	cfg := config.Gate{Name: name, Front: front, TLS: config.TLS{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}}
	creds, err := ca.Issue(pki.Identity{Name: name, Role: pki.Gate, Front: front})
	b.must(err)
	b.must(creds.Save(cfg.TLS.CA, cfg.TLS.Cert, cfg.TLS.Key))
	g, err := New(cfg, slog.New(slog.DiscardHandler))
	b.must(err)
	t.Cleanup(g.mirror.drop)
	b.follower = &follower{Gate: g}
	return b
}

func (r *region) stalling(answer func(*courier.Desk, []hop.Charge)) func(*courier.Desk, []hop.Charge) {
	return func(d *courier.Desk, charges []hop.Charge) {
		r.charges.Add(int64(len(charges)))
		answer(d, charges)
		select {
		case stall := <-r.stalls:
			time.Sleep(stall)
		default:
		}
	}
}

func (b bench) openWindow() account.Window {
	return account.Period(1800).At(account.TimeOf(b.Now().Wall))
}

func (b bench) gain(units int64) { b.quota.Table().Receive(1, b.openWindow(), units, 0, b.Now()) }

// beginCounting lets a gate count subjects. Until then it says that they are on the move.
func (b bench) beginCounting() {
	far := account.TimeOf(b.Now().Wall).Add(time.Hour)
	b.quota.Table().SetHorizon(grant.Horizon{Epoch: 1, Deal: far, Lease: far})
}

// wantSpent checks what the owner and the second gate have spent.
func (r *region) wantSpent(byOwner, bySecond int64) {
	r.front.Helper()
	spent := func(b bench) int64 { return b.quota.Table().Holding(1, b.openWindow()).Spent }
	if spent(r.owner) != byOwner || spent(r.second) != bySecond {
		r.front.Errorf("the owner has spent %d and the second %d; want %d and %d", spent(r.owner), spent(r.second), byOwner, bySecond)
	}
}

// call asks the front.
func (r *region) call(want policy.Reason, from, to time.Duration) *Answer {
	r.front.Helper()
	return r.front.callTaking(want, from, to)
}

func (b bench) callTaking(want policy.Reason, from, to time.Duration) *Answer {
	b.Helper()
	const roundTrips = time.Millisecond
	a, began := new(Answer), time.Now()
	b.Decide(callWith(0, 0), a)
	if took := time.Since(began); a.Reason != want || took < from || took > to+roundTrips {
		b.Errorf("got %q after %v; want %q after %v to %v", a.Reason, took, want, from, to)
	}
	return a
}

func TestAFrontHasItsCallsChargedByAnotherGate(t *testing.T) {
	const moment = 10 * time.Millisecond
	revoke := func(b bench) {
		id := policy.HashKey([]byte(testKey))
		b.must(b.update(&nodev1.Update{Version: 12, Revoked: id[:]}))
	}
	lower := func(b bench) {
		b.must(b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: 12}}, Ledger: &nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{dealtAway(0)}}}))
	}
	putAgain := func(b bench) { b.putLimit(&tollgatev1.Limit{Name: "api", Limit: 1e9}, dealtAway(1e9)) } // enforced, with no wait
	for name, test := range map[string]struct {
		limit *tollgatev1.Limit
		play  func(*region)
	}{
		"the owner pays and the front counts": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(1)
			if w := r.call(policy.Allowed, 0, 0).Windows; len(w) != 1 || string(w[0].Name) != "api" || w[0].Remaining != 1e9-1 || w[0].Seconds != 1800 {
				r.front.Errorf("the windows are %+v", w)
			}
			r.call(policy.ShareEmpty, 0, 0)
			r.wantSpent(1, 0)
			if counted := fmt.Sprint(r.front.tallies.totals().ByReason[policy.Allowed], r.owner.tallies.totals().ByReason[policy.Allowed]); counted != "1 0" {
				r.front.Errorf("the front and the owner have counted %s", counted)
			}
		}},
		"a silent owner costs one timeout": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			r.second.gain(5)
			r.stalls <- 5 * hop.Timeout
			r.call(policy.QuotaUnavailable, hop.Timeout, hop.Timeout)
			r.call(policy.Allowed, 0, 0)
			r.wantSpent(1, 1)
			time.Sleep(5 * hop.Timeout)
			r.call(policy.Allowed, 0, 0)
			r.wantSpent(2, 1)
		}},
		"and pays for no charge that it finds after its stall": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			r.stalls <- 5 * hop.Timeout
			time.AfterFunc(moment, func() { r.call(policy.QuotaUnavailable, 0, hop.Timeout) })
			r.call(policy.QuotaUnavailable, hop.Timeout, hop.Timeout)
			time.Sleep(5 * hop.Timeout)
			r.wantSpent(1, 0)
		}},
		"and no refusal by a shadow": {&tollgatev1.Limit{Shadow: true}, func(r *region) {
			r.stalls <- 5 * hop.Timeout
			r.call(policy.Allowed, hop.Timeout, hop.Timeout)
		}},
		"gates with no lease or that stop decline": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			r.second.gain(5)
			time.Sleep(2 * time.Second)
			r.front.prove(1, 11, 0)
			r.second.prove(1, 11, 0)
			r.call(policy.Allowed, 0, 0)
			r.second.guests.close()
			r.call(policy.QuotaUnavailable, 0, 0)
			r.wantSpent(0, 1)
		}},
		"the only gate that can count subjects is asked again after it declines": {&tollgatev1.Limit{Per: "key", Scope: "region"}, func(r *region) {
			r.owner.beginCounting()
			r.stalls <- 15 * moment
			time.AfterFunc(moment, func() { r.call(policy.Allowed, 14*moment, 14*moment) }) // which it first finds overdue
			r.call(policy.Allowed, 15*moment, 15*moment)
			time.Sleep(moment)
			r.call(policy.Allowed, 0, 0)
		}},
		"and if it is silent, that costs one longer wait": {&tollgatev1.Limit{Per: "key", Scope: "region"}, func(r *region) {
			r.owner.beginCounting()
			r.stalls <- hop.Patience + 5*moment
			time.AfterFunc(moment, func() { r.call(policy.QuotaUnavailable, 0, hop.Patience) }) // which it finds overdue
			r.call(policy.QuotaUnavailable, hop.Patience, hop.Patience)
			r.call(policy.QuotaUnavailable, 0, 0)
			time.Sleep(6 * moment)
			r.call(policy.Allowed, 0, 0)
		}},
		"calls wait for subjects that are on the move, but not for ever": {&tollgatev1.Limit{Per: "key", Scope: "region"}, func(r *region) {
			atBoth := func(want policy.Reason, from, to time.Duration) {
				var own sync.WaitGroup
				own.Go(func() { r.owner.callTaking(want, from, to) })
				r.call(want, from, to)
				own.Wait()
			}
			atBoth(policy.QuotaUnavailable, hop.Patience, hop.Patience)
			time.AfterFunc(30*moment, r.owner.beginCounting)
			atBoth(policy.Allowed, 30*moment, 38*moment)
		}},
		"a receipt does not outlast the lease": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			time.Sleep(r.front.LeaseLeft() - moment)
			r.stalls <- 2 * moment
			r.call(policy.Stale, 2*moment, 2*moment)
		}},
		"but one under a new lease needs no second charge": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			time.Sleep(r.front.LeaseLeft() - moment)
			r.stalls <- 2 * moment
			time.AfterFunc(moment/2, func() { r.front.prove(1, 11, 0) })
			r.call(policy.Allowed, 2*moment, 2*moment)
			r.wantSpent(1, 0)
		}},
		"the owner holds a call until units come": {&tollgatev1.Limit{WaitMs: 800}, func(r *region) {
			time.AfterFunc(50*moment, func() { r.owner.gain(1) })
			r.call(policy.Allowed, 50*moment, 51*moment)
			r.call(policy.ShareEmpty, 80*moment, 81*moment)
			r.wantSpent(1, 0)
		}},
		"a held call is decided again": {&tollgatev1.Limit{WaitMs: 800}, func(r *region) {
			time.AfterFunc(20*moment, func() { revoke(r.front); r.owner.gain(1) })
			r.call(policy.KeyRevoked, 20*moment, 21*moment)
			r.wantSpent(0, 0)
		}},
		"however long it was held": {&tollgatev1.Limit{WaitMs: 800}, func(r *region) {
			time.AfterFunc(70*moment, func() { revoke(r.front); r.owner.gain(1) })
			r.call(policy.KeyRevoked, 70*moment, 71*moment)
			r.wantSpent(0, 0)
		}},
		"an edit does not have a held call paid for twice": {&tollgatev1.Limit{WaitMs: 800}, func(r *region) {
			time.AfterFunc(30*moment, func() { putAgain(r.front); putAgain(r.owner); r.owner.gain(5) })
			r.call(policy.Allowed, 30*moment, 31*moment)
			r.wantSpent(1, 0)
		}},
		"nor one whose receipt outlasts its lease": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			time.Sleep(r.front.LeaseLeft() - moment)
			r.owner.prove(1, 11, 0)
			r.stalls <- 2 * moment
			time.AfterFunc(moment/2, func() { putAgain(r.front); putAgain(r.owner); r.front.prove(1, 12, 0) })
			r.call(policy.QuotaUnavailable, 2*moment, 2*moment)
			r.wantSpent(1, 0)
		}},
		"a call that may have been paid for is not denied": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			r.stalls <- 5 * hop.Timeout
			time.AfterFunc(moment, func() { revoke(r.front) })
			r.call(policy.QuotaUnavailable, hop.Timeout, hop.Timeout)
			r.wantSpent(1, 0)
		}},
		"only as many held calls are sent back as units have come for": {&tollgatev1.Limit{WaitMs: 800}, func(r *region) {
			const calls, units = 100, 7
			var all sync.WaitGroup
			var allowed atomic.Int64
			for range calls {
				all.Go(func() {
					a := new(Answer)
					if r.front.Decide(callWith(0, 0), a); a.Reason == policy.Allowed {
						allowed.Add(1)
					}
				})
			}
			time.AfterFunc(20*moment, func() { r.owner.gain(units) })
			if all.Wait(); allowed.Load() != units || r.charges.Load() != calls+units {
				r.front.Errorf("%d calls were allowed, after %d charges", allowed.Load(), r.charges.Load())
			}
			r.wantSpent(units, 0)
		}},
		"a call under a shadow that has been enforced is decided again": {&tollgatev1.Limit{Shadow: true}, func(r *region) {
			putAgain(r.owner)
			r.owner.awaitHolder()
			time.AfterFunc(2*moment, func() { putAgain(r.front) })
			a := new(Answer)
			if r.front.Decide(callWith(0, 0), a); a.Reason == policy.Allowed || a.Version != 12 {
				r.front.Errorf("got %q at version %d, of a limit that has no units here", a.Reason, a.Version)
			}
			r.wantSpent(0, 0)
		}},
		"a flood over its limit stays at the front": {new(tollgatev1.Limit), func(r *region) {
			const turns = 400
			table := r.owner.quota.Table()
			table.Receive(1, r.owner.openWindow(), 0, 1e9, r.owner.Now())
			for turn, i := r.front.turn(MaxBatch, policy.LimitReached), 0; i < turns; i++ {
				turn()
				time.Sleep(time.Millisecond)
			}
			if seen := table.Holding(1, r.owner.openWindow()).RefusedReached; seen < turns/4 || seen > turns {
				r.front.Errorf("the owner has seen %d of %d calls", seen, turns*MaxBatch)
			}
		}},
		"the owner waits for an edit that the front has": {new(tollgatev1.Limit), func(r *region) {
			r.owner.gain(5)
			lower(r.front)
			time.AfterFunc(2*moment, func() { lower(r.owner) })
			r.call(policy.ShareEmpty, 2*moment, 2*moment) // not limit_reached, since only the ledger was edited
			r.wantSpent(0, 0)
		}},
	} {
		t.Run(name, func(t *testing.T) { virtual.Test(t, func(t *testing.T) { test.play(newRegion(t, test.limit)) }) })
	}
}

// putLimit gives acme a limit of half an hour, at version 12.
func (b bench) putLimit(limit *tollgatev1.Limit, row *nodev1.AccountRow) {
	limit.Tenant, limit.WindowSeconds = "acme", 1800
	update := &nodev1.Update{Version: 12, LimitAccounts: []uint32{row.Id}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}}}
	b.must(b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: update}, Ledger: &nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{row}}}))
}

// turn returns what has a gate answer so many calls together, as a listener would.
func (b bench) turn(calls int, want policy.Reason) func() {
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
		for _, c := range all {
			if !c.Done && !b.Resume(&c.Call, &c.Answer) || c.Answer.Reason != want {
				b.Fatalf("got %q", c.Answer.Reason)
			}
		}
	}
}

func TestATurnsChargesShareAMessageAndAllocateNothingEach(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRegion(t, new(tollgatev1.Limit))
		r.owner.gain(1e6)
		// The network in memory allocates for each message, and with the race detector a pool drops things now and then.
		allocations := func(calls int) float64 { return testing.AllocsPerRun(100, r.front.turn(calls, policy.Allowed)) }
		if one, many := allocations(1), allocations(MaxBatch); many > one+MaxBatch/4 {
			t.Errorf("%d calls make %v allocations, and one makes %v", MaxBatch, many, one)
		}
	})
}

// BenchmarkHop gives the time of a call at its owner, and at a front, over TLS on loopback. With -cpu 1 that is the work of both ends.
func BenchmarkHop(b *testing.B) {
	for _, at := range []string{"owner", "front"} {
		for _, calls := range []int{1, 4, 16, 64} {
			b.Run(fmt.Sprint(at, "/", calls), func(b *testing.B) {
				r := newRegion(b, new(tollgatev1.Limit))
				r.owner.gain(1e9)
				r.owner.prove(1, 11, -time.Hour)
				r.front.prove(1, 11, -time.Hour)
				turn := map[string]bench{"owner": r.owner, "front": r.front}[at].turn(calls, policy.Allowed)
				b.ReportAllocs()
				b.ResetTimer()
				before := processorTime()
				for i := 0; i < b.N; i += calls {
					turn()
				}
				b.ReportMetric(float64(processorTime()-before)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

func processorTime() int64 {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return used.Utime.Nano() + used.Stime.Nano()
}
