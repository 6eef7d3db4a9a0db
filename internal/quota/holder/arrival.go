package holder

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A region that returns is in the roster for over 2 s before its gates are dealt units and take calls. Until then its
// calls go elsewhere, so that it has none says nothing of how many it is about to get.

const (
	// callsReturnWithin is how long after a region is first dealt units the others leave those alone, for calls that have yet to come.
	// If none come, there is still time to fetch the units before a window of a second ends.
	callsReturnWithin = 400 * time.Millisecond
	// demandShowsWithin is how long after that moment the regions' rates are fit to set weights by.
	demandShowsWithin = 2 * time.Second
)

// arriving reports whether a region of the latest roster was dealt nothing a given time ago, while others were.
func (h *Holder) arriving(region int, within time.Duration) bool {
	rosters := h.table.Deal().RostersAt(account.Period(1).At(h.time().Add(-within)).Start)
	return len(rosters) > 0 && len(rosters[0].Gates) > 0 && len(rosters[0].Regions[region]) == 0
}

// anyArriving reports whether it is too soon after some region's return to tell where the calls are.
func (h *Holder) anyArriving() bool {
	if h.time().Add(-demandShowsWithin-time.Second) >= h.table.Deal().StableFrom() {
		return false
	}
	return slices.ContainsFunc(h.Regions(), func(region int) bool { return h.arriving(region, demandShowsWithin) })
}
