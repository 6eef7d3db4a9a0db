package archive

import (
	"fmt"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// No bill waits for the calls that a gate's crash has lost, but each says so. A start's row is soon deleted,
// so a row among the keepers' has each day's hours with a crash. Each keeper's list of gates has them too, for a restore (roster.go).

const crashRowPrefix = "(crashes of gates on day "

func crashRow(v *store.View, day usage.Day) *nodev1.UsageReporter {
	name := fmt.Sprintf("%s%d)", crashRowPrefix, day)
	return &nodev1.UsageReporter{Name: name, Keeper: true, WrittenOff: v.UsageKeeper(name).GetWrittenOff()}
}

func (ss spans) haveHour(h usage.Hour) bool {
	return ss.cover(h.Start().UnixMilli(), (h + 1).Start().UnixMilli())
}

func hourAt(t clock.UnixMillis) usage.Hour { return usage.HourOf(time.UnixMilli(t).UnixNano()) }

// crashHoursOf returns the hours of which a start may have lost calls by crashing.
func crashHoursOf(v *store.View, gate *nodev1.UsageReporter) (hours []usage.Hour) {
	now, isGate := v.Head.Position.Time, pki.CheckName(gate.Name) == nil
	// The last claim of a start that is known only from a backup may be in the lost past. If that ended
	// with the start still running, recallGates has given its row no history.
	isOfBackup := gate.History != 0 && gate.History != v.Head.Position.History
	lacksLastClaim := !gate.Stopped && (gate.Died || gate.Ended || (gate.Answered || gate.Replaced) && !isOfBackup)
	if !isGate || !lacksLastClaim || !v.IsOver(gate, now) {
		return nil
	}
	if isRetired(v, gate) || len(v.UsageGivenUpOf(gate.Name)) > 0 { // it was only taken for dead, and GivenUp tells of it
		return nil
	}
	from := max(gate.Through, gate.Leased) - (usage.CrashLoss + store.LeaseLag).Milliseconds()
	for h := hourAt(from); h <= hourAt(min(mayHoldUsesUntil(gate), now)); h++ {
		hours = append(hours, h)
	}
	return hours
}

// addCrashes saves the hours of starts whose rows may soon be deleted. Until then a late claim can show that one lost nothing.
func addCrashes(c *nodev1.UsageCommand, v *store.View) {
	var hours []usage.Hour
	for _, gate := range v.UsageGates() {
		if store.IsSilent(gate, v.Head.Position.Time) || len(v.UsageStarts(gate.Name)) > 1 {
			hours = append(hours, crashHoursOf(v, gate)...)
		}
	}
	addCrashHours(c, v, hours)
}

// addCrashHours adds the rows of the days that lack some of these hours.
func addCrashHours(c *nodev1.UsageCommand, v *store.View, hours []usage.Hour) {
	rows := map[usage.Day]*nodev1.UsageReporter{}
	for _, h := range hours {
		saved := crashRow(v, h.Day())
		if spans(saved.WrittenOff).haveHour(h) {
			continue
		} else if rows[h.Day()] == nil {
			rows[h.Day()], c.Reporters = saved, append(c.Reporters, saved)
		}
		row := rows[h.Day()]
		row.WrittenOff = spans(row.WrittenOff).with(h.Start().UnixMilli(), (h + 1).Start().UnixMilli())
	}
}

// allCrashHours returns, in order, the hours that are still kept in which a gate may have lost its last calls by crashing.
func allCrashHours(v *store.View) (hours []usage.Hour) {
	for _, gate := range v.UsageGates() {
		hours = append(hours, crashHoursOf(v, gate)...)
	}
	for _, row := range v.UsageKeepers(crashRowPrefix) {
		for _, span := range row.WrittenOff {
			for h := hourAt(span.From); h < hourAt(span.Until); h++ {
				hours = append(hours, h)
			}
		}
	}
	slices.Sort(hours)
	first, last := hourAt(keptSince(v)), hourAt(v.Head.Position.Time)
	return slices.DeleteFunc(slices.Compact(hours), func(h usage.Hour) bool { return h < first || h > last })
}

// CrashHours returns those of a query.
func CrashHours(v *store.View, q Query) (hours []usage.Hour) {
	from, until := q.start(), q.end()
	for _, h := range allCrashHours(v) {
		if !h.Start().Before(from) && h.Start().Before(until) {
			hours = append(hours, h)
		}
	}
	return hours
}
