package account

import (
	"iter"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Terms are what an operator sets of an account.
type Terms struct {
	Tenant string
	Period Period
	Limit  int64
	Cost   int64
	Shadow bool
	Bucket Bucket
	// PerSubject is as in Account. An edit ignores it.
	PerSubject bool
	// Slot and Closes are set only if the terms are those of a plan's limit.
	Slot        uint32
	Closes      Time
	edits       Edits
	tightenedIn uint64
	past        Past
	// Aside is set while the limit is only staged, if its window is under an hour. An account that follows it keeps the terms that it has.
	Aside bool
	// Home is the region that a new account is declared to be at home in, if any. An edit ignores it.
	Home string
}

// TermsOf returns the terms of a limit.
func TermsOf(l *tollgatev1.Limit) Terms {
	t := Terms{Tenant: l.GetTenant(), Period: PeriodOf(l), Limit: int64(l.GetLimit()), Cost: max(int64(l.GetCost()), 1), Shadow: l.GetShadow()}
	if l.GetCostFromCall() {
		t.Cost = 1 // each charge says what it spends, and less than the account's cost would be neither granted nor counted as left
	}
	if t.PerSubject = l.GetPer() != ""; l.GetBurst() > 0 {
		t.makeBucket(int64(l.Burst), l.WindowSeconds)
	}
	return t
}

// SlotTerms returns the terms of the accounts that follow a slot, in an epoch.
func SlotTerms(s *nodev1.Slot, epoch uint64) Terms {
	t := TermsOf(s.Limit)
	t.Slot, t.Closes = s.Number, Time(s.Closes)
	t.edits, t.tightenedIn, t.past = editsOf(s.Edits, epoch), tightenedIn(s.Edits, epoch), pastOf(s.Edits, epoch)
	t.Aside = s.Aside && !t.Period.Long() && t.Bucket.Burst == 0
	if s.Epoch != epoch {
		t.Closes = min(t.Closes, 1) // as in Account.EnterEpoch
	}
	return t
}

// Take gives the account new terms. Its tenant and its period never change.
func (a *Account) Take(t Terms) {
	a.Slot, a.slotEdits, a.Lapses = t.Slot, t.edits, 0
	if a.PerSubject {
		a.slotPast = t.past
	}
	if t.Aside {
		return
	}
	a.tightenedIn = max(a.tightenedIn, t.tightenedIn)
	a.Limit = t.Limit
	a.Cost = max(t.Cost, 1)
	a.Shadow = t.Shadow
	a.Bucket = t.Bucket
	a.Closes = t.Closes
}

// Slots holds the terms of some of the plans' limits, by the number of the slot.
//
// An edit of a plan reaches a hundred thousand accounts at one version. So it is saved and sent as one
// slot, and each keeper and gate edits the accounts in its own memory. An account's saved row may
// therefore hold terms that are out of date: whoever reads one must pass it through Resolve.
type Slots map[uint32]Terms

// SlotsOf reads some slots.
func SlotsOf(slots []*nodev1.Slot, epoch uint64) Slots {
	terms := make(Slots, len(slots))
	for _, s := range slots {
		terms[s.Number] = SlotTerms(s, epoch)
	}
	delete(terms, 0) // which stands for none
	return terms
}

// Resolve returns a saved row with the present terms of the slot that it follows.
func (s Slots) Resolve(row *nodev1.AccountRow, epoch uint64) *nodev1.AccountRow {
	t, ok := s[row.Slot]
	if !ok {
		return row
	}
	a := FromRow(row, epoch)
	a.Take(t)
	return a.Row(epoch)
}

// Followers holds the slot that each account follows, by ID. Accounts are large, so to read millions of them for an edit
// of one small plan would take a third of a second.
type Followers []uint32

// Set records the slot of an account, which may be zero.
func (f *Followers) Set(id, slot uint32) {
	if grown := int(id) + 1 - len(*f); grown > 0 {
		*f = append(*f, make([]uint32, grown)...)
	}
	(*f)[id] = slot
}

// Of yields the IDs in [from, to) of the accounts that follow some slots, in order, with their terms. Those are good until the next.
// It ends early if the map is emptied, but may go on yielding the accounts of a slot that has been deleted from it.
func (f Followers) Of(slots Slots, from, to uint32) iter.Seq2[uint32, *Terms] {
	return func(yield func(uint32, *Terms) bool) {
		if len(slots) == 0 {
			return
		}
		var recent [64]struct { // by the slot's number, since a look in the map would take longer than an edit
			slot  uint32
			found bool
			terms Terms
		}
		for id := from; id < min(to, uint32(len(f))) && len(slots) > 0; id++ {
			r := &recent[f[id]%uint32(len(recent))]
			if r.slot != f[id] {
				r.slot = f[id]
				r.terms, r.found = slots[r.slot]
			}
			if r.found && !yield(id, &r.terms) {
				return
			}
		}
	}
}

// FetchAhead is how many IDs ahead a pass over accounts starts to bring them into the cache.
const FetchAhead = 8
