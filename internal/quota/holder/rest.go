package holder

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// Most reviews find nothing new, and to look at a view costs ten times as much as to read a meter. So a routine account
// rests until something happens that may call for new weights: a new rate, a trade, or enough calls to make this its usual region.

// A rest is what it takes to tell that without the view. The zero value is that of an account that has had no calls.
type rest struct {
	over     bool  // the next review is to look at the view
	hasUsual bool  // some region is known to be the usual one, and to have calls still
	counted  uint8 // of the tuning.UsualAfter calls that would make this region the usual one
}

// count takes in fresh calls.
func (r *rest) count(calls float32) {
	r.counted = uint8(min(float32(r.counted)+calls, tuning.UsualAfter))
}

// reviewShare is the holder's part of a review. own is this gate's demand.
func (h *Holder) reviewShare(terms *account.Account, own tuning.Demand) {
	state := h.accounts[terms.ID]
	mayBeUsual := !state.rest.hasUsual && float32(state.rest.counted)+own.Fresh >= tuning.UsualAfter
	switch {
	case state.rest.over, mayBeUsual, !tuning.Routine(terms), own.Differs(state.told, terms.Period):
		h.effort.Review()
		h.fetchAhead([]uint32{terms.ID}, 0)
		s := h.shareOf(terms)
		h.manage(s)
		h.considerWeights(s)
		h.considerScattering(s)
		state.told = own
		state.rest.over, state.rest.hasUsual = state.timed[followUpTimer] || s.strikes > 0, h.hasUsual(s)
	case own.Fresh >= tuning.UsualAfter: // so many may have been a burst
		prefetch.Value(state.share)
		s := h.shareOf(terms)
		h.refreshOwnDemand(s)
		h.considerScattering(s)
		state.rest.over, state.rest.hasUsual = s.strikes > 0, h.hasUsual(s)
	}
}

// endRest has an account's next review consider its weights.
func (h *Holder) endRest(id uint32) { h.accounts[id].rest.over = true }

// hasUsual reports whether this is the tenant's usual region, or another is that will say when its calls stop.
func (h *Holder) hasUsual(s *shareView) bool {
	usual, ok := h.usualRegion(s.terms)
	return ok && (usual == h.Me().Region || s.regions[usual].demand.Established)
}
