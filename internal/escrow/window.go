package escrow

import (
	"slices"
	"sort"
)

// A window is where the units of one account are, for one stretch of time.
type window struct {
	start   int64
	reserve int64  // negative after a lowering, until shares come back
	roster  uint64 // the last that it has taken account of
	strict  bool   // lowered in time: nothing may be handed out while the reserve is in debt
	short   bool   // a draw may be unmet. It saves reading the shares of a window that is not.
	shares  []share
}

// A share is what one run has of a window. Granted and returned only grow, as in a bounded counter,
// so the run can work out its balance from any later state of the ledger, even a snapshot.
type share struct {
	run               uint64
	granted, returned int64
	target            int64 // it draws until granted reaches this
	refusing          bool

	spent, sliced, refused int64 // as the run last reported
}

func (s *share) holds() int64 { return s.granted - s.returned }
func (s *share) unmet() int64 { return max(0, s.target-s.granted) }

func (w *window) find(run uint64) int {
	for i := range w.shares {
		if w.shares[i].run == run {
			return i
		}
	}
	return -1
}

func (w *window) shareOf(run uint64) *share {
	i := w.find(run)
	if i < 0 {
		i, w.shares = len(w.shares), append(w.shares, share{run: run})
	}
	return &w.shares[i]
}

// floor is what each seat gets for nothing, and so the least that a dead region forfeits. The floors
// come to half the limit, or a fourteenth if the window is long.
func (a *account) floor(seats int) int64 {
	n, part := int64(max(seats, 1)), int64(2)
	if a.seconds > longWindow && seats > 1 {
		part = 14
	}
	if a.limit/n < a.cost {
		return 0 // too small to divide: it waits in the reserve, one move from any region
	}
	least := a.cost
	if a.seconds <= briefWindow { // a few calls' worth is no use in the reserve: the window ends first
		least = min(a.limit/n, fewCalls*a.cost)
	}
	return whole(max(least, a.limit/part/n), a.cost)
}

// deal opens a window. Standing shares come first, and floors out of what they leave.
func (w *window) deal(a *account, start int64, r roster) {
	*w = window{start: start, reserve: a.limit, roster: r.number, shares: w.shares[:0]}
	for _, s := range r.seats {
		w.shares = append(w.shares, share{run: s.run})
	}
	w.divide(a, r.seats)
	floor := a.floor(len(r.seats))
	if w.lacking(floor) > w.reserve {
		calls := sort.Search(int(floor/a.cost), func(n int) bool { return w.lacking(int64(n)*a.cost) > w.reserve })
		w.raise(int64(calls-1)*a.cost, a.cost)
		floor = int64(calls) * a.cost
	}
	w.raise(floor, a.cost)
}

func (w *window) lacking(level int64) (units int64) {
	for _, s := range w.shares {
		units += max(0, level-s.granted)
	}
	return units
}

// raise brings every share up to a level, while the reserve lasts.
func (w *window) raise(level, cost int64) {
	for i := range w.shares {
		w.grant(&w.shares[i], whole(min(level-w.shares[i].granted, w.reserve), cost))
	}
}

func (w *window) grant(s *share, units int64) {
	s.granted += units
	w.reserve -= units
}

// catchUp takes account of the rosters made since the window last changed. A run that left cleanly
// gives back what it did not hand out, an heir inherits, and one that is new to the window gets a floor.
func (w *window) catchUp(a *account, rosters []roster) {
	for _, r := range rosters {
		if i := w.find(r.left); i >= 0 {
			s := &w.shares[i]
			back := s.holds() - s.spent - s.sliced
			s.returned += back
			w.reserve += back
		}
		w.inherit(a, r.bequest)
		for _, seat := range r.seats {
			if s := w.shareOf(seat.run); s.granted == 0 {
				w.grant(s, min(a.floor(len(r.seats)), whole(w.reserve, a.cost)))
			}
		}
		w.roster = r.number
	}
}

// fill serves draws from the reserve, in proportion, and first those of runs that are refusing
// calls. A draw that it cannot meet stays in line, so returned units go on with no second round
// trip, and when everyone is out nobody need ask again.
func (l *Ledger) fill(a *account, w *window) {
	for _, urgent := range []bool{true, false} {
		waits := func(s *share) bool { return s.unmet() > 0 && (s.refusing || !urgent) && l.alive(s.run) }
		var wanted int64
		for i := range w.shares {
			if s := &w.shares[i]; waits(s) {
				wanted += s.unmet()
			}
		}
		spare := min(w.reserve, wanted)
		for i := range w.shares {
			if s := &w.shares[i]; waits(s) && w.reserve >= a.cost {
				part := scale(s.unmet(), spare, wanted)
				w.grant(s, min(max(a.cost, whole(part+a.cost-1, a.cost)), whole(w.reserve, a.cost)))
				s.refusing = false
			}
		}
	}
	w.noteShort()
}

func (w *window) noteShort() {
	w.short = slices.ContainsFunc(w.shares, func(s share) bool { return s.unmet() > 0 })
}
