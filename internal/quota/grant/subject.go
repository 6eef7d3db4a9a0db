package grant

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A limit that each subject has for itself has an account, so that it is made, edited and retired like any other.
// Nothing is ever charged to that. Package subject reads its terms, and keeps the counts.

// SubjectTerms are an account's terms for one call.
type SubjectTerms struct {
	ID          uint32
	Shard       uint16
	Created     uint64
	Born        account.Time
	Period      account.Period
	Limit, Cost int64
	Bucket      account.Bucket
	Edited      account.Time // since when a bucket has had its rate and its burst
	Past        account.Past
}

// SubjectTerms reads the terms of an item's account. It fails if there is no such account.
func (t *Table) SubjectTerms(item *Item, into *SubjectTerms) bool {
	a := t.book(item.Account)
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	terms := &a.terms
	into.ID, into.Shard, into.Created, into.Born = terms.ID, terms.Shard, terms.Created, terms.Born
	into.Period, into.Limit, into.Cost, into.Bucket = terms.Period, terms.Limit, max(a.costOf(item), 1), terms.Bucket
	into.Edited, into.Past = terms.Past()
	return terms.PerSubject && terms.Period != 0 && (!item.Quoted || item.Created == terms.Created)
}

// Reopened reports whether an operator or a migration has opened one account's long window.
func (t *Table) Reopened(id uint32, w account.Window) (reopened bool) {
	t.withLong(id, w, func(a *book, b *balance) { reopened = a.correctionOf(b.number).reopened })
	return reopened
}

// OnNewRate has the holder call f, with no account locked, each time that such a bucket has taken another rate.
func (t *Table) OnNewRate(f func(id uint32, now clock.Instant)) { t.onNewRate = f }

// HasSubjects reports whether the table has ever had such an account.
func (t *Table) HasSubjects() bool { return t.hasSubjects.Load() }
