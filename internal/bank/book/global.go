package book

import (
	"math"
	"math/bits"
	"slices"
)

// Each subject of a global limit has the limit over all regions together. It has no reserve. Every node works out what each
// region is dealt of it, so the first call of a subject needs no message. Package bank moves those shares (stakes.go).

// homeCalls of every so many calls, and one more, go to a declared home. That is about homePercent.
const homeCalls = 5

// SubjectBase returns what a line is dealt of one subject's units. Calls are dealt in turn, beginning with a region that the subject
// chooses, so no line's part falls when the whole rises. Weights count only if they are zero.
func (r *Regime) SubjectBase(region int, line Line, subject uint64, whole float64) float64 {
	weights, _ := r.weights()
	if r.Deal.Lines[region] != line || weights[region] == 0 {
		return 0
	}
	home, hasHome := r.Home()
	hasHome = hasHome && r.Deal.Lines[home] != 0
	var turn, turns uint64
	for other, w := range weights {
		if w != 0 && !(hasHome && other == home) {
			if turns++; other < region {
				turn++
			}
		}
	}
	cost := float64(max(r.Cost, 1))
	if hasHome {
		away := 0.0
		if turns > 0 {
			away = inTurn(whole, cost, homeCalls, homeCalls+1)
		}
		if region == home {
			return whole - away
		}
		whole = away
	}
	first, _ := bits.Mul64(subject*0x9e3779b97f4a7c15, turns)
	return inTurn(whole, cost, (turn+first)%turns, turns)
}

// inTurn returns what one of several gets, if units are dealt to them in turn, a call at a time.
func inTurn(units, cost float64, turn, turns uint64) float64 {
	round := cost * float64(turns)
	rounds := math.Floor(units / round)
	return rounds*cost + min(max(units-rounds*round-float64(turn)*cost, 0), cost)
}

// SubjectOpening returns the regime that deals a window to a global limit's subjects, and fails as Opening does.
//
// Shares that have moved stay where they are until Since changes. That is with the terms or the deal, and for a long window
// with each window, and each reopening from zero. Whole.Flow is at least the highest limit that the window has had.
func (b *Book) SubjectOpening(id uint32, w Window) (r Regime, ok bool) {
	r, dealtAt, ok := b.Opening(id, w)
	if !ok || b.isForgotten(&b.accounts[id], w) {
		return r, false
	}
	if r.Whole.Flow = float64(b.peak(id, w)); !b.accounts[id].IsLong() {
		return r, true
	}
	zeroedAt := b.Reopening(id, w).ZeroedAt
	deal := b.DealAt(zeroedAt)
	if r.Since = max(dealtAt, zeroedAt); zeroedAt <= dealtAt || deal.Empty() && deal.Sealed() {
		return r, true
	}
	r.Deal = deal // which leaves out the lines that have been lost since
	return r, deal.Sealed()
}

// peak returns the highest limit that an account has had in a window, or is about to have. It may be too high, since it counts
// all that a plan has had in the window, however briefly the account was on it.
func (b *Book) peak(id uint32, w Window) (limit int64) {
	var scratch [1]step
	steps := b.steps(id, &scratch)
	for _, s := range steps[steps.at(w.Start):] {
		if limit = max(limit, s.limit); s.slot != 0 {
			limit = max(limit, b.slots[s.slot].highestLimit(w.Start, Never, whenInForce))
		}
	}
	return limit
}

// isPeak reports whether peak needs a step that has been replaced: none that is kept from before it in the window is as high, or of its slot.
func (tl timeline) isPeak(i int, kept timeline) bool {
	s := &tl[i]
	isAsHigh := func(other step) bool { return other.slot == s.slot && other.limit >= s.limit }
	isHigher := func(other step) bool { return other.slot == s.slot && other.limit > s.limit && other.unsealed == 0 }
	return !slices.ContainsFunc(kept, isAsHigh) && !slices.ContainsFunc(tl[i+1:], isHigher)
}
