package ledger

import (
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A gate that leaves the roster may be dead, or only paused or cut off, and then it comes back with its units. So the latest
// roster lists the gates that have gone without saying that they had handed over. This has no bearing on the bound.

// maxMissing bounds that list. The oldest are forgotten first.
const maxMissing = 256

// Missing reports whether any gate that may have had units of a window has gone with them, and whether any such gate may yet return.
func (d *Deal) Missing(a *account.Account, w account.Window) (missing, mayReturn bool) {
	return d.missingBy(a, w, math.MaxInt64)
}

// missingBy is Missing, for the gates that had gone by some time.
func (d *Deal) missingBy(a *account.Account, w account.Window, t account.Time) (missing, mayReturn bool) {
	rosters, _ := d.candidates(a, w)
	if len(rosters) == 0 {
		return false, false
	}
	for _, m := range d.Latest().missing {
		hadUnits := account.Time(m.Since) > a.DealtAt(w) || rosters[0].Find(m.Incarnation) != nil
		if hadUnits && !m.HandedOver && account.Time(m.Since) <= t {
			missing, mayReturn = true, mayReturn || !m.Replaced
		}
	}
	return missing, mayReturn
}

// HasStopped reports whether a gate has said its farewell, or has been missing for so long that it is forgotten.
func (r *Roster) HasStopped(incarnation uint64) bool {
	listed := r.Find(incarnation) != nil || slices.ContainsFunc(r.missing, func(m *nodev1.MissingRow) bool { return m.Incarnation == incarnation })
	return !listed || r.handedOver(incarnation)
}

// Arrivals reports how debts that were out of reach in an earlier roster may have come back. A missing gate may have returned, as may
// an absent region or a deposit. Or a gate may have stopped, and left its debts to another.
func (r *Roster) Arrivals(before *Roster) (returned, stopped bool) {
	returned = before.deposited != 0 || r.deposited != 0 || len(before.absences) > 0 || len(r.absences) > 0
	for _, m := range before.missing {
		if !m.HandedOver {
			returned = returned || r.Find(m.Incarnation) != nil
			stopped = stopped || r.HasStopped(m.Incarnation)
		}
	}
	return returned, stopped || slices.ContainsFunc(before.Gates, func(g *Gate) bool { return r.HasStopped(g.Incarnation) })
}

func (r *Roster) handedOver(incarnation uint64) bool {
	return slices.ContainsFunc(r.missing, func(m *nodev1.MissingRow) bool { return m.Incarnation == incarnation && m.HandedOver })
}

// missingAmong returns the list for a roster that follows the latest one, and has the given gates.
func (l *Ledger) missingAmong(gates []*nodev1.GateRow) (all []*nodev1.MissingRow) {
	latest, listed := l.deal.Latest(), map[uint64]bool{}
	for _, g := range gates {
		listed[g.Incarnation] = true
	}
	for _, m := range latest.missing {
		if listed[m.Incarnation] == m.HandedOver && l.time.Sub(account.Time(m.Since)) <= longestAbsence {
			all = append(all, m)
		}
	}
	for _, g := range latest.Gates {
		if !listed[g.Incarnation] && !latest.handedOver(g.Incarnation) {
			all = append(all, &nodev1.MissingRow{Incarnation: g.Incarnation, Name: g.Name, Since: int64(l.time)})
		}
	}
	for _, g := range gates {
		if g.Number <= latest.LastGate {
			continue
		}
		if i := slices.IndexFunc(all, func(m *nodev1.MissingRow) bool { return m.Name == g.Name && !m.Replaced && !m.HandedOver }); i >= 0 {
			all[i] = proto.CloneOf(all[i])
			all[i].Replaced = true
		}
	}
	return all[max(len(all)-maxMissing, 0):]
}

// farewell records that a gate has handed over.
func (l *Ledger) farewell(incarnation uint64) {
	latest := l.deal.Latest()
	if latest.handedOver(incarnation) {
		return
	}
	if g := l.deal.Known(incarnation); g != nil {
		l.markStopped(incarnation, g.Name)
	}
	row := latest.row()
	row.Missing = slices.DeleteFunc(row.Missing, func(m *nodev1.MissingRow) bool { return m.Incarnation == incarnation })
	if latest.Find(incarnation) != nil {
		row.Missing = append(row.Missing, &nodev1.MissingRow{Incarnation: incarnation, Since: int64(l.time), HandedOver: true})
	}
	if len(row.Missing) != len(latest.missing) {
		l.reviseRoster(row)
	}
}

// MayReturn returns the gates of a region that are missing, and are not known to be dead.
func (d *Deal) MayReturn(region string) (gates []*Gate) {
	for _, m := range d.Latest().missing {
		if !m.HandedOver && !m.Replaced && strings.HasPrefix(m.Name, region+"/") {
			if g := d.Known(m.Incarnation); g != nil {
				gates = append(gates, g)
			}
		}
	}
	return gates
}

// recordDeaths records that some missing gates will not return. One that does all the same is listed again, with its units.
func (l *Ledger) recordDeaths(incarnations []uint64) {
	if len(incarnations) == 0 {
		return
	}
	row, changed := l.deal.Latest().row(), false
	for i, m := range row.Missing {
		if !m.HandedOver && !m.Replaced && slices.Contains(incarnations, m.Incarnation) {
			row.Missing[i], changed = proto.CloneOf(m), true
			row.Missing[i].Replaced = true
		}
	}
	if changed {
		l.reviseRoster(row)
	}
}

func (l *Ledger) reviseRoster(latest *nodev1.RosterRow) {
	latest.Revision++
	l.putRoster(latest)
}
