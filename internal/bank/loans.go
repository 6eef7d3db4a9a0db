package bank

import (
	"math"
	"math/bits"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// Loans are fractions of their owners' bases. So the shares of all regions add up to the whole whatever the terms and the weights are.

// wholeBase is how many parts a base has. Every number up to 12 divides it, so a small limit is lent in exact units.
const wholeBase = 55440

// parts are so many of wholeBase.
type parts struct{ flow, room uint16 }

func (p *parts) code(c *coder) {
	number(c, &p.flow)
	number(c, &p.room)
}

func (p parts) plus(q parts) parts  { return parts{p.flow + q.flow, p.room + q.room} }
func (p parts) minus(q parts) parts { return parts{p.flow - q.flow, p.room - q.room} }
func (p parts) covers(q parts) bool { return p.flow >= q.flow && p.room >= q.room }

// of returns so much of a base. A window's units are rounded down, and its owner has the rest.
func (p parts) of(base book.Share, isBucket bool) book.Share {
	s := book.Share{Flow: float64(p.flow) * base.Flow / wholeBase, Room: float64(p.room) * base.Room / wholeBase}
	if !isBucket {
		s.Flow = math.Floor(s.Flow)
	}
	return s
}

// partsFor returns the fewest parts of a base that make a share, but no more than most.
func partsFor(s, base book.Share, most parts) parts {
	count := func(s, base float64, most uint16) uint16 {
		if base == 0 {
			return most
		}
		return uint16(min(math.Ceil(s*wholeBase/base-crumb), float64(most)))
	}
	return parts{count(s.Flow, base.Flow, most.flow), count(s.Room, base.Room, most.room)}
}

// loans are those of one account, by the other region.
type loans struct {
	deal uint32 // they were all good under this one
	with uint16 // a bit for each region that has any
	by   [book.MaxRegions]loan
}

type loan struct{ borrowed, lent parts }

// all yields the loans that there are.
func (l *loans) all(yield func(region int, l *loan) bool) {
	for with := l.with; with != 0; with &= with - 1 {
		if region := bits.TrailingZeros16(with); !yield(region, &l.by[region]) {
			return
		}
	}
}

func (l *loans) set(region int, to loan) {
	if l.by[region], l.with = to, l.with|1<<region; to == (loan{}) {
		l.with &^= 1 << region
	}
}

func (l *loans) code(c *coder) {
	if c.reading && l.with != 0 {
		*l = loans{}
	}
	number(c, &l.deal)
	if number(c, &l.with); l.with>>book.MaxRegions != 0 {
		l.with = 0
		c.fail()
	}
	for _, loan := range l.all {
		var word uint64
		for i, part := range [...]uint16{loan.borrowed.flow, loan.borrowed.room, loan.lent.flow, loan.lent.room} {
			word |= uint64(part) << (16 * i)
		}
		c.word(&word)
		loan.borrowed, loan.lent = parts{uint16(word), uint16(word >> 16)}, parts{uint16(word >> 32), uint16(word >> 48)}
	}
}

// stands reports whether a loan that two regions made under an earlier deal is still good under this one.
func stands(d *book.Deal, madeUnder uint32, a, b int) bool {
	return d.Lines[a] != 0 && d.Lines[b] != 0 && d.Since[a] <= madeUnder && d.Since[b] <= madeUnder
}

// follow drops the loans that a deal has ended.
func (l *loans) follow(d *book.Deal, own int) {
	for region := range l.all {
		if !stands(d, l.deal, own, region) {
			l.set(region, loan{})
		}
	}
	l.deal = d.Number
}

// unlent returns how much of the region's own base it still has.
func (l *loans) unlent() parts {
	left := parts{wholeBase, wholeBase}
	for _, loan := range l.all {
		left = left.minus(loan.lent)
	}
	return left
}

// held returns a region's share.
func (l *loans) held(d *book.Deal, bases *[book.MaxRegions]book.Share, own int, isBucket bool) book.Share {
	kept, borrowed := bases[own], book.Share{}
	for region, loan := range l.all {
		if stands(d, l.deal, own, region) {
			kept = less(kept, loan.lent.of(bases[own], isBucket))
			borrowed = sum(borrowed, loan.borrowed.of(bases[region], isBucket))
		}
	}
	return sum(kept, borrowed)
}
