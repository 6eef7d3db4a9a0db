package escrow

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

const (
	// willAhead is how far past its clock a holder asks for consent, in milliseconds. It is the time
	// in which to dismiss an heir that has died, and what a holder that dies takes with it.
	willAhead = 500
	// heirSilence is how long either waits for the other, before it dismisses or inherits.
	heirSilence = 250 * time.Millisecond
	// probate is how long a holder that has lost its gates leaves its heir to inherit.
	probate = 2 * time.Second
)

// A will lets a holder's shares of the next few seconds outlive it.
//
// Shares are frozen well ahead, and those of a run that dies are forfeited, since nobody can know
// what it lent. So a holder that has a second keeper in its region arranges for that one to know.
// It names it its heir in the log, and from then on lends nothing of a window past a horizon to
// which the heir has consented. When the gates turn to the heir, that says in the log "the windows
// past this horizon are mine". No clock and no guess about who is dead bears on this:
//
//   - a holder is bound from before it names an heir until it has applied the dismissal, and the log
//     honours a bequest only between the two;
//   - an heir claims only past every horizon to which it has consented; and
//   - a consent given after a claim is taken only by a holder that has applied that claim.
type will struct {
	heir      uint64 // the run that its moves name, or zero
	horizon   int64  // to which that has consented
	consentAt time.Duration
	opened    int64 // the horizon that all its loans so far would have needed
}

// A testament is what an heir knows of another's will.
type testament struct {
	run     uint64
	horizon int64
	heardAt time.Duration // zero once it has been claimed
	claim   uint64        // the Moves that last claimed it
}

// bound reports whether the log may yet honour a claim that the holder has not seen.
func (h *Holder) bound() bool {
	return h.will.heir != 0 || h.ledger.heirOf(h.run) != 0 ||
		slices.ContainsFunc(h.unapplied, func(m *nodev1.Moves) bool { return m.Heir != 0 })
}

// withheld reports whether a window may be the heir's by now.
func (h *Holder) withheld(p position) bool {
	return p.account.horizon(p.start) > h.will.horizon && h.bound()
}

// Will returns what to ask the region's other keeper at every tick, or nil if the holder has no gates.
func (h *Holder) Will(now clock.Instant) *nodev1.Will {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.gates) == 0 {
		return nil
	}
	// Log time keeps a wrong clock from withholding every window, or from putting off every bequest.
	horizon := min(max(now.Wall/1e6, h.ledger.time)+willAhead, h.ledger.time+lead)
	return &nodev1.Will{Run: h.run, Horizon: max(h.will.opened, horizon)}
}

// Witness answers another holder's Will. The answer is empty if this one cannot be its heir.
func (h *Holder) Witness(w *nodev1.Will, now clock.Instant) *nodev1.Consent {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ledger.run(w.GetRun()) == nil || h.leaving {
		return new(nodev1.Consent)
	}
	i := slices.IndexFunc(h.testaments, func(t testament) bool { return t.run == w.GetRun() })
	if i < 0 {
		i, h.testaments = len(h.testaments), append(h.testaments, testament{run: w.GetRun()})
	}
	t := &h.testaments[i]
	t.horizon, t.heardAt = max(t.horizon, w.GetHorizon()), now.Mono
	return &nodev1.Consent{Will: w, Heir: h.run, Claim: t.claim}
}

// Consent takes the answer to a Will, however late.
func (h *Holder) Consent(c *nodev1.Consent, now clock.Instant) {
	h.mu.Lock()
	defer h.mu.Unlock()
	heir, horizon := h.ledger.run(c.GetHeir()), c.GetWill().GetHorizon()
	switch w := &h.will; {
	case heir == nil || c.GetWill().GetRun() != h.run: // one of the two runs has ended
	case heir.seq < c.GetClaim(): // an earlier claim may yet land, with an earlier horizon
	case heir.id == w.heir:
		w.horizon, w.consentAt = max(w.horizon, horizon), now.Mono
	case !h.bound() && horizon >= w.opened:
		w.heir, w.horizon, w.consentAt = heir.id, horizon, now.Mono
	}
}

// testify adds to m the holder's heir, and what it claims as the heir of a run that has gone quiet.
func (h *Holder) testify(m *nodev1.Moves, now clock.Instant) {
	if quiet := now.Mono - h.will.consentAt; quiet > probate || quiet > heirSilence && len(h.gates) > 0 {
		h.will.heir = 0
	}
	m.Heir = h.will.heir
	h.testaments = slices.DeleteFunc(h.testaments, func(t testament) bool { return h.ledger.run(t.run) == nil })
	for i := range h.testaments {
		t := &h.testaments[i]
		quiet := t.heardAt != 0 && now.Mono-t.heardAt > heirSilence
		if quiet && m.Gates > 0 && h.ledger.heirOf(t.run) == h.run {
			m.Bequests = append(m.Bequests, &nodev1.Bequest{From: t.run, Horizon: t.horizon})
			t.heardAt, t.claim = 0, m.Seq
		}
	}
}
