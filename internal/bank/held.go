package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// This file tells a gate when to try the calls that it holds for units. Nothing in it moves a unit.

// WatchUnits has gained told when the bank sends the purse more of an account that has been refusing calls, or says that it has more.
// It is called with the node's locks held, so it must neither block nor call the node.
func (n *Node) WatchUnits(gained func(account uint32)) {
	n.purse.mu.Lock()
	defer n.purse.mu.Unlock()
	n.teller.gained = gained
}

// noteGain comes before a top-up or a notice is taken.
func (t *teller) noteGain(account uint32) {
	if c := t.cells.find(account); c != nil && c.dry && t.gained != nil {
		t.gained(account)
	}
}

// LookAgainIn returns for how long the purse will refuse an item that it has just refused, unless it gains units.
// After that it asks the bank, or its own part of a bucket has filled enough.
func (n *Node) LookAgainIn(item *Item, now Instant) time.Duration {
	const soonest book.Time = 5 // so that a call which is refused for another reason does not spin
	p := &n.purse
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := tuning.UnitsComeIn
	if item.PerSubject {
		wait = 2 * tuning.MailEvery // no gate is told when a subject gains units
	} else if c := p.cells.find(item.Account); c != nil {
		wait = min(wait, p.asides.at(item.Account).dryUntil-now.Wall)
		if cost := float64(item.Cost); c.bucket && c.tap.Flow > 0 && c.tap.Room >= cost {
			wait = book.Time(min(float64(wait), (cost-c.latest.left)/c.tap.Flow+1))
		}
	}
	return time.Duration(max(wait, soonest)) * time.Millisecond
}

// A heldHop is a gate's held call that the bank has refused. The gate asks again by itself when this ends.
type heldHop struct {
	from    *guest
	account uint32
	cost    float64
	ends    book.Time
}

// mostHeldHops bounds the work of a beat.
const mostHeldHops = 1024

func (b *bank) noteHeldHop(g *guest, item *hopItem, dryFor book.Time) {
	w := heldHop{g, item.account, item.cost, b.time + dryFor}
	if n := len(b.heldHops); n < mostHeldHops && (n == 0 || b.heldHops[n-1] != w) {
		b.heldHops = append(b.heldHops, w)
	}
}

// tendHeldHops tells gates that the pool can pay for their held calls now, with a top-up of nothing.
func (b *bank) tendHeldHops() {
	b.heldHops = slices.DeleteFunc(b.heldHops, func(w heldHop) bool {
		e, ok := b.entry(w.account)
		if !ok || b.time >= w.ends || !slices.Contains(b.guests, w.from) {
			return true
		}
		if p := b.present(e); p == nil || p.left+crumb < w.cost {
			return false
		}
		(&topUp{account: w.account}).code(w.from.out.about(e.Account, topUpKind))
		return true
	})
}
