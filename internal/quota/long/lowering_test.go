package long

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// format10 is a deal that can only say its format.
type format10 struct{ Deal }

func (format10) InFormat8() bool      { return false }
func (format10) BeforeFormat10() bool { return false }

// A limit falls from 1,000 to 200, which a region never settles, and then falls again near an edge.
func TestAWindowHasTheCeilingOfItsOwnLimits(t *testing.T) {
	const edge account.Time = 7200 * 1000
	for _, c := range []struct {
		first, second time.Duration // from the edge
		later         int64
	}{
		{-time.Minute, -4 * time.Second, 200},
		{-time.Minute, 2 * time.Second, 200},
		{-BrokerLead, -time.Second, 1000}, // a broker may have opened the later window by then
		{time.Second, 2 * time.Second, 1000},
	} {
		l := NewWriter(NewRecord(format10{}), nil)
		l.putAccount(account.Account{ID: 1, Created: 1, Period: 3600, Limit: 1000, Cost: 1, Grain: 1})
		l.regions[0] = &nodev1.RegionRow{Spenders: []*nodev1.SpenderRow{{Number: 1}}}
		a := l.Account(1)
		lower := func(at time.Duration, limit int64) {
			next := a.Account
			next.Limit, l.Time, l.index = limit, edge.Add(at), l.index+1
			l.rememberCeiling(a, &next)
			a.Account = next
		}
		lower(c.first, 200)
		lower(c.second, 150)
		for at, want := range map[account.Time]int64{edge - 1: 1000, edge: c.later} {
			w := a.Period.At(at)
			if all, one := l.ceiling(a, w), l.ceilingIn(a, w, 0); all != want || one != want {
				t.Errorf("%+v: at %d the ceiling is %d, and the region's %d; want %d", c, at, all, one, want)
			}
		}
	}
}
