package holder

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file is what a holder needs to know of gates that start and stop. Package custody moves their units.

// HasSuccessor reports whether a neighbour is staying, and can be sent this gate's units.
func (h *Holder) HasSuccessor() bool {
	return len(h.neighbours) > 0 && slices.ContainsFunc(h.neighbours[1:], func(n *neighbour) bool { return n.listed && n.linked })
}

// Linked reports whether this gate has a link to all of its neighbours, whether or not they have loaded the ledger.
func (h *Holder) Linked(hasLink func(incarnation uint64) bool) bool {
	return len(h.neighbours) == 0 || !slices.ContainsFunc(h.neighbours[1:], func(n *neighbour) bool { return n.listed && !hasLink(n.gate.Incarnation) })
}

// CanBorrow reports whether this gate is in the roster, and a neighbour is dealt a part of every second until it is itself.
// A neighbour that is leaving counts, since it stays to lend for as long as it has a successor.
func (h *Holder) CanBorrow(now clock.Instant) bool {
	const longestWait = 10 * time.Second
	first := h.EarliestSecond(now)
	if len(h.neighbours) < 2 || !h.neighbours[self].listed || h.Roster().From.Sub(first) > longestWait {
		return false
	}
	for t := first; t == first || t < h.Roster().From.Add(time.Second); t = t.Add(time.Second) {
		rosters := h.table.Deal().RostersAt(t)
		if len(rosters) == 0 || slices.ContainsFunc(rosters, func(r *ledger.Roster) bool {
			return !slices.ContainsFunc(h.neighbours, func(n *neighbour) bool { return n.linked && r.Find(n.gate.Incarnation) != nil })
		}) {
			return false
		}
	}
	return true
}

// takeHandover brings the holder's view up to date with units that it has been left. from is nil unless a neighbour is stopping.
func (h *Holder) takeHandover(from *neighbour, terms *account.Account, w account.Window) {
	if h.tellLater(terms); from != nil {
		h.inheritingUntil = h.Now().Mono + followUp
	}
	if holder := h.holderOf(terms); holder != h.neighbours[self] {
		h.report(holder, terms, w, 0)
	} else if s := h.accounts[terms.ID].share; s != nil && from != nil {
		if place, ok := h.placeOf(h.shareOf(terms), w); ok {
			s.gates[slices.Index(h.neighbours, from)].windows[place] = gateWindow{heardAt: h.moment(), stamp: h.stamp(terms, w)}
		}
	} else if from == nil {
		h.tellInherited(terms, w)
	}
	h.wake(terms.ID, w)
}

// mayHaveHeir reports whether a neighbour may have been left units of a window, and has yet to say how many it has. The holder
// takes it to have only its opening, which after a restart is nothing. askNeighbours asks it as soon as a call waits.
func (h *Holder) mayHaveHeir(s *shareView, w account.Window, place int) bool {
	if !tuning.Extended(s.terms.Period) || h.table.Deal().StableFrom() <= w.Start {
		return false
	}
	for i := 1; i < len(s.gates); i++ {
		if s.gates[i].windows[place].heardAt == 0 && h.responsive(h.neighbours[i]) {
			return true
		}
	}
	return false
}

// forgetSpendingOfLeavers forgets what the gates that are stopping have spent. Their successors may report it at any moment, and it would count twice.
func (h *Holder) forgetSpendingOfLeavers(s *shareView, place int) {
	for i, n := range h.neighbours {
		if n.left || i == self && h.hidesSpending(s.terms) {
			s.gates[i].windows[place].spent = 0
		}
	}
}

// hidesSpending reports whether what this gate has spent may be counted as another's too: its successor's, or that of a region which it is heir to.
func (h *Holder) hidesSpending(terms *account.Account) bool {
	return h.HandedOver(terms.ID) || h.Now().Mono < h.heirUntil
}

// forgetSpendingOfAbsent is called with every deposit that is delivered, to whichever gate. A deposit says what its gate had
// spent, and the heir reports that as its own. If the heir is in another region, the last word of the absent one would count it again.
func (h *Holder) forgetSpendingOfAbsent(d *nodev1.Deposit) {
	if d.LeftBy != 0 && d.Gate == h.table.Incarnation() {
		h.heirUntil = h.Now().Mono + lease.Length
	}
	for m := range custody.Decode(d.Messages) {
		if int64(m.Account) < int64(len(h.accounts)) {
			h.forgetAbsent(h.accounts[m.Account].share, int(d.LeftBy))
		}
	}
}

// forgetAbsent forgets what the regions that have no gates had spent, and the one that a delivery was left by. s may be nil.
func (h *Holder) forgetAbsent(s *shareView, leftBy int) {
	for region := 0; s != nil && region < len(s.regions); region++ {
		if len(h.Roster().Regions[region]) == 0 || region+1 == leftBy {
			s.regions[region].windows = [viewedWindows]regionWindow{}
		}
	}
}
