package custody

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A gate's room in a bucket shrinks when another gate joins, when the weights change and when a loan of room ends. The units
// beyond it would be a surplus, which dwindles (grant/bucket.go). So in the last second in which it has room for them, the gate sends
// them round the others, and each keeps what it will have room for. Units that arrive within their second cost nothing.

const (
	// SpillEvery is how often a gate looks at a bucket whose room may shrink. One look is at the start of each second.
	SpillEvery = time.Second / 2
	// SpillAfter is how long after a change of the roster every gate is taken to have heard of it.
	SpillAfter = 2 * time.Second
)

// Spills reports whether an account is a bucket that holds enough to be worth moving as its rooms do.
func Spills(terms *account.Account) bool { return terms.FillTime() > 3*time.Second }

// FillsSlowly reports whether an account is a bucket whose units take longer to come back than a short window's.
func FillsSlowly(terms *account.Account) bool {
	return terms.FillTime() > account.ShortPeriod.Duration()
}

// WatchSurplus is called when a bucket may be about to have a surplus.
func (c *Custody) WatchSurplus(id uint32) {
	if terms := c.table.Terms(id); terms != nil && Spills(terms) && !terms.PerSubject {
		c.holder.Schedule(Spilling, id)
	}
}

// TendSurplus sends on their way the units that the gate is about to have no room for, unless calls here are waiting for them.
func (c *Custody) TendSurplus(terms *account.Account, areAwaited func() bool) {
	isListed := c.roster.Find(c.table.Incarnation()) != nil
	if !Spills(terms) || !c.keepsBooks(terms) || !isListed && c.DealtOut(c.now) { // a gate that returns sweeps
		return
	}
	c.unpark(terms)
	_, units, settled := c.table.Overhang(terms.ID)
	if units > 0 {
		settled = !areAwaited() && c.spill(terms, c.hops()) && settled
	}
	if !settled {
		c.holder.Schedule(Spilling, terms.ID)
	}
}

// spillAtLowering is called as the gate hears of a lower burst. Units that find room within this second need not pay for the lowering.
func (c *Custody) spillAtLowering(terms *account.Account) {
	if terms != nil && !terms.PerSubject {
		c.TendSurplus(terms, func() bool { return false })
	}
}

// hops returns how often a surplus is passed on, so that it comes to every gate once.
func (c *Custody) hops() int64 { return int64(len(c.roster.Gates)) }

// spill sends a bucket's surplus to the next gate that is dealt a part of it. It reports false if that gate may be dead.
func (c *Custody) spill(terms *account.Account, hops int64) (done bool) {
	w, surplus, _ := c.table.Overhang(terms.ID)
	to := c.nextWithRoom(terms)
	if to == nil || surplus <= terms.Limit/c.hops() { // all gates together then drop a second's refill at most
		return true
	}
	if terms.Pooled {
		hops = min(hops, int64(len(c.regions)))
	}
	return c.send(to, Message{Note: Note{Kind: gift, Account: terms.ID, Serial: hops}}, w, surplus) > 0
}

// nextWithRoom returns the gate after this one, in a ring of those that are dealt a bucket. It may be nil.
func (c *Custody) nextWithRoom(terms *account.Account) *ledger.Gate {
	home, next := c.roster.Regions[c.me.Region], (*ledger.Gate)(nil)
	place := slices.IndexFunc(home, func(g *ledger.Gate) bool { return g.Incarnation == c.me.Incarnation })
	if terms.Pooled {
		next = c.roster.Holder(c.me.Region, terms.Shard)
	} else if place+1 < len(home) {
		next = home[place+1]
	}
	for i := 1; i <= account.MaxRegions && (next == nil || next.Incarnation == c.me.Incarnation); i++ {
		region := (c.me.Region + i) % account.MaxRegions
		if next = c.roster.Holder(region, terms.Shard); next != nil && !terms.Pooled {
			next = c.roster.Regions[region][0]
		}
	}
	if next == nil || next.Incarnation == c.me.Incarnation {
		return nil
	}
	return next
}

// handOverBucket gives up all that a gate which stops has of a bucket. The units count as a surplus until they find room.
func (c *Custody) handOverBucket(terms *account.Account, deposit *encoder) {
	c.unpark(terms)
	w, _, ok := c.table.Surplus(terms.ID)
	if ok && c.table.Holding(terms.ID, w).Units > terms.Limit {
		m := handoverOf(terms.ID, w, 0, grant.Handoff{})
		m.Serial = c.table.SettledEdition(terms.ID, w)
		c.leaveToSuccessor(terms, w, m, deposit)
	} else if !ok && c.keepsBooks(terms) { // it is out of touch, and so are its neighbours, most likely
		if l := c.table.Abandon(terms.ID).With(c.takeParked(terms)); l.Units > terms.Limit {
			m := handoverOf(terms.ID, l.Window, 0, grant.Handoff{})
			m.Units, m.paid = l.Units, l.Paid
			c.addToDeposit(&m, deposit)
		}
	}
	c.handOverDebt(terms, deposit)
}

// keepsBooks reports whether gates account for a bucket now. They do unless its limit was deleted long ago.
func (c *Custody) keepsBooks(terms *account.Account) bool {
	return c.table.Deal().KeepsBooks(terms, terms.Period.At(c.time()))
}

// receiveOfBucket takes in a message's units of a bucket, and any debt that it hands over.
func (c *Custody) receiveOfBucket(terms *account.Account, w account.Window, m *Message) {
	if m.Kind == handover && m.Spent > 0 {
		c.table.Owe(terms.ID, m.Spent)
		c.WatchDebt(terms)
	}
	if m.Units <= 0 {
		return
	}
	if m.Kind == handover {
		c.table.NoteSettled(terms.ID, w, m.Serial)
	}
	c.receiveLot(terms, grant.Lot{Window: w, Units: m.Units, Paid: m.paid}, m.room)
}

// receiveLot takes in units of a bucket, with the room that was lent for them.
func (c *Custody) receiveLot(terms *account.Account, l grant.Lot, room int64) {
	if c.table.ReceiveInBucket(terms.ID, l.Window, l.Units, room, l.Paid, c.now) {
		c.park(terms, l)
	}
	c.WatchSurplus(terms.ID)
}

// park keeps units that have come while the gate is out of touch, until it can count them or stops.
func (c *Custody) park(terms *account.Account, l grant.Lot) {
	if Spills(terms) && c.keepsBooks(terms) {
		c.parked[terms.ID] = l.With(c.takeParked(terms))
	}
}

// takeParked removes the units that park has kept, and returns them unless the ID has since passed to another limit.
func (c *Custody) takeParked(terms *account.Account) grant.Lot {
	l := c.parked[terms.ID]
	if delete(c.parked, terms.ID); l.Units == 0 || terms.Predates(l.Window) {
		return grant.Lot{}
	}
	return l
}

func (c *Custody) unpark(terms *account.Account) {
	if l := c.takeParked(terms); l.Units > 0 && c.table.ReceiveInBucket(terms.ID, l.Window, l.Units, 0, l.Paid, c.now) {
		c.park(terms, l)
	}
}
