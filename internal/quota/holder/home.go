package holder

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file is the part of standing.go that is for tenants who burst.

// learnsHome reports whether an account's weights follow its bursts. On a longer window, a home's death would cost too much.
func (h *Holder) learnsHome(terms *account.Account) bool {
	return terms.Period <= account.MediumPeriod && !h.table.Deal().InFormat8()
}

// learnsFromBurst reports whether a burst in this region could change an account's weights.
func (h *Holder) learnsFromBurst(terms *account.Account) bool {
	const nearlyAll = 0.9
	return terms.Latest().Bursts != 1<<h.Me().Region || h.restingParts(terms)[h.Me().Region] < nearlyAll
}

// hearBurst takes in what another region's message says of its bursts.
func (h *Holder) hearBurst(s *shareView, r *regionView, m *custody.Note) {
	if m.Burst.Age > 0 {
		r.burst, r.burstDue = m.Burst, r.burstDue || m.Kind == custody.Poll
		h.refreshOwnDemand(s)
		s.bursts.Hear(m.Burst, h.moment(), s.terms)
	}
}

// liveBursts returns the bits of an account's Bursts whose regions have gates.
func (h *Holder) liveBursts(terms *account.Account) (bursts uint16) {
	for _, region := range h.Regions() {
		bursts |= 1 << region
	}
	return bursts & terms.Latest().Bursts
}

// partsForBursts returns the regions in which the tenant is now expected to burst and, if there are any, how to divide its limit.
func (h *Holder) partsForBursts(s *shareView, m *tuning.Market) (parts [account.MaxRegions]float64, worthwhile bool, bursts uint16) {
	terms := s.terms
	if !h.learnsHome(terms) || !s.hadBurst && terms.Latest().Bursts == 0 {
		return parts, false, 0
	}
	declared, _ := terms.DeclaredHome()
	shares := h.Roster().Shares(terms, terms.Latest())
	for i, region := range h.Regions() {
		r := &m.Regions[i]
		r.Has = float64(shares[region]) / float64(terms.Cost) * tuning.Recovery(terms) / float64(terms.Period)
		r.Burst, r.Declared = s.regions[region].burst, region == declared
		if sincePoll := h.moment().Since(s.burstsPolledAt); i != m.Here && sincePoll > float32(pollFresh.Seconds()) {
			// Whatever has been heard of its rate since may have been of a burst.
			r.Demand.Steady = min(r.Demand.Steady, r.Burst.Steady)
			r.Burst.Age = min(r.Burst.Age+sincePoll, tuning.BurstLasts-1)
		}
	}
	m.Regions[m.Here].Burst = s.bursts.Burst(h.moment(), s.terms)
	steady := !tuning.BurstsMatter(m, terms)
	hasAnswers := s.polledAt != 0 && h.Now().Mono-s.polledAt >= pollTakes
	mayMoveHome := !steady && !(hasAnswers && tuning.NeedsNoHome(m, terms))
	if s.hadBurst && (!mayMoveHome || !tuning.NoteBurst(m, terms)) && !m.Regions[m.Here].Bursts {
		s.bursts.Forget()
		s.hadBurst = false
	}
	for i, region := range h.Regions() {
		r := &m.Regions[i]
		if r.Bursts = r.Declared || r.Bursts && !steady && r.Burst.Age < tuning.BurstLasts; r.Bursts {
			bursts |= 1 << region
		}
	}
	if bursts|h.liveBursts(terms) != 0 {
		parts, worthwhile = h.params.BurstStanding(m, terms)
	}
	for i := range parts { // a bucket is dealt in smaller pieces than calls, and it is those that the weights must round to
		parts[i] *= float64(terms.Limit/terms.GrainBy(terms.Latest())) / float64(max(terms.Most()/terms.Cost, 1))
	}
	return parts, worthwhile, bursts
}

// wouldGain reports whether new weights, as the log would take them, change where the tenant bursts or deal this region more.
func (h *Holder) wouldGain(terms *account.Account, weights account.Weights, bursts uint16) bool {
	now, next, here := terms.Latest(), terms.Latest(), h.Me().Region
	next.Weights, next.Bursts = weights, bursts
	next = terms.KeepingHome(next, h.Regions()[len(h.Regions())-1]+1)
	return next.Bursts != now.Bursts || h.Roster().Shares(terms, next)[here] > h.Roster().Shares(terms, now)[here]
}

// furnishHome has the holder of a home that has just been declared gather its part of the open window, without waiting for a call.
func (h *Holder) furnishHome(id uint32) {
	terms := h.table.Terms(id)
	if terms == nil || h.Me() == nil {
		return
	}
	home, declared := terms.DeclaredHome()
	if !declared { // an update can have several rows of one account, and a later one has cleared it
		return
	}
	dealtThere := terms.Latest().BurstsIn(home) && terms.Expected(terms.Period.At(h.time())) == terms.Latest()
	if home == h.Me().Region && !dealtThere && h.holderOf(terms) == h.neighbours[self] {
		h.shareOf(terms)
		h.schedule(followUpTimer, id)
		h.schedule(reviewTimer, id)
	}
}

// gatherBucket has a new home claim a bucket's units in the last second before its weights come into force.
// Any sooner it would have no room to carry them over, and any later the other regions would have dropped them.
func (h *Holder) gatherBucket(s *shareView, w account.Window, place int) {
	terms, latest := s.terms, s.terms.Latest()
	if terms.Bucket.Burst == 0 || terms.SlowBucket() || latest.Bursts != 1<<h.Me().Region || terms.Expected(w).Bursts == latest.Bursts {
		return
	}
	if !latest.Sealed() || w.End < latest.From {
		h.schedule(followUpTimer, terms.ID)
		return
	}
	has, spent := h.regionHolding(s, w, place)
	for _, region := range h.Regions() {
		if v := &s.regions[region].windows[place]; region != h.Me().Region && v.askedAt == 0 && v.repliedAt == 0 {
			h.request(s, region, w, place, custody.Note{Flags: custody.Claim, Has: has, Spent: spent, Want: terms.Most(), Demand: h.regionDemand(s)})
		}
	}
}

// followDeclaredHome reports whether a declared home leaves nothing to learn. It asks for that home's weights, if the log had no room for them.
func (h *Holder) followDeclaredHome(s *shareView) bool {
	home, declared := s.terms.DeclaredHome()
	if declared && !s.terms.Latest().BurstsIn(home) {
		weights := s.terms.AtHome(home, len(h.Regions())).Weights
		h.RequestStanding(&nodev1.StandingRequest{Account: s.terms.ID, Weights: weights[:]})
		s.proposedAt = h.Now().Mono
		h.schedule(reviewTimer, s.terms.ID)
		return true
	}
	return declared && !h.learnsHome(s.terms) && h.liveBursts(s.terms) != 0
}
