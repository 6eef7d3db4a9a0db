package book

import (
	"slices"
	"sort"
)

// A Deal says which regions share every limit, from some time until the next deal. It is replaced and never edited.
type Deal struct {
	Number uint32 // rises by one
	From   Time
	// Lines has zero for a region that is not dealt.
	Lines [MaxRegions]Line
	// Since has the number of the deal from which each line has been dealt without a break.
	Since   [MaxRegions]uint32
	Weights [MaxRegions]uint8

	unsealed uint64 // as in step
	newLines uint16 // a bit for each region whose line has never been dealt before
}

// Sealed reports whether From is final.
func (d *Deal) Sealed() bool { return d.unsealed == 0 }

// Empty reports whether the deal has no line.
func (d *Deal) Empty() bool { return d.Lines == [MaxRegions]Line{} }

var noDeal = new(Deal)

// DealAt returns the deal at t, or the oldest that the book has. It is final only within the horizon, and if it is sealed.
//
// A new cluster has no deal until it has a bank, and DealAt then returns an empty one with the number 0. Nobody can have used
// that, so the first deal needs no seal, and holds from the beginning of time. A later epoch begins with an empty deal.
func (b *Book) DealAt(t Time) *Deal {
	if len(b.deals) == 0 {
		return noDeal
	}
	return b.deals[b.dealIndex(t)]
}

// LatestOpening returns the latest time, ahead of its own, as of which a node may have opened a window: that of an account's birth,
// or of a deal that follows an empty one.
func (b *Book) LatestOpening() Time {
	if b.dealingResumes(b.time, Never) {
		return max(b.time, b.DealAt(Never).From)
	}
	return b.time
}

// Deal returns the deal with some number, or nil if it is forgotten or yet to come.
func (b *Book) Deal(number uint32) *Deal {
	if len(b.deals) == 0 || number-b.deals[0].Number >= uint32(len(b.deals)) {
		return nil
	}
	return b.deals[number-b.deals[0].Number]
}

// dealIndex is timeline.at for deals, of which a month can have many.
func (b *Book) dealIndex(t Time) int {
	last := len(b.deals) - 1
	if last <= 0 || b.deals[last].From <= t {
		return max(last, 0)
	}
	return sort.Search(last, func(i int) bool { return b.deals[i+1].From > t })
}

// IsDealtFrom reports whether any deal may have a region, from some time on. One that is unsealed may yet be put off.
func (b *Book) IsDealtFrom(region int, t Time) bool {
	first := min(b.dealIndex(t), max(len(b.deals)-len(b.unsealedDeals())-1, 0))
	return slices.ContainsFunc(b.deals[first:], func(d *Deal) bool { return d.Lines[region] != 0 })
}

// dealUntil returns when the deal with some index ends.
func (b *Book) dealUntil(i int) Time {
	if i+1 == len(b.deals) {
		return Never
	}
	return b.deals[i+1].From
}

// dealingResumes reports whether a deal that follows an empty one begins in [from, until).
func (b *Book) dealingResumes(from, until Time) bool {
	for i := b.dealIndex(from - 1); i+1 < len(b.deals) && b.deals[i+1].From < until; i++ {
		if b.deals[i].Empty() {
			return true
		}
	}
	return false
}

// setDeal adds a deal, or replaces the one with its number.
func (b *Book) setDeal(d *Deal) {
	if b.Deal(d.Number) != nil {
		b.deals[d.Number-b.deals[0].Number] = d
	} else if b.deals = append(b.deals, d); d.newLines != 0 {
		b.arrivals = append(b.arrivals, d.Number)
	}
}

// unsealedDeals returns the latest deals, back to the first that is unsealed.
func (b *Book) unsealedDeals() []*Deal {
	first := len(b.deals)
	for first > 0 && !b.deals[first-1].Sealed() {
		first--
	}
	return b.deals[first:]
}

// sealDeals is timeline.seal for deals. It returns the numbers of those that it has replaced.
func (b *Book) sealDeals(through uint64, horizon Time) (numbers []uint32) {
	for _, old := range b.unsealedDeals() {
		d := *old
		if d.From = max(d.From, b.Deal(d.Number-1).From); d.unsealed <= through {
			d.unsealed, d.From = 0, max(d.From, horizon+1)
		}
		if d != *old {
			b.setDeal(&d)
			numbers = append(numbers, d.Number)
		}
	}
	return numbers
}

// advance moves the book's time on, and returns the deals that it forgets: those which ended before any open window began.
func (b *Book) advance(t Time) (forgotten []*Deal) {
	b.time = max(b.time, t)
	old := min(b.dealIndex(b.forgotten().Add(-longestMemory)), max(len(b.deals)-len(b.unsealedDeals())-1, 0))
	if forgotten = b.deals[:old]; old > 0 {
		b.deals = slices.Clone(b.deals[old:])
		b.arrivals = slices.DeleteFunc(b.arrivals, func(number uint32) bool { return b.Deal(number) == nil })
	}
	return forgotten
}

// redeal announces a deal among the present lines of some regions, unless the latest is just that.
func (l *Ledger) redeal(dealt func(region int) bool) {
	b := l.book
	last := b.DealAt(Never)
	d := &Deal{Number: last.Number + 1}
	for region, name := range b.regions {
		if line := b.Post(region).Line; line != 0 && dealt(region) {
			d.Lines[region], d.Since[region], d.Weights[region] = line, d.Number, l.weight(name)
			if line == last.Lines[region] {
				d.Since[region] = last.Since[region]
			} else if !slices.ContainsFunc(b.deals, func(old *Deal) bool { return old.Lines[region] == line }) {
				d.newLines |= 1 << region
			}
		}
	}
	if d.Lines == last.Lines && d.Weights == last.Weights {
		return
	}
	if last != noDeal {
		d.From, d.unsealed = l.announce(last.From), l.index
	}
	b.setDeal(d)
	l.publish(dealRow, d.Number)
}

// isDealt reports whether the latest deal has a region.
func (l *Ledger) isDealt(region int) bool { return l.book.DealAt(Never).Lines[region] != 0 }

// SetWeight sets a region's weight in the deals to come. The default is 1.
func (l *Ledger) SetWeight(region string, weight uint8) {
	l.weights[region] = uint32(weight)
	l.publish(headRow, 0)
	l.redeal(l.isDealt)
}

func (l *Ledger) weight(region string) uint8 {
	if w, set := l.weights[region]; set {
		return uint8(w)
	}
	return 1
}
