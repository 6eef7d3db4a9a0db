package escrow

import (
	"math"
	"slices"
	"sort"
)

// How a window's units are divided among regions. A short window is over before many draws can arrive,
// so it must open with its units in the right places: each holder claims its demand in the log.
//
// Any division keeps the bound, so long as every keeper computes the same one.

// A claim is a region's demand in each window, on which the standing share of its seat is based.
type claim struct {
	home  home
	parts int64 // of a unit
}

const partsPerUnit = 64

// demandOf returns the calls that a region expects in each window.
func (a *account) demandOf(h home) float64 {
	for _, c := range a.standing {
		if c.home == h {
			return float64(c.parts) / partsPerUnit / float64(a.cost)
		}
	}
	return 0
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
	if a.brief() { // a few calls' worth is no use in the reserve: the window ends first
		least = min(a.limit/n, fewCalls*a.cost)
	}
	return whole(max(least, a.limit/part/n), a.cost)
}

// divide deals standing shares. What rounding leaves goes to those that it cost most.
func (w *window) divide(a *account, seats []seat) {
	calls, claimed := make([]float64, 0, 16), 0.0
	for _, s := range seats {
		calls = append(calls, a.demandOf(s.home))
		claimed += calls[len(calls)-1]
	}
	if claimed == 0 {
		return
	}
	if claimed < fewCalls { // too few to show that any region gets none
		for i := range calls {
			calls[i] = max(calls[i], 0.25)
		}
	}
	fit(calls, float64(a.limit/a.cost))
	for i := range calls {
		n := min(int64(calls[i]), w.reserve/a.cost)
		w.grant(&w.shares[i], n*a.cost, a.cost)
		calls[i] -= float64(n)
	}
	for i := 0; w.reserve >= a.cost && slices.Max(calls) > 0; calls[i] = 0 {
		i = slices.Index(calls, slices.Max(calls))
		w.grant(&w.shares[i], a.cost, a.cost)
	}
}

// fit turns demands into shares of a limit, so that each is as likely as the next to run out.
//
// If calls come at random, the square root of their number varies by a half, whatever their rate.
// So each share is (√demand + margin)², with the widest margin that fits and is of any use. For a
// tenant over its limit the margin is negative, but not by much, or the busiest region would get all.
// Every keeper must get the same answer, so each product is rounded explicitly: Go may otherwise fuse
// it with a sum, on some processors only.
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

// layFloors brings every share up to the floor, or as near as the reserve allows.
func (w *window) layFloors(floor, cost int64) {
	if w.lacking(floor) > w.reserve {
		calls := sort.Search(int(floor/cost), func(n int) bool { return w.lacking(int64(n)*cost) > w.reserve })
		w.raise(int64(calls-1)*cost, cost)
		floor = int64(calls) * cost
	}
	w.raise(floor, cost)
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
		w.grant(&w.shares[i], whole(level-w.shares[i].granted, cost), cost)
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
				w.grant(s, max(a.cost, wholeUp(part, a.cost)), a.cost)
				s.refusing = false
			}
		}
	}
	w.short = slices.ContainsFunc(w.shares, func(s share) bool { return s.unmet() > 0 })
}
