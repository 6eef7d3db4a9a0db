package archive

import (
	"fmt"
	"slices"
	"time"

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
			awaited = append(awaited, describe(gate))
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
			awaited = append(awaited, "whatever only "+name+" has")
		}
	}
	return slices.Compact(awaited), lost
}
