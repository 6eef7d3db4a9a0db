package custody

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A gate that stops before it has heard that it is out of the roster may be dealt more windows. That is so if it is cut off, or if the
// keepers stopped first. It leaves those in its last deposit (grant/unopened.go). The heir waits until the roster has moved on, and then adopts them.

const (
	// adoptWithin is how long an heir waits for that. Meanwhile it calls no window spent.
	adoptWithin = 10 * time.Minute
	// maxUnopened bounds what a stolen key can make a gate remember.
	maxUnopened = ledger.MaxGates
)

// unopened is the windows that one stopped gate could not open.
type unopened struct {
	gate  uint64
	reach grant.Reach
	next  uint32 // the accounts with lower IDs have been adopted
	until time.Duration
}

// message sends the incarnation and the index in halves, since either can be above MaxField.
func (u *unopened) message(now account.Time) *Message {
	return &Message{Note: Note{Kind: handover, Has: int64(u.reach.Start), Spent: int64(u.next), Want: int64(u.reach.Created >> 32), Serial: int64(u.gate >> 32)}, End: now, withheld: int64(u.reach.Dealt), limit: int64(u.reach.Created & math.MaxUint32), room: int64(u.gate & math.MaxUint32)}
}

// leaveUnopened begins a hand-over. It also passes on what this gate has not yet adopted of others'.
func (c *Custody) leaveUnopened(deposit *encoder) {
	for _, u := range c.unopened {
		deposit.add(u.message(c.time()))
	}
	c.unopened = nil
	c.refuseGiven() // an award would come too late for its window's hand-over
	c.renounce(c.table.Renounce())
	if c.knowsAllDealtTo(c.table.Incarnation()) {
		c.last.Roster = c.roster.Number
	}
}

// leaveUnlisted is the whole stop of a gate that has not heard that it is listed. It has no units, but the log may have dealt or given it some.
func (c *Custody) leaveUnlisted() {
	if c.handedOver == 0 && !c.closed {
		c.renounce(c.table.RenounceAll())
		c.Close(c.now)
	}
}

// renounce has the gate's last deposit pass on the windows beyond a reach. After that deposit no roster lists the gate.
func (c *Custody) renounce(reach grant.Reach) {
	var e encoder
	own := unopened{gate: c.table.Incarnation(), reach: reach, next: 1}
	e.add(own.message(c.time()))
	c.last.Messages = e.bytes
}

// knowsAllDealtTo reports whether a gate has left the roster, and this one is in touch and can open every window that that one was dealt.
func (c *Custody) knowsAllDealtTo(incarnation uint64) bool {
	horizon, deal := c.table.Horizon(), c.table.Deal()
	return horizon.Epoch == deal.Epoch && deal.Latest().Find(incarnation) == nil && max(deal.StableFrom(), c.time()) <= min(horizon.Deal, horizon.Lease)
}

func (c *Custody) takeUnopened(m *Message, deposit *encoder) {
	u := &unopened{
		gate: uint64(m.Serial)<<32 | uint64(m.room), next: uint32(m.Spent), until: c.now.Mono + adoptWithin,
		reach: grant.Reach{Start: account.Time(m.Has), Dealt: account.Time(m.withheld), Created: uint64(m.Want)<<32 | uint64(m.limit)},
	}
	if c.handedOver != 0 {
		deposit.add(u.message(c.time()))
	} else if len(c.unopened) < maxUnopened {
		c.unopened = append(c.unopened, u)
	}
}

// AdoptUnopened looks at some accounts, for one of the gates whose windows can be adopted now. It reports whether there was any.
func (c *Custody) AdoptUnopened(most int) (more bool) {
	ready := func(u *unopened) bool { return c.knowsAllDealtTo(u.gate) }
	c.unopened = slices.DeleteFunc(c.unopened, func(u *unopened) bool { return u.next >= c.table.Len() && ready(u) || u.until < c.now.Mono })
	i := slices.IndexFunc(c.unopened, ready)
	if i < 0 || c.me == nil {
		return false
	}
	const othersForOne = 16 // accounts that take as long to pass over as one does to adopt
	for u, left := c.unopened[i], most*othersForOne; left > 0 && u.next < c.table.Len(); u.next++ {
		left--
		terms := c.table.Terms(u.next)
		if terms == nil {
			continue
		}
		if fill := c.table.AdoptFill(terms.ID, u.reach, u.gate); fill.Units > 0 {
			c.receiveLot(terms, fill, 0)
			c.holder.Gained(terms.ID)
			left -= othersForOne
		}
		open := terms.Period.At(c.time())
		for _, w := range []account.Window{open, terms.Period.At(open.End)} {
			if u.reach.Excludes(terms, w) && c.table.Adopt(terms.ID, w, u.gate) {
				c.holder.Gained(terms.ID)
				c.holder.Inherited(nil, terms, w)
				left -= othersForOne
			}
		}
	}
	return true
}
