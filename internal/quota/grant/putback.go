package grant

import "github.com/tollgate/tollgate/internal/quota/account"

// trimPutBack is called before a deleted bucket comes back with a burst that is lower by so much. An ordinary lowering is paid for as the next window
// begins. But no call was going by the old burst, so the gate pays at once: it keeps what it has room for, or its surplus less the whole fall.
func (t *Table) trimPutBack(a *book, next *account.Account, fall int64) {
	b := &a.balances[a.bucket.at%keptWindows]
	if !a.awaitsCarry(b) {
		return
	}
	opening, _ := t.deal.Load().Opening(next, second.Window(b.number), t.incarnation)
	room := partOf(max(t.maxCarryBy(next), 0), opening, next.Limit)
	b.units = max(min(b.units, room+b.issued), b.units-fall)
}
