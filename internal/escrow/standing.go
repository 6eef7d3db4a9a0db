package escrow

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/clock"
)

// A short window is over before many draws can arrive, so it must open with its units in the right
// places. Each holder claims its demand in the log, and the window is divided by those claims.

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
		w.grant(&w.shares[i], n*a.cost)
		calls[i] -= float64(n)
	}
	for i := 0; w.reserve >= a.cost && slices.Max(calls) > 0; calls[i] = 0 {
		i = slices.Index(calls, slices.Max(calls))
		w.grant(&w.shares[i], a.cost)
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
	if parts = units(rate * length * partsPerUnit); calls < claimed {
		return parts, w.reserve < a.cost || calls < claimed*7/8-1
	}
	return parts, w.shareOf(h.run).granted < max(a.cost, demand(rate, length, 3, a.cost)+demand(rate, length/20, 0, a.cost))
}

// futile reports whether a draw in a brief window would only trade one refusal for another: because
// it is for a single call, or because the tenant is over its limit, and the region has its fair part.
func (h *Holder) futile(o *outlook, draw int64) bool {
	a := o.account
	if a.seconds > briefWindow {
		return false
	}
	if o.floor > 0 && o.share.holds() > 0 && draw < 2*a.cost {
		return true
	}
	calls, claimed, mine := float64(a.limit/a.cost), 0.0, h.claimed(a)
	for _, s := range h.ledger.roster().seats {
		claimed += a.demandOf(s.home)
	}
	asClaimed := math.Sqrt(o.rate*float64(a.seconds)/float64(a.cost)) < 1.1*math.Sqrt(mine)+0.5
	over := claimed > calls && (o.floor > 0 || claimed > calls+1.5) // on an undivided limit, a caller and its retry are not
	fair := float64(o.share.holds()/a.cost) > 0.75*mine*calls/claimed-1.5
	return over && fair && asClaimed && o.window.reserve < a.cost
}
