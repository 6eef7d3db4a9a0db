package holder

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file decides when a window is called spent. A client that is told so stays away until the window ends, and a
// holder's view may be wrong: for example, it takes a restarted neighbour to have nothing. So on an extended window
// the holder asks first. Each holder asks its own neighbours, and tells other regions that it is dry only once they have all said so.
//
// An edit, a draw or a delivery gives units to gates that have said they had none, and each gate hears of it at another time.
// So every such word carries a ledger.Stamp, and counts only while the gate that has it is at the same one.

// stamp returns the gate's stamp of a window. It is zero for one that is too short to ask about.
func (h *Holder) stamp(terms *account.Account, w account.Window) ledger.Stamp {
	if !tuning.Extended(terms.Period) {
		return 0
	}
	return h.table.Deal().Stamp(terms, w)
}

// doubtAfter is how long, in seconds, a region that is refusing believes that a gate or another region has nothing.
const doubtAfter = 1.0

// noteGain is called when units reach this region, or one of its gates says that it has some. s may be nil.
// A region that says twice that it is dry, with the same count of gains, has had no units to pass on in between.
func (s *shareView) noteGain() {
	if s != nil {
		s.gains, s.drySince = s.gains+1, 0
	}
}

// reportStrayUnits tells an account's holder of units that have come to this gate without its knowledge. A gate stands in for a holder
// that is slow to answer, and so asks for units and deals them. The holder would go on believing that the gate has none. from may be nil.
func (h *Holder) reportStrayUnits(from *neighbour, terms *account.Account, w account.Window, m *custody.Message) {
	if m.Units <= 0 || h.stamp(terms, w) == 0 || terms.Bucket.Burst != 0 || !h.neighbours[self].listed {
		return
	}
	holder := h.neighbour(h.Roster().Holder(h.Me().Region, terms.Shard).Incarnation)
	if holder != nil && holder != h.neighbours[self] && holder != from && holder.linked {
		h.report(holder, terms, w, 0)
	}
}

// standsIn reports whether the roster makes another gate the holder of an account.
func (h *Holder) standsIn(terms *account.Account) bool {
	holder := h.Roster().Holder(h.Me().Region, terms.Shard)
	return holder != nil && holder.Incarnation != h.Me().Incarnation
}

// noteReturned is called when this gate has answered a neighbour's recall with units. If it is the holder, that one stood in for it.
// The neighbour may pass them to a region that has already said twice that it is dry, so the regions must be asked again once it has none.
func (h *Holder) noteReturned(to *neighbour, terms *account.Account, w account.Window, units int64) {
	if units <= 0 || h.stamp(terms, w) == 0 || terms.Bucket.Burst != 0 || h.standsIn(terms) {
		return
	}
	s := h.shareOf(terms)
	if place, ok := h.placeOf(s, w); ok {
		v := &s.gates[slices.Index(h.neighbours, to)].windows[place]
		v.has, v.stamp = v.has+units, 0
		s.noteGain()
	}
}

// shouldAskAgain reports whether a gate or a region that said it had nothing, at saidAt, should no longer be believed.
func (h *Holder) shouldAskAgain(s *shareView, saidAt tuning.Moment) bool {
	const longest = 30 // seconds
	belief := float32(doubtAfter)
	if s.drySince != 0 { // it has been so for a while, and is likely to stay so
		belief = max(belief, min(float32((h.Now().Mono-s.drySince).Seconds())/2, longest))
	}
	return saidAt == 0 || h.moment().Since(saidAt) > belief
}

// knownInRegion returns what the gates that answer are thought to have of a window.
func (h *Holder) knownInRegion(s *shareView, place int) (units int64) {
	for i, n := range h.neighbours {
		if i == self || h.responsive(n) {
			units += s.gates[i].windows[place].has
		}
	}
	return units
}

// seemsEmpty reports whether the region seems to have nothing of an extended window, which is worth making sure of.
func (h *Holder) seemsEmpty(s *shareView, place int) bool {
	return tuning.Extended(s.terms.Period) && h.knownInRegion(s, place) < s.terms.Cost
}

// askNeighbours recalls a call's worth from every neighbour that has not been heard lately, if
// the region seems to have nothing and somebody wants units. The answers say what they really have.
func (h *Holder) askNeighbours(s *shareView, w account.Window, place int) {
	if len(s.gates) == 1 || !h.seemsEmpty(s, place) || !h.wanted(s, w, place) {
		return
	}
	stamp := h.stamp(s.terms, w)
	for i := 1; i < len(s.gates); i++ {
		g, v := &s.gates[i], &s.gates[i].windows[place]
		justAsked := v.recalled && h.moment().Since(g.orderedAt) < float32(answerWithin.Seconds())
		outdated := v.stamp != stamp && h.moment().Since(v.heardAt) > float32(followUp.Seconds())
		if (v.recalled || outdated || h.shouldAskAgain(s, v.heardAt)) && !justAsked && h.responsive(h.neighbours[i]) {
			h.order(s, i, w, place, custody.Note{Want: s.terms.Cost}, 0)
			v.recalled = true
			h.expectAnswer(h.neighbours[i])
			h.schedule(soonTimer, s.terms.ID)
		}
	}
}

// wanted reports whether a call of this region is waiting or has been refused, or another region waits for a reply.
func (h *Holder) wanted(s *shareView, w account.Window, place int) bool {
	for i := range s.gates {
		if s.gates[i].windows[place].need > 0 {
			return true
		}
	}
	for i := range s.regions {
		if s.regions[i].windows[place].replyDue {
			return true
		}
	}
	return h.ownNeed(s, w, place) > 0 || h.regionDemand(s).Backlog > 0
}

// mayCallDry reports whether this gate may tell anybody that its region is dry. One that stands in for the holder may not. It is not
// told of the units that its neighbours pass to each other, so each of them may be dry just when it is asked.
func (h *Holder) mayCallDry(s *shareView, w account.Window, place int) bool {
	return !h.standsIn(s.terms) && h.regionDry(s, w, place)
}

// regionDry reports whether every gate of this region has answered, and together they have less than a call.
func (h *Holder) regionDry(s *shareView, w account.Window, place int) bool {
	return h.neighboursAreDry(s, w, place) && !h.HidesUnits(s.terms, w)
}

// neighboursAreDry is regionDry, but for the units that this gate hides.
func (h *Holder) neighboursAreDry(s *shareView, w account.Window, place int) bool {
	stamp := h.stamp(s.terms, w)
	for i := 1; i < len(s.gates); i++ {
		if v := &s.gates[i].windows[place]; v.heardAt == 0 || v.stamp != stamp || v.recalled || v.unsettled || !h.responsive(h.neighbours[i]) {
			return false
		}
	}
	return h.knownInRegion(s, place) < s.terms.Cost
}

// spentEverywhere reports whether a window that this region seems to have nothing of should be called spent.
func (h *Holder) spentEverywhere(s *shareView, w account.Window, place int) bool {
	if h.Reserve(s.terms, w) >= s.terms.Cost || h.Now().Mono < s.drawUntil {
		return false
	}
	if s.terms.Bucket.Burst != 0 {
		return h.emptyEverywhere(s, w)
	}
	if !tuning.Extended(s.terms.Period) {
		// There is no time to ask. Such a window is called spent only by the sum of what is known to be spent (package grant).
		return false
	}
	return h.dryEverywhere(s, w, place) && h.mayCallDry(s, w, place) && !h.table.Deal().MayHideUnits(s.terms, w)
}

// dryEverywhere reports whether every other region has twice said that it is dry.
func (h *Holder) dryEverywhere(s *shareView, w account.Window, place int) bool {
	stamp := h.stamp(s.terms, w)
	for _, region := range h.Regions() {
		if v := &s.regions[region].windows[place]; region != h.Me().Region && (v.has >= s.terms.Cost || !v.dry || v.stamp != stamp) {
			s.drySince = 0
			return false
		}
	}
	// Units that this region withholds or has sent may reach another after it has said that it is dry.
	if h.HidesUnits(s.terms, w) || slices.ContainsFunc(s.gates[1:], func(g gateView) bool { return g.windows[place].unsettled }) {
		s.drySince = 0
		return false
	}
	// Units may be on their way between two regions that both say they have none. So the rest of an extended
	// window is called forfeited only once every region has said so twice.
	if s.drySince == 0 {
		s.drySince = h.Now().Mono
	}
	secondRound := s.drySince + time.Duration(doubtAfter*float64(time.Second))/2
	for _, region := range h.Regions() {
		if region != h.Me().Region && float64(h.moment().Since(s.regions[region].windows[place].repliedAt)) > (h.Now().Mono-secondRound).Seconds() {
			return false
		}
	}
	return true
}
