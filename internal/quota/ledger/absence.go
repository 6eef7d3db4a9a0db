package ledger

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A region that has no gates when a window is dealt may be back a moment later. If the others had been dealt
// everything, it would then refuse every tenant's first call. So its part of the window, by its weight, waits for it in the reserve.
// Until it returns, anybody may draw that part. The first gate to return then derives what is left of it (reserve.go).

// longestAbsence is how long parts are kept for a region. One that has been away for longer may be gone for good.
const longestAbsence = time.Hour

// An absence is a region that has lately had gates, and has none in a roster.
type absence struct {
	region int
	since  account.Time
	// successor is the incarnation of the region's first gate in any later roster, or zero until there is one.
	successor uint64
	// lastGate is the highest number that any gate had been given by then.
	lastGate uint32
}

func absencesOf(rows []*nodev1.AbsenceRow) (all []absence) {
	for _, row := range rows[:min(len(rows), account.MaxRegions)] {
		all = append(all, absence{int(row.Region % account.MaxRegions), account.Time(row.Since), row.Successor, row.LastGate})
	}
	return all
}

func absenceRows(all []absence) (rows []*nodev1.AbsenceRow) {
	for _, a := range all {
		rows = append(rows, &nodev1.AbsenceRow{Region: uint32(a.region), Since: int64(a.since), Successor: a.successor, LastGate: a.lastGate})
	}
	return rows
}

// returnsBefore counts the absent regions that had returned before the gate with a given number joined.
func (r *Roster) returnsBefore(number uint32) (returns int) {
	for _, a := range r.absences {
		if a.successor != 0 && a.lastGate < number {
			returns++
		}
	}
	return returns
}

// awaits returns the place of a region among the roster's absences, or -1 if it is not absent or has returned.
func (r *Roster) awaits(region int) int {
	return slices.IndexFunc(r.absences, func(a absence) bool { return a.region == region && a.successor == 0 })
}

// MayHideUnits reports whether a gate that is missing, or a region that has no gates now, has been there since a window was dealt.
// Nobody can ask it what it has left, and it may yet come back with that. A deposit that waits counts too.
func (d *Deal) MayHideUnits(a *account.Account, w account.Window) bool {
	if _, mayReturn := d.Missing(a, w); mayReturn {
		return true
	}
	if d.MayHoldDeposit(w) {
		return true
	}
	rosters, _ := d.candidates(a, w)
	return len(rosters) > 0 && slices.ContainsFunc(d.Latest().absences, func(now absence) bool { return rosters[0].awaits(now.region) < 0 })
}

// MayHoldDeposit reports whether a deposit that waits in the log may have units or debts of a window.
func (d *Deal) MayHoldDeposit(w account.Window) bool {
	at := d.Latest().deposited
	return at != 0 && at.Add(account.Lead) >= w.Start
}

// MayHideFromBucket is MayHideUnits for a bucket. Units that have no room dwindle, so none last for longer than it takes to fill.
func (d *Deal) MayHideFromBucket(a *account.Account, now account.Time) bool {
	return d.MayReturnFrom(now.Add(-a.FillTime() - 2*account.Lead))
}

// MayReturnFrom reports whether a gate that fell silent after some time is still so, or a deposit from after it still waits.
func (d *Deal) MayReturnFrom(since account.Time) bool {
	latest := d.Latest()
	return latest.deposited != 0 && latest.deposited > since || slices.ContainsFunc(latest.departures, func(m departure) bool {
		return m.fate == Silent && m.since > since
	})
}

// MissesGateAfter reports whether a gate is missing that left after some time.
func (d *Deal) MissesGateAfter(t account.Time) bool {
	return slices.ContainsFunc(d.Latest().departures, func(m departure) bool { return m.fate.isMissing() && m.since > t })
}

func (l *Ledger) overdue(a absence) bool {
	return l.time.Sub(a.since) > longestAbsence || l.retires(a.region)
}

// maxAwaitingBytes bounds the rosters that await one region, since its return sends them all again in one update.
// That is some 300 changes among 100 gates within minutes, which a gate with a stolen key can make.
const maxAwaitingBytes = 3 << 20

// awaitedTooOften reports whether new rosters must give a region up, as they do when it is overdue.
func (l *Ledger) awaitedTooOften(region int) bool {
	size := 0
	for _, r := range l.deal.rosters {
		if r.awaits(region) >= 0 {
			size += r.bytes
		}
	}
	return size > maxAwaitingBytes
}

// absencesAmong returns the absences of a roster that follows the latest one, and lists the given gates.
func (l *Ledger) absencesAmong(gates []*nodev1.GateRow) (all []absence) {
	latest := l.deal.Latest()
	for region := range account.MaxRegions {
		switch before := latest.awaits(region); {
		case firstIn(gates, region) != nil, region < len(l.regionNames) && l.retires(region):
		case len(latest.Regions[region]) > 0:
			all = append(all, absence{region: region, since: l.time})
		case before >= 0 && !l.overdue(latest.absences[before]) && !l.awaitedTooOften(region):
			all = append(all, latest.absences[before])
		}
	}
	return all
}

// recordReturns names a successor in every roster that awaits the region of one of these gates. That is done
// once for each absence, so a region that comes and goes is dealt its part of a window only once.
func (l *Ledger) recordReturns(gates []*nodev1.GateRow) {
	for region := range account.MaxRegions {
		g := firstIn(gates, region)
		if g == nil {
			continue
		}
		for _, r := range l.deal.rosters {
			if i := r.awaits(region); i >= 0 {
				absences, next := slices.Clone(r.absences), r.returnsBefore(l.lastGate+1)
				absences[i].successor, absences[i].lastGate = g.Incarnation, l.lastGate
				absences[i], absences[next] = absences[next], absences[i]
				row := r.row()
				row.Absences = absenceRows(absences)
				l.putRoster(row)
			}
		}
	}
}

func firstIn(gates []*nodev1.GateRow, region int) *nodev1.GateRow {
	if i := slices.IndexFunc(gates, func(g *nodev1.GateRow) bool { return int(g.Region) == region }); i >= 0 {
		return gates[i]
	}
	return nil
}
