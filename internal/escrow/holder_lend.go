package escrow

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// MaxWants bounds one message between a gate and its keeper.
const MaxWants = 256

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

// A ruling is how a want was met.
type ruling struct {
	had, units int64 // what the gate had of the window, and what it gets
	unsure     bool  // the holder may lack news that bears on the window
	barred     bool  // for that reason or another, it could lend nothing
}

// lend takes back what a gate has given up of a window, and gives it more if it may.
func (h *Holder) lend(g *Gate, a *account, want *nodev1.Want, now clock.Instant) (units, elsewhere int64, supply nodev1.Supply) {
	switch {
	case h.ledger.void(a, want.GetStart()):
		return 0, 0, nodev1.Supply_SUPPLY_SPENT
	case a == nil || h.leaving || !h.ledger.open(a, want.GetStart()):
		return 0, 0, nodev1.Supply_SUPPLY_UNKNOWN
	}
	b := h.book(a)
	p := h.position(a, b.stock(want.GetStart()))
	p.out -= max(0, min(want.GetBack(), p.out))
	p.refused += want.GetRefused()
	r := ruling{had: max(0, min(want.GetHas(), p.out))}
	p.note(loan{gate: g, units: r.had})

	lowered := a.limit > want.GetLimit() // the gate knows of an edit that the holder does not
	r.unsure = lowered || h.withheld(p)
	r.barred = r.unsure || p.window.barred() || h.remaining(p) < a.cost
	if want.GetMore() && !r.barred {
		r.units = h.handOut(p, h.slice(p, g, want, now))
	}
	elsewhere, supply = h.advise(b, p, g, want, r, now)
	return r.units, elsewhere, supply
}

// handOut is the only way from a share to a gate. It gives no more whole calls than are left.
func (h *Holder) handOut(p position, units int64) int64 {
	units = p.afford(units)
	p.out += units
	h.will.opened = max(h.will.opened, p.account.horizon(p.start))
	return units
}
