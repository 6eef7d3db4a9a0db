package bank

import (
	"maps"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A link that ends loses what is on it, and a lasting window would miss those units until it ends. So a gate and its bank number the
// refunds and top-ups of such windows, keep them until they are acknowledged, and send them again in the next session.
// The other end takes each number once. A new bank cannot know which the last one took, and takes none from before its first hello.

// mostInTransit bounds what is kept for an end that acknowledges nothing. Older units are sent only once.
const mostInTransit = 1 << 16

// A parcel is a numbered refund.
type parcel struct {
	serial uint64
	// hop is zero, or one that has been given up. The units are then what it brought, and count only if the bank has not had it.
	hop uint64
	refund
}

func (p *parcel) code(c *coder) {
	number(c, &p.serial)
	number(c, &p.hop)
	p.refund.code(c)
}

// gateTransit is the gate's end.
type gateTransit struct {
	parcels               queue[parcel] // that the bank has yet to acknowledge
	lastParcel, lastTopUp uint64
}

// A bankTransit is the bank's end, which it keeps for as long as the gate is a holder.
type bankTransit struct {
	topUps           queue[topUp] // that the gate has yet to acknowledge
	lastParcel, told uint64       // that it has taken, and acknowledged
	lastHop          uint64
	lostHop          uint64 // no hop up to this one is taken, since its units may have been refunded
}

type shipping struct {
	transits  map[book.NodeID]*bankTransit
	lastTopUp uint64 // to any gate
}

func isLasting(a *book.Account) bool { return !a.Bucket && !a.Period.Fleeting() }

// sendRefund gives the bank units of a window. With no session, it is for a legacy.
func (t *teller) sendRefund(a *book.Account, r refund) {
	if isLasting(a) && t.session == welcomed {
		t.sendParcel(t.pack(0, r))
	} else {
		r.code(t.out.about(a, refundKind))
	}
}

func (t *teller) pack(hop uint64, r refund) *parcel {
	if t.lastParcel++; t.parcels.len() == mostInTransit {
		t.parcels.pop()
	}
	t.parcels.push(parcel{t.lastParcel, hop, r})
	return &t.parcels.all()[t.parcels.len()-1]
}

func (t *teller) sendParcel(p *parcel) {
	if a := t.book.Account(p.account); a != nil {
		p.code(t.out.about(a, parcelKind))
	}
}

// refundBrought is called as a hop is given up, in case it never arrives.
func (t *teller) refundBrought(ch *Charge) {
	for i := range ch.Items {
		item := &ch.Items[i]
		a := t.book.Account(item.Account)
		if item.brought == 0 || a == nil || !isLasting(a) {
			continue
		}
		for end := a.Period.At(ch.At + t.tolerance).End; end > ch.At-t.tolerance; end = a.Period.At(end - 1).Start {
			t.sendParcel(t.pack(ch.id, refund{account: item.Account, lot: end, units: item.brought}))
		}
	}
}

// repeatParcels comes before any hop of a session, so the bank can tell by its last hop which it has missed.
func (t *teller) repeatParcels() {
	for i := range t.parcels.all() {
		t.sendParcel(&t.parcels.all()[i])
	}
}

func (t *teller) forgetParcels(through uint64) {
	for t.parcels.len() > 0 && t.parcels.front().serial <= through {
		t.parcels.pop()
	}
}

// isNew reports whether a top-up has not been taken before.
func (t *teller) isNew(u *topUp) bool {
	isNew := u.serial == 0 || u.serial > t.lastTopUp
	t.lastTopUp = max(t.lastTopUp, u.serial)
	return isNew
}

// resumeTransit begins a guest's session.
func (b *bank) resumeTransit(g *guest, h *hello, stranger bool) {
	if g.transit = b.transits[g.ID]; g.transit == nil || stranger {
		g.transit = &bankTransit{lastParcel: h.lastParcel}
	}
	if g.transit.told = 0; !g.noticed {
		return
	}
	b.transits[g.ID] = g.transit
	for _, u := range g.transit.topUps.all() {
		if a := b.book.Account(u.account); a != nil {
			if u.code(g.later.carries(b.book, u.account).add(topUpKind)); g.later.full() {
				b.hold(g)
			}
		}
	}
}

// keepTopUp numbers one of a lasting window. All of those wait for the backups, and so leave in order.
func (b *bank) keepTopUp(g *guest, u *topUp) {
	b.lastTopUp++
	if u.serial = b.lastTopUp; g.transit.topUps.len() == mostInTransit {
		g.transit.topUps.pop()
	}
	g.transit.topUps.push(*u)
}

func (t *bankTransit) forgetTopUps(through uint64) {
	for t.topUps.len() > 0 && t.topUps.front().serial <= through {
		t.topUps.pop()
	}
}

func (b *bank) takeParcel(g *guest, p *parcel) {
	t := g.transit
	if p.serial <= t.lastParcel {
		return
	}
	if t.lastParcel = p.serial; p.hop == 0 || p.hop > t.lastHop {
		t.lostHop = max(t.lostHop, p.hop)
		b.takeRefund(g, g.ID, &p.refund)
	}
}

// admits reports whether a hop may be answered.
func (t *bankTransit) admits(hop uint64) bool {
	if hop <= t.lostHop {
		return false
	}
	t.lastHop = max(t.lastHop, hop)
	return true
}

func (b *bank) tendTransits() {
	maps.DeleteFunc(b.transits, func(gate book.NodeID, _ *bankTransit) bool { return !b.holds(gate) })
	for _, g := range b.guests {
		if t := g.transit; t.told < t.lastParcel {
			t.told = t.lastParcel
			number(g.out.add(takenKind), &t.told)
		}
	}
}
