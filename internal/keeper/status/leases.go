package status

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

const (
	// leaseBound outlasts any lease, counted from the ask: 1.9 s, and some for clocks that run apart.
	leaseBound = 2 * time.Second
	// Remembered is how long a gate that has gone is still listed.
	Remembered = 10 * time.Minute
)

// A GateLeases records the proofs sent on one connection. A gate's name would not do: a gate that
// restarts keeps its name, and may be at a lower version than it last told of.
type GateLeases struct {
	tracker *Tracker
	gate    string
	front   bool
	ask     *nodev1.Ask // the latest
	heard   time.Duration
	proofs  []proof // in order
	closed  bool
}

// A proof was sent to the gate, and may still be holding up a lease.
type proof struct {
	version uint64
	until   time.Duration
}

// Open starts the GateLeases of a gate that has connected.
func (c *Tracker) Open(gate string) *GateLeases {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	c.leases = slices.DeleteFunc(c.leases, func(t *GateLeases) bool {
		return t.closed && (now-t.heard > Remembered || t.gate == gate && now-t.heard > leaseBound)
	})
	t := &GateLeases{tracker: c, gate: gate, heard: now}
	c.leases = append(c.leases, t)
	return t
}

// SetFront says whether the gate is a front. Call it before Heard.
func (t *GateLeases) SetFront(front bool) {
	t.tracker.mu.Lock()
	defer t.tracker.mu.Unlock()
	t.front = front
}

// Heard records an ask, and returns the time of its arrival.
func (t *GateLeases) Heard(ask *nodev1.Ask) time.Duration {
	t.tracker.mu.Lock()
	defer t.tracker.mu.Unlock()
	t.ask, t.heard = ask, t.tracker.now()
	t.tracker.noteLease(time.Duration(ask.LeaseNanos), t.heard)
	return t.heard
}

// Prove returns the version to prove for an ask, given the index that it must cover. Choosing it and recording
// it are one step, so that no view can miss a proof of a version lower than its own floor.
func (t *GateLeases) Prove(arrived time.Duration, needed uint64) (history, version uint64) {
	t.tracker.mu.Lock()
	defer t.tracker.mu.Unlock()
	history, version = t.tracker.Tail.Covering(needed)
	t.expire(t.tracker.now())
	// View takes the first for the lowest. A keeper that was ahead of the others may go back to a version that gates can be shown.
	for i := range t.proofs {
		t.proofs[i].version = min(t.proofs[i].version, version)
	}
	t.proofs = append(t.proofs, proof{version, arrived + leaseBound})
	return history, version
}

// Close ends the connection. Its leases live on.
func (t *GateLeases) Close() {
	t.tracker.mu.Lock()
	defer t.tracker.mu.Unlock()
	t.closed = true
}

func (t *GateLeases) expire(now time.Duration) {
	for len(t.proofs) > 0 && t.proofs[0].until <= now {
		t.proofs = t.proofs[1:]
	}
}

// Feeding records that this keeper feeds a gate, until done is called.
func (c *Tracker) Feeding(gate string) (done func()) {
	add := func(n int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.fed[gate] += n
		if c.fed[gate] == 0 {
			delete(c.fed, gate)
		}
	}
	add(1)
	return func() { add(-1) }
}

// View returns this keeper's own view.
func (c *Tracker) View() *nodev1.KeeperView {
	a := &nodev1.KeeperView{Keeper: c.Self()}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	_, a.Floor = c.Tail.Covering(0) // no later proof names less
	a.History, a.Keeper.Version = c.Tail.Latest()
	a.Asked = int64(now)
	if now-c.started < leaseBound {
		a.Floor = 0 // the last incarnation may have proved anything
	}
	past, _ := c.Tail.Past()
	a.Strained = now < c.strainedUntil
	newest := map[string]*GateLeases{}
	for _, t := range c.leases {
		t.expire(now)
		if len(t.proofs) > 0 {
			lowest := t.proofs[0].version
			if t.ask != nil && isOf(past, t.ask.Chapter, t.ask.Version) {
				lowest = max(lowest, t.ask.GetVersion())
			}
			a.Floor = min(a.Floor, lowest)
		}
		if other := newest[t.gate]; t.ask != nil && now-t.heard < Remembered && (other == nil || other.heard < t.heard) {
			newest[t.gate] = t
		}
	}
	for name, t := range newest {
		a.Gates = append(a.Gates, &nodev1.GateView{
			Name: name, Version: t.ask.Version, LeaseNanos: t.ask.LeaseNanos, HeardNanos: int64(now - t.heard), Fed: c.fed[name] > 0,
			Release: releaseOf(t.ask), Chapter: t.ask.Chapter, Front: t.front, IgnoresFacts: t.ask.IgnoresFacts,
		})
	}
	return a
}

// releaseOf returns what a gate says that it runs. The name reaches operators' terminals, so it is cut short and kept printable.
func releaseOf(ask *nodev1.Ask) *tollgatev1.Release {
	const longest = 64
	name := []byte(ask.Release[:min(len(ask.Release), longest)])
	for i, b := range name {
		if b <= ' ' || b > '~' {
			name[i] = '?'
		}
	}
	return &tollgatev1.Release{Name: string(name), Format: ask.Format}
}
