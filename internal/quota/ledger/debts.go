package ledger

import (
	"math/bits"
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Doubt says whether an edit may have left a window with debts that nobody is there to collect.
type Doubt uint8

const (
	// NoDoubt means that every gate has had time to collect its debts.
	NoDoubt Doubt = iota
	// TooSoon means that the log may have yet to notice that a debtor has gone.
	TooSoon
	// MissingDebtor means that a gate died or fell silent before it had had that time.
	MissingDebtor
)

// DoubtOf returns the doubt about a window.
func (d *Deal) DoubtOf(a *account.Account, w account.Window, now account.Time) Doubt {
	if !a.LoweredIn(w) && !a.EnforcedIn(w) {
		return NoDoubt
	}
	collected := a.IndebtedAt().Add(debtsLast)
	if missing, _ := d.missingBy(a, w, collected); missing {
		return MissingDebtor
	}
	if now < collected.Add(2*account.Lead) { // a gate's feed may be behind
		return TooSoon
	}
	return NoDoubt
}

// MostOwed returns the most that the gates which are missing can be in debt in a window. That is all by which lowerings have shrunk
// their sources, and those of the gates that may have handed over to them. It fails if that cannot be told, or a deposit may hold a debt.
// ownDraws is the draws that the asker holds, which are therefore no missing gate's.
func (d *Deal) MostOwed(a *account.Account, w account.Window, ownDraws int64) (units int64, ok bool) {
	rosters, standings := d.candidates(a, w)
	earlier, latest := *a, d.Latest()
	earlier.Limit = a.Ceiling(w)
	decided := len(rosters) == 1 && len(standings) == 1
	if !decided || earlier.Limit == 0 || latest.deposited != 0 {
		return 0, false
	}
	// A gate that was listed after all of the missing ones is alive, or has handed over to one that is.
	accounted := map[uint32]bool{}
	stopDropsDebts := a.Period <= account.ShortPeriod && !d.BeforeFormat10() // it does before that too, but nobody pledges for them
	for _, r := range slices.Backward(d.rosters) {
		if slices.ContainsFunc(latest.departures, func(m departure) bool { return m.fate.isMissing() && r.Find(m.incarnation) != nil }) {
			break
		}
		for _, g := range r.Gates {
			accounted[g.Number] = !stopDropsDebts || !latest.HasStopped(g.Incarnation)
		}
	}
	r, s, now, then := rosters[0], standings[0], a.Dealing(w), earlier.Dealing(w)
	shares, earlierShares := r.Shares(now, s), r.Shares(then, s)
	for _, g := range r.Gates {
		if !accounted[g.Number] {
			units += max(r.Part(a, s, g, earlierShares[g.Region])-r.Part(a, s, g, shares[g.Region]), 0)
		}
	}
	for number := r.LastGate + 1; number <= min(latest.LastGate, r.LastGate+maxNewcomers); number++ {
		if !accounted[number] {
			units += max(r.seat(then, w, number)-r.seat(now, w, number), 0)
		}
	}
	for i, absent := range r.absences {
		if g := d.Known(absent.successor); absent.successor != 0 && (g == nil || !accounted[g.Number]) {
			units += max(r.returnersPart(then, w, i)-r.returnersPart(now, w, i), 0)
		}
	}
	if drawn, _ := a.Drawn(w); drawn > max(d.Reserve(a, w), ownDraws) { // the log does not remember whose draws they are
		reserve, others := max(d.Reserve(a, w), 0), drawn-ownDraws
		hi, lo := bits.Mul64(uint64(others), uint64(reserve))
		left, _ := bits.Div64(hi, lo, uint64(max(drawn, 1)))
		units += max(min(min(drawn, d.Reserve(&earlier, w))-reserve, others-int64(left)), 0) + int64(len(latest.departures))
	}
	return units, true
}
