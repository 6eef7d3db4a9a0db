package ledger

import (
	"math/bits"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Shrink scales some units of a window, which a gate has from others, for a lowering of the limit from before. They may have come out of
// any gate's opening, seat or draws, and a lowering shrinks each of those by another factor. So it takes the smallest factor.
func (d *Deal) Shrink(a *account.Account, w account.Window, before, units int64) (kept int64) {
	rosters, standings := d.candidates(a, w)
	if units <= 0 || len(rosters) == 0 {
		return 0
	}
	kept = units
	scale := func(now, then int64) {
		if now < then {
			hi, lo := bits.Mul64(uint64(units), uint64(max(now, 0)))
			scaled, _ := bits.Div64(hi, lo, uint64(then))
			kept = min(kept, int64(scaled))
		}
	}
	earlier := *a
	earlier.Limit = before
	scale(a.Limit, before)
	now, then := a.Dealing(w), earlier.Dealing(w)
	for _, r := range rosters {
		for _, s := range standings {
			shares, earlierShares := r.Shares(now, s), r.Shares(then, s)
			for _, g := range r.Gates {
				scale(r.Part(a, s, g, shares[g.Region]), r.Part(a, s, g, earlierShares[g.Region]))
			}
		}
		for number := r.LastGate + 1; number <= min(d.Latest().LastGate, r.LastGate+maxNewcomers); number++ {
			scale(r.seat(now, w, number), r.seat(then, w, number))
		}
		for i, absent := range r.absences {
			if absent.successor != 0 {
				scale(r.returnersPart(now, w, i), r.returnersPart(then, w, i))
			}
		}
	}
	if drawn, _ := a.Drawn(w); drawn > d.Reserve(a, w) {
		scale(d.Reserve(a, w), min(drawn, d.Reserve(&earlier, w)))
		kept -= int64(d.Latest().LastGate-rosters[0].LastGate) + int64(len(rosters[0].Gates)) // each gate rounds its own draws down
	}
	return max(kept, 0)
}

// MostOwed returns the most that the gates which are missing can be in debt in a window. That is all by which lowerings have shrunk
// their sources, and those of the gates that may have handed over to them. It fails if that cannot be told, or a deposit may hold a debt.
// ownDraws is the draws that the asker holds, which are therefore no missing gate's.
func (d *Deal) MostOwed(a *account.Account, w account.Window, ownDraws int64) (units int64, ok bool) {
	rosters, standings := d.candidates(a, w)
	earlier, latest := *a, d.Latest()
	earlier.Limit = a.Ceiling(w)
	if len(rosters) != 1 || len(standings) != 1 || earlier.Limit == 0 || latest.deposited != 0 {
		return 0, false
	}
	// A gate that was listed after all of the missing ones is alive, or has handed over to one that is.
	accounted := map[uint32]bool{}
	for _, r := range slices.Backward(d.rosters) {
		if slices.ContainsFunc(latest.missing, func(m *nodev1.MissingRow) bool { return !m.HandedOver && r.Find(m.Incarnation) != nil }) {
			break
		}
		for _, g := range r.Gates {
			accounted[g.Number] = true
		}
	}
	r, s, now, then := rosters[0], standings[0], a.Dealing(w), earlier.Dealing(w)
	shares, earlierShares := r.Shares(now, s), r.Shares(then, s)
	for _, g := range r.Gates {
		if !accounted[g.Number] {
			units += max(r.Part(a, s, g, earlierShares[g.Region])-r.Part(a, s, g, shares[g.Region]), 0)
		}
	}
	for number := r.LastGate + 1; number <= min(latest.LastGate, r.LastGate+maxNewcomers); number++ {
		if !accounted[number] {
			units += max(r.seat(then, w, number)-r.seat(now, w, number), 0)
		}
	}
	for i, absent := range r.absences {
		if g := d.Known(absent.successor); absent.successor != 0 && (g == nil || !accounted[g.Number]) {
			units += max(r.returnersPart(then, w, i)-r.returnersPart(now, w, i), 0)
		}
	}
	if drawn, _ := a.Drawn(w); drawn > max(d.Reserve(a, w), ownDraws) { // the log does not remember whose draws they are
		reserve, others := max(d.Reserve(a, w), 0), drawn-ownDraws
		hi, lo := bits.Mul64(uint64(others), uint64(reserve))
		left, _ := bits.Div64(hi, lo, uint64(max(drawn, 1)))
		units += max(min(min(drawn, d.Reserve(&earlier, w))-reserve, others-int64(left)), 0) + int64(len(latest.missing))
	}
	return units, true
}
