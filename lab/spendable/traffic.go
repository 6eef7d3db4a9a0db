package spendable

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/wan"
)

// gatesFor lists a region's gates in the order in which a tenant's proxy tries them.
func (t *trial) gatesFor(m *tenant, region int) []cluster.Gate {
	gates := slices.Clone(t.lab.Load().Regions[region].Gates)
	rand.Shuffle(len(gates), func(i, j int) { gates[i], gates[j] = gates[j], gates[i] })
	return gates
}

// callAtHome sends calls as a proxy would, which moves on from a gate that is down or answers 503.
// It returns how many were allowed.
func (t *trial) callAtHome(m *tenant, calls int) int {
	for _, g := range t.gatesFor(m, m.home) {
		answers := callOnce(g, m.keys(calls)...)
		allows := m.record(t.window, answers)
		if first := answers[0]; first.reason != unreachable && first.status != http.StatusServiceUnavailable {
			return allows
		}
	}
	return 0
}

// having lists the measured tenants that have a habit.
func (t *trial) having(h habit) []*tenant {
	return slices.DeleteFunc(slices.Clone(t.tenants), func(m *tenant) bool { return m.habit != h })
}

// callSteadily has the steady tenants call until each has used half of its limit.
func (t *trial) callSteadily(ctx context.Context) {
	const (
		shortestGap = 100 * time.Millisecond
		// A call this near to a window's edge may be charged on both sides of it.
		nearEdge = 200 * time.Millisecond
	)
	together(t.having(steady), func(m *tenant) {
		gap := max(shortestGap, 4*time.Minute/time.Duration(m.limit))
		for spent, pause := 0, rand.N(gap); spent < m.limit/2 && clock.Sleep(ctx, pause); pause = gap {
			if time.Until(t.window.start).Abs() > nearEdge {
				spent += t.callAtHome(m, 1)
			}
		}
	})
}

// burst has each bursty tenant send a percentage of its limit at once, at some time in the
// next second. It sends what was refused twice more, a second apart.
func (t *trial) burst(percent int) {
	const largest = 500
	together(t.having(bursty), func(m *tenant) {
		left := min(m.limit*percent/100, largest)
		t.sleep(rand.N(time.Second))
		for try := 0; try < 3 && left > 0; try++ {
			if left -= t.callAtHome(m, left); left > 0 {
				t.sleep(time.Second)
			}
		}
	})
}

// spendAll has each tenant spend all that it can at one gate.
func (t *trial) spendAll() {
	together(t.tenants, func(m *tenant) {
		gates := slices.DeleteFunc(t.gatesFor(m, m.last), t.isSpare)
		m.stuckOn = t.spend(t.ctx, m, gates[0])
	})
}

// giveUpAfter is how long a tenant goes on being told to retry, with no call allowed.
const giveUpAfter = 20 * time.Second

// spend calls one gate, and obeys Retry-After, until it is told limit_reached or the window or ctx ends.
// If it gives up before that, it returns the answer that it kept getting.
func (t *trial) spend(ctx context.Context, m *tenant, gate cluster.Gate) (stuckOn string) {
	ctx, cancel := context.WithDeadline(ctx, t.window.end().Add(-time.Second))
	defer cancel()
	c := connection{gate: gate}
	defer c.close()
	inFlight := min(max(m.limit/100, 1), 50)
	most := 2 * max(m.limit, m.edit.of(m.limit)) // far over any limit, in case none is enforced
	for spent, progress := 0, time.Now(); spent < most && ctx.Err() == nil; {
		answers := c.call(m.keys(inFlight)...)
		if allows := m.record(t.window, answers); allows > 0 {
			spent, progress = spent+allows, time.Now()
		}
		last := answers[len(answers)-1]
		switch {
		case slices.ContainsFunc(answers, func(a answer) bool { return a.reason == limitReached }):
			return ""
		case time.Since(progress) > giveUpAfter || last.retryAfter > giveUpAfter:
			return last.reason
		case last.reason != allowed:
			clock.Sleep(ctx, max(last.retryAfter, time.Second))
		}
	}
	return ""
}

// tryEveryGate tests whether limit_reached was true: every tenant ignores it, and tries all gates twice.
// It leaves allowed as it is, since an obedient client would not have had these calls.
func (t *trial) tryEveryGate() {
	for range 2 {
		together(t.gates(), func(g cluster.Gate) {
			c := connection{gate: g}
			defer c.close()
			for _, m := range t.tenants {
				if a := c.call(m.key())[0]; a.reason == allowed && a.window == t.window.start.Unix() {
					m.update(func(h *history) { h.elsewhere++ })
				}
			}
		})
		t.sleep(time.Second)
	}
}

// A crowd is the tenants that are not measured.
type crowd struct {
	t *trial
	// busy tenants keep every gate at work.
	busy []*tenant
	// extra tenants make the ledger large, and send Options.Load.
	extra []*tenant
}

// crowdEvery is how often each busy tenant calls.
const crowdEvery = 250 * time.Millisecond

func newCrowd(t *trial) *crowd {
	const busyPerGate = 12
	c := &crowd{t: t}
	for i := range busyPerGate * len(t.gates()) {
		c.busy = append(c.busy, &tenant{id: fmt.Sprint("busy-", i), limit: 6000, home: i % len(wan.Regions)})
	}
	for i := range t.opts.ExtraLimits {
		c.extra = append(c.extra, &tenant{id: fmt.Sprint("extra-", i), limit: 1000, home: i % len(wan.Regions)})
	}
	return c
}

// run sends the crowd's calls, and ignores the answers.
func (c *crowd) run(ctx context.Context) {
	extraCalls := c.t.opts.Load / int(time.Second/crowdEvery)
	for next := time.Now(); clock.Sleep(ctx, time.Until(next)); next = time.Now().Truncate(crowdEvery).Add(crowdEvery) {
		callers := slices.Clone(c.busy)
		for i := 0; i < extraCalls && len(c.extra) > 0; i++ {
			callers = append(callers, c.extra[rand.N(len(c.extra))])
		}
		keys := map[cluster.Gate][]string{}
		for _, m := range callers {
			gate := c.t.gatesFor(m, m.home)[0]
			keys[gate] = append(keys[gate], m.key())
		}
		together(slices.Collect(maps.Keys(keys)), func(g cluster.Gate) {
			c := connection{gate: g}
			defer c.close()
			for batch := range slices.Chunk(keys[g], 100) {
				if c.call(batch...)[0].status == 0 {
					return
				}
			}
		})
	}
}
