package grant

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A fence keeps calls from the units of some windows, until the gates that may owe those have answered (custody/fence.go).
// The units stay in the balances, where debtors and holders can reach them.

// Fence has calls refused, from some monotonic time on, in an account's windows that end by the given time. It replaces any earlier fence.
func (t *Table) Fence(id uint32, through account.Time, from time.Duration) {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hasFence, a.fencedThrough, a.fencedFrom = through != 0, through, from
}

// isFenced reports whether no call may spend a balance.
func (a *book) isFenced(b *balance, now clock.Instant) bool {
	if !a.hasFence {
		return false
	}
	// Once no balance can be that of a fenced window, calls take the short cut again.
	a.hasFence = a.period.Window(b.number-keptWindows).End <= a.fencedThrough
	return now.Mono >= a.fencedFrom && a.period.Window(b.number).End <= a.fencedThrough
}

// MayOwe reports whether the gate may be in debt in any window of an account that has yet to end.
func (t *Table) MayOwe(id uint32) bool {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	open := a.period.Number(account.TimeOf(t.holderTime.Wall))
	for i := range a.balances {
		if number := a.balances[i].number; number >= open {
			b := t.balance(a, number)
			hasOldOpening := !b.opened && b.issued > 0 && t.dealFor(a, a.period.Window(number)) == nil
			if b.units < 0 || hasOldOpening || len(t.farOf(a, number).strays) > 0 {
				return true
			}
		}
	}
	return false
}
