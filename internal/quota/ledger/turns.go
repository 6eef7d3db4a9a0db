package ledger

import (
	"maps"
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// Old rosters say whose turn it was to count subjects (package subject), and a gate doubts any time for which it cannot tell.
// This file says which are kept for that, and what is remembered of the rest.

// beforeStops returns a time, no later than t, that is before the stop of any region or cluster that was still away at t. A gate that
// comes back with counts of subjects needs every roster since then, to tell that no other gate has counted meanwhile.
func (l *Ledger) beforeStops(t account.Time) account.Time {
	earliest := t
	for _, r := range l.deal.rosters {
		if r.Until != 0 && r.Until <= t {
			continue
		}
		earliest = min(earliest, r.From)
		for _, a := range r.absences {
			earliest = min(earliest, a.since)
		}
	}
	return earliest.Add(-turnMargin)
}

// turnMargin allows for a stop, and for the older roster that a gate's turn also depends on.
const turnMargin = 30 * time.Second

// beforeDepartures is like beforeStops, for any gate that has stopped or paused within the hour, though its region has others.
func (l *Ledger) beforeDepartures() account.Time {
	if l.deal.BeforeFormat10() {
		return l.time
	}
	const mostRosters, mostBytes = 1024, 2 << 20 // since every snapshot has them
	earliest, size := l.time.Add(-longestAbsence-turnMargin), 0
	for i, r := range slices.Backward(l.deal.rosters) {
		if size += r.bytes; r.Until != 0 && (size > mostBytes || len(l.deal.rosters)-i > mostRosters) {
			return max(earliest, r.Until)
		}
	}
	return earliest
}

// keepLastTurns marks the rosters from about when each region last lost all of its gates, while a window of that time may be open.
func (l *Ledger) keepLastTurns(used map[uint64]bool) {
	const longestWindow, mostForRegion = 24 * time.Hour, 32
	rosters := l.deal.rosters
	for region := 0; region < account.MaxRegions && !l.deal.BeforeFormat10(); region++ {
		isListed := func(i int) bool { return len(rosters[i].Regions[region]) > 0 }
		i := len(rosters) - 1
		for i > 0 && (isListed(i) || !isListed(i-1)) {
			i--
		}
		left := rosters[i].From
		if i == 0 || l.time.Sub(left) > longestWindow {
			continue
		}
		for _, r := range rosters[max(i-mostForRegion, 0) : i+1] {
			used[r.Number] = used[r.Number] || r.Until > left.Add(-turnMargin)
		}
	}
}

// noteForgotten is called before some rosters are dropped.
func (l *Ledger) noteForgotten(dropped []uint64) {
	if l.deal.BeforeFormat10() || len(dropped) == 0 {
		return
	}
	row, until := l.deal.Latest().row(), map[string]account.Time{anyRegion: l.deal.lastGapEnd()}
	for _, f := range row.Forgotten {
		until[f.Region] = account.Time(f.Until)
	}
	for _, number := range dropped {
		i, _ := l.deal.find(number)
		for _, g := range l.deal.rosters[i].Gates {
			name := long.RegionName(g.Name)
			until[name] = max(until[name], until[anyRegion], l.deal.rosters[i].Until)
		}
	}
	for name, t := range until {
		if name != anyRegion && !slices.Contains(l.regionNames, name) { // which bounds the list
			until[anyRegion] = max(until[anyRegion], t)
			delete(until, name)
		}
	}
	row.Forgotten = nil
	for _, name := range slices.Sorted(maps.Keys(until)) {
		row.Forgotten = append(row.Forgotten, &nodev1.ForgottenRow{Region: name, Until: int64(until[name])})
	}
	l.putRoster(row)
}

const anyRegion = ""

// lastGapEnd returns a time after that of every roster which has been dropped, or zero if none has.
func (d *Deal) lastGapEnd() (end account.Time) {
	next := uint64(1)
	for _, r := range d.rosters {
		if r.Number != next {
			end = r.From
		}
		next = r.Number + 1
	}
	return end
}

// ForgottenUntil returns a time after which no roster that has been dropped listed a gate of some region.
func (d *Deal) ForgottenUntil(region string) account.Time {
	until := account.Time(math.MaxInt64)
	for _, f := range d.Latest().forgotten {
		if f.Region == anyRegion || f.Region == region {
			until = account.Time(f.Until)
		}
	}
	return until
}
