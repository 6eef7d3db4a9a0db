package ledger

import (
	"math"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Fate is what the log knows to have become of one incarnation of a gate. The latest roster is the one table of those.
//
//	from          to       when
//	Up            Leaving  it says its farewell
//	Up            Silent   no keeper hears it
//	Leaving       Gone     the next roster is made
//	Silent        Dead     its lifeline ends, or another gate starts under its name
//	Silent, Dead  Up       a keeper hears it again
//	Silent, Dead  Gone     its farewell comes late, or an hour has passed
//
// Other records hold only what a gate has left behind: its deposits (depositor.go), its region's part of
// later windows (absence.go), and its marks of long windows (long/spender.go).
type Fate uint8

const (
	// Gone is a gate that has handed over and left the roster, or that is forgotten.
	Gone Fate = iota
	// Up is one that is in the roster, and may be spending.
	Up
	// Leaving is one that has handed over, and is still in the roster.
	Leaving
	// Silent is one that has left the roster with its units and its debts. It may be only paused or cut off.
	Silent
	// Dead is one that has left with them, and is not expected back.
	Dead
)

// isMissing reports whether the gate has left without handing over.
func (f Fate) isMissing() bool { return f == Silent || f == Dead }

// hasStopped reports whether the gate will take no more units.
func (f Fate) hasStopped() bool { return f == Leaving || f == Gone }

// A departure is a roster's record of a gate that is Leaving, Silent or Dead.
type departure struct {
	incarnation uint64
	name        string
	fate        Fate
	since       account.Time // when it ceased to be Up
}

// maxDepartures bounds a roster's list. The oldest are forgotten first.
const maxDepartures = 256

func departureOf(row *nodev1.MissingRow) departure {
	m := departure{row.Incarnation, row.Name, Silent, account.Time(row.Since)}
	if row.HandedOver {
		m.fate = Leaving
	} else if row.Replaced {
		m.fate = Dead
	}
	return m
}

func departureRows(all []departure) (rows []*nodev1.MissingRow) {
	for _, m := range all {
		rows = append(rows, &nodev1.MissingRow{
			Incarnation: m.incarnation, Name: m.name, Since: int64(m.since), HandedOver: m.fate == Leaving, Replaced: m.fate == Dead,
		})
	}
	return rows
}

// FateOf returns what had become of a gate, while this roster was the latest.
func (r *Roster) FateOf(incarnation uint64) Fate {
	for _, m := range r.departures {
		if m.incarnation == incarnation {
			return m.fate
		}
	}
	if r.Find(incarnation) != nil {
		return Up
	}
	return Gone
}

// HasStopped reports whether a gate is Leaving or Gone.
func (r *Roster) HasStopped(incarnation uint64) bool { return r.FateOf(incarnation).hasStopped() }

// Missing reports whether any gate that may have had units of a window has left with them, and whether any such gate may yet return.
func (d *Deal) Missing(a *account.Account, w account.Window) (missing, mayReturn bool) {
	return d.missingBy(a, w, math.MaxInt64)
}

// missingBy is Missing, for the gates that had left by some time.
func (d *Deal) missingBy(a *account.Account, w account.Window, t account.Time) (missing, mayReturn bool) {
	rosters, _ := d.candidates(a, w)
	if len(rosters) == 0 {
		return false, false
	}
	for _, m := range d.Latest().departures {
		hadUnits := m.since > a.DealtAt(w) || d.listedSince(rosters[0], m.incarnation) // the log's time may have stood still
		if hadUnits && m.fate.isMissing() && m.since <= t {
			missing, mayReturn = true, mayReturn || m.fate == Silent
		}
	}
	return missing, mayReturn
}

// listedSince reports whether a roster, or any later one, lists a gate.
func (d *Deal) listedSince(r *Roster, incarnation uint64) bool {
	if d.BeforeFormat10() { // gates of two releases must agree on who is missing
		return r.Find(incarnation) != nil
	}
	first, _ := d.find(r.Number)
	return slices.ContainsFunc(d.rosters[first:], func(r *Roster) bool { return r.Find(incarnation) != nil })
}

// MissesGateSince reports whether any gate that is missing was not so in an earlier roster, or has been back since.
func (d *Deal) MissesGateSince(r *Roster) bool {
	return slices.ContainsFunc(d.Latest().departures, func(m departure) bool {
		wasMissing := slices.ContainsFunc(r.departures, func(then departure) bool { return then.incarnation == m.incarnation && then.since == m.since })
		return m.fate.isMissing() && (!wasMissing || d.listedSince(r, m.incarnation))
	})
}

// MayReturn returns the gates of a region that are Silent.
func (d *Deal) MayReturn(region string) (gates []*Gate) {
	for _, m := range d.Latest().departures {
		if m.fate == Silent && strings.HasPrefix(m.name, region+"/") {
			if g := d.Known(m.incarnation); g != nil {
				gates = append(gates, g)
			}
		}
	}
	return gates
}

// Arrivals reports how debts that were out of reach in an earlier roster may have come back. A missing gate may have returned, as may
// an absent region or a deposit. Or a gate may have stopped, and left its debts to another.
func (r *Roster) Arrivals(before *Roster) (returned, stopped bool) {
	awaitsSomething := func(r *Roster) bool { return r.deposited != 0 || len(r.absences) > 0 }
	returned = awaitsSomething(before) || awaitsSomething(r)
	for _, m := range before.departures {
		if m.fate.isMissing() {
			returned = returned || r.Find(m.incarnation) != nil
			stopped = stopped || r.HasStopped(m.incarnation)
		}
	}
	return returned, stopped || slices.ContainsFunc(before.Gates, func(g *Gate) bool { return r.HasStopped(g.Incarnation) })
}

// departuresAmong returns the departures of a roster that follows the latest one, and has the given gates.
func (l *Ledger) departuresAmong(gates []*nodev1.GateRow) (all []departure) {
	latest, listed := l.deal.Latest(), map[uint64]bool{}
	for _, g := range gates {
		listed[g.Incarnation] = true
	}
	for _, m := range latest.departures {
		if listed[m.incarnation] != m.fate.isMissing() && l.time.Sub(m.since) <= longestAbsence {
			all = append(all, m)
		}
	}
	for _, g := range latest.Gates {
		if !listed[g.Incarnation] && latest.FateOf(g.Incarnation) == Up {
			fate := Silent
			isSuccessor := func(next *nodev1.GateRow) bool { return next.Name == g.Name && next.Number > g.Number }
			if !l.deal.BeforeFormat10() && slices.ContainsFunc(gates, isSuccessor) { // a dead keeper's last list has kept it in the roster
				fate = Dead
			}
			all = append(all, departure{g.Incarnation, g.Name, fate, l.time})
		}
	}
	for _, g := range gates {
		if g.Number <= latest.LastGate {
			continue
		}
		if i := slices.IndexFunc(all, func(m departure) bool { return m.name == g.Name && m.fate == Silent }); i >= 0 {
			all[i].fate = Dead
		}
	}
	return all[max(len(all)-maxDepartures, 0):]
}

// farewell records that a gate has handed over.
func (l *Ledger) farewell(incarnation uint64) {
	latest := l.deal.Latest()
	fate := latest.FateOf(incarnation)
	if fate == Leaving {
		return
	}
	if g := l.deal.Known(incarnation); g != nil {
		l.markStopped(incarnation, g.Name)
	}
	all := slices.DeleteFunc(slices.Clone(latest.departures), func(m departure) bool { return m.incarnation == incarnation })
	if fate == Up {
		all = append(all, departure{incarnation: incarnation, fate: Leaving, since: l.time})
	}
	l.setDepartures(all)
}

// recordDeaths records that some silent gates will not return. One that does all the same is listed again, with its units.
func (l *Ledger) recordDeaths(incarnations []uint64) {
	if len(incarnations) == 0 {
		return
	}
	all := slices.Clone(l.deal.Latest().departures)
	for i, m := range all {
		if m.fate == Silent && slices.Contains(incarnations, m.incarnation) {
			all[i].fate = Dead
		}
	}
	l.setDepartures(all)
	l.long.RecordDeaths(incarnations)
}

func (l *Ledger) setDepartures(all []departure) {
	if latest := l.deal.Latest(); !slices.Equal(all, latest.departures) {
		row := latest.row()
		row.Missing = departureRows(all)
		l.reviseRoster(row)
	}
}

func (l *Ledger) reviseRoster(latest *nodev1.RosterRow) {
	latest.Revision++
	l.putRoster(latest)
}
