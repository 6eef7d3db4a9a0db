package holder

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A region whose calls outrun its part of a bucket's refill drains, while the refill of the full ones overflows. Trade
// would wait until it was empty, and then fetch for one second at a time. So such a region asks early, and the fuller ones give.

// isDeep reports whether an account is a bucket whose regions can keep units for later seconds.
func isDeep(terms *account.Account) bool { return !looksAhead(terms) }

// stockFor returns what a region should hold of a full bucket: its part, or what its calls may take before more can come.
func stockFor(terms *account.Account, share int64, d tuning.Demand) int64 {
	const deviations = 3
	calls := float64(d.Steady) / 2
	return max(fullPart(terms, share), int64(calls+deviations*math.Sqrt(calls)+1)*terms.Cost)
}

// outruns reports whether a region's steady calls take most of its share of the refill, or more.
func outruns(terms *account.Account, share int64, d tuning.Demand) bool {
	const most = 0.9
	return d.Whole == 0 && d.Idle <= askWithin && float64(min(d.Steady, d.Mid*2))*float64(terms.Cost) > most*float64(share)
}

// evenOut asks the region that seems to have most to spare, if this one is draining.
func (h *Holder) evenOut(s *shareView, w account.Window, place int) {
	demand := h.regionDemand(s)
	if !isDeep(s.terms) || !outruns(s.terms, s.opening, demand) || h.askedFor(s, place) > 0 || h.budget.Low() {
		return
	}
	has, spent := h.regionHolding(s, w, place)
	stock := stockFor(s.terms, s.opening, demand)
	worthAsking := max(min(s.terms.Limit/2, stock/4), s.terms.Cost)
	if stock-has < worthAsking {
		return
	}
	_, shares := h.table.Deal().Expected(s.terms, w)
	for _, region := range h.Regions() {
		r := &s.regions[region]
		if region == h.Me().Region || h.awaitingReply(&r.windows[place]) || outruns(s.terms, shares[region], r.demand) {
			continue
		}
		if want := evenGift(r.windows[place].has, fullPart(s.terms, shares[region]), has, stock); want >= max(min(worthAsking, shares[region])/2, 1) {
			const seconds = 2 // of the giver's refill, so that all the full regions give
			want = min(want, seconds*shares[region])
			h.request(s, region, w, place, custody.Note{Has: has, Spent: spent, Want: want, Demand: demand})
			has += want
		}
	}
}

// giftToEvenOut returns what this region, which has so much, gives of a bucket to another that may be draining.
func (h *Holder) giftToEvenOut(s *shareView, asker int, w account.Window, has int64, m *custody.Message) int64 {
	if !isDeep(s.terms) {
		return 0
	}
	_, shares := h.table.Deal().Expected(s.terms, w)
	own, share := h.regionDemand(s), shares[h.Me().Region]
	if !outruns(s.terms, shares[asker], m.Demand) || outruns(s.terms, share, own) || own.Backlog > 0 {
		return 0
	}
	return min(m.Want, evenGift(has, fullPart(s.terms, share), m.Has, stockFor(s.terms, shares[asker], m.Demand)))
}

// evenGift returns the units that leave a giver and an asker equally full.
func evenGift(has, full, askerHas, askerFull int64) int64 {
	kept := float64(has+askerHas) * float64(full) / float64(full+askerFull)
	return max(min(has-int64(kept), askerFull-askerHas, has), 0)
}

// roomNeeded returns the most room that should be lent with units which bring a region up to so many.
// A lender cannot refill the room that it has lent, so it lends none that the borrower has of its own.
func (h *Holder) roomNeeded(s *shareView, region int, w account.Window, has int64) int64 {
	if d := s.regions[region].demand; !isDeep(s.terms) || d.Backlog > 0 { // several regions may be sending it units
		return math.MaxInt64
	}
	_, shares := h.table.Deal().Expected(s.terms, w)
	return max(has-fullPart(s.terms, shares[region]), 0)
}
