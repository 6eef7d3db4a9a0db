package holder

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

// message sends the incarnation and the index in halves, since either can be above maxField.
func (u *unopened) message(now account.Time) *message {
	return &message{
		kind: handover, end: now, has: int64(u.reach.Start), withheld: int64(u.reach.Dealt), spent: int64(u.next),
		want: int64(u.reach.Created >> 32), limit: int64(u.reach.Created & math.MaxUint32),
		serial: int64(u.gate >> 32), room: int64(u.gate & math.MaxUint32),
	}
}

// leaveUnopened begins a hand-over. It also passes on what this gate has not yet adopted of others'.
func (h *Holder) leaveUnopened(deposit *encoder) {
	for _, u := range h.unopened {
		deposit.add(u.message(h.time()))
	}
	h.unopened = nil
	h.refuseGiven() // an award would come too late for its window's hand-over
	h.renounce(h.table.Renounce())
	if h.knowsAllDealtTo(h.table.Incarnation()) {
		h.last.Roster = h.roster.Number
	}
}

// leaveUnlisted is the whole stop of a gate that has not heard that it is listed. It has no units, but the log may have dealt or given it some.
func (h *Holder) leaveUnlisted() {
	if h.handedOver == 0 && !h.closed {
		h.renounce(h.table.RenounceAll())
		h.Close(h.now)
	}
}

// renounce has the gate's last deposit pass on the windows beyond a reach. After that deposit no roster lists the gate.
func (h *Holder) renounce(reach grant.Reach) {
	var e encoder
	own := unopened{gate: h.table.Incarnation(), reach: reach, next: 1}
	e.add(own.message(h.time()))
	h.last.Messages = e.bytes
}

// knowsAllDealtTo reports whether a gate has left the roster, and this one is in touch and can open every window that that one was dealt.
func (h *Holder) knowsAllDealtTo(incarnation uint64) bool {
	horizon, deal := h.table.Horizon(), h.table.Deal()
	return horizon.Epoch == deal.Epoch && deal.Latest().Find(incarnation) == nil && max(deal.StableFrom(), h.time()) <= min(horizon.Deal, horizon.Lease)
}

func (h *Holder) takeUnopened(m *message, deposit *encoder) {
	u := &unopened{
		gate: uint64(m.serial)<<32 | uint64(m.room), next: uint32(m.spent), until: h.now.Mono + adoptWithin,
		reach: grant.Reach{Start: account.Time(m.has), Dealt: account.Time(m.withheld), Created: uint64(m.want)<<32 | uint64(m.limit)},
	}
	if h.handedOver != 0 {
		deposit.add(u.message(h.time()))
	} else if len(h.unopened) < maxUnopened {
		h.unopened = append(h.unopened, u)
	}
}

// adoptUnopened looks at some accounts, for one of the gates whose windows can be adopted now. It reports whether there was any.
func (h *Holder) adoptUnopened(most int) (more bool) {
	ready := func(u *unopened) bool { return h.knowsAllDealtTo(u.gate) }
	h.unopened = slices.DeleteFunc(h.unopened, func(u *unopened) bool { return u.next >= h.table.Len() && ready(u) || u.until < h.now.Mono })
	i := slices.IndexFunc(h.unopened, ready)
	if i < 0 || h.me == nil {
		return false
	}
	const othersForOne = 16 // accounts that take as long to pass over as one does to adopt
	for u, left := h.unopened[i], most*othersForOne; left > 0 && u.next < h.table.Len(); u.next++ {
		left--
		terms := h.table.Terms(u.next)
		if terms == nil {
			continue
		}
		if fill := h.table.AdoptFill(terms.ID, u.reach, u.gate); fill.Units > 0 {
			h.receiveLot(terms, fill, 0)
			h.accounts[terms.ID].share.noteGain()
			left -= othersForOne
		}
		open := terms.Period.At(h.time())
		for _, w := range []account.Window{open, terms.Period.At(open.End)} {
			if u.reach.Excludes(terms, w) && h.table.Adopt(terms.ID, w, u.gate) {
				h.accounts[terms.ID].share.noteGain()
				h.takeHandover(nil, terms, w)
				left -= othersForOne
			}
		}
	}
	return true
}
