package escrow

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/clock"
)

// What a holder claims as its region's demand, by which short windows are divided.

// negligible is the calls in a window that are not worth a claim.
const negligible = 0.02

// calls is how many a rate will charge to each window.
func (a *account) calls(rate float64) float64 {
	return rate * (float64(a.seconds) + edges) / float64(a.cost)
}

// claimed is the calls on which the holder's standing share is based.
func (h *Holder) claimed(a *account) float64 {
	if home, seated := h.ledger.roster().home(h.run); seated {
		return a.demandOf(home)
	}
	return 0
}

// misclaimed reports whether a rate is too far from the region's claim to be the gauge's noise.
func (h *Holder) misclaimed(a *account, rate float64) bool {
	claimed := math.Sqrt(h.claimed(a))
	return math.Abs(math.Sqrt(a.calls(rate))-claimed) > 0.2+claimed/100
}

// standing returns the claim to make, if the one in the ledger is far from right and that matters.
func (h *Holder) standing(b *book, a *account, now clock.Instant) (parts int64, ask bool) {
	if _, seated := h.ledger.roster().home(h.run); !seated || a.seconds > shortWindow || recently(b.stoodAt, now, time.Second) {
		return 0, false
	}
	rate, length := b.rate(now), float64(a.seconds)+edges
	calls, claimed := a.calls(rate), h.claimed(a)
	if calls < claimed && recently(h.joinedAt, now, 2*time.Second) {
		return 0, false // the claim may be its predecessor's, and its gates have not all been heard
	}
	if calls < negligible {
		return 0, claimed > 0
	}
	_, last := h.ledger.span(a)
	if !h.misclaimed(a, rate) || !h.ledger.open(a, last) {
		return 0, false
	}
	w := h.ledger.view(a, last, &h.view)
	if parts = units(rate * length * partsPerUnit); calls < claimed { // worth saying if others lack the units, or it is far too high
		return parts, w.reserve < a.cost || calls < claimed*7/8-1
	}
	enough := max(a.cost, demand(rate, length, 3, a.cost)+demand(rate, length/20, 0, a.cost))
	return parts, w.shareOf(h.run).granted < enough
}
