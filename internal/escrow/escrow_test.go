package escrow_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/policy"
)

func limit(name string, units uint64, seconds uint32) *tollgatev1.Limit {
	return &tollgatev1.Limit{Tenant: "t", Name: name, Limit: units, WindowSeconds: seconds}
}

// limited is a world a second into its first minute, with some limits on the tenant t.
func limited(t *testing.T, limits ...*tollgatev1.Limit) *world {
	t.Parallel()
	w := newWorld(t, 1, 1, 2)
	for _, l := range limits {
		w.edit(put(l))
	}
	w.runTo(second)
	return w
}

func (w *world) pass(d time.Duration) { w.runTo(w.now + d) }

// call returns a gate's answer to one call.
func (w *world) call(n int) (bill *escrow.Bill) {
	w.gates[n].check("t", func(_ *gate, b *escrow.Bill) {
		bill = &escrow.Bill{Reason: b.Reason, RetryAfter: b.RetryAfter, Lines: slices.Clone(b.Lines), Shadowed: b.Shadowed}
	})
	for bill == nil {
		w.pass(ms)
	}
	return bill
}

// flood calls every gate in turn for a while, and counts the allows.
func (w *world) flood(d time.Duration) (allowed int) {
	for n, end := 0, w.now+d; w.now < end; n++ {
		if w.call(n%len(w.gates)).Reason == policy.Allowed {
			allowed++
		}
		w.pass(2 * ms)
	}
	return allowed
}

func (w *world) census() []*tollgatev1.QuotaWindow {
	k := w.keepers[0]
	k.holder.Census("t")
	w.pass(second)
	return k.holder.Windows("t", w.clock(&k.process).Wall)
}

func want[T comparable](t *testing.T, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Errorf("%s: got %v, want %v", what, got, wanted)
	}
}

func TestLimitsAreChargedAllOrNone(t *testing.T) {
	dear := limit("wide", 1000, 60)
	dear.Cost = 7
	w := limited(t, limit("narrow", 30, 60), dear)
	want(t, "allowed", w.flood(4*second), 30)
	refusal := w.call(0)
	want(t, "reason", refusal.Reason, policy.LimitReached)
	want(t, "retry after", refusal.RetryAfter, uint32((60*second+tolerance-w.now)/second+1))
	want(t, "refused by", string(refusal.Lines[0].Name), "narrow")
	want(t, "limits that refused", len(refusal.Lines), 1)
	want(t, "spent of the wide limit", w.census()[1].Spent, 7*30)
}

func TestAShadowLimitCountsAndNeverRefuses(t *testing.T) {
	trial := limit("trial", 50, 60)
	trial.Shadow = true
	w := limited(t, trial)
	shadowed := 0
	for n := range 200 {
		b := w.call(n % len(w.gates))
		want(t, "reason", b.Reason, policy.Allowed)
		want(t, "lines", len(b.Lines), 0)
		if w.pass(100 * ms); b.Shadowed {
			shadowed++
		}
	}
	if q := w.census()[0]; q.Spent != 50 || shadowed < 130 || shadowed > 150 || q.Refused != 150 {
		t.Errorf("%d calls were over, and the ledger says %v", shadowed, q)
	}
}

func TestEditsMintNothing(t *testing.T) {
	w := limited(t, limit("api", 100, 60))
	change := func(c *tollgatev1.Change) { w.edit(c); w.pass(second) }
	want(t, "at first", w.flood(3*second), 100)
	change(put(limit("api", 100, 60)))
	want(t, "put again", w.flood(2*second), 0)
	change(&tollgatev1.Change{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: &tollgatev1.LimitRef{Tenant: "t", Name: "api"}}})
	change(put(limit("api", 10, 60)))
	want(t, "deleted and put lower", w.flood(2*second), 0)
	change(put(limit("api", 130, 60)))
	want(t, "raised", w.flood(3*second), 30)
}

func TestALoweringReachesSlicesAlreadyCut(t *testing.T) {
	w := limited(t, limit("api", 100_000, 60))
	w.runTo(50 * second)
	w.flood(7500 * ms) // gates have fetched slices of the next minute
	w.edit(put(limit("api", 100, 60)))
	w.runTo(60*second + tolerance)
	want(t, "allowed", w.flood(5*second), 100)
}

func TestALoweringHoldsThoughAKeeperNeverHearsOfIt(t *testing.T) {
	w := limited(t, limit("api", 100_000, 60))
	w.runTo(50 * second)
	w.flood(7500 * ms)
	w.keepers[1].deaf = true // so it recalls nothing, and has a share of the old limit to hand out
	w.edit(put(limit("api", 100, 60)))
	w.runTo(60*second + tolerance)
	if allowed := w.flood(5 * second); allowed > 100 {
		t.Errorf("%d allowed", allowed)
	}
}

func TestNearAnEdgeBothWindowsAreCharged(t *testing.T) {
	w := limited(t, limit("api", 100, 60))
	w.runTo(60*second - tolerance/2)
	b := w.call(0)
	want(t, "windows named", len(b.Lines), 1)
	want(t, "window named", b.Lines[0].Start, epoch)
	w.pass(second)
	want(t, "left of the next", w.flood(4*second), 99)
}

func TestALimitOfOneIsUsableFromAnyRegionWithARetry(t *testing.T) {
	for _, seconds := range []uint32{1, 60} {
		t.Run(fmt.Sprint(seconds), func(t *testing.T) {
			w := limited(t, limit("api", 1, seconds))
			for gate := range regions {
				w.runTo(time.Duration(gate)*time.Minute + 1500*ms)
				first := w.call(gate)
				want(t, "at first", first.Reason, policy.ShareEmpty)
				w.pass(time.Duration(first.RetryAfter) * second)
				want(t, "then", w.call(gate).Reason, policy.Allowed)
				want(t, "and again", w.call(gate).Reason, policy.LimitReached)
			}
		})
	}
}

func TestAGateWithoutANearKeeperNeverWaits(t *testing.T) {
	w := limited(t, limit("api", 1000, 60))
	w.keepers[0].up = false
	w.pass(3 * second)
	want(t, "at first", w.call(0).Reason, policy.QuotaUnavailable)
	for range 50 {
		w.pass(200 * ms)
		want(t, "then", w.call(0).Reason, policy.Allowed)
	}
	want(t, "calls that waited", w.waits, 0)
}

func TestADeadRegionCostsALongWindowLittle(t *testing.T) {
	w := limited(t, limit("api", 2000, 3600))
	w.flood(100 * ms)
	w.kill(1)
	w.pass(4 * second)
	before := w.census()[0]
	if got := w.flood(10 * second); before.Forfeited == 0 || before.Spent+int64(got) < 2000*97/100 {
		t.Errorf("allowed %d more, after %v", got, before)
	}
}

func TestACleanShutdownReturnsSharesThatWereNeverStored(t *testing.T) {
	w := limited(t, limit("api", 1000, 60))
	w.keepers[1].stop()
	w.keepers[2].up = false
	w.pass(4 * second)
	q := w.census()[0]
	want(t, "forfeited", q.Forfeited, 100)
	want(t, "reserve", q.Reserve, 600)
}

func TestARestoreForfeitsEveryOpenWindow(t *testing.T) {
	w := limited(t, limit("api", 100, 60))
	w.history++
	w.pass(second)
	want(t, "this minute", w.flood(3*second), 0)
	w.runTo(61 * second)
	want(t, "the next", w.flood(3*second), 100)
}

func TestQuietTenantsCostNothing(t *testing.T) {
	w := limited(t, limit("second", 100, 1), limit("minute", 1000, 60))
	w.call(0)
	w.pass(70 * second)
	wants := w.wants
	w.pass(120 * second)
	want(t, "moves", w.moves, 0)
	want(t, "wants", w.wants, wants)
}

// alone is a world a second into its first minute, with one gate a region.
func alone(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 1, 1, 1)
	w.eager = true
	w.runTo(second)
	return w
}

func TestAFirstCallDoesNotWaitAndAQuietTenantIsSoonForgotten(t *testing.T) {
	w := alone(t)
	w.edit(put(limit("second", 100, 1)), put(limit("minute", 1000, 60)), put(limit("hour", 10_000, 3600)))
	w.pass(30 * second)
	want(t, "reason", w.call(0).Reason, policy.Allowed)
	want(t, "calls that waited", w.waits, 0)
	w.pass(90 * second)
	wants := w.wants
	w.pass(120 * second)
	want(t, "moves", w.moves, 0)
	want(t, "wants", w.wants, wants)
}

func TestADryGateDoesNotWaitAndIsOfferedWhatComes(t *testing.T) {
	w := alone(t)
	w.edit(put(limit("api", 1, 60)))
	for len(w.gates[0].limits["t"]) == 0 {
		w.pass(ms)
	}
	w.pass(15 * ms) // it has only just heard that there is nothing
	want(t, "at first", w.call(0).Reason, policy.ShareEmpty)
	w.pass(second)
	want(t, "then", w.call(0).Reason, policy.Allowed)
	want(t, "calls that waited", w.waits, 0)
}

func TestASoleGateGivesBackWhatAnotherRegionNeeds(t *testing.T) {
	w := alone(t)
	w.edit(put(limit("api", 20, 60)))
	w.pass(second)
	allowed := 0
	for range 100 {
		if w.pass(100 * ms); w.call(0).Reason == policy.Allowed {
			allowed++
		}
	}
	want(t, "allowed", allowed, 20)
}

func TestADistantGateDrawsNothingForQuietTenants(t *testing.T) {
	w := alone(t)
	w.keepers[1].up = false
	w.pass(3 * second)
	w.edit(put(limit("day", 10_000, 86400)), put(&tollgatev1.Limit{Tenant: "tiny", Name: "api", Limit: 1, WindowSeconds: 60}))
	w.pass(3 * second)
	want(t, "moves", w.moves, 0)
	want(t, "the distant gate's first call", w.call(1).Reason, policy.QuotaUnavailable)
}

func TestUnitsThatAGateTookToAnotherKeeperCountAsSpent(t *testing.T) {
	w := limited(t, limit("api", 1000, 86400))
	w.keepers[0].paused = true
	w.pass(2 * second)
	w.call(0) // gets a slice from the next region
	w.pass(second)
	w.keepers[0].paused = false
	w.pass(3 * second)
	for range 5000 {
		w.call(2)
		w.pass(2 * ms)
	}
	want(t, "reason", w.call(2).Reason, policy.LimitReached)
	want(t, "where the units went", w.call(0).Reason, policy.Allowed)
}

func TestAGateThatRunsThroughARestoreSpendsNoOldSlice(t *testing.T) {
	w := limited(t, limit("api", 10_000, 60))
	w.call(0)
	w.history++
	w.pass(second)
	w.gates[0].slices.Forfeit()
	want(t, "reason", w.call(0).Reason, policy.LimitReached)
}

func TestAProcessThatIsGivenANewRunStartsFreshBooks(t *testing.T) {
	r := newRig(1000)
	ask := func(seq uint64) int64 {
		w := &nodev1.Want{Account: "60 0 t", Start: epoch, Limit: 1000, More: true, Need: 1000}
		return r.holder.Serve(r.peer, &nodev1.Wants{Seq: seq, Wants: []*nodev1.Want{w}}, r.now).Units[0]
	}
	ask(10)
	r.holder.Hear(escrow.Entry{History: 1, Member: "r/k", Run: 2, Time: epoch * 1000, Mine: true})
	want(t, "of the new run's floor", ask(11), 500)
	want(t, "and again", ask(12), 0)
}

func TestAFewCallsAtOnceDoNotPutADayAtRisk(t *testing.T) {
	w := alone(t)
	w.edit(put(limit("api", 1000, 86400)))
	w.pass(second)
	for range 6 {
		w.call(1)
		w.pass(3 * ms)
	}
	w.pass(second)
	w.kill(1)
	w.pass(4 * second)
	if q := w.census()[0]; q.Forfeited > 30 {
		t.Errorf("%d forfeited", q.Forfeited)
	}
}

func TestAGateThatHasSurrenderedTakesNoOffer(t *testing.T) {
	w := alone(t)
	w.edit(put(limit("api", 1, 60)))
	w.pass(second)
	w.call(1)
	w.pass(60 * ms) // the draw is on its way
	w.gates[1].slices.Surrender(w.clock(&w.gates[1].process))
	w.pass(second)
	for _, share := range w.census()[0].Shares {
		want(t, "at the gates of "+share.Keeper, share.Slices, 0)
	}
}

func TestADrainingGateShedsItsDaysAndStillDecides(t *testing.T) {
	w := alone(t)
	w.edit(put(limit("api", 10_000, 86400)))
	w.pass(second)
	w.gates[1].slices.Shed(w.clock(&w.gates[1].process))
	w.pass(20 * ms)
	want(t, "reason", w.call(1).Reason, policy.Allowed)
	want(t, "calls that found no slice", w.waits, 1)
}

func TestPagesStayFewAndDoNotBringBackTheForgotten(t *testing.T) {
	w := limited(t, limit("busy", 100, 1), limit("idle", 1e6, 3600), limit("gone", 100, 1))
	w.edit(&tollgatev1.Change{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: &tollgatev1.LimitRef{Tenant: "t", Name: "gone"}}})
	w.runTo(62 * second)
	k := w.keepers[1]
	k.synced = k.disk()
	k.start()
	w.pass(2 * second)
	w.flood(10 * second)
	if rows := len(k.disk().rows); w.moves < 40 || rows > 15 {
		t.Errorf("%d rows after %d moves", rows, w.moves)
	}
	want(t, "limits", len(escrow.NewHolder(k.load(k.disk())).Windows("t", 0)), 2)
	w.agree()
}

func TestTheLedgerChecksItsSum(t *testing.T) {
	w := limited(t, limit("api", 100, 60))
	w.flood(second)
	var row nodev1.LedgerRow
	for _, value := range w.keepers[0].disk().rows {
		if proto.Unmarshal(value, &row); len(row.GetPage().GetFigures()) > 10 {
			break
		}
	}
	row.GetPage().Figures[7]++ // the first window's reserve
	value, _ := proto.Marshal(&row)
	if err := escrow.NewLedger().Load(value); err == nil || !strings.Contains(err.Error(), "add up to 101") {
		t.Errorf("got %v", err)
	}
}

// A rig is one gate and one holder at one instant, for tests that need real goroutines.
type rig struct {
	now    clock.Instant
	holder *escrow.Holder
	peer   *escrow.Gate
	slices *escrow.Slices
	limits []*policy.Limit
}

func newRig(units ...uint64) *rig {
	r := &rig{now: clock.Instant{Mono: second, Wall: (epoch + 1) * 1e9}, holder: escrow.NewHolder(escrow.NewLedger()), slices: escrow.NewSlices(tolerance)}
	r.holder.Hear(escrow.Entry{History: 1, Member: "r/k", Run: 1, Time: epoch * 1000, Mine: true})
	for i, n := range units {
		r.holder.Edit([]*tollgatev1.Change{put(limit(fmt.Sprint(i), n, 60))})
		r.limits = append(r.limits, &policy.Limit{Tenant: "t", Name: fmt.Sprint(i), Units: n, WindowSeconds: 60, Cost: 1, Number: uint32(i)})
	}
	r.peer = r.holder.Connect(true)
	r.slices.Connect(escrow.Near)
	r.slices.Charge(r.limits, r.now, true, new(escrow.Bill))
	r.exchange()
	return r
}

func (r *rig) exchange() {
	if wants := r.slices.Wants(r.now); wants != nil {
		r.slices.Receive(r.holder.Serve(r.peer, wants, r.now), r.now)
	}
	for _, m := range r.holder.Tick(r.now) {
		r.holder.Apply(1, m)
	}
}

func TestConcurrentChargesSpendExactlyTheLimit(t *testing.T) {
	r := newRig(1_000_000, 20_000)
	var allowed, running atomic.Int64
	var callers sync.WaitGroup
	for range 8 {
		running.Add(1)
		callers.Go(func() {
			defer running.Add(-1)
			for b := new(escrow.Bill); b.Reason != policy.LimitReached && allowed.Load() <= 20_000; {
				if answered := r.slices.Charge(r.limits, r.now, true, b); answered != nil {
					<-answered
				} else if b.Reason == policy.Allowed {
					allowed.Add(1)
				} else {
					time.Sleep(ms)
				}
			}
		})
	}
	for ; running.Load() > 0; time.Sleep(50 * time.Microsecond) {
		r.exchange()
	}
	callers.Wait()
	want(t, "allowed", allowed.Load(), 20_000)
}

func TestAChargeAllocatesNothing(t *testing.T) {
	for reason, r := range map[policy.Reason]*rig{policy.Allowed: newRig(1e9, 1e9), policy.LimitReached: newRig(1e9, 0)} {
		var b escrow.Bill
		want(t, "allocations", testing.AllocsPerRun(100, func() { r.slices.Charge(r.limits, r.now, true, &b) }), 0)
		want(t, "reason", b.Reason, reason)
	}
}

func BenchmarkCharge(b *testing.B) {
	r := newRig(1e14)
	b.RunParallel(func(pb *testing.PB) {
		for bill := new(escrow.Bill); pb.Next(); {
			r.slices.Charge(r.limits, r.now, true, bill)
		}
	})
}
