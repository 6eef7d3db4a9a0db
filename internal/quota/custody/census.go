package custody

import (
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A window that has spent more than its limit keeps its debts, and so its fence, until a raise. Gates may die meanwhile.
// Once every gate has said how much it owes, debts only shrink, or pass from a gate that stops to another. So the gates
// that are missing owe no more than was stated by those that have left, and a pledge of that much answers for them.

// A census is what all the gates last said that they owed of one account.
type census struct {
	debts []debt
	// loweredSince is set if the limit has fallen since. Each gate may then also owe what its sources have shrunk by.
	loweredSince bool
}

// A debt is what one gate has stated under a roster. One without a roster is another gate's sum for all that were missing.
type debt struct {
	units       int64
	incarnation uint64
	roster      *ledger.Roster
}

// isWhole reports whether a census, which may be nil, bounds all of its account's debts.
func (s *census) isWhole() bool { return s != nil && !s.loweredSince }

// mayBeLost reports whether a debt may be where no statement under the latest roster counts it: with a missing gate, or in a deposit.
func (d debt) mayBeLost(deal *ledger.Deal, w account.Window) bool {
	if d.roster == nil {
		return true
	}
	return deal.Latest().FateOf(d.incarnation) != ledger.Up && (deal.MissesGateSince(d.roster) || deal.MayHoldDeposit(w))
}

func sumOf(debts []debt) (units int64) {
	for _, d := range debts {
		units += min(d.units, grant.UnknownDebt-units)
	}
	return units
}

// takeCensus brings a fence's census, and what it says of the missing gates, up to date. own is this gate's debt.
func (c *Custody) takeCensus(f *fence, terms *account.Account, w account.Window, own int64, others *answers) {
	if terms.Period <= account.ShortPeriod { // a hand-over drops such a window's debts
		return
	}
	deal := c.table.Deal()
	speakOfWindow := others.since < w.End
	lost, known := c.lostDebts(f, terms, w)
	if told, ok := others.lostOf(f); ok && speakOfWindow && (!known || told < sumOf(lost)) {
		lost, known = []debt{{units: told}}, true
	}
	allHaveStated := f.lastEdit <= others.editsThrough && f.id < others.owingFrom && deal.Latest().FateOf(c.me.Incarnation) == ledger.Up
	before := f.lost
	f.lost = max(f.lost, sumOf(lost))
	if known && allHaveStated && speakOfWindow {
		if all := slices.Concat(lost, others.owing[f.id], []debt{{own, c.me.Incarnation, deal.Latest()}}); sumOf(all) != grant.UnknownDebt {
			f.census, f.lost = &census{debts: all}, sumOf(lost)
		}
	}
	if f.lost != before {
		c.beginSettling(f.id)
	}
}

// lostDebts returns those of a fence's debts that nobody may be there to collect, and whether there can be no others.
func (c *Custody) lostDebts(f *fence, terms *account.Account, w account.Window) (lost []debt, known bool) {
	deal := c.table.Deal()
	if missing, _ := deal.Missing(terms, w); !missing && !deal.MayHoldDeposit(w) {
		return nil, true
	}
	if f.census != nil {
		for _, d := range f.census.debts {
			if d.units > 0 && d.mayBeLost(deal, w) {
				lost = append(lost, d)
			}
		}
	}
	return lost, f.census.isWhole()
}

// censusIn returns an account's fence, if that covers a window and has a census.
func (c *Custody) censusIn(terms *account.Account, w account.Window) *fence {
	if f := c.fenceOf(terms); f != nil && f.census != nil && w.End <= f.through {
		return f
	}
	return nil
}

// hasOpenFence reports whether every gate of the present roster has stated that it owes nothing of a window, and a pledge covers the rest.
// Withheld units then need not wait for the steps of Settle, which begin again at each stop of a deploy.
func (c *Custody) hasOpenFence(terms *account.Account, w account.Window) bool {
	f := c.censusIn(terms, w)
	return f != nil && f.open && f.census.isWhole()
}
