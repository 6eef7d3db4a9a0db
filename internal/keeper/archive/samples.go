package archive

import (
	"cmp"
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// After a restore or a rollback, an old copy of the folder looks just like the last one, and only the gates know that the cluster went on.
// So each gate keeps a sample: the name of a sheet that the log named when it last took that gate's parts. If a claim shows a
// sample that the restored store lacks, the bills since the backup wait for a folder that has it, or for a write-off.

const (
	// lastRestore names a row among the keepers'. Its Through is what backupTime returns. A write-off
	// makes that zero, and puts in its Start the version at which the log last resumed, so that a later rollback counts again.
	lastRestore = "(the last restore)"
	// sinceCopy names the rows of the samples that are lost. The store bounds those as it does the starts of a gate.
	sinceCopy = "(every gate, which the folders lack)"
	// givenUp names another row among the keepers'. Its Owed lists the marks of the last maxGivenUp samples that were written off.
	givenUp, maxGivenUp = "(the samples that were written off)", 128

	// sampledUntil is how long after its day a sheet may be named, and not be late.
	sampledUntil = time.Hour
	// longAgo stands for the time of a backup that has no keeper's row to date it, as one that was migrated.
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
	sample := undated(c.Sample)
	sample.NamedAt = c.Sample.NamedAt
	return sample
}

// undated returns a sample as a row has it, in any format.
func undated(sample *nodev1.SheetName) *nodev1.SheetName {
	if sample == nil {
		return nil
	}
	return fileOf(sample).name()
}

func versionOf(v *store.View) uint64 { return v.Head.Position.Index + v.Head.Position.Skipped }

// sampleStart tells one sample's row from another's.
func sampleStart(s *nodev1.SheetName) uint64 { return s.Id + s.Version }

// backupTime returns a time before all that restores and rollbacks may have lost since the last write-off, or zero if there was none.
// No later restore moves it on, since a gate with a sample of an earlier loss may return at any time.
func (a *Archive) backupTime(v *store.View) clock.UnixMillis {
	row, at := v.UsageKeeper(lastRestore), v.Head.Position
	isNoted := row != nil && row.History == at.History
	if row.GetThrough() > at.Time { // the log's time has been put back
		return longAgo
	} else if isNoted && (row.Through != 0 || row.Start == at.Resumed) {
		return row.Through
	}
	backedUp := a.justRestored(v)
	switch {
	case backedUp != 0:
	case !isNoted && len(v.Head.Lost) > 0:
		backedUp = longAgo
	case at.Resumed != 0: // most voters have restarted, perhaps with old disks
		backedUp = cmp.Or(a.enteredUntil(v), longAgo)
	}
	return min(backedUp, cmp.Or(row.GetThrough(), backedUp))
}

// showsLoss reports whether a sample shows that a restore has lost counts, which nobody has written off.
func (a *Archive) showsLoss(v *store.View, sample *nodev1.SheetName) bool {
	if sample == nil || !v.LacksSheet(sample) || fileOf(sample).expired(a.Settled()) || lists(v.UsageKeeper(givenUp), sample) {
		return false
	}
	backedUp := a.backupTime(v)
	isEarlier := namedBy(sample) < backedUp // so it was written off, or is another cluster's
	return backedUp != 0 && !isEarlier && !writtenOffOfSample(v, sample).cover(lostSince(v, backedUp), forEver)
}

// lostSince returns the time from which bills wait for a lost sample.
func lostSince(v *store.View, backedUp clock.UnixMillis) clock.UnixMillis {
	return min(backedUp, v.Head.Position.Time) - showsWithin.Milliseconds()
}

// markOf has the sum too, since a thief can foresee the next versions of a live sheet, but not what they will hold.
func markOf(s *nodev1.SheetName) *nodev1.OwedPart {
	return &nodev1.OwedPart{Stream: s.Id, Number: s.Version + s.Sum}
}

func lists(row *nodev1.UsageReporter, s *nodev1.SheetName) bool {
	mark := markOf(s)
	return slices.ContainsFunc(row.GetOwed(), func(p *nodev1.OwedPart) bool { return p.Stream == mark.Stream && p.Number == mark.Number })
}

// needsRow reports whether a sample shows a loss of which the store has yet to learn.
func (a *Archive) needsRow(v *store.View, sample *nodev1.SheetName) bool {
	return a.showsLoss(v, sample) && v.UsageGate(sinceCopy, sampleStart(sample)) == nil
}

// A lateSample is a sheet of late parts. Only the gates that have sent such parts since the last timely sheet are given it,
// so that one gate cannot date the samples of all.
type lateSample struct {
	name    *nodev1.SheetName
	streams map[uint64]bool
}

// noteSamples is told of a turn that has its drafts.
func (w *writer) noteSamples(t *turn) {
	for _, name := range t.command.Drafts {
		if !name.Hourly && t.command.Deadline <= namedBy(name) {
			w.sample.Store(name)
			w.late.Store(nil)
			return
		}
	}
	if i := slices.IndexFunc(t.command.Drafts, func(name *nodev1.SheetName) bool { return !name.Hourly }); i >= 0 {
		late := &lateSample{t.command.Drafts[i], map[uint64]bool{}}
		if last := w.late.Load(); last != nil && len(last.streams) < maxRows {
			maps.Copy(late.streams, last.streams)
		}
		for _, run := range t.command.Runs {
			late.streams[run.Stream] = true
		}
		w.late.Store(late)
	}
}

// nextSample returns the sample that a gate may keep in place of the one that its claim shows, or nil.
func (a *Archive) nextSample(v *store.View, r *nodev1.UsageReport) *nodev1.SheetName {
	latest, late := a.writer.sample.Load(), a.writer.late.Load()
	if late != nil && (latest == nil || slices.ContainsFunc(r.Streams, func(m *nodev1.UsageMark) bool { return late.streams[m.Stream] })) {
		latest = late.name
	}
	if latest == nil || v.LacksSheet(latest) || a.needsRow(v, r.Claim.Sample) {
		return nil
	}
	sample := undated(latest)
	sample.NamedAt = versionOf(v)
	return sample
}

// addSamples gives rows to lost samples, in the same command as the claims that showed them.
func (w *writer) addSamples(t *turn, v *store.View) {
	c, now, history, backedUp := t.command, v.Head.Position.Time, v.Head.Position.History, w.backupTime(v)
	row := v.UsageKeeper(lastRestore)
	if backedUp != 0 && (row.GetHistory() != history || row.GetThrough() != backedUp) {
		c.Reporters = append(c.Reporters, &nodev1.UsageReporter{Name: lastRestore, Keeper: true, Through: backedUp, History: history})
	}
	var writtenOff []*nodev1.SheetName
	room, added := store.MaxStarts, map[uint64]bool{}
	for _, lost := range v.UsageStarts(sinceCopy) {
		if !v.IsOver(lost, now) {
			room--
		} else if lost.Done {
			writtenOff = append(writtenOff, lost.Sample)
		}
	}
	for _, claim := range t.claims {
		if s := claim.sample; backedUp == 0 && row != nil {
			writtenOff = append(writtenOff, s)
		} else if len(added) < room && w.needsRow(v, s) && !added[sampleStart(s)] {
			added[sampleStart(s)] = true
			c.Reporters = append(c.Reporters, &nodev1.UsageReporter{
				Name: sinceCopy, Start: sampleStart(s), Through: lostSince(v, backedUp), Leased: now, Sample: undated(s), History: history,
				WrittenOff: writtenOffOfSample(v, s),
			})
		}
	}
	addGivenUp(c, v, writtenOff)
}

// addGivenUp lists the samples that a write-off has covered, since those of format 8 have only days, which do not tell them from those of a later loss.
// One that is left out costs another write-off at worst.
func addGivenUp(c *nodev1.UsageCommand, v *store.View, samples []*nodev1.SheetName) {
	row := &nodev1.UsageReporter{Name: givenUp, Keeper: true, Owed: v.UsageKeeper(givenUp).GetOwed()}
	had := len(row.Owed)
	for _, s := range samples {
		if s != nil && v.LacksSheet(s) && !lists(row, s) {
			row.Owed = append(row.Owed, markOf(s))
		}
	}
	if len(row.Owed) > had {
		row.Owed = row.Owed[max(len(row.Owed)-maxGivenUp, 0):]
		c.Reporters = append(c.Reporters, row)
	}
}
