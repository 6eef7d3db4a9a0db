package long

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A region that opened with 500 of 1,000 has lost 700 with a doubted gate, and 50 that it lent after a lowering. Only 200 may be spread.
func TestALossIsSpreadAsItWasReleased(t *testing.T) {
	l := NewWriter(NewRecord(nil), nil)
	l.putAccount(account.Account{ID: 1, Created: 1, Period: 3600, Limit: 500, Cost: 1, Grain: 1})
	l.regions[0] = &nodev1.RegionRow{Spenders: []*nodev1.SpenderRow{{Number: 1, Doubted: 2}}}
	l.regions[1] = new(nodev1.RegionRow)
	a := l.Account(1)
	w := a.Period.At(0)
	l.setShare(a, 0, Share{End: w.End, Moved: 300, Lost: 750, LostUnder: 1000, LentUnder: 500, Doubt: &nodev1.Doubt{Index: 2, LentUnder: 1000}})
	l.spreadLoss(a, w, 0, &nodev1.FinalUse{Lost: 700})
	if spread := a.Share(w, 1).Lost; spread != 200 {
		t.Errorf("%d units were spread", spread)
	}
}
