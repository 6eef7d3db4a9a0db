package limiter

import (
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// An arrival is how far a gate has come since it started. It only rises.
type arrival int32

const (
	made    arrival = iota // it does not run yet
	loading                // it has never had a lease
	joining                // it has had a lease, and has neither units nor a lender
	joined                 // it has units, or has waited dealtWithin for them
)

// A departure is how far a gate has gone in stopping. It only rises, and may begin at any arrival.
type departure int32

const (
	staying  departure = iota
	draining           // it has been told to stop, and may still be deciding
	leaving            // it has had its last call
)

// A life is a gate's life cycle, as quota sees it. It does no I/O. Limiter.mu guards it, but arrival may be read without.
type life struct {
	arrived   atomic.Int32 // an arrival
	departure departure

	firstLeased, lastLeased time.Duration // zero before joining
	servesUntil             time.Duration // zero while staying
	// mayBeListed is set once the gate has asked to be dealt units, so that a roster may come to list it.
	mayBeListed bool
}

// A stance is what a gate tells its keepers of itself. The fields are those of nodev1.Hello.
type stance struct{ serving, starting, stopping, leaving bool }

func (l *life) arrival() arrival { return arrival(l.arrived.Load()) }

func (l *life) arrive(at arrival) { l.arrived.Store(int32(max(at, l.arrival()))) }

// noteLease is called whenever the gate is seen to hold a lease.
func (l *life) noteLease(now time.Duration) {
	l.lastLeased = now
	if l.arrival() < joining {
		l.firstLeased = now
		l.arrive(joining)
	}
}

// drain has the gate leave the roster early enough to be dealt nothing after its last call.
func (l *life) drain(lastCall time.Duration) {
	l.departure, l.servesUntil = max(l.departure, draining), lastCall-account.Lead
}

// serves reports whether the gate expects calls in the windows that are dealt from now on.
func (l *life) serves(now time.Duration) bool {
	if l.arrival() < joining || now-l.lastLeased >= servesWithoutLease {
		return false
	}
	return l.departure == staying || l.departure == draining && now < l.servesUntil
}
