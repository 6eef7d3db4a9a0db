package ledger

import (
	"fmt"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Check returns an error if anything that an entry has changed is not as this package always leaves it.
// u is what End returned, and may be nil. Simulations call it at every entry.
func (l *Ledger) Check(u *nodev1.LedgerUpdate) error {
	if len(u.GetRosters()) > 0 {
		if broken := l.deal.checkRosters(); broken != "" {
			return fmt.Errorf("the rosters break the rule that %s", broken)
		}
	}
	for _, row := range u.GetAccounts() {
		if broken := l.checkAccount(l.accounts[row.Id]); broken != "" {
			return fmt.Errorf("account %d breaks the rule that %s", row.Id, broken)
		}
	}
	return l.long.Check(u.GetLong())
}

func (d *Deal) checkRosters() (broken string) {
	for i, r := range d.rosters[1:] {
		switch before := d.rosters[i]; {
		case r.Number <= before.Number || r.LastGate < before.LastGate:
			return "numbers only rise"
		case r.Sealed() && r.Number == before.Number+1 && before.Until != r.From:
			return "one roster ends where the next begins"
		}
	}
	latest := d.Latest()
	for _, m := range latest.departures {
		if listed := latest.Find(m.incarnation) != nil; listed == m.fate.isMissing() || latest.FateOf(m.incarnation) != m.fate {
			return "a gate has one fate"
		}
	}
	return ""
}

func (l *Ledger) checkAccount(a *account.Account) (broken string) {
	if a.Period.Long() {
		if l.long.Account(a.ID).Account != *a {
			return "the record of long windows has a true copy of it"
		}
		return ""
	}
	w := a.Period.At(l.time)
	dealt := l.deal.Drawable(a, w)
	for _, g := range l.deal.Latest().Gates {
		opening, _ := l.deal.Opening(a, w, g.Incarnation)
		dealt += opening
	}
	if dealt > a.Limit {
		return "the openings and the reserve are within the limit"
	}
	return ""
}
