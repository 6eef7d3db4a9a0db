package grant

import "github.com/tollgate/tollgate/internal/quota/account"

// By the rules of bucket.go, a full bucket holds K + r, which is a second's refill less than its burst. So a gate may also spend
// its part of the next second's refill early. In the terms of that file, a span that touches m windows can then spend at most
//
//	K + mr - (what overflowed as the last window began) + (what was spent early in the last window).
//
// If m is 1, that is at most K + 2r, which is within the burst. Otherwise, a span that ends a part f into its last window lasts
// m - 2 - 2d + f seconds or more, and is allowed K + mr + fr. So the bound holds if each gate keeps to these rules:
//
//  1. What it spends early comes out of its own opening of the next window. So no window begins with more than K + r, even with a surplus.
//  2. That is no more than overflowed at this gate as the open window began, plus f of its opening.
//
// The smallest bursts make K negative. Nothing is then carried over, and the refill must lag by -K/r of a second, which is at most 2d:
//
//  3. The lag comes off f. While that leaves f negative, a gate sets aside that part of all the units that it has had
//     of the window, less what overflowed and has not been spent early. They are late, and it neither spends them nor gives them away.
//  4. Units that were spent early cannot be late. So none are spent early, unless as much overflowed as would have been late.

// A pace is how far a gate is ahead of a bucket's refill in the open window, or behind it.
type pace struct {
	overflow int64 // what the gate had no room for, as the window began
	early    int64 // what it has taken from the next window
	late     int64 // what it has set aside of this one
	// full is set if that overflow was half of the gate's opening or more, and wasFull if the last window's was. They do not bear on the bound.
	full, wasFull bool
}

const millisInSecond = 1000

// lag returns that of rule 3 in milliseconds, rounded up.
func (t *Table) lag(a *book) int64 {
	if carry := t.maxCarry(a); carry < 0 {
		return millisInSecond - partOf(millisInSecond, a.terms.Limit+carry, a.terms.Limit)
	}
	return 0
}

// lateOf returns how many of a second's units come in some milliseconds, rounded up.
func lateOf(units, millis int64) int64 {
	units = max(units, 0)
	return units - partOf(units, millisInSecond-millis, millisInSecond)
}

// allowance returns how far ahead of its refill the gate may be at a time. It is negative if units are late. b is the open window's balance.
func (t *Table) allowance(a *book, b *balance, at account.Time) int64 {
	k := &a.bucket
	passed := max(int64(at-second.Window(b.number).Start), 0) - t.lag(a)
	if passed < 0 {
		return k.overflow - lateOf(b.units+b.spent+k.late-k.early, -passed)
	}
	return k.overflow + partOf(b.issued, passed, millisInSecond)
}

// earlyUnits returns how many units a balance may still take from the next window's, which it also returns if there are any.
func (t *Table) earlyUnits(a *book, b *balance, at account.Time) (units int64, next *balance) {
	k := &a.bucket
	if !a.isBucket || b.number != k.at {
		return 0, nil
	}
	// A bucket that is kept low would gain nothing by spending early, and each of its windows would open with no units to trade.
	keptLow := !k.full && !k.wasFull
	if keptLow || k.overflow <= lateOf(b.issued, t.lag(a)) || k.at <= k.edited || t.deal.Load().InFormat8() {
		return 0, nil
	}
	if next = t.balance(a, b.number+1); next == nil {
		return 0, nil
	}
	units = min(t.allowance(a, b, at), b.issued, next.issued) - k.early
	return max(min(units, next.units), 0), next
}

// keepPace must come before any units leave a bucket's open window. It sets aside those that are late, and
// brings the balance up to want if the next window's units may be spent early.
func (t *Table) keepPace(a *book, b *balance, at account.Time, want int64) {
	k := &a.bucket
	if !b.final {
		t.open(a, b)
	}
	if b.number == k.at && (k.late > 0 || t.maxCarry(a) < 0) {
		late := min(max(k.early-t.allowance(a, b, at), 0), k.late+max(b.units, 0))
		b.units, k.late = b.units+k.late-late, late
	}
	if b.units >= want {
		return
	}
	if units, next := t.earlyUnits(a, b, at); units > 0 {
		units = min(units, want-b.units)
		next.units -= units
		b.units, k.early = b.units+units, k.early+units
	}
}
