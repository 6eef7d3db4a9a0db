// Package backlog applies package overload to a listener of HTTP/1, which differs from a stream in two ways.
//
// Its queue is the kernel's list of ready connections, which does not say how long anything has been in it.
// So a marker is sent through the queue, and timed (overload.Marker).
//
// And a refusal costs nearly as much as a decision, since most of either is the write. To refuse all of the excess at
// once would leave no time for deciding. But a connection asks nothing more until it is answered. So refusals get
// a small share of the time and any that is spare, and the excess waits for those, out of the way (refusals.go).
// Even so, shedding costs decisions. So a call is spared unless its refusal buys something (Sheds).
//
// journal/decisions/http-overload.md has the figures.
package backlog

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	// noticeable is less than any wait that a Shedder heeds.
	noticeable = 4 * time.Millisecond

	// A flood is shed early for the sake of other tenants. If none has called for aloneAfter,
	// it may wait longer by leeway, which is as long as anybody may.
	aloneAfter = time.Second
	leeway     = 20 * time.Millisecond

	// longestWait is how long a call may queue if shedding it would only shorten the wait of others like it.
	longestWait = 250 * time.Millisecond
	// A queue may be one burst until so many of its calls have been decided. It has ended once it has been gone for goneFor.
	largestBurst = 10_000
	goneFor      = 500 * time.Millisecond
)

// A Backlog is shared by all of a listener's goroutines.
//
//	pressed := b.Pressed()
//	for each call:
//		if pressed && b.Sheds(key, pipelined) { b.Defer(send the refusal); continue }
//		decide it
//		if pressed { b.Decided(key, verdict) }
type Backlog struct {
	laps  int
	began time.Time
	*overload.Marker
	pressed atomic.Bool

	mu      sync.Mutex // guards the rest, and is taken only under pressure
	shedder overload.Shedder
	heeded  bool          // what its latest Begin returned
	tenant  string        // of the latest decision
	company time.Duration // when that last changed
	alone   bool          // that is aloneAfter ago
	waited  time.Duration // by the latest turn's calls
	decided int           // since the queue began
	refusals
}

// New returns the backlog of a listener whose queue is empty, and whose calls each go through it so many times.
func New(laps int) *Backlog {
	return &Backlog{
		laps:    laps,
		Marker:  overload.NewMarker(),
		began:   time.Now().Add(-time.Second), // so that no time is zero
		shedder: overload.Shedder{Tenants: overload.NewTenants(), RefusalsPerDecision: 1},
	}
}

func (b *Backlog) now() time.Duration { return time.Since(b.began) }

// Pressed begins a turn. If it returns false, the turn needs neither Sheds nor Decided.
func (b *Backlog) Pressed() bool {
	waited := b.Waited() * time.Duration(b.laps)
	if waited < noticeable && !b.pressed.Load() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.now()
	if now-b.queued > goneFor {
		b.decided = 0
	}
	if b.waited = waited; waited >= noticeable {
		b.queued = now
	}
	counted := waited
	if b.alone = now-b.company >= aloneAfter; b.alone {
		counted -= leeway
	}
	b.heeded = b.shedder.Begin(counted, now)
	pressed := b.heeded || waited >= noticeable || len(b.deferred) > 0
	b.pressed.Store(pressed)
	return pressed
}

// Sheds reports whether to refuse a call. It is pipelined if its connection has more behind it, which a refusal holds back too.
func (b *Backlog) Sheds(key []byte, pipelined bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.heeded || !b.shedder.Sheds(key) {
		return false
	}
	delaysOthers := !b.alone && b.shedder.IsBusy(key)
	worthIt := delaysOthers || b.waited > longestWait
	return pipelined || worthIt && b.decided >= largestBurst
}

// Decided notes a call that was not shed. It may send a refusal.
func (b *Backlog) Decided(key []byte, v *policy.Verdict) {
	b.mu.Lock()
	b.decided++
	b.shedder.Learn(key, v)
	if v.Tenant != b.tenant {
		if b.tenant != "" {
			b.company = b.now()
		}
		b.tenant = strings.Clone(v.Tenant)
	}
	send := b.earn()
	b.mu.Unlock()
	if send != nil {
		send()
	}
}
