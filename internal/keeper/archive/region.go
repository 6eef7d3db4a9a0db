package archive

import (
	"fmt"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// OwedBy says in words which counts a region may have that this keeper lacks, and which its gates have lately lost by crashing.
func (a *Archive) OwedBy(v *store.View, region string) (awaited, lost []string) {
	for _, gate := range v.UsageGates() {
		switch {
		case pki.Region(gate.Name) != region:
		case !v.IsOver(gate, v.Head.Position.Time):
			awaited = append(awaited, store.Unreported(gate))
		case gate.Died:
			lost = append(lost, fmt.Sprintf("up to %.0f s of the counts of %s, which crashed at %s",
				usage.CrashLoss.Seconds(), gate.Name, time.UnixMilli(gate.Through).UTC().Format(time.RFC3339)))
		}
	}
	inReach := a.inReach()
	for _, name := range a.Silent() {
		row := v.UsageKeeper(name)
		predatesRestore := row != nil && row.History != v.Head.Position.History
		if pki.Region(name) == region && (inReach[name] || predatesRestore) {
			awaited = slices.Insert(awaited, 0, store.Unreported(&nodev1.UsageReporter{Name: name, Keeper: true})) // a long list loses its end
		}
	}
	return slices.Compact(awaited), lost
}

func isRetired(v *store.View, node *nodev1.UsageReporter) bool {
	return slices.Contains(v.Head.RetiredRegions, pki.Region(node.Name))
}

// GivenUp says in words which counts a query would wait for, had their region not been retired, and which nobody has written off.
func GivenUp(v *store.View, q Query) (missing []string) {
	for _, node := range q.lacksRetired(v) {
		missing = append(missing, store.Unreported(node))
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

// writeOffsOf returns the row, among the keepers', of the times for which a retired node's counts are written off.
func writeOffsOf(v *store.View, node *nodev1.UsageReporter) *nodev1.UsageReporter {
	name := fmt.Sprintf("(write-offs of %s, start %x, after %d)", node.Name, node.Start, node.Through)
	return &nodev1.UsageReporter{Name: name, Keeper: true, WrittenOff: v.UsageKeeper(name).GetWrittenOff()}
}

func (w *writeOff) addRetired(q Query) {
	for _, node := range q.lacksRetired(w.v) {
		row := writeOffsOf(w.v, node)
		row.WrittenOff = spans(row.WrittenOff).with(w.from, w.until)
		w.command.Reporters, w.what = append(w.command.Reporters, row), append(w.what, store.Unreported(node))
	}
}

func (q Query) lacksRetired(v *store.View) (lacked []*nodev1.UsageReporter) {
	nodes, now := v.UsageGivenUp(), v.Head.Position.Time
	for _, gate := range v.UsageGates() {
		if isRetired(v, gate) && !v.IsOver(gate, now) { // the log has heard of it, or of counts that it lost, only since
			gate.GivenUpAt = now
			nodes = append(nodes, gate)
		}
	}
	for _, node := range nodes {
		node.WrittenOff = append(node.WrittenOff, writeOffsOf(v, node).WrittenOff...)
		from, _ := unreported(v, node)
		until := node.GivenUpAt + store.LeaseLag.Milliseconds() // it may have had a lease then
		if need := min(q.end().UnixMilli(), until); max(from, q.start().UnixMilli()) < need && q.needs(v, node, need) {
			lacked = append(lacked, node)
		}
	}
	return lacked
}
