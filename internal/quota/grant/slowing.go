package grant

import "github.com/tollgate/tollgate/internal/quota/account"

// In the terms of bucket.go, a full bucket is K and two windows' refill. A lower r raises K and shrinks those windows, so the units that they
// lose are saved, and given back when rule 5 lets the gate's room grow. That keeps the bound for three reasons:
//
//  1. A gate saves only from windows that its lease let it open by the old rate. Had it not heard of the edit, it would have had those units.
//  2. It saves no more than its part of what K has risen by, and until then all rooms add up to the old K. So the whole stays within the new one.
//  3. Any other edit meanwhile takes what it has saved. So does a change of the deal, since parts of two deals may add up to more than the whole.

// savedBy returns what the gate saves as it hears of a bucket's next terms, in the window that has just been refilled.
func (t *Table) savedBy(a *book, next *account.Account) (units int64) {
	k, deal := &a.bucket, t.deal.Load()
	isSettled := k.at > k.edited && a.terms.Closes == 0 && next.Closes == 0
	if next.Limit >= a.terms.Limit || !isSettled || deal.BeforeFormat10() {
		return 0
	}
	for _, n := range []uint32{k.at, k.at + 1} {
		if b := t.balance(a, n); b != nil {
			opening, _ := deal.Opening(next, second.Window(n), t.incarnation)
			units += max(min(b.issued-opening, b.units), 0)
		}
	}
	opening, _ := deal.Opening(&a.terms, second.Window(k.at), t.incarnation)
	rise := max(t.maxCarryBy(next)-max(t.maxCarry(a), 0), 0)
	return min(units, partOf(rise, opening, a.terms.Limit))
}

// withSaved returns what is carried into window n, once any saved units that are due have been added to a level.
func (a *book) withSaved(n uint32, level, room int64) int64 {
	if n == a.bucket.roomHeldUntil {
		level, a.saved = max(level, min(level+a.saved, room)), 0
	}
	return level
}
