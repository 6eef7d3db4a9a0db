package custody

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file tells the holder of units that no balance shows, so that it calls no window spent and no bucket empty while there are any.

// CountLasts is how long, in seconds, a holder believes a gate's count of a bucket.
const CountLasts = 2.0

// HidesUnits reports whether the gate has or awaits units of a window that no holder counts, and that may yet be spent.
func (c *Custody) HidesUnits(terms *account.Account, w account.Window) bool {
	if c.sending(terms.ID) || terms.SlowBucket() && c.hidesFromCensus(terms, w) {
		return true
	}
	if tuning.Extended(terms.Period) && c.table.AwaitsOpening(terms.ID, w) {
		return true
	}
	if !c.holder.Scheduled(Settling, terms.ID) {
		return false
	}
	withheld := c.table.Holding(terms.ID, w).Withheld
	if c.gatherer(terms) != nil {
		return withheld > 0 || c.table.HasFraction(terms.ID, w)
	}
	return withheld > 0 && !c.withholdsForGood(terms, w, withheld)
}

// hidesFromCensus reports whether the gate may have more of a bucket than its balance of a window shows.
// So it does for a while after it has sent a whole call away. Gates are not counted at one instant, and units could otherwise slip past them all.
func (c *Custody) hidesFromCensus(terms *account.Account, w account.Window) bool {
	gaveAt := c.accounts[terms.ID].gaveAt
	return c.cannotCount(terms, w) || gaveAt != 0 && c.moment().Since(gaveAt) < CountLasts
}

// cannotCount reports whether the gate keeps units of a bucket anywhere but in its balance of a window.
func (c *Custody) cannotCount(terms *account.Account, w account.Window) bool {
	present, _, inTouch := c.table.Surplus(terms.ID)
	return !inTouch || present != w || c.parked[terms.ID].Units > 0
}

// noteLotSent is called when units of a bucket have gone into a message.
func (c *Custody) noteLotSent(terms *account.Account, units int64) {
	if NeedsCensus(terms) && units >= terms.Cost {
		c.accounts[terms.ID].gaveAt = c.moment()
	}
	if units > terms.Limit && (terms.Shadow || c.fenceOf(terms) != nil) {
		c.accounts[terms.ID].movedAt = c.moment()
	}
}

// NeedsCensus reports whether an account is a bucket that takes long enough to gain a call for a count to be of use.
func NeedsCensus(terms *account.Account) bool {
	const shortestWait = 5 // seconds
	return terms.SlowBucket() && terms.Cost >= shortestWait*terms.Limit
}

// IsCrumb reports whether a message brings no more of a bucket than a second's refill. While calls are refused, each gate's
// refill is always on its way somewhere. A census that waited for those units too would never end.
func IsCrumb(terms *account.Account, m *Message) bool {
	return NeedsCensus(terms) && m.Kind != handover && m.Units <= terms.Limit
}
