package escrow

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

const (
	// sliceFor is how many seconds of its demand a gate is given at a time, if there is plenty.
	sliceFor = 2.0
	// opening is how many calls' worth it is given before it has seen any.
	opening = 8
	// recallEvery spaces the recalls of one window.
	recallEvery = 100 * time.Millisecond
	recallTakes = 2 * time.Millisecond
	// MaxWants bounds one message between a gate and its keeper.
	MaxWants = 256
	// maxRecalls bounds what waits for a slow gate. A recall that is dropped is made again, and a
	// gate that misses an offer asks when it next refuses a call.
	maxRecalls = 16 * MaxWants
)

// A Gate is one connection from a gate, as its holder sees it.
type Gate struct {
	local, gone bool
	seq         uint64
	recalls     []*nodev1.Recall
	offers      []*nodev1.Offer
	pending     chan struct{}
}

// Pending signals that Recalls has something for the gate.
func (g *Gate) Pending() <-chan struct{} { return g.pending }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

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

// Connect admits a gate, of its own region or not. It returns nil if the holder is not serving.
func (h *Holder) Connect(local bool) *Gate {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.run == 0 || h.leaving {
		return nil
	}
	g := &Gate{local: local, pending: make(chan struct{}, 1)}
	h.gates = append(h.gates, g)
	return g
}

// Disconnect forgets a gate. Its slices count as spent.
func (h *Holder) Disconnect(g *Gate) {
	h.mu.Lock()
	defer h.mu.Unlock()
	g.gone, g.recalls, g.offers = true, nil, nil
	h.gates = slices.DeleteFunc(h.gates, func(other *Gate) bool { return other == g })
}

// Serve answers a gate from what the holder has now. It returns nil for a message that is repeated,
// overtaken or too large.
func (h *Holder) Serve(g *Gate, wants *nodev1.Wants, now clock.Instant) *nodev1.Grants {
	n := min(len(wants.GetWants()), MaxWants)
	m := &nodev1.Grants{Seq: wants.GetSeq(), Units: make([]int64, n), Elsewhere: make([]int64, n), Supply: make([]nodev1.Supply, n)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if wants.GetSeq() <= g.seq || len(wants.GetWants()) > MaxWants {
		return nil
	}
	g.seq = wants.GetSeq()
	i := 0
	lookUp(h.ledger, wants.GetWants(), func(want *nodev1.Want, a *account) {
		m.Units[i], m.Elsewhere[i], m.Supply[i] = h.lend(g, a, want, now)
		i++
	})
	return m
}

func (h *Holder) lend(g *Gate, a *account, want *nodev1.Want, now clock.Instant) (units, elsewhere int64, _ nodev1.Supply) {
	switch {
	case h.ledger.void(want.GetStart()):
		return 0, 0, nodev1.Supply_SUPPLY_SPENT
	case a == nil || h.leaving || !h.ledger.open(a, want.GetStart()):
		return 0, 0, nodev1.Supply_SUPPLY_UNKNOWN
	}
	b := h.book(a)
	p := h.position(a, b.stock(want.GetStart()))
	p.out -= max(0, min(want.GetBack(), p.out))
	p.refused += want.GetRefused()
	has, rate := max(0, min(want.GetHas(), p.out)), float64(want.GetRate())
	p.note(loan{gate: g, units: has})

	// A gate that knows of a lowering takes nothing from a holder that does not, or that awaits its heir.
	behind := a.limit > want.GetLimit() || h.withheld(p)
	barred := behind || p.window.strict && p.window.reserve < 0 || h.remaining(p) < a.cost
	if want.GetMore() && !barred {
		units = h.slice(p, g, want, now)
		p.out += units
		h.will.opened = max(h.will.opened, a.horizon(p.start))
	}
	has += units
	from := max(now.Mono, now.Mono+time.Duration(p.start*1e9-now.Wall))
	p.note(loan{gate: g, units: has})
	shared := p.sliced() > has
	dry := !barred && !shared && p.left() < a.cost
	p.note(loan{g, has, want.GetNeed(), rate, from, dry})
	b.note(flow{g, rate, from + time.Second + seconds(min(float64(has+2*a.cost)/max(rate, 1e-9), p.ahead(now)+4))})

	elsewhere = max(0, h.remaining(p)-has)
	if units < want.GetNeed() || !h.routine(b, p, now) {
		h.reviewSoon(b)
	}
	if units < want.GetNeed() {
		if !barred && shared {
			p.recall(0, false, now)
			if recently(p.recalledAt, now, recallTakes) { // the call may as well wait for the other gates
				return units, elsewhere, nodev1.Supply_SUPPLY_MORE
			}
		}
		b.refusedAt, p.refusedAt = now.Mono, now.Mono
	}
	switch {
	case behind:
		return units, elsewhere, nodev1.Supply_SUPPLY_UNKNOWN
	case elsewhere < a.cost:
		return units, elsewhere, nodev1.Supply_SUPPLY_SPENT
	case dry:
		return units, elsewhere, nodev1.Supply_SUPPLY_DRY
	case barred || p.left() < a.cost:
		return units, elsewhere, nodev1.Supply_SUPPLY_EMPTY
	}
	return units, elsewhere, nodev1.Supply_SUPPLY_MORE
}

// slice sizes a grant. As the share runs down, slices shrink with it, until the last units go one by
// one to calls that are waiting. But nothing is gained by keeping units from a sole gate, and a brief
// window's few are dealt round before it begins, or nearly every call would wait.
func (h *Holder) slice(p position, g *Gate, want *nodev1.Want, now clock.Instant) int64 {
	cost, spare, brief := p.account.cost, h.ample(p, g, want, now), p.account.seconds <= briefWindow
	switch {
	case h.sole() && brief:
		spare = p.left()
	case h.sole():
	case brief && p.share.holds() <= fewCalls*cost && g.local && p.start*1e9 > now.Wall && want.GetHas() == 0 && want.GetNeed() == 0:
		spare = min(spare, p.left()/int64(max(1, len(h.gates)-len(p.loans))))
	default:
		spare = min(spare, p.left()/int64(len(h.gates)+1))
	}
	if !g.local { // it cannot come back unit by unit, so it goes ahead of those that can
		soon := demand(float64(want.GetRate()), min(refillAt, p.ahead(now)), 2, cost)
		spare = max(spare, min(p.left()/2, soon-want.GetHas()))
	}
	return whole(min(p.left(), max(0, min(want.GetNeed(), maxUnits))+spare), cost)
}

// ample is a slice when there is plenty. A tenant far below its limit gets enough to last the window.
func (h *Holder) ample(p position, g *Gate, want *nodev1.Want, now clock.Instant) int64 {
	a, rate, has := p.account, float64(want.GetRate()), max(0, want.GetHas())
	units := h.floor(a) / int64(3*max(len(h.gates), 1))
	switch {
	case a.seconds <= briefWindow:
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
		if !h.ledger.open(a, s.start) || !slices.ContainsFunc(s.loans, func(l loan) bool { return l.dry }) || h.position(a, s).left() < a.cost {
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

func recently(then time.Duration, now clock.Instant, within time.Duration) bool {
	return then != 0 && now.Mono-then < within
}

func seconds(s float64) time.Duration { return time.Duration(s * 1e9) }
