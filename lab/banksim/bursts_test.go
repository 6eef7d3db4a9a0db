package main

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// burst has a gate decide some calls at once, and returns how many were paid.
func (r *run) burst(p *process, tenant, calls int) (paid int) {
	left := calls
	for range calls {
		c := &bank.Charge{Items: []bank.Item{{Account: r.accounts[tenant][0], Cost: 1, Limit: r.tenants[tenant].limits[0].units}}}
		p.charge(c, func(bool) {
			if left--; c.Outcome == bank.Paid {
				paid++
			}
		})
	}
	for left > 0 {
		r.runFor(time.Millisecond)
	}
	return paid
}

// Each hop of a burst says that its gate is low. If each brought a top-up, that gate would get the whole pool.
func TestABurstDoesNotPutThePoolInOneGate(t *testing.T) {
	r := story([]int{2}, window(240, time.Hour))
	gate := r.otherGate(0)
	first := r.burst(gate, 0, 15)
	gate.kill(true)
	r.runFor(time.Second)
	if later := r.burst(r.bankOf(0), 0, 140); first != 15 || later != 140 {
		t.Errorf("%d of 15 calls were paid, and %d of 140 after their gate died", first, later)
	}
}

func TestTenCallsMakeARegionTheUsualOneWheneverTheyAreReported(t *testing.T) {
	const tenants = 32
	r := story([]int{2, 2, 2, 2, 2}, slices.Repeat([]limit{window(500, time.Hour)}, tenants)...)
	for i := range 10 {
		for tenant := range tenants {
			r.call(r.seated[0][tenant>>(i%5)&1], tenant, 1) // each goes between the gates in its own way
		}
		r.runFor(450 * time.Millisecond)
	}
	r.runFor(15 * time.Second)
	for tenant := range tenants {
		if paid := r.burst(r.bankOf(0), tenant, 200); paid < 198 {
			t.Errorf("tenant %d had %d of 200 calls paid", tenant, paid)
		}
	}
}

// A bank that is behind must not be sent more and more hops that will have been given up before it reads them.
func TestABankThatIsBehindIsNotSentEveryHop(t *testing.T) {
	r := story([]int{3}, window(1_000_000, time.Hour))
	gate, hops := r.otherGate(0), 0
	r.watch = func(_ *process, _ string, isMail bool, msg []byte) {
		bank.Inspect(msg, isMail, func(record bank.Record) {
			if record.Kind == "hop" {
				hops++
			}
		})
	}
	r.bankOf(0).pause(350*time.Millisecond, true)
	for range 3 {
		r.burst(gate, 0, 5000)
	}
	if hops == 0 || hops > 1100 {
		t.Errorf("the paused bank was sent %d hops", hops)
	}
	r.runFor(time.Second)
	if paid := r.burst(gate, 0, 5000); paid != 5000 {
		t.Errorf("%d of 5000 calls were paid once it was back", paid)
	}
}

// Envoy's descriptors hop with no try of the purse, in a charge that an earlier call has used.
func TestAChargeThatWasAShadowsIsCountedAfresh(t *testing.T) {
	r := story([]int{2}, window(100, time.Hour))
	gate, c := r.otherGate(0), &bank.Charge{Done: func() {}}
	hop := func(shadow bool, cost int64) bank.Outcome {
		c.Items = []bank.Item{{Account: r.accounts[0][0], Shadow: shadow, Cost: cost, Limit: 100}}
		gate.node.Hop([]*bank.Charge{c}, gate.instant())
		r.runFor(bank.HopTimeout)
		return c.Outcome
	}
	if first, second := hop(true, 60), hop(false, 60); first != bank.Paid || second == bank.Paid {
		t.Errorf("two calls of 60 under a limit of 100 had the outcomes %v and %v", first, second)
	}
}
