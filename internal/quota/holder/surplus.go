package holder

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A gate's room in a bucket shrinks when another gate joins, when the weights change and when a loan of room ends. The units
// beyond it are a surplus, which dwindles (grant/bucket.go). So the gate sends those round the others, and each keeps what it has room for.

const (
	// spillEvery is how often a gate looks again at a surplus that it has reason to keep.
	spillEvery = time.Second
	// spillAfter is how long after a change of the deal surpluses move. Until then a gate that has just started would refuse any that came late.
	spillAfter = 2 * time.Second
	// keepSurplusFor is how long after its last call, in seconds, a gate keeps a surplus for the next.
	keepSurplusFor = 3
)

// fillsSlowly reports whether an account is a bucket whose units take longer to come back than a short window's.
func fillsSlowly(terms *account.Account) bool {
	return terms.FillTime() > account.ShortPeriod.Duration()
}

// watchSurplus is called when a bucket may be about to have a surplus.
func (h *Holder) watchSurplus(id uint32) {
	if terms := h.table.Terms(id); terms != nil && fillsSlowly(terms) {
		h.schedule(spillTimer, id)
	}
}

// sweep looks at some of the accounts, once a new roster has come into force. It reports whether more are left.
func (h *Holder) sweep(most int) (more bool) {
	if h.sweepFrom == 0 || !h.neighbours[self].listed || h.time().Add(-spillAfter) < h.table.Deal().StableFrom() {
		return false
	}
	const othersForOne = 64 // accounts that take as long to pass over as a bucket does to look at
	for left := most * othersForOne; left > 0 && h.sweepFrom < h.table.Len(); h.sweepFrom++ {
		left--
		if terms := h.table.Terms(h.sweepFrom); terms != nil && fillsSlowly(terms) {
			h.tendSurplus(terms)
			left -= othersForOne
		} else {
			h.tellAgain(terms)
		}
	}
	if h.sweepFrom >= h.table.Len() {
		h.sweepFrom = 0
	}
	return h.sweepFrom != 0
}

// tendSurplus sends a surplus on its way, unless it is too soon to tell where there is room, or calls here may use it.
func (h *Holder) tendSurplus(terms *account.Account) {
	if !fillsSlowly(terms) || !h.keepsBooks(terms) || !h.neighbours[self].listed { // a gate that returns sweeps
		return
	}
	h.unpark(terms)
	settled := h.time().Add(-spillAfter)
	_, surplus, ok := h.table.Surplus(terms.ID)
	switch latest := terms.Latest(); {
	case !ok || !latest.Sealed() || settled < latest.From:
	case surplus == 0 || settled < h.table.Deal().StableFrom(): // a sweep is to come
		return
	case h.table.Demand(terms.ID, h.now).Idle > keepSurplusFor && h.spill(terms, h.hops()):
		return
	}
	h.schedule(spillTimer, terms.ID)
}

// hops returns how often a surplus is passed on, so that it comes to every gate once.
func (h *Holder) hops() int64 { return int64(len(h.roster.Gates)) }

// spill sends a bucket's surplus to the next gate that is dealt a part of it. It reports false if that gate may be dead.
func (h *Holder) spill(terms *account.Account, hops int64) (done bool) {
	w, surplus, _ := h.table.Surplus(terms.ID)
	to := h.nextWithRoom(terms)
	if worthless := surplus <= terms.Limit; worthless || to == nil { // it would be gone in a second
		return true
	}
	if terms.Pooled {
		hops = min(hops, int64(len(h.regions)))
	}
	return h.send(to, message{kind: gift, account: terms.ID, serial: hops}, w, surplus) > 0
}

// nextWithRoom returns the gate after this one, in a ring of those that are dealt a bucket. It may be nil.
func (h *Holder) nextWithRoom(terms *account.Account) *ledger.Gate {
	home, next := h.roster.Regions[h.me.Region], (*ledger.Gate)(nil)
	place := slices.IndexFunc(home, func(g *ledger.Gate) bool { return g.Incarnation == h.me.Incarnation })
	if terms.Pooled {
		next = h.roster.Holder(h.me.Region, terms.Shard)
	} else if place+1 < len(home) {
		next = home[place+1]
	}
	for i := 1; i <= account.MaxRegions && (next == nil || next.Incarnation == h.me.Incarnation); i++ {
		region := (h.me.Region + i) % account.MaxRegions
		if next = h.roster.Holder(region, terms.Shard); next != nil && !terms.Pooled {
			next = h.roster.Regions[region][0]
		}
	}
	if next == nil || next.Incarnation == h.me.Incarnation {
		return nil
	}
	return next
}

// handOverBucket gives up all that a gate which stops has of a bucket. The units count as a surplus until they find room.
func (h *Holder) handOverBucket(terms *account.Account, deposit *encoder) {
	h.unpark(terms)
	w, _, ok := h.table.Surplus(terms.ID)
	if ok && h.table.Holding(terms.ID, w).Units > terms.Limit {
		m := handoverOf(terms.ID, w, 0, grant.Handoff{})
		m.serial = h.table.SettledEdition(terms.ID, w)
		h.leaveToSuccessor(terms, w, m, deposit)
	} else if !ok && h.keepsBooks(terms) { // it is out of touch, and so are its neighbours, most likely
		if l := h.table.Abandon(terms.ID).With(h.takeParked(terms)); l.Units > terms.Limit {
			m := handoverOf(terms.ID, l.Window, 0, grant.Handoff{})
			m.units, m.paid = l.Units, l.Paid
			h.addToDeposit(&m, deposit)
		}
	}
}

// keepsBooks reports whether gates account for a bucket now. They do unless its limit was deleted long ago.
func (h *Holder) keepsBooks(terms *account.Account) bool {
	return h.table.Deal().KeepsBooks(terms, terms.Period.At(h.time()))
}

// receiveLot takes in units of a bucket, with the room that was lent for them.
func (h *Holder) receiveLot(terms *account.Account, l grant.Lot, room int64) {
	if h.table.ReceiveInBucket(terms.ID, l.Window, l.Units, room, l.Paid, h.now) {
		h.park(terms, l)
	}
	h.watchSurplus(terms.ID)
}

// park keeps units that have come while the gate is out of touch, until it can count them or stops.
func (h *Holder) park(terms *account.Account, l grant.Lot) {
	if fillsSlowly(terms) && h.keepsBooks(terms) {
		h.parked[terms.ID] = l.With(h.takeParked(terms))
	}
}

// takeParked removes the units that park has kept, and returns them unless the ID has since passed to another limit.
func (h *Holder) takeParked(terms *account.Account) grant.Lot {
	l := h.parked[terms.ID]
	if delete(h.parked, terms.ID); l.Units == 0 || terms.Predates(l.Window) {
		return grant.Lot{}
	}
	return l
}

func (h *Holder) unpark(terms *account.Account) {
	if l := h.takeParked(terms); l.Units > 0 && h.table.ReceiveInBucket(terms.ID, l.Window, l.Units, 0, l.Paid, h.now) {
		h.park(terms, l)
	}
}
