package broker

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A transfer through the log takes most of a held call's wait, so there is no time to pass on units that went to the wrong region.
// A region that holds calls therefore asks for just what they lack, and asks again and again as that grows. Each request names
// what the region had when it asked, so that the log fills the same lack only once.

const (
	// askForHeldEvery is how often. If no region that answers has units, there is no hurry.
	askForHeldEvery = 50 * time.Millisecond
	// heldLasts is for how many seconds a gate's count of held calls is believed. It reports every grant.DryFor while it has any.
	heldLasts = 0.5
	// giftTakes is how long a request goes on being repeated after units have been given for it.
	giftTakes = 500 * time.Millisecond
)

// unitsForHeld returns the cost of the calls that the region's gates are holding, less what they have just been granted.
func (ws *windowState) unitsForHeld(cost int64, now time.Duration) (units int64) {
	for _, p := range ws.positions {
		if tuning.MomentOf(now).Since(p.heldAt) < heldLasts {
			units += max(int64(p.held)*cost-p.promised, 0)
		}
	}
	return units
}

// paceForHeld returns the units that held calls lack if it is time to ask for those, and otherwise zero.
func (ws *windowState) paceForHeld(units int64, v view, now time.Duration) int64 {
	pause := askForHeldEvery
	if v.Others+max(v.Reserve, 0) == 0 {
		pause = firstPause
	}
	if now < ws.askedAt+pause {
		return 0
	}
	return units
}

// marginForHeld returns what the region asks for beyond the needs of its held calls, for those that are still to come.
// That is nothing until the log has shown it to be the only one that is short.
func (b *Broker) marginForHeld(a *long.Account, w account.Window, needed int64) (margin int64) {
	for region, s := range a.Shares(w) {
		if b.long.Time.Sub(s.Asked) > time.Second {
			continue
		} else if region != b.region && s.Urgent {
			return 0
		} else if region == b.region && s.ForHeld {
			margin = needed / 4
		}
	}
	return margin
}

// WantedForHeld returns the requests for held calls in a command, which may be nil. Whoever submits the command
// also sends those straight to the other brokers, which saves the calls one of two passes through the log.
func WantedForHeld(c *nodev1.BrokerCommand) (wanted []*nodev1.ShareChange) {
	for _, change := range c.GetChanges() {
		if change.WantSinceMoved != nil {
			wanted = append(wanted, &nodev1.ShareChange{Account: change.Account, End: change.End, Want: change.Want})
		}
	}
	return wanted
}

// Foresee has a broker give the reserve what another region is about to ask of it. A gift is safe whatever prompted it.
func (n *Node) Foresee(wanted []*nodev1.ShareChange, now clock.Instant) {
	for _, c := range wanted {
		if a, w := find(n.long, key{c.Account, account.Time(c.End)}); a != nil && n.broker != nil && n.broker.hasBegun(w, now) {
			n.broker.giveAhead(a, w, account.Bounded(c.Want), now)
		}
	}
}

func (b *Broker) giveAhead(a *long.Account, w account.Window, want int64, now clock.Instant) {
	ws := b.window(a, w)
	if now.Mono-ws.gaveAheadAt > giftTakes {
		ws.gaveAhead, ws.gaveAheadAt = 0, now.Mono
	}
	if want <= ws.gaveAhead {
		return
	}
	v := b.viewOf(a, w, ws)
	ws.addDemand(&v, now.Mono)
	v.Held, v.Others = v.Held+v.spare-v.free-ws.toGive, 0
	if gift := v.Gift(want-ws.gaveAhead, true, false); gift > 0 {
		ws.toGive, ws.gaveAhead = ws.toGive+gift, ws.gaveAhead+gift
		b.queueGift(a, ws, v, now)
	}
}
