package grant

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// debtsArePaidWithin is how long it takes to fetch a bucket's units, if there are any.
	debtsArePaidWithin = time.Second
	// roundsInSecond is how often the holder calls ReviewDebt.
	roundsInSecond = 2
	// emptyAfterRounds is how many rounds of asking must bring no more than the refill, before the whole bucket is taken to be empty.
	emptyAfterRounds = 5 * roundsInSecond
	// mostRounds is for how many rounds a gate asks while it cannot tell. It then keeps the debt, and asks only as calls come.
	mostRounds = 60 * roundsInSecond
)

// A shadowDebt is what a gate knows of the calls that a shadow bucket counted without units. The debt itself is its negative balance.
type shadowDebt struct {
	since      time.Duration // when the balance last became negative
	owed       int64         // at the last ReviewDebt
	emptyAt    uint32        // the window in which the whole bucket was last found empty; zero if never
	dryRounds  uint8         // reviews in a row that found no more paid than the refill
	rounds     uint8         // reviews since the debt last grew
	isAskedFor bool          // the holder asks for its units, whether or not calls come
	isCarried  bool          // it outlasts the shadow
}

// isOverShadow reports whether a call that a shadow bucket's balance does not cover is over the limit. Such a call never waits, so it puts the
// gate in debt, and units are fetched as for a refusal. Once a debt has gone unpaid, the bucket is empty.
func (t *Table) isOverShadow(d *debit, now clock.Instant) bool {
	if !d.isBucket {
		return false
	}
	b := d.current
	if b.units >= 0 {
		d.debt.since, d.debt.dryRounds = now.Mono, 0
	}
	owed := min(d.cost-b.units, d.limit)
	d.backlog, d.backlogSince, d.refusedAt = (owed-1)/d.book.cost+1, tuning.MomentOf(now.Mono), now.Mono
	t.enqueue(d, true)
	if now.Mono-d.debt.since > debtsArePaidWithin || d.cost-b.units > d.mostInBucket() {
		return true
	}
	d.debt.isAskedFor, d.debt.isCarried, d.debt.rounds = true, true, 0
	return false
}

// mostInBucket returns the most that the whole of a shadow bucket can have gained since it was found empty.
func (a *book) mostInBucket() int64 {
	seconds := int64(a.bucket.at-a.debt.emptyAt) + emptyAfterRounds/roundsInSecond
	if a.debt.emptyAt == 0 || seconds > a.limit/max(a.terms.Limit, 1) {
		return a.limit
	}
	return seconds * a.terms.Limit
}

// owes returns a bucket's debt at this gate.
func (a *book) owes() int64 {
	if b := &a.balances[a.bucket.at%keptWindows]; b.number == a.bucket.at {
		return max(-b.units, 0)
	}
	return 0
}

// addDebtTo makes a shadow's debt look like calls that have just been refused, for which holders fetch units.
func (a *book) addDebtTo(d *tuning.Demand) {
	if owed := a.owes(); owed > 0 {
		d.Backlog, d.Idle = max(d.Backlog, float32((owed-1)/a.cost+1)), 0
	}
}

// AsksForDebt reports whether ReviewDebt should be called for a bucket.
func (t *Table) AsksForDebt(id uint32) bool {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.debt.isAskedFor
}

// ReviewDebt reports whether the holder should ask again for the units that a shadow bucket owes.
// If asking shows that there are none, one central bucket would have refused those calls, so the debt is forgiven. One call of it
// is left, or a gate with few calls would never count any as over. Nothing is forgiven while some gate may be out of reach.
func (t *Table) ReviewDebt(id uint32) (askAgain bool) {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	debt := &a.debt
	if !debt.isAskedFor {
		return false
	}
	inTouch := t.refill(a, secondOf(*t.holderTime))
	owed := a.owes()
	unitsCame := debt.owed-owed > 2*a.terms.Limit
	debt.owed, debt.rounds, debt.dryRounds = owed, debt.rounds+1, debt.dryRounds+1
	if unitsCame || !inTouch || t.deal.Load().MayHideFromBucket(&a.terms, account.TimeOf(t.holderTime.Wall)) {
		debt.dryRounds = 0
	}
	isEmpty := owed > 0 && debt.dryRounds > emptyAfterRounds
	debt.isAskedFor = owed > 0 && !isEmpty && debt.rounds < mostRounds
	if isEmpty {
		a.balances[a.bucket.at%keptWindows].units = -min(owed, a.cost)
		debt.emptyAt = a.bucket.at
	}
	return debt.isAskedFor
}
