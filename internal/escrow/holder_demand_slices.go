package escrow

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// How large a slice a gate gets, what it is told to expect, and when it is asked for units back.

const (
	// sliceFor is how many seconds of its demand a gate is given at a time, if there is plenty.
	sliceFor = 2.0
	// opening is how many calls' worth it is given before it has seen any.
	opening = 8
	// recallEvery spaces the recalls of one window.
	recallEvery = 100 * time.Millisecond
	// recallTakes is how long gates of the region take to answer one.
	recallTakes = 2 * time.Millisecond
	// maxRecalls bounds what waits for a slow gate. A recall that is dropped is made again, and a
	// gate that misses an offer asks when it next refuses a call.
	maxRecalls = 16 * MaxWants
)

// A flow is the demand that a gate last reported for an account.
type flow struct {
	gate  *Gate
	rate  float64       // units a second
	until time.Duration // by when the gate would have asked again, had that gone on
}

// A loan is the most that a gate has of one window.
type loan struct {
	gate  *Gate
	units int64
	need  int64 // of those, what calls were waiting for
	rate  float64
	from  time.Duration // when it could begin to spend them
	dry   bool          // it has been promised an offer
}

// slice sizes a grant. As the share runs down, slices shrink with it, until the last units go one by
// one to calls that are waiting. But nothing is gained by keeping units from a sole gate, and a brief
// window's few are dealt round before it begins, or nearly every call would wait.
func (h *Holder) slice(p position, g *Gate, want *nodev1.Want, now clock.Instant) int64 {
	cost, spare, brief := p.account.cost, h.ample(p, g, want, now), p.account.brief()
	firstAsk := g.local && !p.begun(now) && want.GetHas() == 0 && want.GetNeed() == 0
	switch {
	case h.sole() && brief:
		spare = p.left()
	case h.sole():
	case brief && firstAsk && p.share.holds() <= fewCalls*cost:
		spare = min(spare, p.left()/int64(max(1, len(h.gates)-len(p.loans))))
	default:
		spare = min(spare, p.left()/int64(len(h.gates)+1))
	}
	if !g.local { // it cannot come back unit by unit, so it goes ahead of those that can
		soon := demand(float64(want.GetRate()), min(refillAt, p.ahead(now)), 2, cost)
		spare = max(spare, min(p.left()/2, soon-want.GetHas()))
	}
	return max(0, min(want.GetNeed(), maxUnits)) + spare
}

// ample is a slice when there is plenty. A tenant far below its limit gets enough to last the window.
func (h *Holder) ample(p position, g *Gate, want *nodev1.Want, now clock.Instant) int64 {
	a, rate, has := p.account, float64(want.GetRate()), max(0, want.GetHas())
	units := h.floor(a) / int64(3*max(len(h.gates), 1))
	switch {
	case a.brief():
	case rate > 0:
		units = min(units, demand(rate, p.ahead(now), 3, a.cost)+4*a.cost-has)
	case want.GetNeed() > 0 || has > 0:
		units -= has
	case a.seconds > longWindow && !g.local: // it may be passing through, and would take them with it
		return 0
	case a.seconds > longWindow: // no call has come, and what a gate dies with is lost for long
		return min(opening*a.cost, a.limit/1000)
	default:
		units = min(units, opening*a.cost)
	}
	return max(units, 2*a.cost, demand(rate, min(sliceFor, p.ahead(now)), 3, a.cost))
}

// sole reports whether the holder has one gate, and that one near.
func (h *Holder) sole() bool { return len(h.gates) == 1 && h.gates[0].local }

func (h *Holder) floor(a *account) int64 { return a.floor(len(h.ledger.roster().seats)) }

// advise notes what a gate now has and wants, and tells it whether asking again is of any use.
func (h *Holder) advise(b *book, p position, g *Gate, want *nodev1.Want, r ruling, now clock.Instant) (elsewhere int64, _ nodev1.Supply) {
	cost, has, rate := p.account.cost, r.had+r.units, float64(want.GetRate())
	from := max(now.Mono, now.Mono+time.Duration(p.start*1e9-now.Wall))
	lasts := min(float64(has+2*cost)/max(rate, 1e-9), p.ahead(now)+4)
	p.note(loan{gate: g, units: has})
	shared := !r.barred && p.sliced() > has // other gates may have some
	dry := !r.barred && !shared && p.left() < cost
	p.note(loan{g, has, want.GetNeed(), rate, from, dry})
	b.note(flow{g, rate, from + time.Second + seconds(lasts)})

	elsewhere = max(0, h.remaining(p)-has)
	short := r.units < want.GetNeed()
	if short || !h.routine(b, p, now) {
		h.reviewSoon(b)
	}
	if short && shared {
		if p.recall(0, false, now); recently(p.recalledAt, now, recallTakes) {
			return elsewhere, nodev1.Supply_SUPPLY_MORE // the call may as well wait for the other gates
		}
	}
	if short {
		b.refusedAt, p.refusedAt = now.Mono, now.Mono
	}
	switch {
	case r.unsure:
		return elsewhere, nodev1.Supply_SUPPLY_UNKNOWN
	case elsewhere < cost:
		return elsewhere, nodev1.Supply_SUPPLY_SPENT
	case dry:
		return elsewhere, nodev1.Supply_SUPPLY_DRY
	case r.barred || p.left() < cost:
		return elsewhere, nodev1.Supply_SUPPLY_EMPTY
	}
	return elsewhere, nodev1.Supply_SUPPLY_MORE
}

func (s *stock) note(l loan) {
	s.loans = slices.DeleteFunc(s.loans, func(old loan) bool { return old.gate == l.gate || old.gate.gone })
	if l.units > 0 || l.dry {
		s.loans = append(s.loans, l)
	}
}

func (b *book) note(f flow) {
	b.flows = append(slices.DeleteFunc(b.flows, func(old flow) bool { return old.gate == f.gate || old.gate.gone }), f)
}

// recall asks the gates that have slices of a window what they can spare.
func (p position) recall(keep int64, all bool, now clock.Instant) {
	if recently(p.recalledAt, now, recallEvery) {
		return
	}
	p.recalledAt = now.Mono
	for _, l := range p.loans {
		if l.units > 0 {
			l.gate.recall(p, keep, all)
		}
	}
}

func (g *Gate) recall(p position, keep int64, all bool) {
	if !g.gone && len(g.recalls) < maxRecalls {
		g.recalls = append(g.recalls, &nodev1.Recall{Account: string(p.account.id), Start: p.start, Keep: keep, All: all})
		signal(g.pending)
	}
}

// offer tells the gates that were left dry of any units that the ledger has granted since.
func (h *Holder) offer(b *book, a *account) {
	for n := range b.stocks {
		s := &b.stocks[n]
		promised := slices.ContainsFunc(s.loans, func(l loan) bool { return l.dry })
		if !promised || !h.ledger.open(a, s.start) || h.position(a, s).left() < a.cost {
			continue
		}
		for i, l := range s.loans {
			if g := l.gate; l.dry && !g.gone && len(g.offers) < maxRecalls {
				s.loans[i].dry, g.offers = false, append(g.offers, &nodev1.Offer{Account: string(a.id), Start: s.start})
				signal(g.pending)
			}
		}
	}
}

// Recalls returns what there is to send a gate unasked, or nil.
func (h *Holder) Recalls(g *Gate) *nodev1.Grants {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(g.recalls)+len(g.offers) == 0 {
		return nil
	}
	m := &nodev1.Grants{Recalls: g.recalls, Offers: g.offers}
	g.recalls, g.offers = nil, nil
	return m
}
