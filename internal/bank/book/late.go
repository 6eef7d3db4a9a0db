package book

import "slices"

// A new line has no part in windows that are already open. To draw for every tenant's month would take the log a minute. So the
// first deal to have a line also gives it a late opening: its base share, by that deal, of what each window dealt as it opened.
// That comes from every reserve that has it as the deal is announced, by formula and with no row.
//
// Every book must find the same amount, however much later it looks. So the formula reads only what later entries leave alone:
//
//   - the terms that opened the window. One whose limit may have been lowered since has no late opening.
//   - the window's moves. The next move first writes the late openings so far into its rows, and notes through which deal.

// maxArrivals is how many deals can make late openings in one window. A bank that keeps losing its rows would otherwise drain every reserve.
const maxArrivals = MaxRegions

// hasArrivalAfter reports whether a deal with a new line begins after t.
func (b *Book) hasArrivalAfter(t Time) bool {
	return len(b.arrivals) > 0 && b.Deal(b.arrivals[len(b.arrivals)-1]).From > t
}

// lateOpenings passes to give those of the deals after through, in a window that r opened. left is what its reserve had by r's limit.
func (b *Book) lateOpenings(id uint32, r *Regime, dealtAt Time, through uint32, left int64, give func(Line, int64)) {
	if len(b.arrivals) == 0 || b.arrivals[len(b.arrivals)-1] <= through || left <= 0 {
		return
	}
	first, _ := slices.BinarySearch(b.arrivals, r.Deal.Number+1)
	late := *r
	var bases [MaxRegions]Share
	for _, number := range b.arrivals[first:min(first+maxArrivals, len(b.arrivals))] {
		if number <= through || b.loweredBefore(id, dealtAt, number) {
			continue
		}
		late.Deal = b.Deal(number)
		late.Bases(&bases)
		for region, base := range bases {
			if units := int64(base.Flow); late.Deal.newLines>>region&1 != 0 && 0 < units && units <= left {
				left -= units
				give(late.Deal.Lines[region], units)
			}
		}
	}
}

// loweredBefore reports whether the limit that an account had at t may have been lowered by an edit that came before some deal.
func (b *Book) loweredBefore(id uint32, t Time, deal uint32) bool {
	before := func(s *step) bool { return s.loweredBefore != 0 && s.loweredBefore <= deal }
	var scratch [1]step
	steps := b.steps(id, &scratch)
	s := &steps[steps.at(t)]
	return before(s) || s.slot != 0 && before(&b.slots[s.slot][b.slots[s.slot].at(t)])
}
