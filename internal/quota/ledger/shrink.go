package ledger

import (
	"math/bits"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// Shrink scales some units of a window, which a gate has from others, for a lowering in format 8. They may have come out of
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
