package main

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// These are bugs that seeds have found, told directly, since a seed plays differently once the code changes.

// story starts regions of so many gates, and a tenant for each limit.
func story(gates []int, limits ...limit) *run {
	var tenants []tenant
	for _, l := range limits {
		tenants = append(tenants, tenant{limits: []limit{l}})
	}
	return newRun(1, gates, tenants)
}

// call has a gate decide a tenant's call, and waits for the outcome.
func (r *run) call(p *process, tenant int, cost int64) bank.Outcome {
	c := &bank.Charge{Items: []bank.Item{{Account: r.accounts[tenant][0], Cost: cost, Limit: r.tenants[tenant].limits[0].units}}}
	done := false
	p.charge(c, func(bool) { done = true })
	for !done {
		r.runFor(time.Millisecond)
	}
	return c.Outcome
}

// spend calls one gate until the limit is said to be reached, or for ten seconds, and returns how many calls were paid.
func (r *run) spend(p *process, tenant int) (paid int64, reached bool) {
	for end := r.now + 10*time.Second; r.now < end; {
		switch r.call(p, tenant, 1) {
		case bank.Paid:
			paid++
		case bank.Reached:
			return paid, true
		default:
			r.runFor(50 * time.Millisecond)
		}
	}
	return paid, false
}

func (r *run) bankOf(region int) *process { return r.find(r.log.post(region).Bank.ID) }

func (r *run) otherGate(region int) *process {
	return r.seated[region][slices.IndexFunc(r.seated[region], func(p *process) bool { return p != r.bankOf(region) })]
}

func TestAHopRecallsOnlyOnceWhileAGateIsMissing(t *testing.T) {
	r, recalls := story([]int{3}, window(100_000, time.Hour)), 0
	r.otherGate(0).kill(true)
	r.runFor(5 * time.Second)
	r.watch = func(_ *process, _ string, mail bool, msg []byte) {
		bank.Inspect(msg, mail, func(record bank.Record) {
			if record.Kind == "recall" {
				recalls++
			}
		})
	}
	// With no third gate to wait for, each recall would follow the last at once, and the call would never return.
	if got := r.call(r.bankOf(0), 0, 50_000); got != bank.Empty || recalls != 1 {
		t.Errorf("a call of more than the region has got outcome %d, after %d recalls", got, recalls)
	}
}

func TestAQuietAccountIsReportedBehindABusyOne(t *testing.T) {
	r := story([]int{2}, bucket(10, time.Second, 30), window(100_000, month))
	p, reported := r.otherGate(0), false
	r.watch = func(_ *process, _ string, mail bool, msg []byte) {
		bank.Inspect(msg, mail, func(record bank.Record) {
			reported = reported || record.Kind == "report" && record.Account == r.accounts[1][0]
		})
	}
	r.call(p, 0, 1)
	r.call(p, 1, 1)
	for range 100 {
		r.call(p, 0, 1)
		r.runFor(20 * time.Millisecond)
	}
	if !reported {
		t.Error("the bank has not heard of a call after two seconds")
	}
}

func TestTopUpsLoseNothingOfASlowBucket(t *testing.T) {
	r := story([]int{2}, bucket(300, time.Minute, 100))
	for i := range 99 {
		if got := r.call(r.seated[0][i%2], 0, 1); got != bank.Paid {
			t.Fatalf("call %d got outcome %d", i+1, got)
		}
	}
}

func TestARaiseThatAnotherRegionHasDrawnIsNotReached(t *testing.T) {
	r := story([]int{6, 1}, window(40, month))
	here, there := r.bankOf(0), r.bankOf(1)
	r.spend(here, 0)
	for _, p := range r.seated[0] { // until it has heard twice that nothing is left anywhere
		r.call(p, 0, 1)
		r.runFor(time.Second)
	}
	r.tenants[0].limits[0].units = 60
	r.log.submit(func() { r.log.ledger.Edit(r.accounts[0][0], book.Spec{Period: book.Month, Limit: 60}) })
	r.runFor(time.Second)
	r.call(there, 0, 1)
	r.runFor(10 * time.Second)
	if paid, reached := r.spend(here, 0); paid != 20 || !reached {
		t.Errorf("%d of the new 20 units were paid, and reached is %v", paid, reached)
	}
}

func TestAWindowThatOpensInACutLosesNoFloat(t *testing.T) {
	r := story([]int{2}, window(1200, time.Minute))
	r.runUntil(r.start + 57*time.Second + 500*time.Millisecond)
	for _, p := range r.processes {
		p.pause(4*time.Second, true)
	}
	r.runFor(10 * time.Second)
	if paid, reached := r.spend(r.otherGate(0), 0); paid != 1200 || !reached {
		t.Errorf("%d of 1,200 were paid, and reached is %v", paid, reached)
	}
}

func TestABankHandsOverOnSlowLinks(t *testing.T) {
	r, stopped := story([]int{3}, window(100, time.Minute)), false
	r.call(r.bankOf(0), 0, 50)
	r.weather.linkDelay = 40 * time.Millisecond
	r.bankOf(0).stop(5*time.Second, func(cleanly bool) { stopped = cleanly })
	if r.runFor(6 * time.Second); !stopped {
		t.Error("the bank has not stopped")
	}
}

func TestALostLineForgivesNoSubjectWhatItSpentOfAHigherBurst(t *testing.T) {
	r, spec := story([]int{1}), book.Spec{Period: 3600, PerSubject: true, Limit: 1, Burst: 100}
	put := func(put func(uint32, book.Spec), burst int64) {
		spec.Burst = burst
		r.log.submit(func() { put(1, spec) })
		r.runFor(5 * time.Second)
	}
	call := func(cost int64) bank.Outcome {
		c := &bank.Charge{Items: []bank.Item{{Account: 1, Cost: cost, Limit: 1, PerSubject: true}}}
		r.bankOf(0).charge(c, func(bool) {})
		r.runFor(time.Second)
		return c.Outcome
	}
	if put(r.log.ledger.Create, 100); call(100) != bank.Paid {
		t.Fatal("a new subject cannot spend its burst")
	}
	put(r.log.ledger.Edit, 10)
	for _, p := range slices.Clone(r.processes) {
		p.kill(false)
		p.restart()
	}
	r.runFor(15 * time.Second)
	if put(r.log.ledger.Edit, 100); call(50) == bank.Paid {
		t.Error("the subject has spent 150 of a burst of 100")
	}
}

// No seed has found this, since every other part of the bucket must be full.
func TestALateTopUpFindsNoRoom(t *testing.T) {
	r := story([]int{3}, bucket(100, time.Second, 300))
	b := r.bankOf(0)
	p := r.some(func(p *process) bool { return p.role == gate && p != b && !r.log.post(0).Lists(p.self.ID) })
	b.separate(p, 1200*time.Millisecond, false)
	r.call(p, 0, 26)
	r.runFor(1201 * time.Millisecond)
	if r.call(p, 0, 92) == bank.Paid && r.call(b, 0, 215) == bank.Paid {
		t.Error("overspent: 307 were paid at once of a burst of 300")
	}
}

func TestAStopJustAfterAStartLosesNoLine(t *testing.T) {
	r := story([]int{1}, window(100, month))
	g, k := r.bankOf(0), r.running(0, keeper)[0]
	for _, p := range []*process{g, k} {
		p.stop(10*time.Second, func(bool) {})
		r.runFor(5 * time.Second)
	}
	r.log.lastCommit = r.now + time.Second // so that its appointment is on its way as it stops
	k = k.restart()
	r.runFor(300 * time.Millisecond)
	k.stop(10*time.Second, func(bool) {})
	r.runFor(5 * time.Second)
	k.restart()
	r.runFor(time.Second)
	g = g.restart()
	r.runFor(10 * time.Second)
	if paid, _ := r.spend(g, 0); paid != 100 {
		t.Errorf("%d of 100 were paid", paid)
	}
}

func TestABucketPaysNothingPastTheHorizon(t *testing.T) {
	r := story([]int{1, 1}, bucket(100, time.Second, 300))
	p := r.bankOf(0)
	r.call(p, 0, 1)
	r.cutUntil[0] = r.now + time.Minute
	r.runFor(2500 * time.Millisecond)
	if got := r.call(p, 0, 1); got != bank.Unavailable {
		t.Errorf("a gate that is cut off gave the outcome %d", got)
	}
}

// The only region is undealt over the edge of a month, dealt and undealt again by entries of one time, and then dealt.
func TestAWindowThatWaitsForADealLosesNothing(t *testing.T) {
	r := story([]int{1})
	deal := func(regions ...uint32) {
		r.log.commit(r.wall(), func() {
			r.log.ledger.Apply(&nodev1.BankCommand{Epoch: r.log.epoch, Presence: &nodev1.BankPresence{Regions: regions}})
		})
	}
	r.log.telling = true // so that the log leaves the deals to the story
	deal()
	r.runFor(3 * time.Second)
	r.log.submit(func() { r.log.ledger.Create(1, window(1200, time.Minute).spec()) })
	r.runFor(time.Second)
	deal(0)
	deal()
	r.runFor(3 * time.Second)
	deal(0)
	r.tenants, r.accounts = []tenant{{limits: []limit{window(1200, time.Minute)}}}, [][]uint32{{1}}
	if paid, reached := r.spend(r.bankOf(0), 0); paid != 1200 || !reached {
		t.Errorf("%d of 1,200 were paid, and reached is %v", paid, reached)
	}
}

// Each region is undealt in turn for some seconds, as when its only gate is restarted.
func TestASlowBucketKeepsItsUnitsThroughDeals(t *testing.T) {
	paidAfter := func(cut time.Duration) int64 {
		r := story([]int{1, 1, 1}, bucket(10, time.Hour, 90))
		for region := range r.gates {
			r.call(r.bankOf(region), 0, 1)
			r.cutUntil[region] = r.now + cut
			r.runFor(12 * time.Second)
		}
		paid, _ := r.spend(r.bankOf(0), 0)
		return paid
	}
	if paid, control := paidAfter(6*time.Second), paidAfter(0); paid < control-1 || paid > 87 || control < 75 {
		t.Errorf("of 87 units, %d were paid, and %d with no deal", paid, control)
	}
}
