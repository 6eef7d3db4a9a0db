package holder

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// Most reviews are of accounts that have had a few stray calls, and to look at a view costs ten times as much as to read a meter.
// So a routine account rests until it has had enough calls to matter, or a new rate. Any message or alarm ends its rest (see shareOf).

// reviewShare is the holder's part of a review. own is this gate's demand.
func (h *Holder) reviewShare(terms *account.Account, own tuning.Demand) {
	state := h.accounts[terms.ID]
	if state.share == nil {
		state.restsFor = tuning.UsualAfter
	}
	if own.Fresh < float32(state.restsFor) && tuning.Routine(terms) && !own.Differs(state.told, terms.Period) {
		return
	}
	h.effort.Review()
	h.prefetchAccounts([]uint32{terms.ID})
	s := h.shareOf(terms)
	h.manage(s)
	h.considerWeights(s)
	h.considerScattering(s)
	if underWay := state.timed[followUpTimer] || s.strikes > 0; tuning.Routine(terms) && !underWay {
		state.told, state.restsFor = own, h.callsThatMatter(s)
	}
}

// callsThatMatter returns how many more calls it would take for this to become the tenant's usual region, or to be a burst.
func (h *Holder) callsThatMatter(s *shareView) (calls uint8) {
	usual, hasUsual := h.usualRegion(s.terms)
	if hasUsual && (usual == h.Me().Region || s.regions[usual].demand.Established) {
		return tuning.UsualAfter
	}
	for _, at := range s.recent {
		if at == 0 {
			calls++
		}
	}
	return calls
}
