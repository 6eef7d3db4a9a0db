package archive

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// After a restore, an old copy of the folder looks just like the last one, and only the gates know that the cluster went on.
// So each gate keeps a sample: the name of a sheet that the log named when it last took that gate's parts. If a claim shows a
// sample that the restored store lacks, the bills since the backup wait for a folder that has it, or for a write-off.

const (
	// lastRestore names a row among the keepers'. Its Through is the time of the backup, or zero once what followed is written off.
	lastRestore = "(the last restore)"
	// sinceCopy names the rows of the samples that are lost. The store bounds those as it does the starts of a gate.
	sinceCopy = "(every gate, which the folders lack)"

	// sampledUntil is how long after its day a sheet may be named, and not be late.
	sampledUntil = time.Hour
	// longAgo stands for the time of a backup that has no keeper's row to date it, as before format 8.
	longAgo = clock.UnixMillis(2 * showsWithin / time.Millisecond)
)

// namedBy returns the time by which the log had named a sheet, unless that was late.
func namedBy(s *nodev1.SheetName) clock.UnixMillis {
	_, end := fileOf(s).span()
	return end.Add(sampledUntil).UnixMilli()
}

// sampleOf leaves out any fields that a thief has added.
func sampleOf(c *nodev1.UsageClaim) *nodev1.SheetName {
	if c.Sample == nil {
		return nil
	}
	return fileOf(c.Sample).name()
}

// sampleStart tells one sample's row from another's.
func sampleStart(s *nodev1.SheetName) uint64 { return s.Id + s.Version }

// backupTime returns a time shortly before the backup from which the cluster was last restored, or zero.
func (a *Archive) backupTime(v *store.View) clock.UnixMillis {
	if row := v.UsageKeeper(lastRestore); row != nil && row.History == v.Head.Position.History {
		return row.Through
	}
	backedUp := a.justRestored(v)
	if backedUp == 0 && len(v.Head.Lost) > 0 {
		return longAgo
	}
	return backedUp
}

// needsRow reports whether a sample shows that a restore has lost counts, and the store has yet to learn so.
func (a *Archive) needsRow(v *store.View, sample *nodev1.SheetName) bool {
	if sample == nil || !v.LacksSheet(sample) || fileOf(sample).expired(a.Settled()) {
		return false
	}
	// One from before the backup was lost earlier, or is another cluster's, and shows nothing of this restore.
	if backedUp := a.backupTime(v); backedUp == 0 || namedBy(sample) < backedUp {
		return false
	}
	rows := v.UsageStarts(sinceCopy)
	return len(rows) < store.MaxStarts && !slices.ContainsFunc(rows, func(row *nodev1.UsageReporter) bool { return row.Start == sampleStart(sample) })
}

// nextSample returns the sample that a gate may keep in place of the one that it has shown, or nil.
func (a *Archive) nextSample(v *store.View, shown *nodev1.SheetName) *nodev1.SheetName {
	if latest := a.writer.sample.Load(); latest != nil && !v.LacksSheet(latest) && !a.needsRow(v, shown) {
		return latest
	}
	return nil
}

// addSamples gives rows to lost samples, in the same command as the claims that showed them.
func (w *writer) addSamples(t *turn, v *store.View) {
	c, now, history, backedUp := t.command, v.Head.Position.Time, v.Head.Position.History, w.backupTime(v)
	if backedUp != 0 && v.UsageKeeper(lastRestore).GetHistory() != history {
		c.Reporters = append(c.Reporters, &nodev1.UsageReporter{Name: lastRestore, Keeper: true, Through: backedUp, History: history})
	}
	added := map[uint64]bool{}
	for _, claim := range t.claims {
		if s := claim.sample; len(added) < store.MaxStarts && w.needsRow(v, s) && !added[sampleStart(s)] {
			added[sampleStart(s)] = true
			c.Reporters = append(c.Reporters, &nodev1.UsageReporter{
				Name: sinceCopy, Start: sampleStart(s), Through: min(backedUp, now) - showsWithin.Milliseconds(), Leased: now, Sample: s, History: history,
			})
		}
	}
}
