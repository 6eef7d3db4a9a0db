package keeper

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
)

// OldDataDir is where, in a keeper's data folder, a migration leaves the old log and state.
const OldDataDir = "before-migration"

// ErrNothingToMigrate says that a keeper's disk is empty, or in a released format.
var ErrNothingToMigrate = errors.New("the data folder holds nothing from before the first release")

// Migrate converts the disk of a stopped keeper from before the first release. It founds a new history, as Restore
// does, so it is for one keeper only. The others run SetAside.
func Migrate(cfg config.Keeper) (r Restored, err error) {
	if err := takeBackUnfinished(cfg); err != nil {
		return r, err
	}
	old, err := openOld(cfg)
	if err != nil {
		return r, err
	}
	dump, w := io.Pipe()
	dumped := make(chan struct{})
	go func() { defer close(dumped); w.CloseWithError(old.Dump(w)) }()
	r, err = found(cfg, dump, (*store.Store).Migrate, func() error { return moveAside(cfg) })
	dump.Close()
	<-dumped
	return r, errors.Join(err, old.Close())
}

// takeBackUnfinished puts back the old data of a migration that was killed before its new state was in place.
func takeBackUnfinished(cfg config.Keeper) error {
	exists := func(names ...string) bool {
		_, err := os.Stat(filepath.Join(cfg.Data, filepath.Join(names...)))
		return err == nil
	}
	switch {
	case !exists(OldDataDir):
		return nil
	case !exists(scratchDir) && !exists(stateDir):
		return fmt.Errorf("this keeper's data has been set aside, and not migrated: if another keeper was migrated, start this one; "+
			"if none was, put back what is in %s", filepath.Join(cfg.Data, OldDataDir))
	case !exists(scratchDir):
		return nil
	}
	for _, name := range []string{stateDir, logDir} { // the state first, for the reason that moveAside gives
		if !exists(OldDataDir, name) {
			continue
		}
		if err := os.Rename(filepath.Join(cfg.Data, OldDataDir, name), filepath.Join(cfg.Data, name)); err != nil {
			return fmt.Errorf("an earlier migration was cut short, and its old data cannot be put back: %w", err)
		}
	}
	return errors.Join(os.Remove(filepath.Join(cfg.Data, OldDataDir)), syncDir(cfg.Data))
}

// MigrateBackup is Migrate for a backup that was taken after every gate had stopped. The data folder must be empty.
func MigrateBackup(cfg config.Keeper, backup io.Reader) (Restored, error) {
	return found(cfg, backup, (*store.Store).Migrate, nil)
}

// SetAside empties the disk of a stopped keeper from before the first release, so that it will copy the keeper that
// was migrated. It fails if this disk has a version after that keeper's, which would be lost.
func SetAside(cfg config.Keeper, migrated uint64) error {
	old, err := openOld(cfg)
	if err != nil {
		return err
	}
	version := old.Head.Version
	if err := old.Close(); err != nil {
		return err
	}
	if version > migrated {
		return fmt.Errorf("this keeper has version %d, and the one that was migrated only %d: "+
			"put back what is in %s on each keeper that has that folder, and migrate this one instead", version, migrated, OldDataDir)
	}
	return moveAside(cfg)
}

// openOld opens a state that is to be migrated. It fails if the log holds a change that the state lacks, as after a crash.
func openOld(cfg config.Keeper) (*store.Stopped, error) {
	dir := filepath.Join(cfg.Data, stateDir)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNothingToMigrate
	}
	old, err := store.OpenStopped(vfs.Default, dir)
	if err != nil {
		return nil, err
	}
	if old.Head.GetFormat() >= store.FirstReleased {
		return nil, errors.Join(ErrNothingToMigrate, old.Close())
	}
	payloads, err := replog.PayloadsAfter(filepath.Join(cfg.Data, logDir), old.Head.GetPosition().GetIndex())
	for _, payload := range payloads {
		// A move of format 4 reads as a command of no kind. It matters only if it draws units for a gate, and the gates had stopped.
		if c := new(nodev1.Command); proto.Unmarshal(payload, c) != nil || c.Kind != nil && c.GetQuota() == nil {
			err = errors.New("this keeper's log has changes that its state lacks: start the cluster with the old program, and stop it cleanly")
		}
	}
	if err == nil && old.Head == nil {
		err = ErrNothingToMigrate
	}
	if err != nil {
		return nil, errors.Join(err, old.Close())
	}
	return old, nil
}

// moveAside moves the log first, since a keeper refuses to start for as long as the old state is there.
func moveAside(cfg config.Keeper) error {
	aside := filepath.Join(cfg.Data, OldDataDir)
	if err := os.Mkdir(aside, 0o700); err != nil {
		return fmt.Errorf("%w; if an earlier migration left it, put back what it holds or delete it", err)
	}
	for _, name := range []string{logDir, stateDir} {
		if err := os.Rename(filepath.Join(cfg.Data, name), filepath.Join(aside, name)); err != nil {
			return err
		}
	}
	return syncDir(cfg.Data)
}
