package archive

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// This file says whether a keeper has the history.

const (
	// A keeper that is level with all whom it can reach, and yet cannot be sure of the history, waits so long for the
	// rest. It waits longer if every folder in reach began empty, or if none has a file that the store names, since the
	// history is then elsewhere if there is any. Bills that need such a file are refused all the same.
	absentWait, absentWaitIfLacking = 5 * time.Second, 15 * time.Second

	// After the check at a start, each file is checked again about once a day.
	recheckEvery = 24 * time.Hour
)

// history is how far this process has come towards having all the history.
type history struct {
	checked atomic.Bool // every file's sum has been checked
	// caughtUp is set once it has copied all that it can reach. It may then enter parts and give bills, which each say what they lack.
	caughtUp atomic.Bool
	// whole is set once it has all the history. Until then, excused is set while nobody is known to have what it lacks.
	whole, excused atomic.Bool
	// metAll is set once it has been level with every member at once.
	metAll atomic.Bool

	mu        sync.Mutex // guards idleSince
	idleSince time.Time  // since when there has been nothing to copy from those in reach; or zero
}

// checkFiles finds damaged files before a bill needs them, and while the other keepers still have good copies.
func (a *Archive) checkFiles(ctx context.Context) {
	files, _ := a.folder.since(0)
	for _, f := range files {
		if ctx.Err() == nil {
			_ = a.folder.use(f.key, func(file, checkedFile) error { return nil }) // it logs damage
		}
	}
	a.history.checked.Store(ctx.Err() == nil)
	for clock.Sleep(ctx, time.Hour) {
		files, _ = a.folder.since(0)
		for _, f := range files {
			if clock.Sleep(ctx, recheckEvery/time.Duration(len(files))) {
				_, _, _ = a.folder.read(f.key)
			}
		}
	}
}

func (a *Archive) isSelf(m *nodev1.Member) bool { return m.Name == a.Credentials.Identity().Name }

// Losses counts the files that were found damaged and set aside. If it rises between Doubt and the end
// of a query, the answer may lack a file.
func (a *Archive) Losses() uint64 { return a.folder.progress().losses }

// level returns the condition of each keeper whose files this one has, itself among them. busy is set while it is catching up with any other.
func (a *Archive) level(p progress) (level map[string]condition, busy bool) {
	level = map[string]condition{a.Credentials.Identity().Name: p.condition}
	a.copier.update(func() {
		for s := range a.copier.sources {
			if s.isLevel(p.losses) {
				level[s.keeper] = s.condition
			} else {
				busy = true
			}
		}
	})
	return level, busy
}

// Silent returns the keepers that may have counts which this one lacks: it is not copying their files, or has yet to catch up, or they cannot save.
func (a *Archive) Silent() (silent []string) {
	level, _ := a.level(a.folder.progress())
	for _, m := range a.Members() {
		if c, ok := level[m.Name]; !ok || c.unsaved {
			silent = append(silent, m.Name)
		}
	}
	return silent
}

// isMajority reports whether the members that match are in a majority of regions.
func isMajority(members []*nodev1.Member, match func(*nodev1.Member) bool) bool {
	regions, matched := map[string]bool{}, map[string]bool{}
	for _, m := range members {
		if regions[pki.Region(m.Name)] = true; match(m) {
			matched[pki.Region(m.Name)] = true
		}
	}
	return 2*len(matched) > len(regions)
}

// HasHistory reports whether, since it started, this keeper has come to hold all the history of usage.
// An operator waits for that before touching the next keeper's disk.
func (a *Archive) HasHistory() bool {
	return a.hasCaughtUp() && (a.history.whole.Load() || a.history.excused.Load())
}

// AbsentSinceRestore returns the keepers from before a restore whose files this one has not seen. They may have the only copies of
// files that are later than the backup, and that it so does not name. That lasts until they return or are written off.
func (a *Archive) AbsentSinceRestore() (absent []string) {
	if !a.history.metAll.Load() {
		silent := a.Silent()
		a.view(func(v *store.View) {
			absent = slices.DeleteFunc(silent, func(name string) bool {
				row := v.UsageKeeper(name)
				return row == nil || row.History == v.Head.Position.History || spans(row.WrittenOff).areEndless()
			})
		})
	}
	return absent
}

func (a *Archive) hasCaughtUp() bool {
	if !a.history.caughtUp.Load() {
		a.review()
	}
	return a.history.caughtUp.Load()
}

// review draws what follows from the lanes as they stand. A disk may be old or partly copied without
// showing it, so no start trusts the folder alone.
func (a *Archive) review() {
	if !a.history.checked.Load() || !a.Current() {
		return
	}
	members, p := a.Members(), a.folder.progress()
	level, busy := a.level(p)
	isLevel := func(m *nodev1.Member) bool { _, ok := level[m.Name]; return ok }
	isWitness := func(m *nodev1.Member) bool { return isLevel(m) && !level[m.Name].incomplete }
	all := !slices.ContainsFunc(members, func(m *nodev1.Member) bool { return !isLevel(m) })
	if all && len(members) > 1 {
		a.folder.mendBuckets(p.losses)
		a.history.metAll.Store(true)
	}

	h := &a.history
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.whole.Load() {
		return
	} else if busy || !isMajority(members, isLevel) {
		h.idleSince = time.Time{}
		h.excused.Store(h.excused.Load() && !busy) // a keeper that has returned may bring the history
		return
	} else if h.idleSince.IsZero() {
		h.idleSince = time.Now()
	}
	idle, witnessed := time.Since(h.idleSince), isMajority(members, isWitness)
	if !all && !witnessed && idle <= absentWait {
		return
	}
	lacks, absentHas := a.lacksNamed(slices.DeleteFunc(slices.Clone(members), isLevel))
	switch {
	case all, !lacks && slices.ContainsFunc(members, isWitness):
		a.folder.setComplete()
		h.whole.Store(true)
	case witnessed, idle > absentWaitIfLacking: // no other keeper may rely on this one
		h.excused.Store(!absentHas)
	default:
		return
	}
	h.caughtUp.Store(true)
}

// lacksNamed reports whether the folder lacks a file that the store names, and if so, whether one of the absent keepers may have it.
// One that an operator has written off is not expected back.
func (a *Archive) lacksNamed(absent []*nodev1.Member) (lacks, absentHas bool) {
	a.view(func(v *store.View) {
		missing, _ := a.compare(v, func(key) bool { return true })
		lacks = len(missing) > 0
		absentHas = lacks && slices.ContainsFunc(absent, func(m *nodev1.Member) bool {
			row := v.UsageKeeper(m.Name)
			isGivenUp := row.GetDone() && row.History == v.Head.Position.History || spans(row.GetWrittenOff()).areEndless()
			return !isGivenUp
		})
	})
	return lacks, absentHas
}

// compare returns the sheets that match and have not expired, and that the store names and the folder lacks, or the other way round.
func (a *Archive) compare(v *store.View, match func(key) bool) (missing, unnamed []file) {
	a.promoteNamed(v)
	named, now := map[key]*nodev1.SheetName{}, a.Settled()
	for name := range v.UsageSheets() {
		if f := fileOf(name); match(f.key) && !f.expired(now) {
			if named[f.key] = name; !name.Lost && a.folder.lacks(f) {
				missing = append(missing, f)
			}
		}
	}
	files, _ := a.folder.since(0)
	for _, f := range files {
		if f.kind != keyBucket && match(f.key) && !f.expired(now) && store.Supersedes(f.name(), named[f.key]) {
			unnamed = append(unnamed, f)
		}
	}
	return missing, unnamed
}

// unnamedDamage returns the sheets that were set aside and have not come back, and of which the store knows nothing.
func (a *Archive) unnamedDamage(v *store.View) []file {
	now := a.Settled()
	return slices.DeleteFunc(a.folder.unmended(), func(f file) bool {
		return f.kind == keyBucket || f.expired(now) || v.UsageSheet(f.name()).GetVersion() >= f.version
	})
}
