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
// so a row among the keepers' has each day's hours with a crash.

func crashRow(v *store.View, day usage.Day) *nodev1.UsageReporter {
	name := fmt.Sprintf("(crashes of gates on day %d)", day)
	return &nodev1.UsageReporter{Name: name, Keeper: true, WrittenOff: v.UsageKeeper(name).GetWrittenOff()}
}

func (ss spans) haveHour(h usage.Hour) bool {
	return ss.cover(h.Start().UnixMilli(), (h + 1).Start().UnixMilli())
}

func hourAt(t clock.UnixMillis) usage.Hour { return usage.HourOf(time.UnixMilli(t).UnixNano()) }

// crashHoursOf returns the hours of which a start may have lost calls by crashing.
func crashHoursOf(v *store.View, gate *nodev1.UsageReporter) (hours []usage.Hour) {
	now, isGate := v.Head.Position.Time, pki.CheckName(gate.Name) == nil
	lacksLastClaim := !gate.Stopped && (gate.Died || gate.Ended || gate.Answered || gate.Replaced)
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
	rows := map[usage.Day]*nodev1.UsageReporter{}
	var hours []usage.Hour
	for _, gate := range v.UsageGates() {
		if store.IsSilent(gate, v.Head.Position.Time) || len(v.UsageStarts(gate.Name)) > 1 {
			hours = append(hours, crashHoursOf(v, gate)...)
		}
	}
	for _, h := range hours {
		saved := crashRow(v, h.Day())
		if spans(saved.WrittenOff).haveHour(h) || inFormat8(v) { // whose rows have no spans
			continue
		} else if rows[h.Day()] == nil {
			rows[h.Day()], c.Reporters = saved, append(c.Reporters, saved)
		}
		row := rows[h.Day()]
		row.WrittenOff = spans(row.WrittenOff).with(h.Start().UnixMilli(), (h + 1).Start().UnixMilli())
	}
}

// CrashHours returns, in order, the hours of a query in which a gate may have lost its last calls by crashing.
func CrashHours(v *store.View, q Query) (hours []usage.Hour) {
	first, last := hourAt(max(q.start().UnixMilli(), keptSince(v))), hourAt(min(q.end().UnixMilli()-1, v.Head.Position.Time))
	if q.start().UnixMilli() > v.Head.Position.Time || q.end().UnixMilli() < keptSince(v) { // and perhaps out of an Hour's range
		return nil
	}
	recent, saved := []usage.Hour(nil), spans(nil)
	for _, gate := range v.UsageGates() {
		recent = append(recent, crashHoursOf(v, gate)...)
	}
	for h := first; h <= last; h++ {
		if h == first || h.Day() != (h-1).Day() {
			saved = crashRow(v, h.Day()).WrittenOff
		}
		if saved.haveHour(h) || slices.Contains(recent, h) {
			hours = append(hours, h)
		}
	}
	return hours
}
