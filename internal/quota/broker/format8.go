package broker

import (
	"cmp"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// In format 8 a lowering excuses what was lost before it (long/format8.go). The log can tell which losses those are only from the
// broker's word of the limit that it lends under, so this file bears on the bound. Nothing in it applies in format 9.

// A statement is the highest limit that the commands on their way say the broker lends under, and the sequence number of the last of them.
type statement struct {
	limit    int64
	sequence uint64
}

// stating returns the limit of a window's statement, or zero once the log has applied or passed over its commands.
func (b *Broker) stating(ws *windowState) int64 {
	if ws.stated == nil || ws.stated.sequence <= b.row().Applied {
		return 0
	}
	return ws.stated.limit
}

// stateLimit adds the limit that the broker goes by to a change, if the log should hear it.
func (b *Broker) stateLimit(c *nodev1.ShareChange, a *long.Account, w account.Window, ws *windowState, v view) {
	share := a.Share(w, b.region)
	hasOthersUnits := share.Moved > 0 || c.Want > 0
	if hasOthersUnits && share.LentUnder != a.Limit && b.statesLimit(a, w, ws, v) {
		c.LendsUnder = a.Limit
	}
}

// statesLimit reports whether the log may be told which limit the broker goes by. After a lowering, that makes whatever
// missing spenders have count in full against the new limit, unless the log has their doubt. So a broker that lacks marks waits
// until it has doubted those spenders, and calls need it. It also waits until it has paid its part of any debts, so as to give back its excess in the same command.
func (b *Broker) statesLimit(a *long.Account, w account.Window, ws *windowState, v view) bool {
	if a.Limit == 0 || !b.long.Deal.InFormat8() {
		return false
	}
	lowered := a.Share(w, b.region).LentUnder > a.Limit
	needed := v.unheard && v.Backlog > 0 && v.free >= a.Cost
	harmless := !b.lacksMarks(a, w, ws) && !(v.unheard && b.payment(a, w, v) > 0)
	return !lowered || needed && !b.awaitsDoubt(a, w, ws) || harmless
}

// nameHeld says under which limit the closing spenders held the units that they had in hand.
// Even the present limit is named, since it may be lowered while the command is on its way.
func (b *Broker) nameHeld(use *nodev1.FinalUse, a *long.Account, ws *windowState) {
	if use.InHand <= 0 || !b.long.Deal.InFormat8() {
		return
	}
	if use.Held, use.HeldUnder = b.heldUnder(ws, a.Limit+1); use.Held == 0 {
		use.Held, use.HeldUnder = b.heldUnder(ws, a.Limit)
	}
}

// heldUnder returns what the closing spenders had in hand when they last reported under a limit of at least so much, and the lowest of those limits.
func (b *Broker) heldUnder(ws *windowState, least int64) (units, limit int64) {
	for _, p := range ws.positions {
		s := b.spenders[p.spender]
		if forfeits := s.closing && !s.handedOver; forfeits && p.mark > p.spent && p.limit >= least {
			units, limit = units+p.mark-p.spent, min(cmp.Or(limit, p.limit), p.limit)
		}
	}
	return units, limit
}
