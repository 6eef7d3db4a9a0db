package escrow

// A window is where the units of one account are, for one stretch of time.
type window struct {
	start   int64
	reserve int64  // negative after a lowering, until shares come back
	roster  uint64 // the last that it has taken account of
	strict  bool   // lowered in time for the new limit to be promised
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

// deal opens a window. Standing shares come first, and floors out of what they leave.
func (w *window) deal(a *account, start int64, r roster) {
	*w = window{start: start, reserve: a.limit, roster: r.number, shares: w.shares[:0]}
	for _, s := range r.seats {
		w.shares = append(w.shares, share{run: s.run})
	}
	w.divide(a, r.seats)
	w.layFloors(a.floor(len(r.seats)), a.cost)
}

// grant is the only way out of the reserve. It gives no more whole calls than are there.
func (w *window) grant(s *share, units, cost int64) {
	if units > w.reserve {
		units = whole(w.reserve, cost)
	}
	s.granted += units
	w.reserve -= units
}

// barred reports whether nothing may be handed out until shares have come back to pay for a lowering.
func (w *window) barred() bool { return w.strict && w.reserve < 0 }

// Whatever keepers and gates get up to in a day, an idle window stays small and quick to derive. Past these
// bounds a run must draw what it needs, and what would have come back or been inherited is forfeited.
const (
	maxReplayed = 256 // rosters since the window last changed; a rolling restart makes about 25
	maxUnused   = 24  // shares of which nothing has been heard: a third of a long window
)

// catchUp takes account of the rosters made since the window last changed. A run that left cleanly
// gives back what it did not hand out, an heir inherits, and one that is new to the window gets a floor.
func (w *window) catchUp(a *account, rosters []roster) {
	for _, r := range rosters[:min(len(rosters), maxReplayed)] { // the first, so that no later look undoes an earlier
		if i := w.find(r.left); i >= 0 {
			s := &w.shares[i]
			back := s.holds() - s.spent - s.sliced
			s.returned += back
			w.reserve += back
		}
		w.inherit(a, r.bequest)
		for _, seat := range r.seats {
			if i := w.find(seat.run); (i < 0 || w.shares[i].granted == 0) && w.unused() < maxUnused {
				s := w.shareOf(seat.run)
				w.grant(s, a.floor(len(r.seats)), a.cost)
			}
		}
	}
	if len(rosters) > 0 {
		w.roster = rosters[len(rosters)-1].number
	}
}

func (w *window) unused() (shares int) {
	for _, s := range w.shares {
		if s.returned == 0 && s.target == 0 && s.spent == 0 {
			shares++
		}
	}
	return shares
}

// inherit passes on a whole share. Its holder has lent none of it: see will.
func (w *window) inherit(a *account, b bequest) {
	if i := w.find(b.from); i >= 0 && a.horizon(w.start) > b.horizon {
		units := w.shares[i].holds()
		w.shares[i].returned += units
		w.shareOf(b.to).granted += units
	}
}

// horizon is the time from which gates ask for a window, in Unix milliseconds. Wills go by it.
func (a *account) horizon(start int64) int64 { return start*1000 - foresight(a.seconds) }

// Gates ask for a window between its foresight and lastCall milliseconds before it starts.
const lastCall = 400

func foresight(seconds int64) int64 { return lastCall + min(lead*2/3, seconds*400) }
