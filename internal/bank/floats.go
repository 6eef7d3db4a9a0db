package bank

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// The bank and its gates must work out the same part from the same float, so the formulas here are protocol, and not tuning.

// A float is the share of an account that the seats divide among themselves. The zero value stands for the usual one.
//
// A float that a notice has set holds until the account's terms or the deal next change, and is then nothing. The region's
// share may be smaller from then on, and no edit has to wait for the gates to hear of that.
type float struct {
	book.Share
	from book.Time
}

func (f *float) code(c *coder) {
	if number(c, &f.from); f.from != 0 {
		c.share(&f.Share)
	} else {
		f.Share = book.Share{}
	}
}

// at returns the float for a window that is dealt at a time, or for a bucket at that time.
func (f *float) at(t book.Time, a *book.Account, r *book.Regime, base book.Share) book.Share {
	switch {
	case f.from == 0:
		return usualFloat(a, r, base)
	case r.Since <= f.from && f.from <= t && r.Whole.Flow > 0: // a closed window has none
		return f.Share
	}
	return book.Share{}
}

const (
	// floated is the part of a fleeting account that the gates have. The pool has the rest, for whichever gate runs out.
	floated = 0.8
	// A gate that dies loses what it holds. So a float has the units of only so many milliseconds at the limit's rate,
	floatLasts = 5000
	// or this part of a long window, which is enough for a first call.
	leastFloat = 1.0 / 2000
)

// usualFloat returns the float of an account that has never had a notice. held is the region's share.
func usualFloat(a *book.Account, r *book.Regime, held book.Share) book.Share {
	switch {
	case a.Bucket:
		return book.Share{Flow: floated * held.Flow, Room: floated * min(held.Room, floatLasts*held.Flow)}
	case a.Period.Fleeting():
		return book.Share{Flow: math.Floor(floated * held.Flow)}
	}
	w := a.Period.At(0)
	part := max(floatLasts/float64(w.End-w.Start), leastFloat)
	return book.Share{Flow: math.Floor(min(held.Flow/2, float64(r.Limit)*part))}
}

// From manySeats on, a bucket's float must have two calls for each. One call each is soon recalled, at the cost of a refund from every gate.
const manySeats = 8

// seatPart returns what each of so many seats has of a float. A part too small for a call stays in the pool.
func seatPart(f book.Share, seats int, a *book.Account, r *book.Regime) book.Share {
	n, cost := float64(seats), float64(max(r.Cost, 1))
	switch {
	case seats == 0 || a.Bucket && (f.Room < n*cost || seats >= manySeats && f.Room < 2*n*cost):
		return book.Share{}
	case a.Bucket:
		return book.Share{Flow: f.Flow / n, Room: f.Room / n}
	}
	return book.Share{Flow: math.Floor(f.Flow/(n*cost)) * cost}
}

// isEarly reports whether a window waits for a deal that begins after some time. It must stay shut until the seats of that deal's time are known.
func isEarly(a *book.Account, w book.Window, dealtAt, t book.Time) bool {
	return dealtAt > max(w.Start, a.Born, t)
}

// baseOf returns what the log deals to a region's line.
func baseOf(r *book.Regime, region int, line book.Line) book.Share {
	if line == 0 || r.Deal.Lines[region] != line {
		return book.Share{}
	}
	var bases [book.MaxRegions]book.Share
	r.Bases(&bases)
	return bases[region]
}

func sum(a, b book.Share) book.Share { return book.Share{Flow: a.Flow + b.Flow, Room: a.Room + b.Room} }

// less returns a − b, or zero where that is negative.
func less(a, b book.Share) book.Share {
	return book.Share{Flow: max(a.Flow-b.Flow, 0), Room: max(a.Room-b.Room, 0)}
}

func larger(a, b book.Share) book.Share {
	return book.Share{Flow: max(a.Flow, b.Flow), Room: max(a.Room, b.Room)}
}

func smaller(a, b book.Share) book.Share {
	return book.Share{Flow: min(a.Flow, b.Flow), Room: min(a.Room, b.Room)}
}

// upTo cuts an amount that tuning has chosen down to what there is. It may be anything, even not a number.
func upTo(units, most float64) float64 {
	if units > 0 {
		return max(min(units, most), 0)
	}
	return 0
}

func within(s, most book.Share) book.Share {
	return book.Share{Flow: upTo(s.Flow, most.Flow), Room: upTo(s.Room, most.Room)}
}

func times(s book.Share, n int) book.Share {
	return book.Share{Flow: s.Flow * float64(n), Room: s.Room * float64(n)}
}
