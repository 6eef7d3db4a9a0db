package grant

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A shadow's call never waits. If the gate has no units for it, one central bucket may still have had some, so the gate owes the call.
// All balances, less all debts, are therefore no more than that bucket would have. It never has less than nothing, so no gate need owe
// more than the gates have. That is the only ground on which a debt is forgiven (custody/bucketdebts.go).

const (
	// debtsArePaidWithin is how long it takes to fetch a bucket's units, if there are any.
	debtsArePaidWithin = time.Second
	// debtsStandFor is how long a shadow's debt makes calls count as over, before it may be forgiven. Those that are forgiven never count as over.
	debtsStandFor = 5 * time.Second
)

// A shadowDebt is what a gate knows of the calls that a shadow bucket allowed without units. Those that did not count as over are its negative balance.
type shadowDebt struct {
	since  time.Duration // when the balance last became negative
	overAt time.Duration // when excess last grew
	// excess is owed beside the balance, for calls that counted as over. In the balance it would make later calls count so too.
	excess    int64
	cheapest  int64  // of those calls
	emptyAt   uint32 // the window in which the whole bucket was last found empty; zero if never
	isCarried bool   // the negative balance outlasts the shadow
}

// isOverShadow reports whether a call that a shadow bucket's balance does not cover is over the limit. Such a call never waits, so it puts the
// gate in debt, and units are fetched as for a refusal. Once a debt has gone unpaid, the bucket is empty.
func (t *Table) isOverShadow(d *debit, now clock.Instant) bool {
	if !d.isBucket {
		return false
	}
	b := d.current
	if b.units >= 0 {
		d.debt.since = now.Mono
	}
	owed := min(d.cost-b.units, d.limit)
	d.backlog, d.backlogSince, d.refusedAt = (owed-1)/d.book.cost+1, tuning.MomentOf(now.Mono), now.Mono
	t.enqueue(d, true)
	if now.Mono-d.debt.since > debtsArePaidWithin || d.cost-b.units > d.mostInBucket() {
		return true
	}
	d.debt.isCarried = true
	return false
}

// mostInBucket returns the most that the whole of a shadow bucket can have gained since it was found empty.
func (a *book) mostInBucket() int64 {
	seconds := int64(a.bucket.at-a.debt.emptyAt) + int64(debtsStandFor/time.Second)
	if a.debt.emptyAt == 0 || seconds > a.limit/max(a.terms.Limit, 1) {
		return a.limit
	}
	return seconds * a.terms.Limit
}

// addExcess has the gate owe units, of which no fewer than cheapest are of any use.
func (a *book) addExcess(units, cheapest int64, now clock.Instant) {
	debt := &a.debt
	if debt.excess == 0 || cheapest < debt.cheapest {
		debt.cheapest = cheapest
	}
	debt.excess, debt.overAt = min(debt.excess+units, mostUnits), now.Mono
}

// Owe has the gate take on another's debt of a bucket.
func (t *Table) Owe(id uint32, units int64) {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.addExcess(units, 1, *t.holderTime)
}

// carried returns the balance from which a bucket's units will be carried forward. If it has none, that is an empty one.
func (a *book) carried() *balance {
	if b := &a.balances[a.bucket.at%keptWindows]; a.awaitsCarry(b) {
		return b
	}
	return new(balance)
}

// overdraft returns how far a shadow's calls have taken a bucket's balance below zero.
func (a *book) overdraft() int64 {
	if !a.shadow && !a.debt.isCarried {
		return 0
	}
	return max(-a.carried().units, 0)
}

// chargeExcess moves some of the excess into the balance, and forgives the rest. The bucket must have been refilled.
func (a *book) chargeExcess(units int64) {
	b := a.carried()
	if b.units >= 0 {
		a.debt.since = a.debt.overAt
	}
	b.units = max(b.units-units, -mostUnits)
	a.debt.excess, a.debt.isCarried = 0, a.debt.isCarried || b.units < 0
}

// A BucketDebt is what a gate owes for the calls that a shadow bucket allowed.
type BucketDebt struct {
	Overdraft, Excess int64
	// IsDue is set if it is time to count the gates. Until then holders may be fetching the units, or calls are still over.
	IsDue bool
}

// BucketDebt returns the gate's debt. Once the bucket is enforced, all of that is taken from the balance.
func (t *Table) BucketDebt(id uint32) BucketDebt {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.debt.excess == 0 && a.overdraft() == 0 {
		return BucketDebt{}
	}
	if t.refill(a, secondOf(*t.holderTime)) && !a.shadow {
		a.chargeExcess(a.debt.excess)
	}
	now, overdraft := t.holderTime.Mono, a.overdraft()
	isQuiet := now-max(a.debt.overAt, a.debt.since) > debtsArePaidWithin
	return BucketDebt{overdraft, a.debt.excess, !a.shadow || isQuiet || overdraft > 0 && now-a.debt.since > debtsStandFor}
}

// TakeBucketDebt returns all of a gate's debt, which it then no longer has. The caller must pass that on to another gate.
func (t *Table) TakeBucketDebt(id uint32) (units int64) {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	overdraft := a.overdraft()
	a.carried().units += overdraft
	units, a.debt.excess = overdraft+a.debt.excess, 0
	return units
}

// ForgiveBeyond is called when all the other gates have been counted, and have no more than so many units of a bucket between them.
// It forgives what those cannot pay. A shadow goes on owing one call, or a gate with few calls would never count any as over.
func (t *Table) ForgiveBeyond(id uint32, others int64) {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	if !t.refill(a, secondOf(*t.holderTime)) {
		return
	}
	b, debt := a.carried(), &a.debt
	if hadThen := others + b.units - a.terms.Limit; !a.shadow { // it has gained a second's refill since those calls
		a.chargeExcess(debt.excess)
	} else if debt.excess > 0 && hadThen >= debt.cheapest {
		a.chargeExcess(min(debt.excess, hadThen))
	}
	debt.excess = 0
	switch {
	case a.overdraft() <= others:
	case !a.shadow:
		b.units = -others
	case t.holderTime.Mono-debt.since > debtsStandFor:
		b.units, debt.emptyAt = max(b.units, -max(others, a.cost)), a.bucket.at
	}
}
