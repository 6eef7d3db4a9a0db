package holder

import (
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// The units that a region gathers for a large call have too little room there, and while they lie so the bucket gains nothing.
// So only one region gathers at a time, and only if the whole bucket has enough. Units that turn out to be too few are sent back.

// retriedWithin is for how many seconds after a refusal its retry is expected.
const retriedWithin = 1.5

// awaitsRefill reports whether the region lacks units only for a large call, and should leave them where they are for now.
func (h *Holder) awaitsRefill(s *shareView, place int) bool {
	demand := h.regionDemand(s)
	if s.terms.Bucket.Burst == 0 || demand.Whole == 0 {
		return false
	}
	need, all := s.needOf(demand, h.Me().Region), h.knownInRegion(s, place)
	if all >= need.Least {
		return false
	}
	isGuess := true
	for _, region := range h.Regions() {
		r := &s.regions[region]
		if region == h.Me().Region {
			continue
		}
		isFresh := r.heardAt != 0 && h.moment().Since(r.heardAt) < retriedWithin
		if isRival := isFresh && r.demand.Whole > 0 && r.demand.Held > 0; isRival && need.YieldsTo(s.needOf(r.demand, region), 0) {
			return true
		}
		all, isGuess = all+r.windows[place].has, isGuess && !isFresh
	}
	nearlyFull := fullPart(s.terms, s.terms.Limit) / 100 * 99 // a guess leaves out what can be spent early
	return all < need.Least && !(isGuess && all >= nearlyFull)
}

func (s *shareView) needOf(d tuning.Demand, region int) tuning.Need {
	return tuning.Need{Least: int64(d.Whole) * s.terms.Cost, Region: region}
}

// awaitRefill is what a region does meanwhile. Once a second it asks the others what they have.
func (h *Holder) awaitRefill(s *shareView, w account.Window, place int) {
	demand := h.regionDemand(s)
	if demand.Held == 0 || h.time() < w.Start {
		return
	}
	h.schedule(soonTimer, s.terms.ID)
	if h.askedFor(s, place) > 0 {
		return
	}
	h.tendSurplus(s.terms)
	has, spent := h.regionHolding(s, w, place)
	for _, region := range h.Regions() {
		if v := &s.regions[region].windows[place]; region != h.Me().Region && v.heardAt == 0 && !h.awaitingReply(v) && !h.budget.Empty() {
			h.request(s, region, w, place, custody.Note{Has: has, Spent: spent, Demand: demand})
		}
	}
}

// tendSurplus has custody send away the units that this gate is about to have no room for, unless calls are waiting for them.
func (h *Holder) tendSurplus(terms *account.Account) {
	h.TendSurplus(terms, func() bool { return h.keepsForRetry(terms) })
}

func (h *Holder) keepsForRetry(terms *account.Account) bool {
	w, demand := terms.Period.At(h.time()), h.table.Demand(terms.ID, h.Now())
	has := h.table.Holding(terms.ID, w).Units
	mayPay := has >= int64(demand.Whole)*terms.Cost
	if h.accounts[terms.ID].share != nil && h.holderOf(terms) == h.neighbours[self] {
		s := h.shareOf(terms)
		place, _ := h.placeOf(s, w)
		h.refreshOwnDemand(s)
		s.gates[self].windows[place].has = has
		demand, mayPay = h.regionDemand(s), !h.awaitsRefill(s, place) || h.askedFor(s, place) > 0
	}
	return mayPay && (demand.Held > 0 || demand.Backlog > 0 && demand.Whole == 0 && demand.Idle < retriedWithin)
}

// anyNeedFits reports whether the region has enough for some call that waits, or has promised units to another.
func (h *Holder) anyNeedFits(s *shareView, w account.Window, place int) bool {
	has := h.knownInRegion(s, place)
	if ws := h.waiting[windowKey{s.terms.ID, w.End}]; ws != nil && ws.least <= has {
		return true
	}
	return slices.ContainsFunc(s.gates, func(g gateView) bool { return g.windows[place].need > 0 && g.windows[place].dear <= has }) ||
		slices.ContainsFunc(s.regions, func(r regionView) bool { return r.windows[place].owed > 0 })
}
