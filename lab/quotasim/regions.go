package quotasim

import (
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// The states of a region.
const (
	Active   = v1.RegionState_REGION_STATE_ACTIVE
	Retiring = v1.RegionState_REGION_STATE_RETIRING
	Retired  = v1.RegionState_REGION_STATE_RETIRED
)

// Setting returns the entry that gives a region a weight and a state.
func Setting(region string, weight uint32, state v1.RegionState) func(*ledger.Ledger, ledger.Entry) {
	return func(l *ledger.Ledger, _ ledger.Entry) {
		l.SetRegion(&v1.Region{Name: region, Weight: weight, State: state})
	}
}
