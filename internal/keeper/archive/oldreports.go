package archive

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/usage"
)

// fileOldReport takes counts that a gate of format 6 or 7 left on its disk, and reports whether the gate may forget them.
//
// They become an hour's sheet and a day's under the report's id, as they did in those formats, so they count once however
// many keepers of either kind are sent them. The gate must keep them, and can claim nothing, until the log has adopted both.
func (a *Archive) fileOldReport(certificate string, r *nodev1.UsageReport) (done bool) {
	if r.Ticket != 0 {
		return true // the process that it went to has ended, and may have counted it
	} else if r.Id == 0 {
		return false // a copy could not be told from it, so the gate keeps it until a stop gives it an id
	}
	rows, tenants, room := a.intake.rowsOf(r.Hour, r.Rows)
	if !room || len(rows) == 0 {
		return room
	}
	unnamed := []file{{key: key{hourSheet, r.Hour, r.Id}, version: 1}, {key: key{daySheet, r.Hour / 24, r.Id}, version: 1}}
	if !a.view(func(v *store.View) {
		unnamed = slices.DeleteFunc(unnamed, func(f file) bool { return f.expired(a.Settled()) || !v.LacksSheet(f.name()) })
	}) {
		return false
	}
	if slices.ContainsFunc(unnamed, a.folder.lacks) && a.intake.allowance(certificate).AllowN(time.Now(), max(len(r.Rows), leastUntimelyBytes)) {
		counts := make([]usage.Counts, len(tenants))
		for _, row := range rows {
			counts[row.place].Add(row.counts)
		}
		data, _ := encodeSheet(tenants, counts)
		for _, f := range unnamed {
			a.warn(a.folder.put(newFile(f.key, f.version, data), data))
		}
	}
	return len(unnamed) == 0
}
