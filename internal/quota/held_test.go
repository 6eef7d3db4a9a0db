package quota_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

var (
	heldBursts   = flag.Int("held-bursts", 15, "how many bursts each row of the tests of held calls has")
	heldSeed     = flag.Uint64("held-seed", 1, "the seed of their sizes, times and regions")
	heldWait     = flag.Duration("held-wait", 800*time.Millisecond, "their limits' waitMs")
	heldWhole    = flag.Bool("held-whole", false, "also play the bursts that are known to lose a few calls")
	heldSlowness = flag.Duration("held-slowness", 0, "how much longer than in the lab a message between regions takes")
)

func (c *waitingCall) MayHoldUntil(int) time.Duration { return c.holdUntil }
func (c *waitingCall) MayHoldAtEdge() bool            { return !c.wasHeld }
func (c *waitingCall) HasWaited() bool                { return c.wasHeld || c.rounds > 1 }

// hold keeps a call as a real gate does: the first of an account's line looks for units, and each call that leaves wakes two more.
func (g *gate) hold(c *waitingCall) {
	const lookEvery = 5 * time.Millisecond
	pause := c.bill.HoldUntil - g.Now().Mono
	if g.Table.Hold(&c.bill, g.Now()); len(c.bill.Awaited) > 0 && !c.inLine {
		if g.lines == nil {
			g.lines = map[uint32][]*waitingCall{}
		}
		g.lines[c.account], c.inLine = append(g.lines[c.account], c), true
	}
	if c.inLine && g.lines[c.account][0] == c {
		pause = min(pause, lookEvery)
	}
	c.wake = sync.OnceFunc(func() {
		c.wake = nil
		g.world.after(0, func() {
			c.wasHeld, c.rounds, c.deadline = true, 0, g.world.now+holder.Timeout
			g.do(func() { g.charge(c) })
		})
	})
	g.world.after(pause, c.wake)
}

func (g *gate) endHold(c *waitingCall) {
	if g.Table.EndHold(&c.bill); !c.inLine {
		return
	}
	at := slices.Index(g.lines[c.account], c)
	line, toWake := slices.Delete(g.lines[c.account], at, at+1), 2
	g.lines[c.account] = line
	for _, next := range line[:min(len(line), 64)] {
		if next.wake != nil && toWake > 0 {
			next.wake()
			toWake--
		}
	}
}

// largestWithAWait returns the part of the limit that passes as one burst to so many regions. docs/limits.md says the same.
func (p product) largestWithAWait(spread int) float64 {
	isShallow := p.burst != 0 && p.recovery() < 3*time.Second
	switch {
	case isShallow && !*heldWhole:
		return 0.5
	case p.burst != 0, spread > 1 && !*heldWhole:
		return 0.9
	}
	return 1
}

// firstBursts has many newcomers send one burst each, of up to their whole limit, to so many regions.
// It returns the waits of the calls that were allowed, in rising order, and how many were refused. It panics if a limit is exceeded.
func firstBursts(p product, gates, spread int) (waits []time.Duration, refused int) {
	w, r := newWorld(gates, &tuning.Default, *heldSeed), rand.New(rand.NewPCG(*heldSeed, uint64(p.limit+p.burst+gates)))
	w.holdFor, w.slowness = *heldWait, *heldSlowness
	w.confirmTakes = commitTakes + 20*time.Millisecond + 4**heldSlowness // keepers feed an entry only once a majority knows it to be committed
	if p.window() >= time.Hour {
		w.startBrokers()
	}
	w.runTo(5 * time.Second)
	largest := p.largestWithAWait(spread)
	for range *heldBursts {
		account, audit, to := bucket(p).create(w), p.central(), r.Perm(regions)[:spread]
		at, lasts := seconds(5+20*r.Float64()), r.Float64()*r.Float64()
		for range int(min(0.3+r.Float64(), largest) * p.most()) {
			g := w.gates[to[r.IntN(spread)]][r.IntN(gates)]
			w.after(at+seconds(lasts*r.Float64()), func() {
				sent := w.now
				g.call(account, func(o grant.Outcome) {
					if o != grant.Paid {
						refused++
					} else if waits = append(waits, w.now-sent); !audit(w.now) {
						panic(fmt.Sprintf("%v was overspent at %v", p, w.now))
					}
				})
			})
		}
	}
	w.runTo(35 * time.Second)
	slices.Sort(waits)
	return waits, refused
}

// With -v it prints the waits. The bar is 99.99% of all calls. Its rows are small, so none may miss by far.
func TestWithAWaitANewcomersFirstBurstPassesWhole(t *testing.T) {
	var allCalls, allRefused atomic.Int64
	t.Cleanup(func() {
		if allRefused.Load()*10_000 > allCalls.Load() {
			t.Errorf("in all, %d of %d were refused", allRefused.Load(), allCalls.Load())
		}
	})
	longer := []product{{1000, 600, 0}, {100, 3600, 0}, {1000, 86400, 0}, {5000, 86400, 0}}
	for _, p := range slices.Concat(products, longer) {
		for _, gates := range []int{2, 12} {
			for _, spread := range []int{1, 2, regions} {
				t.Run(fmt.Sprintf("%v/%d-gates/%d-regions", p, gates, spread), func(t *testing.T) {
					t.Parallel()
					waits, refused := firstBursts(p, gates, spread)
					calls := len(waits) + refused
					allCalls.Add(int64(calls))
					allRefused.Add(int64(refused))
					t.Logf("%s: %d of %d calls refused; median wait %v, longest %v", t.Name(), refused, calls, waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)-1].Round(time.Millisecond))
					if refused*50 > calls {
						t.Fail()
					}
				})
			}
		}
	}
}
