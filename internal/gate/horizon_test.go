package gate

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestEachHorizonOfAProofHoldsFromItsOwnPlaceInTheFeed(t *testing.T) {
	var horizon int64
	r := newMirror(func(uint64) {}, func(_ uint64, h int64, _ time.Duration) { horizon = h }, nil)
	r.count(&nodev1.Proof{FeedIndex: 9, Horizon: 2000, ConfirmedIndex: 7, ConfirmedHorizon: 1000})
	for _, step := range []struct{ index, want int64 }{{6, 0}, {7, 1000}, {8, 1000}, {9, 2000}} {
		if r.advance(0, uint64(step.index)); horizon != step.want {
			t.Errorf("at entry %d the horizon is %d, want %d", step.index, horizon, step.want)
		}
	}
}
