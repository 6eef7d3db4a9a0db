package ledger

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// The roster is the gates that some live keeper hears. A wrong guess here is safe and nearly free: a
// gate that is dropped keeps the units that it has, and can borrow from its neighbours until it is back.

const (
	// keeperSilence is how long a keeper may write no entry before the gates that it listed stop counting as heard.
	keeperSilence = 2 * time.Second
	// longestTick caps what one step of the log's time counts for. The time leaps after an election,
	// when the keepers that have not been heard yet are only further away.
	longestTick = 400 * time.Millisecond

	// MaxGates bounds a roster.
	MaxGates = long.MaxSpenders / 2
	// rostersBeforePruning is how many rosters are made between looks for those that can be dropped.
	// Each look reads every account. After a gate's crash loop, twice as many can take over 64 KB of a snapshot.
	rostersBeforePruning, rostersBeforePruningInFormat8 = 64, 128
)

// membership is the part of a Ledger from which it makes rosters.
type membership struct {
	ticks          account.Time // a clock that follows the log's time, but moves by at most longestTick at one entry
	keepers        []keeper     // those that hear any gate, sorted by name
	keepersChanged bool         // keepers has changed since the latest roster was made
	regionNames    []string     // by index; see regionOf
	settings       RegionSettings
	ownedFrom      int    // the gates at which a region becomes owned, for this entry
	lastGate       uint32 // the highest number that any gate has been given
}

// A keeper is what one keeper last told the log of the gates that it hears.
type keeper struct {
	name        string
	incarnation uint64       // that said so; an entry from any other drops this keeper's list
	heard       account.Time // the value of ticks at its latest entry
	gates       []*nodev1.GateRow
}

func (l *Ledger) findKeeper(name string) (int, bool) {
	return slices.BinarySearchFunc(l.keepers, name, func(k keeper, name string) int { return cmp.Compare(k.name, name) })
}

// trackKeepers records that an entry's writer is alive, and forgets the keepers that have restarted or are silent.
func (l *Ledger) trackKeepers(e Entry) {
	l.ticks = l.ticks.Add(min(max(e.Time.Sub(l.time), 0), longestTick))
	for i := len(l.keepers) - 1; i >= 0; i-- {
		switch k := &l.keepers[i]; {
		case k.name == e.Keeper && k.incarnation == e.Incarnation:
			k.heard = l.ticks
		case k.name == e.Keeper || l.ticks.Sub(k.heard) >= keeperSilence:
			l.setPresence(k.name, 0, nil)
		}
	}
}

// setPresence replaces the list of gates that a keeper hears. An empty list removes the keeper.
func (l *Ledger) setPresence(name string, incarnation uint64, gates []*nodev1.GateRow) {
	i, found := l.findKeeper(name)
	if found {
		l.keepers = slices.Delete(l.keepers, i, i+1)
	}
	if len(gates) > 0 {
		l.keepers = slices.Insert(l.keepers, i, keeper{name, incarnation, l.ticks, gates})
	}
	for i := range len(l.keepers) + 1 { // their rows are numbered by place
		l.dirty[rowKey{keeperRow, uint64(i)}] = true
	}
	l.keepersChanged = true
}

// updateRoster announces a new roster, if the gates that are heard are not those of the latest one.
func (l *Ledger) updateRoster() {
	latest := l.deal.Latest()
	outdated := slices.ContainsFunc(latest.absences, l.overdue) || len(latest.Gates) > 0 && latest.RegionWeights != l.regionWeights()
	if !l.keepersChanged && !outdated {
		return
	}
	l.keepersChanged = false
	gates, newcomers := l.heardGates(latest)
	sameGates, newOwners := len(newcomers) == 0 && len(gates) == len(latest.Gates), l.numberOwners(gates)
	if sameGates && !newOwners && !outdated {
		return
	}
	change := l.announce(latest.Change)
	if len(latest.Gates) == 0 && latest.Sealed() && latest.From <= l.time {
		// No gate has been dealt the times from now on, or has drawn on them, so there is nobody to wait for.
		change = account.Change{From: l.time}
		l.closeRoster(latest, change.From)
	}
	l.addRoster(change, gates)
	l.long.ListSpenders()
}

func (l *Ledger) addRoster(change account.Change, gates []*nodev1.GateRow) {
	number := l.deal.Latest().Number + 1
	l.putRoster(&nodev1.RosterRow{
		Number: number, From: int64(change.From), Unsealed: change.Unsealed, Gates: gates, LastGate: l.lastGate, RegionWeights: weightsRow(l.regionWeights()),
		Absences: absenceRows(l.absencesAmong(gates)), Missing: departureRows(l.departuresAmong(gates)), Deposited: int64(l.deal.Latest().deposited),
		Forgotten: l.deal.Latest().forgotten,
	})
	l.recordReturns(gates)
	if number%rostersBeforePruningInFormat8 == 0 || number%rostersBeforePruning == 0 && !l.deal.InFormat8() {
		l.dropUnusedRosters()
	}
}

// heardGates returns every gate that a keeper hears, by number, and those among them that are not in the latest roster.
func (l *Ledger) heardGates(latest *Roster) (gates, newcomers []*nodev1.GateRow) {
	listed := map[uint64]bool{}
	for _, k := range l.keepers {
		for _, heard := range k.gates {
			if l.settings.Retires(long.RegionName(heard.Name)) && latest.Find(heard.Incarnation) == nil {
				continue // it is about to stop, so whatever it was dealt would be wasted
			}
			region, ok := l.regionOf(heard.Name)
			hasRoom := ok && len(gates) < MaxGates
			if !hasRoom || listed[heard.Incarnation] || l.hasStopped(heard.Incarnation, heard.Name) {
				continue
			}
			known := l.deal.Known(heard.Incarnation)
			if known != nil && l.regionNames[known.Region] != long.RegionName(known.Name) {
				continue // its region's index has gone to another, so it must restart
			}
			listed[heard.Incarnation] = true
			g := &nodev1.GateRow{Incarnation: heard.Incarnation, Name: heard.Name, Address: heard.Address, Region: uint32(region)}
			if known != nil {
				g.Name = known.Name
				g.Address = known.Address
				g.Region = uint32(known.Region)
				g.Number = known.Number
			} else {
				l.lastGate++
				g.Number = l.lastGate
			}
			if staying := latest.Find(g.Incarnation); staying != nil {
				g.Shards = staying.Owns.Bytes()
			} else {
				newcomers = append(newcomers, g)
			}
			gates = append(gates, g)
		}
	}
	slices.SortFunc(gates, func(a, b *nodev1.GateRow) int { return cmp.Compare(a.Number, b.Number) })
	return gates, newcomers
}

// regionOf returns the index of a gate's region. Once every index has been given out, a new region takes that of one
// which is gone. It inherits that region's shares, with all that was spent of them or is in doubt. It fails if none is gone.
func (l *Ledger) regionOf(gate string) (int, bool) {
	name := long.RegionName(gate)
	if i := l.indexRegion(name); i >= 0 {
		return i, true
	}
	free := -1
	for i := range l.regionNames {
		// A region that still has spenders may only be cut off.
		isBetter := free < 0 || !l.deal.BeforeFormat10() && len(l.long.Region(i).GetSpenders()) < len(l.long.Region(free).GetSpenders())
		if isBetter && l.isGone(i) {
			free = i
		}
	}
	if free >= 0 {
		l.regionNames = slices.Clone(l.regionNames)
		l.regionNames[free] = name
		l.long.RenameRegion(free, name)
	}
	return free, free >= 0
}

// indexRegion returns a region's index, and gives it the next if it has none. It returns -1 once all have been given out.
func (l *Ledger) indexRegion(name string) int {
	if !slices.Contains(l.regionNames, name) && len(l.regionNames) < account.MaxRegions {
		l.regionNames = append(l.regionNames, name)
	}
	return slices.Index(l.regionNames, name)
}

// isGone reports whether a region has no gates, and has been away for so long that no part of a window is kept for it.
func (l *Ledger) isGone(region int) bool {
	latest := l.deal.Latest()
	if i := latest.awaits(region); len(latest.Regions[region]) > 0 || i >= 0 && !l.overdue(latest.absences[i]) {
		return false
	}
	isOwn := func(g *nodev1.GateRow) bool { return long.RegionName(g.Name) == l.regionNames[region] }
	return l.retires(region) || !slices.ContainsFunc(l.keepers, func(k keeper) bool { return slices.ContainsFunc(k.gates, isOwn) })
}

func (l *Ledger) putRoster(row *nodev1.RosterRow) {
	l.updateDeal(&nodev1.LedgerUpdate{Rosters: []*nodev1.RosterRow{row}})
	l.update.Rosters = append(l.update.Rosters, row)
	l.dirty[rowKey{rosterRow, row.Number}] = true
}

func (l *Ledger) closeRoster(r *Roster, until account.Time) {
	row := r.row()
	row.Until = int64(until)
	l.putRoster(row)
}

func (l *Ledger) sealRosters(through uint64) {
	for i := 1; i < len(l.deal.rosters); i++ {
		if r := *l.deal.rosters[i]; r.Seal(through, max(l.sealedHorizon, l.deal.rosters[i-1].From-1)) {
			l.closeRoster(l.deal.rosters[i-1], r.From)
			l.putRoster(r.row())
		}
	}
}

// dropUnusedRosters drops the old rosters that deal no open window, so that gates which come and go
// for days do not make the deal grow without end.
func (l *Ledger) dropUnusedRosters() {
	old := l.time.Add(-account.EarliestUse)
	used := map[uint64]bool{}         // by the roster's number
	looked := map[account.Time]bool{} // the times whose rosters have been found; most accounts share a few
	var fillTime time.Duration
	hasSubjects := false
	for _, a := range l.accounts {
		if hasSubjects = hasSubjects || a.PerSubject; a.Period != 0 && !a.Period.Long() {
			fillTime = max(fillTime, a.FillTime())
			if t := a.DealtAt(a.Period.At(old)); !looked[t] {
				looked[t] = true
				for _, r := range l.deal.RostersAt(t) {
					used[r.Number] = true
				}
			}
		}
	}
	if hasSubjects {
		old = min(l.beforeStops(old), l.beforeDepartures())
		l.keepLastTurns(used)
	}
	// A gate credits an idle bucket only with the windows that it can still derive.
	const mostForBuckets = 64
	var dropped []uint64
	for _, r := range l.deal.rosters {
		fills := r.Until > old.Add(-fillTime) && r.Number+mostForBuckets > l.deal.Latest().Number
		over := r.Until != 0 && r.Until <= old
		if over && !used[r.Number] && !fills {
			dropped = append(dropped, r.Number)
			l.dirty[rowKey{rosterRow, r.Number}] = true
		}
	}
	l.noteForgotten(dropped)
	l.updateDeal(&nodev1.LedgerUpdate{DroppedRosters: dropped})
	l.update.DroppedRosters = append(l.update.DroppedRosters, dropped...)
	l.forgetDepositors()
}
