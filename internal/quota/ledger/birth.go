package ledger

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// An account's first window, and a bucket's first fill, are dealt by the roster at its birth. That roster should list only gates that
// can still hear of the account. A gate that stops in touch waits until it knows the sealed roster without it, so no account is
// born before that one. A gate that stops out of touch leaves its part of the accounts that it never heard of to an heir (grant/unopened.go).

const (
	// birthAhead is how far after the log's time an account is born. The log's time lags, and without
	// this a gate that had just become ready would be left out of a new limit's first window.
	birthAhead = 700 * time.Millisecond
	// latestBirth bounds that for a roster which is far off, as after a horizon from fast clocks. No window opens until the horizon reaches the birth.
	latestBirth = 10 * time.Second
)

// Create makes an account. Any earlier account with that ID must have retired (see Delete).
func (l *Ledger) Create(id uint32, t account.Terms) {
	for int(id) >= len(l.accounts) {
		l.addAccount(account.Account{})
	}
	a := l.accounts[id]
	*a = account.New(id, l.index, l.birth(t.Period), t, l.deal.InFormat8())
	a.Declare(l.homeNamed(t.Home))
	t.Aside = false // it has no other terms
	sized := *a
	sized.Take(t)
	if t.Bucket.Burst != 0 && !l.deal.BeforeFormat10() {
		a.Grain = sized.BucketGrain()
	}
	if home, declared := a.DeclaredHome(); declared && !a.Period.Long() {
		a.BeginWith(l.atHome(&sized, home))
	}
	l.Edit(id, t)
	if l.reopenNew && l.deal.Closed(t.Period.At(l.time)) {
		l.long.Reopen(id)
	}
}

// remake makes a long account anew, with the terms that it has.
func (l *Ledger) remake(id uint32) {
	a := l.accounts[id]
	a.Created, a.Born = l.index, l.time.Add(birthAhead)
	l.publish(a)
}

// birth returns when an account that is made now is born.
func (l *Ledger) birth(p account.Period) account.Time {
	born, rosters := l.time.Add(birthAhead), l.deal.rosters
	if l.deal.InFormat8() || p.Long() {
		return born
	}
	for i := len(rosters) - 1; i > 0 && rosters[i].From > born; i-- {
		r := rosters[i]
		dropsAGate := slices.ContainsFunc(rosters[i-1].Gates, func(g *Gate) bool { return r.Find(g.Incarnation) == nil })
		if r.Sealed() && dropsAGate && r.From <= l.time.Add(latestBirth) {
			return r.From
		}
	}
	return born
}

// FirstFill returns the time whose roster deals a new bucket's burst. That is its birth or, if no gate was running then,
// the first second that any gate is dealt. It fails while that is not known.
func (d *Deal) FirstFill(a *account.Account) (t account.Time, known bool) {
	isEmpty := func(r *Roster) bool { return len(r.Gates) == 0 }
	for t = a.Born; a.FillPassesOn(); {
		rosters := d.RostersAt(t)
		if !slices.ContainsFunc(rosters, isEmpty) {
			break
		}
		if len(rosters) > 1 || rosters[0].Until == 0 {
			return 0, false
		}
		t = a.Period.At(rosters[0].Until - 1).End
	}
	return t, true
}

// keepsFirstFill reports whether some terms can stand as those that a bucket was made with, since no gate has been dealt any of it yet.
// A raise adds no units, so before format 10 a higher burst cannot.
func (l *Ledger) keepsFirstFill(a *account.Account, t account.Terms) bool {
	latest := l.deal.Latest()
	unfilled := a.FillPassesOn() && len(latest.Gates) == 0 && latest.Sealed() && latest.From <= a.Born
	canShrinkFill := a.Bucket.Burst != 0 && a.HasFirstTerms() && !l.deal.BeforeFormat10()
	burstMayStand := t.Bucket.Burst <= a.Bucket.Burst || canShrinkFill
	return unfilled && a.Slot == 0 && t.Slot == 0 && burstMayStand
}
