package broker

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// After a lowering, some regions have spent more than their shares, or have given away more. To make up for those debts,
// every other region uses only a part of its share. That part is the same everywhere, and it does not change as regions spend
// within it. So regions that all spend at once end at the new limit, though none has heard of the others' calls.
//
// For example, a limit is lowered to 90, so that each of three regions has a share of 30. One has already spent 50,
// which leaves 40 for the other two. Each of them then uses two thirds of its share.
//
// That holds only while regions know of each other's debts, and a transfer can upset it. So brokers also settle the debts at once:
// each reports what it has spent and gives up the part that it may not use, and the log pays the debtors (long/transfer.go).

// A fraction is between zero and one.
type fraction struct{ numerator, denominator int64 }

// times rounds down.
func (f fraction) times(units int64) int64 {
	hi, lo := bits.Mul64(uint64(max(units, 0)), uint64(f.numerator))
	product, _ := bits.Div64(hi, lo, uint64(f.denominator))
	return int64(product)
}

// usablePart returns the part of every share, and of the reserve, that can be spent without the total going over the limit.
// A region that has already spent more than that part counts for what it has spent.
func usablePart(d long.Division, spent [account.MaxRegions]int64) fraction {
	part := fraction{d.Reserve, max(d.Reserve, 0)}
	for _, share := range d.Shares {
		part.numerator += share
		part.denominator += max(share, 0)
	}
	var over [account.MaxRegions]bool
	for settled := false; !settled; { // each round but the last finds another region that is over
		if part.numerator <= 0 || part.denominator <= 0 {
			return fraction{0, 1}
		}
		usable := part
		settled = true
		for region, share := range d.Shares {
			if !over[region] && spent[region] > usable.times(share) {
				over[region] = true
				settled = false
				part.numerator -= spent[region]
				part.denominator -= max(share, 0)
			}
		}
	}
	return part
}

// assumeTheWorst raises what the other regions have spent of a lowered or enforced window to the most that they may have.
// It reports whether any of them is then in debt.
func (b *Broker) assumeTheWorst(a *long.Account, w account.Window, d long.Division, spent *[account.MaxRegions]int64) (debts bool) {
	if !b.long.Lowered(a, w) && !b.long.EnforcedSince(a, w, 0) {
		return false
	}
	for region, share := range d.Shares {
		if region != b.region && b.long.Region(region) != nil {
			spent[region] = b.long.MostSpent(a, w, region, share)
			debts = debts || spent[region] > share
		}
	}
	return debts
}

// withhold cuts a view down to the usable part of the region's share. idle says that no units are in gates' hands or on their way.
func (v *view) withhold(usable fraction, share int64, idle bool) {
	mayUse := max(usable.times(share), v.spent)
	v.free -= max(share-mayUse, 0)
	if usable.numerator == 0 {
		return
	}
	v.dilution = float64(usable.denominator) / float64(usable.numerator)
	// The share must grow until its usable part covers what the region has spent.
	lacking := float64(v.spent)*v.dilution - float64(max(share, v.spent))
	v.arrears = int64(min(math.Ceil(max(lacking, 0)), account.MaxUnits))
	v.arrears += max(-v.Reserve, 0) // gifts come by way of the reserve, and pay its debt first
	// A gift shrinks the usable part of what stays, which must still cover what gates have in hand.
	if !idle {
		v.spare = min(v.spare, int64(min(float64(v.free)*v.dilution, account.MaxUnits)))
	}
}

// settle does a broker's part in paying a window's debts, if it has any.
func (b *Broker) settle(a *long.Account, w account.Window, ws *windowState, v view, now clock.Instant) {
	if !v.settled && (v.inDebt || len(ws.positions) > 0) { // to look again, when the other regions have settled
		b.enqueue(unsettled, a, ws, now)
	}
	if ws.toReport > 0 && v.spent > a.Share(w, b.region).Spent { // settling waits for that
		b.enqueue(pressing, a, ws, now)
	}
	overdrawn := v.holdsBack || v.free < 0
	if !overdrawn || !b.hasBegun(w, now) || b.long.Closed(a, w) {
		return
	}
	// What was granted before this broker knew of the debts may be too much, and may have been spent since.
	unreported := slices.ContainsFunc(ws.positions, func(p position) bool { return p.mark > p.spent })
	if unreported && (v.free < 0 || b.payment(a, w, v) > max(v.spare, 0)) {
		b.recallAll(a, ws, now)
	}
	canPay := ws.giving == 0 && min(b.payment(a, w, v), v.spare) > 0
	if v.spent > a.Share(w, b.region).Spent || canPay || b.awaitsPayment(v) {
		b.enqueue(pressing, a, ws, now)
	}
}

// awaitsPayment reports whether the reserve has units while some region has debts. The log pays those at any change to the window.
func (b *Broker) awaitsPayment(v view) bool { return v.inDebt && v.settled && v.Reserve > 0 }

// payment returns the region's part of a window's debts. It is zero while a region that should pay too is out of reach,
// since the others would pay in its place, and be left with nothing.
func (b *Broker) payment(a *long.Account, w account.Window, v view) int64 {
	if v.owed == 0 || v.ownLeft <= 0 || !v.settled {
		return 0
	}
	for region, share := range b.long.Divide(a, w).Shares {
		if region != b.region && share > a.Share(w, region).Spent && b.long.OutOfReach(a, w, region) {
			return 0
		}
	}
	kept := fraction{max(v.credit-v.owed, 0), v.credit}.times(v.ownLeft)
	return v.ownLeft - kept
}

// recallAll has every gate that can answer give back its units of a window, and say what it has spent.
func (b *Broker) recallAll(a *long.Account, ws *windowState, now clock.Instant) {
	b.recall(a, ws, nil, now)
	for i := range ws.positions {
		if p := &ws.positions[i]; p.promised > 0 && !p.recalled && b.isResponsive(b.spenders[p.spender]) {
			p.recalled = true
			b.sendRecall(p.spender, a, ws)
		}
	}
	b.enqueue(unsettled, a, ws, now)
}

// followEdit looks at an account whose limit may have been edited.
func (b *Broker) followEdit(a *long.Account, now clock.Instant) {
	for w := range b.long.Windows(a) {
		uneven := a.InUse(w) && (a.Share(w, b.region).Moved > 0 || hasDebts(b.long, a, w))
		if !uneven && !b.hasWindow(a, w) { // gates may have reported more than the log knows
			continue
		}
		ws := b.window(a, w)
		v := b.viewOf(a, w, ws)
		b.awaitReport(a, w, ws, now)
		b.settle(a, w, ws, v, now)
		if v.unheard {
			b.enqueue(routine, a, ws, now)
		}
		b.queueRaise(a, w, ws, v, now)
		if a.Share(w, b.region).Moved > 0 {
			b.enqueue(afterRequest, a, ws, now) // what it was sent may now be most of the limit
		}
	}
}

// hasDebts reports whether the log's record of a window shows any.
func hasDebts(record *long.Record, a *long.Account, w account.Window) bool {
	d := record.Divide(a, w)
	for region, s := range a.Shares(w) {
		if d.Shares[region] < s.Spent {
			return true
		}
	}
	return d.Reserve < 0
}
