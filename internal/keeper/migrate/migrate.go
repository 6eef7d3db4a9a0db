// Package migrate brings across the data of a format in which this release does not run. No running node imports it.
//
// The builds with those formats applied the same entries differently, so their state is not raised by the log. Instead the cluster
// stops once, and its rows are converted (convert.go). Those of quota become a book (quota.go).
//
// From format 8, each keeper converts its own disk, and the cluster goes on as after any stop (inplace.go). Before that, and from
// a backup, one keeper founds a new history, as a restore does, and the others copy it. Files of usage stay where they
// are, and the new history adopts them. Either way, each gate converts its own counts of subjects as it starts (gate.go).
package migrate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// OldDataDir is where, in a keeper's data folder, a migration leaves the old log and state.
const OldDataDir = "before-migration"

// ErrNothingToMigrate says that a keeper's disk is empty, or in a format in which this release runs.
var ErrNothingToMigrate = errors.New("the data folder holds nothing that is too old for this release")

// ErrNotStopped says that a keeper was killed, and that only the program which wrote its log can apply the end of that.
var ErrNotStopped = errors.New("this keeper's log has changes that its state lacks: start it with the old program, and stop it cleanly")

// ErrGatesRan says that what some gates had spent is not in a keeper's state.
var ErrGatesRan = errors.New("some gates were running or silent when this keeper stopped, so it does not know what they spent: start the keepers and the gates with the old program, " +
	"and stop the gates first. If that cannot be done, or this keeper stopped long before the others, add --forfeit")

// Migrated says how a migration went.
type Migrated struct {
	keeper.Restored
	// InPlace is set if the history goes on. Every other keeper must then run Disk too, and Mark is not set.
	InPlace bool
	// Mark is what the other keepers must give SetAside.
	Mark Mark
	// ClosedWindows counts the open windows of an hour or more that stay closed, since it is not known what they had spent.
	ClosedWindows int
}

// Disk converts the disk of a stopped keeper. Before format 8 that founds a new history, so it is for one keeper only, and the others run SetAside.
// From format 8 it fails with ErrGatesRan, unless it may forfeit the open windows that those gates could use.
func Disk(cfg config.Keeper, forfeit bool) (m Migrated, err error) {
	if err := takeBackUnfinished(cfg); err != nil {
		return Migrated{}, err
	}
	old, head, err := openOld(cfg)
	if err != nil {
		return Migrated{}, err
	}
	defer func() { err = errors.Join(err, old.Close()) }()
	if exists(cfg, OldDataDir) {
		return m, fmt.Errorf("an earlier migration left %s: delete it, or move it elsewhere", filepath.Join(cfg.Data, OldDataDir))
	}
	if head.Format >= firstInPlace {
		return migrateInPlace(cfg, old, head, forfeit)
	}
	if err := refuseUnappliedChanges(cfg, head); err != nil {
		return m, err
	}
	return migrate(cfg, old.Rows, head, func() error { return moveAside(cfg) })
}

// Backup is Disk for a backup that was taken after every gate had stopped. The data folder must be empty.
func Backup(cfg config.Keeper, backup io.Reader) (m Migrated, err error) {
	head, backup, err := beginReading(cfg, backup)
	if err != nil {
		return m, err
	} else if head.Format >= release.OldestFormat {
		return m, fmt.Errorf("the backup is in format %d, which needs no migration: restore it", head.Format)
	}
	err = withRows(cfg, backup, func(rows store.Rows) error {
		m, err = migrate(cfg, rows, head, nil)
		return err
	})
	return m, err
}

// Restore is keeper.Found for a backup of any format.
func Restore(cfg config.Keeper, backup io.Reader, steps keeper.Founding) (r keeper.Restored, err error) {
	head, backup, err := beginReading(cfg, backup)
	if err != nil {
		return r, err
	} else if head.Format >= release.OldestFormat {
		return keeper.Found(cfg, backup, steps)
	}
	err = withRows(cfg, backup, func(rows store.Rows) error {
		s, err := convert(rows, head, sameEpoch) // which the new history ends, and so closes its windows
		if err == nil {
			r, err = s.found(cfg, steps)
		}
		return err
	})
	return r, err
}

func migrate(cfg config.Keeper, rows store.Rows, head *nodev1.Head, makeRoom func() error) (m Migrated, err error) {
	history := replog.NewHistory()
	// A new history's first reading of the clocks begins its next era.
	s, err := convertToGoOn(rows, head, replog.Epoch(history, head.Position.GetTimekeeping().GetEra()+1))
	if err != nil {
		return m, err
	}
	m.Mark, m.ClosedWindows = s.mark(), s.closedWindows()
	m.Restored, err = s.found(cfg, keeper.Founding{History: history, MakeRoom: makeRoom})
	return m, err
}

// convertToGoOn is convert for a state whose open windows are to go on in a new history.
func convertToGoOn(rows store.Rows, head *nodev1.Head, epoch uint64) (*state, error) {
	if used := logtime.Used(head.Position); len(used) > 0 && used[len(used)-1].To == math.MaxInt64 {
		return nil, errors.New("this state was restored or migrated, and has not run since: start it once with the old program, or restore the backup with this one")
	} else if head.Format == 3 {
		return nil, errors.New("what was spent in format 3 cannot be known: take a backup with the old program, and use `tollgate restore`")
	}
	return convert(rows, head, epoch)
}

// found begins a new history with the converted state.
func (s *state) found(cfg config.Keeper, steps keeper.Founding) (keeper.Restored, error) {
	dump, w := io.Pipe()
	dumped := make(chan struct{})
	go func() { defer close(dumped); w.CloseWithError(store.WriteDump(w, s.converted)) }()
	defer func() { dump.Close(); <-dumped }()
	return keeper.Found(cfg, dump, steps)
}

// beginReading marks the data folder for a restore. It returns the head of a backup, and a reader of the whole.
func beginReading(cfg config.Keeper, backup io.Reader) (*nodev1.Head, io.Reader, error) {
	if err := keeper.BeginRestore(cfg); err != nil {
		return nil, nil, err
	}
	var start bytes.Buffer
	head, err := readHead(func(visit func(key, value []byte) error) error {
		return store.ReadDump(io.TeeReader(backup, &start), visit)
	})
	if err == nil && head == nil {
		err = errors.New("the copy of the state is empty")
	}
	return head, io.MultiReader(&start, backup), err
}

// withRows copies a backup to the data folder, since it may come from a pipe, and a conversion reads it twice.
func withRows(cfg config.Keeper, backup io.Reader, use func(store.Rows) error) error {
	if err := os.MkdirAll(cfg.Data, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(cfg.Data, "backup-")
	if err != nil {
		return err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil { // so that nothing is left if this process is killed
		return err
	}
	if _, err := io.Copy(f, backup); err != nil {
		return err
	}
	return use(func(visit func(key, value []byte) error) error {
		return store.ReadDump(io.NewSectionReader(f, 0, math.MaxInt64), visit)
	})
}

// exists reports whether the data folder has something.
func exists(cfg config.Keeper, names ...string) bool {
	_, err := os.Stat(filepath.Join(cfg.Data, filepath.Join(names...)))
	return err == nil
}

// takeBackUnfinished puts back the old data of a migration that was killed before its new state was in place.
func takeBackUnfinished(cfg config.Keeper) error {
	switch {
	case !exists(cfg, OldDataDir):
		return nil
	case !exists(cfg, keeper.ScratchDir) && !exists(cfg, keeper.StateDir):
		return fmt.Errorf("this keeper's data has been set aside, and not migrated: if another keeper was migrated, start this one; "+
			"if none was, put back what is in %s", filepath.Join(cfg.Data, OldDataDir))
	case !exists(cfg, keeper.ScratchDir):
		return nil
	}
	for _, name := range []string{keeper.StateDir, keeper.LogDir} { // the state first, for the reason that moveAside gives
		if !exists(cfg, OldDataDir, name) {
			continue
		}
		if name == keeper.LogDir { // the old state is back, so a log beside it can only be the one that was being made
			if err := os.RemoveAll(filepath.Join(cfg.Data, name)); err != nil {
				return err
			}
		}
		if err := os.Rename(filepath.Join(cfg.Data, OldDataDir, name), filepath.Join(cfg.Data, name)); err != nil {
			return fmt.Errorf("an earlier migration was cut short, and its old data cannot be put back: %w", err)
		}
	}
	return errors.Join(os.Remove(filepath.Join(cfg.Data, OldDataDir)), keeper.SyncDir(cfg.Data))
}

// SetAside empties the disk of a stopped keeper, so that it will copy the keeper that was migrated.
// It fails if this disk has a change that the other lacked, which would be lost, or spending, which could be repeated.
func SetAside(cfg config.Keeper, migrated Mark) error {
	own, err := markOf(cfg)
	if err != nil {
		return err
	}
	if err := own.refuseToFollow(migrated); err != nil {
		return err
	}
	return moveAside(cfg)
}

func markOf(cfg config.Keeper) (m Mark, err error) {
	old, head, err := openOld(cfg)
	if err != nil {
		return m, err
	}
	defer func() { err = errors.Join(err, old.Close()) }()
	if head.Format >= firstInPlace {
		return m, fmt.Errorf("this keeper is in format %d, in which each keeper migrates its own disk: leave out --follow", head.Format)
	}
	if err := refuseUnappliedChanges(cfg, head); err != nil {
		return m, err
	}
	s, err := convertToGoOn(old.Rows, head, sameEpoch)
	if err != nil {
		return m, err
	}
	return s.mark(), nil
}

// openOld opens a state that is to be migrated.
func openOld(cfg config.Keeper) (*store.Stopped, *nodev1.Head, error) {
	dir := filepath.Join(cfg.Data, keeper.StateDir)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, nil, ErrNothingToMigrate
	}
	old, err := store.OpenStopped(vfs.Default, dir)
	if err != nil {
		return nil, nil, err
	}
	head, err := readHead(old.Rows)
	if err == nil && (head == nil || head.Format >= release.OldestFormat) {
		err = ErrNothingToMigrate
	}
	if err != nil {
		return nil, nil, errors.Join(err, old.Close())
	}
	return old, head, nil
}

// refuseUnappliedChanges fails if the log holds a change that the state lacks, as after a crash.
//
// Commands about quota may be left out. Their kind is gone, so they read as commands of none. They matter only
// if a gate was running, and then either the state shows that gate, or the operator has not followed the steps.
func refuseUnappliedChanges(cfg config.Keeper, head *nodev1.Head) error {
	log, err := replog.ReadStopped(filepath.Join(cfg.Data, keeper.LogDir))
	for _, payload := range log.PayloadsAfter(head.Position.Index) {
		if c := new(nodev1.Command); proto.Unmarshal(payload, c) != nil || c.Kind != nil {
			return ErrNotStopped
		}
	}
	return err
}

// moveAside moves the log first, since a keeper refuses to start for as long as the old state is there.
func moveAside(cfg config.Keeper) error {
	aside := filepath.Join(cfg.Data, OldDataDir)
	if err := os.Mkdir(aside, 0o700); err != nil {
		return fmt.Errorf("%w; if an earlier migration left it, put back what it holds or delete it", err)
	}
	for _, name := range []string{keeper.LogDir, keeper.StateDir} {
		if err := os.Rename(filepath.Join(cfg.Data, name), filepath.Join(aside, name)); err != nil {
			return err
		}
	}
	return keeper.SyncDir(cfg.Data)
}
