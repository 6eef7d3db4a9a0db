package broker

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file decides when a broker tells the log that it lends a raise. See long/lendingcap.go.
// It does not do so at once for every account, since a plan's raise would then write a row for each tenant in each region.

// mayStateRaise reports whether a change may lift the region's cap. A later broker would count the raise
// among what the missing spenders may have, unless the log has their doubt by then.
func (b *Broker) mayStateRaise(a *long.Account, w account.Window, ws *windowState, v view) bool {
	return v.raiseTo > 0 && !b.awaitsDoubt(a, w, ws)
}

// awaitsDoubt reports whether a spender whose mark of a window is lacking has yet to be doubted.
func (b *Broker) awaitsDoubt(a *long.Account, w account.Window, ws *windowState) bool {
	return slices.ContainsFunc(b.missing, func(s *spenderState) bool { return !s.doubted && b.lacksMarkOf(s, a, w, ws) })
}

// needsRaise reports whether the cap holds units back from a declared home, or from a region that has less left under it than it has spent, or than its calls want.
func (b *Broker) needsRaise(a *long.Account, w account.Window, ws *windowState, v view) bool {
	runsLow := v.IsHome || v.underCap < max(v.spent, v.Backlog, a.Cost)
	onItsWay := ws.raisedIn > b.row().Applied
	return v.underCap < v.free && runsLow && !onItsWay && b.mayStateRaise(a, w, ws, v)
}

// queueRaise queues a window, if the log should hear now that the broker lends its raise.
func (b *Broker) queueRaise(a *long.Account, w account.Window, ws *windowState, v view, now clock.Instant) {
	switch {
	case !b.needsRaise(a, w, ws, v):
	case v.underCap < max(v.Backlog, a.Cost):
		b.enqueue(pressing, a, ws, now)
	default:
		b.enqueue(routine, a, ws, now)
	}
}

// waitsForRaise reports whether a call that only the cap holds back should wait for the log. If that is far away,
// the call is told to retry before its own wait runs out.
func (b *Broker) waitsForRaise(a *long.Account, w account.Window, ws *windowState, v view, now clock.Instant) bool {
	const nearLogAnswersIn = 70 * time.Millisecond
	if ws.awaitedRaise != v.raiseTo {
		ws.awaitedRaise, ws.awaitedAt = v.raiseTo, now.Mono
	}
	return now.Mono-ws.awaitedAt < nearLogAnswersIn && b.mayStateRaise(a, w, ws, v)
}
