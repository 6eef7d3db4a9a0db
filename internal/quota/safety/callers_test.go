package safety

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
)

// callers is a cluster of five regions, with a tenant that makes single calls in several of them. Time passes in
// steps so short that a neighbour can answer while a call waits.
type callers struct {
	*cluster
	*rand.Rand
	callers   []*caller
	gap       time.Duration // between a caller's calls
	near, far time.Duration // the longest that a frame takes inside a region, and between two
	flights   []flight
}

type caller struct {
	gate     *gate
	calledAt account.Time
	woken    <-chan struct{} // nil unless its call is waiting
}

const callersStep = 10 * time.Millisecond

// newCallers has a gate killed and started again. What that gate had spent is then unknown, so no sum shows that the window is spent.
func newCallers(t *testing.T, seed uint64) *callers {
	var gates []string
	for i := range 10 {
		gates = append(gates, fmt.Sprintf("r%d/gate-%d", i/2, i%2))
	}
	c := &callers{cluster: newCluster(t, gates...), Rand: rand.New(rand.NewPCG(seed, 17)), near: callersStep, far: 150 * time.Millisecond}
	c.put(perHalfHour, limit{units: int64(20 + c.IntN(60))})
	c.run(time.Second)
	killed := c.gates[c.IntN(len(c.gates))]
	killed.call(perHalfHour, 1)
	killed.kill()
	c.start(killed.name)
	c.run(5 * time.Second)
	c.gap = time.Duration(500+c.IntN(1500)) * time.Millisecond
	for _, i := range c.Perm(len(c.gates))[:3+c.IntN(8)] {
		c.callers = append(c.callers, &caller{gate: c.gates[i], calledAt: c.now.Add(-time.Duration(c.Int64N(int64(c.gap))))})
	}
	return c
}

// step lets a moment pass, and reports each call that is answered in it.
func (c *callers) step(answered func(*gate, grant.Outcome)) {
	if c.pass(callersStep); c.now.Sub(c.log[c.last()].at) >= 150*time.Millisecond {
		c.command(presence(c.gates...))
		c.seal(c.last())
		for _, command := range c.commands {
			c.command(command)
		}
		c.commands = nil
		for _, g := range c.gates {
			g.catchUp()
		}
	}
	flights := c.flights
	c.flights = nil
	for _, f := range flights {
		if f.due > c.now {
			c.flights = append(c.flights, f)
		} else if to := c.find(f.parcel.To.Incarnation); to != nil && (c.loses == nil || !c.loses(f.parcel)) {
			to.Receive(nil, f.parcel.Frame)
		}
	}
	for _, k := range c.callers {
		if outcome, ok := k.goOn(c.gap); ok {
			answered(k.gate, outcome)
		}
	}
	for _, g := range c.gates {
		g.work()
		for _, p := range c.frames {
			longest := c.far
			if regionOf(p.To.Name) == regionOf(g.name) {
				longest = c.near
			}
			c.flights = append(c.flights, flight{due: c.now.Add(time.Duration(c.Int64N(int64(longest)))), parcel: p})
		}
		c.frames = nil
	}
}

// goOn makes a call if one is due, or charges one again whose wait is over.
func (k *caller) goOn(gap time.Duration) (_ grant.Outcome, answered bool) {
	g, waited := k.gate, k.woken != nil
	select {
	case <-k.woken:
	default:
		if since := g.now.Sub(k.calledAt); waited && since < holder.Timeout || !waited && since < gap {
			return 0, false
		}
	}
	if k.woken = nil; !waited {
		k.calledAt = g.now
	}
	var bill grant.Bill
	if g.Table.Charge([]uint32{1}, g.Now(), !waited, &bill); bill.Outcome == grant.Wait {
		lack := bill.Lacks[len(bill.Lacks)-1]
		k.woken = g.Holder.Await(lack.Account, lack.Window, lack.Cost, g.Now())
	}
	return bill.Outcome, k.woken == nil
}

// lateAnswers counts the calls that come from 20 to 30 s after the last allow, and those of them that are not told limit_reached.
func (c *callers) lateAnswers() (late, empty int) {
	for lastPaid := c.now; c.now.Sub(lastPaid) < 30*time.Second; {
		c.step(func(_ *gate, outcome grant.Outcome) {
			if outcome == grant.Paid {
				lastPaid = c.now
			} else if c.now.Sub(lastPaid) > 20*time.Second {
				if late++; outcome != grant.Reached {
					empty++
				}
			}
		})
	}
	return late, empty
}

// Regions that asked each other for units once took each other's hopes for units, and never agreed that there were none (T17).
func TestCallersInSeveralRegionsAreAllToldThatAWindowIsSpent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		late, empty := newCallers(t, seed).lateAnswers()
		if empty > 0 {
			t.Errorf("seed %d: %d of %d calls were not told limit_reached, over 20 s after the last was allowed", seed, empty, late)
		}
	}
}

// The last units pass between regions that all ask each other, in frames that are slow, overtake each other or are lost.
func TestCallersInSeveralRegionsAreNotToldTooSoonThatAWindowIsSpent(t *testing.T) {
	t.Parallel()
	for i := range *forecasts / 10 {
		seed := *firstForecast + i
		c := newCallers(t, seed)
		c.near = []time.Duration{10, 40, 100}[c.IntN(3)] * time.Millisecond
		c.far = []time.Duration{150, 400, 1500}[c.IntN(3)] * time.Millisecond
		lost := []float64{0, 0.02, 0.2}[c.IntN(3)]
		c.loses = func(custody.Parcel) bool { return c.Float64() < lost }
		told := ""
		for lastPaid := c.now; c.now.Sub(lastPaid) < 12*time.Second; {
			c.step(func(g *gate, outcome grant.Outcome) {
				if outcome == grant.Reached && told == "" {
					told = g.name
					for _, other := range c.gates {
						if has := other.Table.Holding(1, periods[perHalfHour].At(c.now)).Units; has > 0 {
							t.Errorf("seed %d: %s said limit_reached while %s had %d units", seed, told, other.name, has)
						}
					}
				}
				if outcome == grant.Paid {
					if lastPaid = c.now; told != "" {
						t.Errorf("seed %d: %s said limit_reached, and %s then allowed a call", seed, told, g.name)
					}
				}
			})
		}
		c.loses = nil
		if allowed := c.spendEverywhere(1500 * time.Millisecond); allowed > 0 && told != "" {
			t.Errorf("seed %d: %s said limit_reached, and %d calls were then allowed", seed, told, allowed)
		}
	}
}
