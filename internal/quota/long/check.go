package long

import (
	"fmt"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Check returns an error if a row that an update has changed is not as this package always leaves it.
func (l *Record) Check(u *nodev1.LongUpdate) error {
	for _, r := range u.GetRegions() {
		if broken := l.checkRegion(l.regions[r.Region]); broken != "" {
			return fmt.Errorf("region %s breaks the rule that %s", r.Name, broken)
		}
	}
	for _, row := range u.GetShares() {
		if a := l.Account(row.Account); a != nil {
			if broken := l.checkWindow(a, a.Period.At(account.Time(row.End)-1)); broken != "" {
				return fmt.Errorf("account %d breaks the rule that %s", a.ID, broken)
			}
		}
	}
	return nil
}

func (l *Record) checkRegion(r *nodev1.RegionRow) (broken string) {
	if r.Horizon < r.EarlierHorizon || r.LastSpender < r.EarlierSpender {
		return "neither its horizon nor its last spender's number falls"
	}
	last := uint32(0)
	for _, s := range r.Spenders {
		switch {
		case s.Number <= last || s.Number > r.LastSpender:
			return "spenders are in order of number"
		case IsLive(s) != l.shouldBeLive(s):
			return "a spender is live while its gate is in the roster, until it begins to close"
		case s.Witness != nil && !IsDoubted(s):
			return "only a doubted spender has a witness"
		case IsDoubted(s) && s.Number > r.EarlierSpender:
			return "only an earlier broker's spender is doubted"
		}
		last = s.Number
	}
	return ""
}

func (l *Record) checkWindow(a *Account, w account.Window) (broken string) {
	for _, s := range a.Shares(w) {
		if s.Used < 0 || s.Used > s.Spent || s.Lost < 0 {
			return "what is recorded is a part of what is spent, and no loss is negative"
		}
	}
	d := l.Divide(a, w)
	sum := d.Reserve + d.Lost
	for _, share := range d.Shares {
		sum += share
	}
	if sum != a.Limit+d.Granted && !l.Closed(a, w) {
		return "the shares, the reserve and the losses add up to the limit and its grants"
	}
	return ""
}
