package ledger

// A window's reserve is what is dealt to nobody. It serves two purposes.
//
// Gates draw from it through the log. That takes a few hundred milliseconds, which is fine for a gate
// that sees its units running low, but not for one that has just started and has none. So each gate that
// joins after a window was dealt also has a small part of the reserve, which it derives like any opening.
//
// The reserve is dealt round reserveSeats seats like a pack of cards. The nth newcomer has the nth seat,
// and the seats that no newcomer has are what can be drawn. No seat ever shrinks when the limit rises.

const (
	reserveSeats = 1000
	// maxNewcomers bounds what gates that crash again and again can take of one window.
	maxNewcomers = 200
)

// Reserve returns the part of a window that is dealt to nobody, before any draw.
func (d *Deal) Reserve(a *Account, w Window) int64 {
	switch rosters, _ := d.candidates(a, w); {
	case len(rosters) == 0:
		return 0
	case len(rosters) == 1 && len(rosters[0].Gates) == 0:
		return a.Limit // no gate was up
	}
	return a.Limit - a.dealt()
}

// Drawable returns what can still be drawn from a window's reserve.
func (d *Deal) Drawable(a *Account, w Window) int64 {
	rosters, _ := d.candidates(a, w)
	drawn, remembered := a.Drawn(w)
	if len(rosters) == 0 || !remembered {
		return 0
	}
	newcomers := min(d.Latest().LastGate-rosters[0].LastGate, maxNewcomers)
	return max(beyondSeat(d.Reserve(a, w), newcomers)-drawn, 0)
}

// newcomersPart returns a gate's seat in the reserve of a window that r dealt. Draws that were made
// before the gate joined may have taken some of that. Those made since leave it alone.
func (d *Deal) newcomersPart(a *Account, w Window, r *Roster, g *Gate) int64 {
	drawn, remembered := a.Drawn(w)
	if g.Number <= r.LastGate || g.Number-r.LastGate > maxNewcomers || !remembered {
		return 0
	}
	reserve, seat := d.Reserve(a, w), g.Number-r.LastGate
	return max(beyondSeat(reserve, seat-1)-max(beyondSeat(reserve, seat), drawn), 0)
}

// beyondSeat returns how much of a reserve lies in the seats after the first few.
func beyondSeat(reserve int64, seats uint32) int64 {
	return reserve - reserve/reserveSeats*int64(seats) - min(reserve%reserveSeats, int64(seats))
}
