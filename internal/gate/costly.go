package gate

import (
	"errors"
	"hash/maphash"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// A call is costly if its rules take longer than a check may, which has others queued behind it.
// Each rule is bounded, but a tenant may have 100,000 that no index can tell apart. Such calls step
// aside and take turns on a quarter of the cores, so they get the same answer, later. A tenant has
// only one call in line for a turn, so a tenant that floods delays the others by one call.

const (
	costlyTurnTimeout = 250 * time.Millisecond // the longest that a call waits for its turn
	costlyPlaces      = 1024                   // the most calls of one tenant that wait
	costlyLines       = 256                    // tenants are hashed to these
)

var errCostly = errors.New("the rules for this call take too long to run: make them fewer, or have each require a path, a key or an address")

// costly is also true of a call whose JWT has yet to be verified.
func (a *Answer) costly() bool {
	return a.Reason == policy.Overloaded && a.Fault != policy.ErrRulesPostponed
}

type costlyTurns struct {
	cores chan struct{} // holds a value for each costly call that is running
	seed  maphash.Seed
	lines [costlyLines]costlyLine
}

type costlyLine struct {
	waiting atomic.Int32
	front   chan struct{} // holds a value while one of the line's calls runs or waits for a core
}

func newCostlyTurns() *costlyTurns {
	t := &costlyTurns{cores: make(chan struct{}, max(1, procs.Most()/4)), seed: maphash.MakeSeed()}
	for i := range t.lines {
		t.lines[i].front = make(chan struct{}, 1)
	}
	return t
}

func (t *costlyTurns) line(tenant string) *costlyLine {
	return &t.lines[maphash.String(t.seed, tenant)%costlyLines]
}

// hasRoom reports whether another of a tenant's calls may wait.
func (t *costlyTurns) hasRoom(tenant string) bool {
	return t.line(tenant).waiting.Load() < costlyPlaces
}

// take runs a tenant's call in its turn, or not at all if none comes in time.
func (t *costlyTurns) take(tenant string, run func()) {
	line := t.line(tenant)
	defer line.waiting.Add(-1)
	if line.waiting.Add(1) > costlyPlaces {
		return
	}
	timeout := time.After(costlyTurnTimeout)
	for _, turn := range [...]chan struct{}{line.front, t.cores} {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-timeout:
			return
		}
	}
	runtime.Gosched() // or each call would hand its core straight to the next, past the checks that wait for it
	run()
}

// judgeAside is judge for a caller that may block.
func (g *Gate) judgeAside(c *Call, a *Answer) {
	if a.isGuest() {
		g.admit(a, g.mirror.view.Load(), g.clock.Now())
	} else if !a.costly() {
		g.judge((*policy.Policy).Decide, c, g.clock.Now(), a)
	}
	if a.unverified() {
		g.verify((*policy.Policy).Decide, c, a)
	}
	if a.costly() && !a.unverified() {
		procs.Widen()
		g.costlyTurns.take(a.Tenant, func() { g.judge((*policy.Policy).DecideSlowly, c, g.clock.Now(), a) })
	}
}
