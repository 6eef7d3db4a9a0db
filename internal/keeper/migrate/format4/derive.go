package format4

import (
	"math"
	"slices"
	"sort"
)

// This file derives a window as format 4 did, for windows of over two minutes. Its numbers are that format's.

const (
	lead        = 6000 // how long before its start a window was dealt, in milliseconds
	foresight   = 4400 // and how long before its start gates asked for it
	maxReplayed = 256  // rosters that a window caught up with
	maxUnused   = 24   // shares of which nothing had been heard
	fewCalls    = 8    // claims that came to less than this many calls were spread over every region
)

// A roster lists the keepers' runs that are dealt units, one in each region.
type roster struct {
	number, since int64
	seats         []seat
	left          int64 // a run that stopped cleanly at this point, or zero

	// The heir took the testator's shares of the windows that gates asked for after the horizon.
	heir, testator, horizon int64
}

type seat struct{ run, home int64 }

type account struct {
	seconds, limit, cost int64
	deleted              bool
	born                 int64           // the roster when it was made
	claims               map[int64]int64 // each home's demand in a window, in 64ths of a unit
	windows              []window        // those that were stored
}

type window struct {
	start, reserve int64
	roster         int64 // the last that it has taken account of
	shares         []*share
}

type share struct{ run, granted, returned, target, spent, sliced int64 }

// window returns a window as it stood after the last roster.
func (l *Ledger) window(a *account, start int64) *window {
	w := &window{start: start, reserve: a.limit}
	if i := slices.IndexFunc(a.windows, func(w window) bool { return w.start == start }); i >= 0 {
		w = &a.windows[i]
	} else {
		opening := l.rosters[0]
		for _, r := range l.rosters {
			if r.since < start*1000-lead || r.number <= a.born {
				opening = r
			}
		}
		w.deal(a, opening)
	}
	replayed := 0
	for _, r := range l.rosters {
		if r.number > w.roster && replayed < maxReplayed {
			w.catchUp(a, r)
			w.roster, replayed = r.number, replayed+1
		}
	}
	return w
}

func (w *window) find(run int64) *share {
	if i := slices.IndexFunc(w.shares, func(s *share) bool { return s.run == run }); i >= 0 {
		return w.shares[i]
	}
	return nil
}

func (w *window) shareOf(run int64) *share {
	if w.find(run) == nil {
		w.shares = append(w.shares, &share{run: run})
	}
	return w.find(run)
}

func whole(units, cost int64) int64 { return max(0, units-units%cost) }

func (w *window) grant(s *share, units, cost int64) {
	if units > w.reserve {
		units = whole(w.reserve, cost)
	}
	s.granted += units
	w.reserve -= units
}

// floor is what each seat got without asking.
func (a *account) floor(seats int) int64 {
	n, part := int64(max(seats, 1)), int64(2)
	if seats > 1 {
		part = 14
	}
	if a.limit/n < a.cost {
		return 0
	}
	return whole(max(a.cost, a.limit/part/n), a.cost)
}

func (w *window) catchUp(a *account, r roster) {
	if s := w.find(r.left); s != nil {
		back := s.granted - s.returned - s.spent - s.sliced
		s.returned += back
		w.reserve += back
	}
	if s := w.find(r.testator); s != nil && w.start*1000-foresight > r.horizon {
		w.shareOf(r.heir).granted += s.granted - s.returned
		s.returned = s.granted
	}
	for _, seat := range r.seats {
		if s := w.find(seat.run); (s == nil || s.granted == 0) && w.unused() < maxUnused {
			w.grant(w.shareOf(seat.run), a.floor(len(r.seats)), a.cost)
		}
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

// deal opens a window: first by the regions' claims, and then up to the floor.
func (w *window) deal(a *account, r roster) {
	w.roster = r.number
	var calls []float64
	claimed := 0.0
	for _, s := range r.seats {
		w.shares = append(w.shares, &share{run: s.run})
		calls = append(calls, float64(a.claims[s.home])/64/float64(a.cost))
		claimed += calls[len(calls)-1]
	}
	if claimed > 0 {
		w.divide(a, calls, claimed)
	}
	floor := a.floor(len(r.seats))
	if w.lacking(floor) > w.reserve {
		n := int64(sort.Search(int(floor/a.cost), func(n int) bool { return w.lacking(int64(n)*a.cost) > w.reserve }))
		w.raise((n-1)*a.cost, a.cost)
		floor = n * a.cost
	}
	w.raise(floor, a.cost)
}

func (w *window) lacking(level int64) (units int64) {
	for _, s := range w.shares {
		units += max(0, level-s.granted)
	}
	return units
}

func (w *window) raise(level, cost int64) {
	for _, s := range w.shares {
		w.grant(s, whole(level-s.granted, cost), cost)
	}
}

func (w *window) divide(a *account, calls []float64, claimed float64) {
	if claimed < fewCalls {
		for i := range calls {
			calls[i] = max(calls[i], 0.25)
		}
	}
	fit(calls, float64(a.limit/a.cost))
	for i := range calls {
		n := min(int64(calls[i]), w.reserve/a.cost)
		w.grant(w.shares[i], n*a.cost, a.cost)
		calls[i] -= float64(n)
	}
	for w.reserve >= a.cost && slices.Max(calls) > 0 {
		i := slices.Index(calls, slices.Max(calls))
		w.grant(w.shares[i], a.cost, a.cost)
		calls[i] = 0
	}
}

// fit turns demands into shares of a limit. Each product is rounded explicitly, or some processors would fuse it with a sum.
func fit(demands []float64, limit float64) {
	var n, roots, sum float64
	for _, d := range demands {
		if d > 0 {
			n, roots, sum = n+1, roots+math.Sqrt(d), sum+d
		}
	}
	margin := max(-0.6, (math.Sqrt(max(0, float64(roots*roots)+float64(n*(limit-sum))))-roots)/n)
	sum = 0
	for i, d := range demands {
		if root := math.Sqrt(d); d > 0 {
			root = max(root/8, root+min(margin, 1.75+float64(root/32)))
			demands[i] = float64(root * root)
			sum += demands[i]
		}
	}
	for i, d := range demands {
		demands[i] = min(d, float64(d/sum*limit))
	}
}
