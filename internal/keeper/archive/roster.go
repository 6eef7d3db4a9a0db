package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
)

// A restore or a rollback makes the store forget the gates that began in the past which it loses, though they may still hold counts.
// So each keeper lists in its folder the gates that bills wait for. If it finds a list from a lost past, it gives those gates rows again.
// The list also has the hours in which gates crashed, since the folder has the counts that those left short.

// rosterPrefix is followed by the history, so a restored keeper's list does not replace one that is put back.
const rosterPrefix = "gates."

// rosterGrain is how far behind the list may say that a gate has reported. Bills that far back then wait for it too.
const rosterGrain = time.Hour

type rosters struct {
	left   leftover
	saving sync.Mutex // held from making a list until it is written

	mu    sync.Mutex                // guards files
	files map[string]*nodev1.Roster // by path
}

func (a *Archive) readRosters() error {
	files := map[string]*nodev1.Roster{}
	names, err := atomicfile.List(a.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var history uint64
		if _, err := fmt.Sscanf(name, rosterPrefix+"%x", &history); err != nil || filepath.Base(a.rosterPath(history)) != name {
			continue
		}
		path, r := a.rosterPath(history), new(nodev1.Roster)
		switch err := atomicfile.XXHash.Read(path, r); atomicfile.StateOf(err) {
		case atomicfile.Unreadable:
			return err
		case atomicfile.Good:
			files[path] = r
		case atomicfile.Damaged:
			a.Logger.Error("a list of the gates that may hold counts of usage is damaged; after a restore, bills may not wait for all of them", "file", path)
			_ = os.Remove(path)
		}
	}
	a.rosters.mu.Lock()
	defer a.rosters.mu.Unlock()
	a.rosters.files = files
	return nil
}

func (a *Archive) rosterPath(history uint64) string {
	return filepath.Join(a.Dir, fmt.Sprintf("%s%016x", rosterPrefix, history))
}

// lostRosters returns the lists that are from a past which the store does not have, by path. The view must be current.
func (a *Archive) lostRosters(v *store.View) map[string]*nodev1.Roster {
	a.rosters.mu.Lock()
	defer a.rosters.mu.Unlock()
	lost := map[string]*nodev1.Roster{}
	past, _ := a.Store.Tail().Past()
	for path, r := range a.rosters.files {
		isForgotten := len(past) > 0 && r.Index < past[0].After // so is its chapter, which shows nothing
		if r.History != v.Head.Position.History || !past.Has(r.Chapter, r.Index) && !isForgotten {
			lost[path] = r
		}
	}
	return lost
}

// recallGates gives rows to the gates and the crashes of lost pasts, and reports whether none is left.
func (w *writer) recallGates(ctx context.Context) bool {
	var lost map[string]*nodev1.Roster
	c := new(nodev1.UsageCommand)
	if !w.view(func(v *store.View) {
		lost = w.lostRosters(v)
		var crashes []usage.Hour
		for _, r := range lost {
			for _, h := range r.CrashHours {
				crashes = append(crashes, usage.Hour(h))
			}
			for _, g := range r.Gates {
				if !v.UsageGate(g.Name, g.Start).GetDone() && !v.HasLetGoSince(g) { // with no history, its row holds up every later period, as a backup's does
					c.Reporters = append(c.Reporters, &nodev1.UsageReporter{Name: g.Name, Start: g.Start, Began: g.Through, Leased: max(g.Through, g.Leased), Shared: g.Shared, Owed: g.Owed, Sample: undated(g.Sample)})
				}
			}
		}
		addCrashHours(c, v, crashes)
	}) {
		return false
	}
	for some := range slices.Chunk(c.Reporters, maxRows) {
		if w.propose(ctx, &nodev1.UsageCommand{Reporters: some}) != nil {
			return false
		}
	}
	for path := range lost {
		_ = os.Remove(path) // if it stays, the next start only recalls them again
		w.rosters.mu.Lock()
		delete(w.rosters.files, path)
		w.rosters.mu.Unlock()
	}
	return true
}

// saveRoster writes the list, unless it is much the same as the last.
func (w *writer) saveRoster() error {
	if err := w.rosters.left.take(); err != nil {
		return err
	}
	w.rosters.saving.Lock()
	defer w.rosters.saving.Unlock()
	r, isLost := new(nodev1.Roster), true
	w.view(func(v *store.View) {
		past, index := w.Store.Tail().Past()
		r.History, r.Chapter, r.Index, isLost = v.Head.Position.History, past.Chapter(), index, len(w.lostRosters(v)) > 0
		r.Gates = slices.DeleteFunc(v.UsageGates(), func(g *nodev1.UsageReporter) bool { return v.IsOver(g, v.Head.Position.Time) })
		for _, h := range allCrashHours(v) {
			r.CrashHours = append(r.CrashHours, int64(h))
		}
	})
	path := w.rosterPath(r.History)
	w.rosters.mu.Lock()
	last := w.rosters.files[path]
	w.rosters.mu.Unlock()
	isSame := func(a, b *nodev1.UsageReporter) bool {
		return a.Name == b.Name && a.Start == b.Start && a.Shared == b.Shared && a.Through/rosterGrain.Milliseconds() == b.Through/rosterGrain.Milliseconds() &&
			!slices.ContainsFunc(a.Owed, func(p *nodev1.OwedPart) bool { return !store.Owes(b, p) })
	}
	if isLost || slices.EqualFunc(r.Gates, last.GetGates(), isSame) && slices.Equal(r.CrashHours, last.GetCrashHours()) {
		return nil
	}
	err := atomicfile.XXHash.Write(path, r)
	if err == nil {
		w.rosters.mu.Lock()
		defer w.rosters.mu.Unlock()
		w.rosters.files[path] = r
	}
	return err
}

// sinceBackup names the row that stands for all that was entered between a backup and its restore. No gate can have that name.
const sinceBackup = "(every gate, until the restore)"

// justRestored returns the time until which the backup had every call, if no keeper has taken a turn since a restore; or else zero.
func (a *Archive) justRestored(v *store.View) clock.UnixMillis {
	if slices.ContainsFunc(a.Members(), func(m *nodev1.Member) bool { return v.UsageKeeper(m.Name).GetHistory() == v.Head.Position.History }) {
		return 0
	}
	return a.enteredUntil(v)
}

// enteredUntil returns the time of the keepers' last turn, or zero. If a gate was behind then, it returns how far that had reported.
func (a *Archive) enteredUntil(v *store.View) (until clock.UnixMillis) {
	for _, m := range a.Members() {
		until = max(until, v.UsageKeeper(m.Name).GetThrough())
	}
	for _, gate := range v.UsageGates() {
		if !v.IsOver(gate, v.Head.Position.Time) {
			until = min(until, max(gate.Through, longAgo))
		}
	}
	return until
}

// gapSinceBackup returns that row, if no keeper has taken a turn since a restore, and the folder lacks a file that the backup names.
// The folder is then older than the backup, or empty, so it also lacks any later files, which nothing names.
func (a *Archive) gapSinceBackup(v *store.View) *nodev1.UsageReporter {
	now, backedUp, row := v.Head.Position.Time, a.justRestored(v), v.UsageGate(sinceBackup, 0)
	if backedUp == 0 || row.GetHistory() == v.Head.Position.History {
		return nil
	} else if missing, _ := a.compare(v, func(key) bool { return true }); len(missing) == 0 {
		return nil
	}
	gap := &nodev1.UsageReporter{Name: sinceBackup, Through: lostSince(v, backedUp), Leased: now, History: v.Head.Position.History}
	if row != nil && !row.Done { // from an earlier restore
		gap.Through = row.Through
	}
	return gap
}

// addGap makes bills wait for that row, until it is written off or a folder turns up with every file that the store names.
func (w *writer) addGap(c *nodev1.UsageCommand, v *store.View) {
	if gap := w.gapSinceBackup(v); gap != nil {
		c.Reporters = append(c.Reporters, gap)
	} else if row := v.UsageGate(sinceBackup, 0); row != nil && !row.Done {
		for name := range v.UsageSheets() {
			if f := fileOf(name); !f.expired(w.Settled()) && w.folder.lacks(f) {
				return
			}
		}
		c.Reporters = append(c.Reporters, &nodev1.UsageReporter{Name: sinceBackup, Through: row.Through, Done: true, History: v.Head.Position.History})
	}
}
