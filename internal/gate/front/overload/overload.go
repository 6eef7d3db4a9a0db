// Package overload chooses the calls that a gate refuses when it is offered more than it can decide.
//
// A queue is bounded by time. Once calls have been waiting too long for a while, it decides only as many as keep the wait short
// (laps.go), and refuses the rest before they are decoded. A tenant that sends a large part of all calls may wait less than the others.
// So if refusing its flood is enough, the queue never grows long enough to cost anybody else a call.
//
// A burst or a stall is not overload. As in CoDel, only a queue that will not go away is, or one that grows on all cores.
// journal/decisions/shedding.md has the figures.
package overload

import (
	"math/rand/v2"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// A rank says how soon a tenant's calls are shed.
type rank int

const (
	flooding rank = iota // it sends half of all calls
	heavy                // it sends an eighth
	ordinary
	ranks
)

// patience is how long a call of each rank may wait.
var patience = [ranks]time.Duration{flooding: 10 * time.Millisecond, heavy: 20 * time.Millisecond, ordinary: 30 * time.Millisecond}

// For how long waits must have been too long.
const (
	widenAfter   = 30 * time.Millisecond  // before the gate takes all of its processors
	standing     = 150 * time.Millisecond // before any call is shed: a merchant's burst looks like the start of a flood
	behindFlood  = 400 * time.Millisecond // before an ordinary one is, beside a flood whose queue can be worked off
	longestStood = 600 * time.Millisecond // the most that is remembered once a wait is short
)

const (
	// longestStep is the most that the time between two of a listener's turns counts for, so that a stall is not taken for a standing queue.
	longestStep = 10 * time.Millisecond
	// sampleEvery is the mean number of calls for each that is counted towards its tenant's rank.
	// While some are shed, they go by several times as fast.
	sampleEvery, sampleEveryWhileShedding = 8, 128
	// keptForOrdinary is how many of the decisions that refusals have earned only an ordinary call may take.
	keptForOrdinary = 32
)

// A Shedder belongs to one goroutine that takes calls from a queue, and must last from turn to turn. It does no I/O.
//
//	pressed := s.Begin(waited, now)
//	for each call:
//		if pressed && s.Sheds(credential) { refuse it; continue }
//		decide it
//		if pressed { s.Learn(credential, verdict) }
type Shedder struct {
	Tenants *Tenants // the listener's
	// RefusalsPerDecision is how many refusals earn a decision, however late. So under any flood a part of the time
	// goes to deciding, and flow control holds back the rest. That part is a half if so many cost as much as one decision.
	RefusalsPerDecision int

	began    time.Duration        // the last turn under pressure, on the listener's workClock
	lastTurn time.Duration        // the same, on the real clock
	stood    [ranks]time.Duration // for how long waits have been too long
	lap      lap
	late     [ranks]bool // this turn's calls are to be shed, once the lap's allowance is used
	busiest  *busiest    // as this turn began
	earned   int         // refusals that no decision has followed
	decided  int         // since this turn began
	recent   [32]uint32  // the numbers of some tenants that were lately decided
	unranked int         // calls until the next sample
}

// Begin starts a turn, whose calls have waited so long. If it returns false, the turn needs neither Sheds nor Learn.
func (s *Shedder) Begin(waited, now time.Duration) (pressed bool) {
	calm := s.stood[flooding] == 0
	if calm && waited < patience[flooding]/2 {
		s.stood, s.earned = [ranks]time.Duration{}, 0
		return false
	}
	worked, isSwamped := s.Tenants.work.advance(waited, now, s.decided)
	step := worked - s.began
	if s.began, s.decided = worked, 0; calm {
		step, s.lap = min(step, longestStep), lap{}
	}
	// The workClock leaves out a silence as it does a stall. But no call has waited through a silence.
	silence := max(now-s.lastTurn-step-max(waited, 0), 0)
	s.lastTurn, s.busiest = now, s.Tenants.busiest.Load()
	s.lap.advance(waited, now)
	for r, longest := range patience {
		s.stood[r] = max(s.stood[r]-silence, 0)
		if waited > longest || s.lap.hasRefused(rank(r)) {
			s.stood[r] += step
		} else {
			s.stood[r] = max(min(s.stood[r], longestStood)-step, 0) // one short wait does not end it
		}
		if isSwamped && waited > longest {
			s.stood[r] = max(s.stood[r], standing+longestStep)
		}
		s.late[r] = s.lap.longestWait > aim[r]/2 && s.stood[r] > standing
	}
	if s.stood[flooding] > widenAfter {
		procs.Widen()
	}
	if len(*s.busiest) > 0 && s.stood[ordinary] <= behindFlood {
		s.late[ordinary] = false
	}
	return true
}

// WantsCredential reports whether the next call of Sheds will look at the credential. To find one is most of a refusal's cost.
func (s *Shedder) WantsCredential() bool { return s.unranked == 0 || len(*s.busiest) > 0 }

// Sheds reports whether to refuse a call. Its credential may be in any form, such as a whole Authorization header,
// as long as Learn is given the same.
func (s *Shedder) Sheds(credential []byte) bool {
	if s.unranked--; s.unranked < 0 {
		s.sample(credential)
	}
	r, price := s.rankOf(credential), s.RefusalsPerDecision
	if r != ordinary {
		price *= keptForOrdinary
	}
	if s.late[r] && s.lap.left[r] <= 0 && s.earned < price {
		s.earned++
		s.lap.refused[r] = true
		return true
	}
	s.earned = max(s.earned-s.RefusalsPerDecision, 0)
	s.lap.count(r)
	s.decided++
	return false
}

func (s *Shedder) sample(credential []byte) {
	every := sampleEvery
	if s.lap.refusedBefore != [ranks]bool{} {
		every = sampleEveryWhileShedding
	}
	s.unranked = rand.IntN(2*every - 1) // a fixed stride could keep missing a tenant
	s.Tenants.sample(s.Tenants.of(credential))
}

// IsBusy reports whether a call's tenant sends a large part of all calls.
func (s *Shedder) IsBusy(credential []byte) bool {
	return s.rankOf(credential) != ordinary
}

func (s *Shedder) rankOf(credential []byte) rank {
	if len(*s.busiest) == 0 { // to look a credential up can cost a cache miss
		return ordinary
	}
	return s.busiest.rankOf(s.Tenants.of(credential))
}

// Learn notes whose credential a call that was decided had.
// While nobody stands out, it passes over a tenant that has not just called, which would cost a tenth of the decision for nothing.
func (s *Shedder) Learn(credential []byte, v *policy.Verdict) {
	number := v.TenantNumber
	if v.Tenant == "" {
		number = 0
	}
	slot := &s.recent[number%uint32(len(s.recent))]
	if *slot == number || s.busiest == nil || len(*s.busiest) > 0 {
		s.Tenants.learn(credential, v)
	}
	*slot = number
}
