package ledger

import (
	"cmp"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A limit that has been deleted, or is only staged, is in no gate's policy and so charges nothing. But it can come into force
// in the middle of any window, with all that it has spent. So its account goes on keeping its books: gates that stop pass on their
// places, edits apply, debts are collected and buckets refill. Only two things differ from an account that is in force.
//
//  1. A window that begins after the deletion is closed: no gate gains units of it, and none are drawn. The limit that comes
//     back may be lower, and must hold in that window at once.
//  2. Staging leaves the terms of a window's account as they are, since the staged ones may never be in force (Terms.Aside).
//
// A deleted account ends in two steps. When it lapses, it can no longer come back, and the same limit gets a new account.
// When it retires, the last window whose books it kept is long over, and its ID can be used again.
//
// In format 8 a closed window has no books, staging edits the account, and an account can come back until it retires.

// KeepsBooks reports whether gates account for a window. They do for every window in which its limit can be in force.
func (d *Deal) KeepsBooks(a *account.Account, w account.Window) bool {
	mayComeBack := a.Slot != 0 || w.Start <= a.Lapses.Add(account.HeardBy) // one that follows a slot has yet to be deleted
	return !a.ClosedFor(w) || mayComeBack && !d.InFormat8()
}

// HasStagedTerms reports whether an account may have terms that are only staged, as in format 8. Gates then draw nothing, and use no award.
// If a lower limit were put in force, all of the window's draws would shrink in proportion, even those that had been spent.
func (d *Deal) HasStagedTerms(a *account.Account) bool {
	return d.InFormat8() && a.Closes != 0 && a.Slot != 0
}

// Delete closes an account's later windows. It returns when the account retires.
func (l *Ledger) Delete(id uint32) (retires account.Time) {
	a := l.accounts[id]
	l.close(a)
	a.Slot = 0
	// A new account is dealt no window that ended long before its birth (Predates), and a new bucket starts full.
	longAfter := func(t account.Time) account.Time { return a.Period.At(t.Add(account.HeardBy)).End.Add(account.HeardBy) }
	retires = longAfter(l.time).Add(a.FillTime())
	if !l.deal.InFormat8() && !a.Period.Long() {
		a.Lapses, retires = retires, longAfter(retires)
		l.dateEdit()
	}
	l.publish(a)
	return retires
}

// close closes an account, unless its slot or a deletion has already.
func (l *Ledger) close(a *account.Account) { a.Closes = cmp.Or(a.Closes, l.time.Add(account.Lead)) }
