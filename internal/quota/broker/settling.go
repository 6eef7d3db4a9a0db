package broker

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file decides when a broker tells the log that its region has settled a lowering. See long/settling.go.

// settling is the part of a Broker that does so.
type settling struct {
	// followed is the last lowering for which the broker has looked at every window.
	followed uint64
	// awaited holds the lowered windows of which the log may not know enough, oldest first.
	awaited []awaitedWindow
}

type awaitedWindow struct {
	key
	after uint64 // no lowering up to this one waits for it
}

// awaitReport is called for a window whose limit may have been edited.
func (b *Broker) awaitReport(a *long.Account, w account.Window, ws *windowState, now clock.Instant) {
	if !b.long.HasYetToSettle(a, w, b.region) {
		return
	}
	if a.Share(w, b.region).Moved > 0 {
		b.enqueue(pressing, a, ws, now) // to give its excess back
	}
	if ws.toReport == 0 {
		b.awaited = append(b.awaited, awaitedWindow{key{a.ID, w.End}, b.followed})
	}
	ws.toReport = math.MaxInt64
}

// newlySettled returns the last lowering that the region has settled, or zero if the log knows as much.
func (b *Broker) newlySettled() uint64 {
	if b.long.Deal.InFormat8() || len(b.missing) > 0 {
		return 0
	}
	if b.sweepLeft == 0 && b.hasAllCounts() {
		b.followed = max(b.long.LastLowering(), b.long.LastEnforcement())
	}
	for left := accountsInSweep; left > 0 && len(b.awaited) > 0 && b.hasReported(b.awaited[0].key); left-- {
		takeFirst(&b.awaited, 1)
	}
	through := b.followed
	if len(b.awaited) > 0 {
		through = b.awaited[0].after
	}
	if through <= b.row().Settled {
		return 0
	}
	return through
}

// hasAllCounts reports whether every spender has said what it counted for the shadows that have been enforced.
func (b *Broker) hasAllCounts() bool {
	last := b.long.LastEnforcement()
	if last <= max(b.followed, b.row().Settled) {
		return true
	}
	for _, s := range b.spenders {
		if s.countedThrough < last && !s.handedOver {
			return false
		}
	}
	return true
}

// hasReported reports whether the log has all that the gates had spent of a window at an edit, and the region may use all that they have in hand.
func (b *Broker) hasReported(k key) bool {
	a, w := find(b.long, k)
	if a == nil {
		return true
	}
	ws, share := b.window(a, w), a.Share(w, b.region)
	v := b.viewOf(a, w, ws)
	most := v.spent // even with no debt in sight, since the region that settles next may have one
	if v.free < 0 {
		most = share.Used
		for _, p := range ws.positions {
			most += p.mark
		}
	}
	ws.toReport = min(ws.toReport, most)
	if share.Spent >= ws.toReport {
		ws.toReport = 0
	}
	return ws.toReport == 0
}
