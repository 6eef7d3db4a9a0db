package custody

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
	// SpillEvery is how often a gate looks again at a surplus that it has reason to keep.
	SpillEvery = time.Second
	// SpillAfter is how long after a change of the deal surpluses move. Until then a gate that has just started would refuse any that came late.
	SpillAfter = 2 * time.Second
	// keepSurplusFor is how long after its last call, in seconds, a gate keeps a surplus for the next.
	keepSurplusFor = 3
)

// FillsSlowly reports whether an account is a bucket whose units take longer to come back than a short window's.
func FillsSlowly(terms *account.Account) bool {
	return terms.FillTime() > account.ShortPeriod.Duration()
}

// watchSurplus is called when a bucket may be about to have a surplus.
func (c *Custody) watchSurplus(id uint32) {
	if terms := c.table.Terms(id); terms != nil && FillsSlowly(terms) {
		c.holder.Schedule(Spilling, id)
	}
}

// TendSurplus sends a surplus on its way, unless it is too soon to tell where there is room, or calls here may use it.
func (c *Custody) TendSurplus(terms *account.Account) {
	if !FillsSlowly(terms) || !c.keepsBooks(terms) || c.roster.Find(c.table.Incarnation()) == nil { // a gate that returns sweeps
		return
	}
	c.unpark(terms)
	settled := c.time().Add(-SpillAfter)
	_, surplus, ok := c.table.Surplus(terms.ID)
	switch latest := terms.Latest(); {
	case !ok || !latest.Sealed() || settled < latest.From:
	case surplus == 0 || settled < c.table.Deal().StableFrom(): // a sweep is to come
		return
	case c.table.Demand(terms.ID, c.now).Idle > keepSurplusFor && c.spill(terms, c.hops()):
		return
	}
	c.holder.Schedule(Spilling, terms.ID)
}

// hops returns how often a surplus is passed on, so that it comes to every gate once.
func (c *Custody) hops() int64 { return int64(len(c.roster.Gates)) }

// spill sends a bucket's surplus to the next gate that is dealt a part of it. It reports false if that gate may be dead.
func (c *Custody) spill(terms *account.Account, hops int64) (done bool) {
	w, surplus, _ := c.table.Surplus(terms.ID)
	to := c.nextWithRoom(terms)
	if worthless := surplus <= terms.Limit; worthless || to == nil { // it would be gone in a second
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
}

// keepsBooks reports whether gates account for a bucket now. They do unless its limit was deleted long ago.
func (c *Custody) keepsBooks(terms *account.Account) bool {
	return c.table.Deal().KeepsBooks(terms, terms.Period.At(c.time()))
}

// receiveLot takes in units of a bucket, with the room that was lent for them.
func (c *Custody) receiveLot(terms *account.Account, l grant.Lot, room int64) {
	if c.table.ReceiveInBucket(terms.ID, l.Window, l.Units, room, l.Paid, c.now) {
		c.park(terms, l)
	}
	c.watchSurplus(terms.ID)
}

// park keeps units that have come while the gate is out of touch, until it can count them or stops.
func (c *Custody) park(terms *account.Account, l grant.Lot) {
	if FillsSlowly(terms) && c.keepsBooks(terms) {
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
