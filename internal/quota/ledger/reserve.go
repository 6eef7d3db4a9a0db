package ledger

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A window's reserve is what is dealt to nobody. It serves three purposes.
//
// Gates draw from it through the log. That takes a few hundred milliseconds, which is fine for a gate
// that sees its units running low, but not for one that has just started and has none. So each gate that
// joins after a window was dealt also has a small part of the reserve, which it derives like any opening.
// And a region that was absent when the window was dealt has its part there (absence.go).
//
// Picture the reserve as a line of units. Newcomers and returning regions take theirs from the near end, in
// the order in which the log lists them, and draws take from the far end. A draw stops where the last of those
// parts ends, and a part stops where earlier draws began. So no unit is taken twice, and no part needs a record.
//
// A newcomer's part is a seat: the reserve is dealt round reserveSeats seats like a pack of cards. No seat,
// and no region's part, ever shrinks when the limit rises.

const (
	reserveSeats = 1000
	// maxNewcomers bounds what gates that crash again and again can take of one window.
	maxNewcomers = 200
)

// Reserve returns the part of a window that is dealt to nobody, before any draw.
// While a roster is not sealed, it is the least that the reserve may turn out to be.
func (d *Deal) Reserve(a *account.Account, w account.Window) int64 { return d.leastBeyond(a, w, 0) }

// Drawable returns what can still be drawn from a window's reserve.
func (d *Deal) Drawable(a *account.Account, w account.Window) int64 {
	drawn, remembered := a.Drawn(w)
	if !remembered {
		return 0
	}
	return max(d.leastBeyond(a, w, d.Latest().LastGate+1)-drawn, 0)
}

// leastBeyond returns how much of a window's reserve had not been given out before the gate with a given number joined.
func (d *Deal) leastBeyond(a *account.Account, w account.Window, number uint32) int64 {
	rosters, _ := d.candidates(a, w)
	if len(rosters) == 0 {
		return 0
	}
	a = a.Dealing(w)
	least := int64(math.MaxInt64)
	for _, r := range rosters {
		least = min(least, r.beyond(a, max(number, 1)-1, r.returnsBefore(number)))
	}
	return least
}

// newcomersPart returns what a gate has of the reserve of a window that r dealt: its seat, and its region's part if it was the
// first to return. Draws that were made before the gate joined may have taken some of that. Those made since leave it alone.
func (d *Deal) newcomersPart(a *account.Account, w account.Window, r *Roster, g *Gate) (units int64) {
	units = r.seat(a, w, g.Number)
	for i, absent := range r.absences {
		if absent.successor == g.Incarnation {
			units += r.returnersPart(a, w, i)
		}
	}
	return units
}

// seat returns the seat of the gate with a given number.
func (r *Roster) seat(a *account.Account, w account.Window, number uint32) int64 {
	returns := r.returnsBefore(number)
	return undrawn(a, w, r.beyond(a, number-1, returns), r.beyond(a, number, returns))
}

// returnersPart returns the part of the region of one of the roster's absences, which has returned.
func (r *Roster) returnersPart(a *account.Account, w account.Window, i int) int64 {
	lastGate := r.absences[i].lastGate
	return undrawn(a, w, r.beyond(a, lastGate, i), r.beyond(a, lastGate, i+1))
}

// undrawn returns how much of a stretch of a window's reserve no draw has taken.
func undrawn(a *account.Account, w account.Window, near, far int64) int64 {
	drawn, remembered := a.Drawn(w)
	if !remembered {
		return 0
	}
	return max(near-max(far, drawn), 0)
}

// beyond returns how much is left of the reserve of a window that r deals, once the gates up
// to a number have had their seats, and so many of the absent regions their parts.
func (r *Roster) beyond(a *account.Account, lastGate uint32, returns int) int64 {
	if a.MayBeWhole() && r.present > 0 {
		return a.Raised()
	}
	shared := a.Limit - a.Dealt()
	if r.present == 0 && !r.keepsParts(a) {
		shared = a.Limit // no gate was up
	}
	newcomers := min(max(lastGate, r.LastGate)-r.LastGate, maxNewcomers)
	return beyondSeat(shared, reserveSeats, int(newcomers)) + r.keptFor(a, returns) + a.Raised()
}

// keepsParts reports whether the roster keeps parts of an account's windows for absent regions. A short window has no reserve.
func (r *Roster) keepsParts(a *account.Account) bool {
	return len(r.absences) > 0 && a.Period > account.ShortPeriod
}

// keptFor returns the parts of the absent regions, but for the first few to return.
func (r *Roster) keptFor(a *account.Account, returns int) int64 {
	if !r.keepsParts(a) {
		return 0
	}
	var seats, taken int // a region has as many as its weight
	for region, gates := range r.Regions {
		taken += min(len(gates), 1) * int(r.RegionWeights[region])
	}
	seats = taken
	for i, absent := range r.absences {
		if seats += int(r.RegionWeights[absent.region]); i < returns {
			taken = seats
		}
	}
	if seats == 0 {
		seats, taken = r.present+len(r.absences), r.present+returns
	}
	return beyondSeat(a.Dealt(), seats, taken)
}

// beyondSeat deals units round some seats, and returns how many lie in those after the first few.
func beyondSeat(units int64, seats, first int) int64 {
	return units - units/int64(seats)*int64(first) - min(units%int64(seats), int64(first))
}
