package grant

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/lease"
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

// othersMayPay reports whether a lowering is so recent that another gate may still allow calls in a window that is spent.
func (t *Table) othersMayPay(d *debit, b *balance, now clock.Instant) bool {
	isRecent := b.number <= d.unsettledThrough || d.awaitsOthersFences(b, now)
	return isRecent && d.cost <= d.limit && len(t.deal.Load().Latest().Gates) > 1
}

// awaitsOthersFences reports whether another gate's fence may have yet to close on a lowered window. It may hear of the edit a lease later than this one.
func (a *book) awaitsOthersFences(b *balance, now clock.Instant) bool {
	if !a.hasFence || now.Mono >= a.fencedFrom+lease.Length {
		return false
	}
	w := a.period.Window(b.number)
	return w.End <= a.fencedThrough && a.terms.LoweredIn(w)
}

// UnknownDebt stands for a debt of any size.
const UnknownDebt = math.MaxInt64

// Debt returns the most that the gate may owe in any window of an account that has yet to end.
func (t *Table) Debt(id uint32) (units int64) {
	a := t.book(id)
	if a.terms.Bucket.Burst != 0 {
		debt := t.BucketDebt(id)
		return debt.Overdraft + debt.Excess
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	open := a.period.Number(account.TimeOf(t.holderTime.Wall))
	for i := range a.balances {
		if number := a.balances[i].number; number >= open {
			b := t.balance(a, number)
			hasOldOpening := !b.opened && b.issued > 0 && t.dealFor(a, a.period.Window(number)) == nil
			if hasOldOpening || len(t.farOf(a, number).strays) > 0 {
				return UnknownDebt
			}
			units = max(units, -b.units)
		}
	}
	if units > 0 && a.terms.Shadow { // the next call adds to it
		return UnknownDebt
	}
	return units
}

// AwaitsArrears reports whether a limit was enforced while some gate owed counts that may bear on it, and still does (ledger/arrears.go).
// region is this gate's. It is false for a tenant's long window, since there the broker waits.
func (t *Table) AwaitsArrears(id uint32, region string, now clock.Instant) bool {
	a, deal := t.book(id), t.deal.Load()
	if a == nil || !deal.HasArrears() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	terms := &a.terms
	if terms.Period == 0 || terms.TightenedIn() <= terms.Created {
		return false
	}
	from := terms.CountsFrom(terms.Period.At(account.TimeOf(now.Wall)))
	if !terms.PerSubject {
		return terms.MayHaveBeenEnforcedIn(account.Window{Start: from}) && deal.AwaitsArrears(id, terms.TightenedIn(), from, "")
	}
	return terms.EnforcedIn(account.Window{Start: from}) && deal.AwaitsArrears(id, terms.TightenedIn(), from, region)
}

// EmptyLine returns the line of a limit for each subject, with nothing remaining.
func (terms *SubjectTerms) EmptyLine(index int, at account.Time) Line {
	line := Line{Index: index, Window: terms.Period.At(at), Limit: terms.Limit}
	if b := terms.Bucket; b.Burst != 0 {
		line.Limit, line.RefillSeconds = b.Burst/b.Unit(), b.Seconds
	}
	return line
}
