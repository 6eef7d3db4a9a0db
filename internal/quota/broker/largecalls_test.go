package broker_test

import (
	"flag"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A costlyClient makes calls of tenant 0 that name their own cost. The judge does not see those.
type costlyClient struct {
	gate *process
	cost int64
	paid int
	done func(grant.Outcome) // may be nil
}

// call charges one call, and again each millisecond for as long as a gate would have it wait.
func (c *costlyClient) call() { c.charge(c.gate.w.mono + 100*time.Millisecond) }

func (c *costlyClient) charge(deadline time.Duration) {
	g, w := c.gate, c.gate.w
	var bill grant.Bill
	g.do(func() {
		g.Table.ChargeItems([]grant.Item{{Account: 1, OwnCost: true, Cost: c.cost}}, g.Now(), w.mono < deadline, &bill)
		switch bill.Outcome {
		case grant.Paid:
			c.paid++
			r := w.record(0, w.period.At(w.now()))
			r.charged += c.cost
			r.chargedAt[g] += c.cost
		case grant.Wait:
			g.Await(&bill)
			w.after(10*time.Millisecond, func() { c.charge(deadline) })
			return
		}
		if c.done != nil {
			c.done(bill.Outcome)
		}
	})
	g.workWithin(10 * time.Millisecond)
}

func TestLargeCallsInTwoRegionsDoNotLockAMonth(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, rivals bool) {
		w := newWorld(t, 1, account.Month, 5, 1)
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		east, west := costlyClient{gate: w.gates[0], cost: 900}, costlyClient{gate: w.gates[1], cost: 900}
		for range 30 {
			if east.call(); rivals {
				west.call()
			}
			w.run(time.Second)
		}
		if east.paid+west.paid == 0 {
			t.Errorf("in 30 s, no call of 900 was paid by an unused month of 1,000\n%s", w.describe(0))
		}
	})
}

// The large call costs one more than is left.
func TestACallThatALossHasPutOutOfReachTakesNothingFromOthers(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, killed bool) {
		w := newWorld(t, 1, account.Month, 5, 2)
		w.put(0, terms{limit: 100_000})
		w.run(time.Second)
		busy := costlyClient{gate: w.named("north/gate-1"), cost: 1000}
		for range 20 {
			busy.call()
			w.run(200 * time.Millisecond)
		}
		if killed {
			busy.gate.kill()
			w.startGate(busy.gate.name)
		}
		w.run(10 * time.Second)
		r, cheap := w.record(0, w.period.At(w.now())), 0
		large := costlyClient{gate: w.named("east/gate-0"), cost: 100_000 - r.charged - r.lost + 1}
		var last grant.Outcome
		large.done = func(o grant.Outcome) { last = o }
		for second := range 25 {
			large.call()
			if w.run(time.Second); second >= 5 {
				cheap += w.named("west/gate-0").allows(1)
			}
		}
		if last != grant.Reached {
			t.Errorf("a call that can never pass came to %v", last)
		}
		if cheap < 18 {
			t.Errorf("only %d of 20 calls of 1 were allowed, with %d units left\n%s", cheap, large.cost-1, w.describe(0))
		}
	})
}

func TestALargeCallPassesThoughItsClientBacksOff(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, backsOff bool) {
		w, pause := newWorld(t, 1, account.Month, 5, 1), time.Second
		if backsOff {
			pause = 10 * time.Second
		}
		w.put(0, terms{limit: 5_000_000})
		w.run(time.Second)
		client := costlyClient{gate: w.gates[0], cost: 100_000}
		for range 6 {
			client.call()
			w.run(pause)
		}
		if client.paid == 0 {
			t.Error("in six tries, no call of 100,000 was paid by an unused month of 5,000,000")
		}
	})
}

var retryHistories = flag.Uint64("retry-histories", 30, "how many histories of large calls to play")

func TestSomeRetriedCallThatFitsAlwaysPasses(t *testing.T) {
	for seed := range *retryHistories {
		w, limit := newWorld(t, seed, account.Month, 5, 2), []int64{30, 1000, 1_000_000}[seed%3]
		w.put(0, terms{limit: limit})
		w.run(time.Second)
		call := func(gate int, cost int64, done func(grant.Outcome)) {
			(&costlyClient{gate: w.gates[gate], cost: cost, done: done}).call()
		}
		if err := (quotasim.Retriers{Limit: limit, Gates: len(w.gates), Call: call, Rest: w.run}).Play(seed); err != nil {
			t.Errorf("history %d: %v\n%s", seed, err, w.describe(0))
		}
	}
}
