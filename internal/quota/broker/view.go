package broker

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file works out how many units of a window a broker may still grant.

// A view is how a window stands at one moment, as far as the broker knows.
type view struct {
	// free is what the broker may grant, and spare what it may give to another region.
	// They differ only after a lowering, when they can also be negative.
	free, spare int64
	// lendable is the part of free that may be granted at once.
	lendable int64
	// unheard is set in format 8, from a lowering until the log has heard that the broker knows of it.
	unheard bool
	// From a raise until the log has heard that the broker lends it, raiseTo is what the log must hear. Meanwhile
	// lendable is at most underCap, and so is any gift. Otherwise both are zero.
	raiseTo, underCap int64

	spent         int64 // what this region is known to have spent
	spentByOthers int64 // and the other regions
	promised      int64 // the sum of position.promised
	forHeld       int64 // what the calls that gates are holding need beyond that; set by addDemand
	reached       bool  // too little is left for a call, in all regions together

	// After a lowering, the region holds back a part of whatever it is given (debt.go). To be free to grant
	// n more units, it must then ask for arrears + n*dilution. Otherwise arrears is zero and dilution is one.
	arrears  int64
	dilution float64
	// inDebt is set while some region or the reserve has less than nothing left. credit is what the rest have left,
	// ownLeft is what this one has, and owed is how much of the credit must be given up before the debts are paid.
	inDebt                bool
	credit, ownLeft, owed int64
	// holdsBack is set while there are debts, or may be. They are paid only once settled is set too (long.Record.Settled).
	holdsBack, settled bool
	// unaccounted is set while nothing may be lent, because a gate may have counted all of it for a shadow (long/shadow.go).
	unaccounted bool

	tuning.ShareState
}

// viewOf works out how a window stands. The bound rests only on the first value that it gives to view.free, and after an edit on view.lendable.
func (b *Broker) viewOf(a *long.Account, w account.Window, ws *windowState) view {
	var spent [account.MaxRegions]int64
	for region, s := range a.Shares(w) {
		spent[region] = s.Spent
	}
	used := a.Share(w, b.region).Used

	// marks is the most that the open spenders may have spent, and known is the least.
	marks, known, ceiling := b.unreportedUse(a, w, ws, b.missing)
	excused := marks
	if marks > known { // what is in doubt counts as it will if the missing spenders never come
		marks = known + b.long.CostOfLosing(a, w, b.region, marks-known, ceiling)
	}
	excused -= marks
	inDoubt := max(marks-known, 0)
	var inHand, promised int64
	for _, p := range ws.positions {
		marks += p.mark
		known += p.spent
		inHand += p.inHand()
		promised += p.promised
	}
	spent[b.region] = max(spent[b.region], used+known)
	division := b.long.Divide(a, w)
	if division.Granted > 0 { // the broker has the marks that end a doubt before the log hears of them
		ended := max(b.long.GrantInForce(a, w, b.region, b.long.InDoubt(a, w, b.region))-b.long.GrantInForce(a, w, b.region, inDoubt), 0)
		marks += ended
	}
	v := view{free: division.Shares[b.region] - used - marks - ws.giving}

	// That much is safe. The rest of this function only holds some of it back, and describes the window for package tuning.
	v.spare, v.dilution = v.free, 1
	v.spent, v.promised = spent[b.region], promised
	v.ShareState = tuning.ShareState{
		Limit: a.Limit, Cost: a.Cost, Left: division.Reserve, Reserve: division.Reserve, Regions: division.Regions,
	}
	debts := division.Reserve < 0
	v.ownLeft = division.Shares[b.region] - v.spent
	for region, share := range division.Shares {
		left := share - spent[region]
		v.Left += left
		v.credit += max(left, 0)
		debts = debts || left < 0
		if region == b.region {
			continue
		}
		v.spentByOthers += spent[region]
		if left > 0 && !b.long.Silent(region) {
			v.Others += left
		}
	}
	b.describeHome(a, &v.ShareState)
	inReach := v.Left - b.long.Abandoned(a, w)
	v.reached = inReach < a.Cost && inReach+b.long.Regainable(a, w) < a.Cost
	v.inDebt, v.owed = debts, max(v.credit-v.Left, 0)
	v.holdsBack, v.settled = b.assumeTheWorst(a, w, division, &spent) || debts, b.long.Settled(a, w)
	if v.holdsBack {
		v.withhold(usablePart(division, spent), division.Shares[b.region], inHand+promised+ws.giving == 0)
	}
	if v.unaccounted = !a.Shadow && !b.long.HasAllCounts(a, w); v.unaccounted {
		v.free = min(v.free, -inHand-promised)
	}
	if a.RestartedSince(b.long.Time) { // the log would pass over a gift
		v.spare = 0
	}
	v.Held = v.free + inHand
	v.lendable = v.free
	if most, ok := b.long.LendableUnheard(a, w, b.region, b.stating(ws)); ok {
		v.lendable, v.unheard = min(v.free, most-used-marks), true
	}
	if most, ceiling, capped := b.long.LendableUnderCap(a, w, b.region); capped {
		v.raiseTo, v.underCap = ceiling, most-marks-excused-ws.giving
		v.lendable = min(v.lendable, v.underCap)
	}
	v.Left -= promised
	return v
}

// unreportedUse returns the most that those of some spenders that are missing may have spent of a window, how much of that
// they are known to have, and the limit under which it was worked out.
func (b *Broker) unreportedUse(a *long.Account, w account.Window, ws *windowState, among []*spenderState) (mark, spent, ceiling int64) {
	lacking := func(s *spenderState) bool { return s.missing && b.lacksMarkOf(s, a, w, ws) }
	if !slices.ContainsFunc(among, lacking) {
		return 0, 0, 0
	}
	mark = max(ws.unclaimed, 0)
	ceiling = ws.ceiling
	share := a.Share(w, b.region)
	testified := share.Testified - ws.testified
	if testified > 0 { // a witness has closed some of the spenders that the unclaimed units were for
		most, under := b.long.Exposure(a, w, b.region)
		for _, p := range ws.positions {
			most -= p.mark
		}
		if most < mark {
			mark, ceiling = max(most, 0), under
		}
	}
	for _, d := range [...]*nodev1.Doubt{ws.inherited, share.Doubt} {
		if slices.ContainsFunc(among, func(s *spenderState) bool { return lacking(s) && !long.Covers(d, s.SpenderRow) }) {
			continue
		}
		most := d.Mark
		for _, p := range ws.positions {
			if long.Covers(d, b.spenders[p.spender].SpenderRow) {
				most -= p.mark
			}
		}
		if most < mark {
			mark, ceiling = max(most, 0), d.Ceiling
		}
	}
	spent = min(max(ws.unclaimedSpent-testified, 0), mark)
	if a.ReopenedSince(w, b.tenure) { // the window was opened afresh
		return spent, spent, ceiling
	}
	return mark, spent, ceiling
}

// lacksMarks reports whether any spender may have a mark of a window that this broker does not know.
func (b *Broker) lacksMarks(a *long.Account, w account.Window, ws *windowState) bool {
	return slices.ContainsFunc(b.missing, func(s *spenderState) bool { return b.lacksMarkOf(s, a, w, ws) })
}

// lacksMarkOf reports whether a missing spender may have been granted units of a window, and has yet to say how many.
func (b *Broker) lacksMarkOf(s *spenderState, a *long.Account, w account.Window, ws *windowState) bool {
	return long.MayHold(b.row(), s.SpenderRow, a, w) && ws.placeOf(s.Number) < 0
}

// placeOf returns the index of a spender's position, or -1 if it has none.
func (ws *windowState) placeOf(spender uint32) int {
	return slices.IndexFunc(ws.positions, func(p position) bool { return p.spender == spender })
}
