package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Restored says where a restored cluster goes on from. Versions between the two are lost.
type Restored struct {
	Version uint64 // the backup's
	Next    uint64 // the first of the new history, from which the keepers skip further by their own clocks
}

// Restore makes a keeper's empty data folder the start of a new history, from a backup.
// It is for one keeper only: the others start with empty folders, and copy that one.
func Restore(cfg config.Keeper, backup io.Reader) (Restored, error) {
	return Found(cfg, backup, Founding{})
}

// ScratchDir is where, in a data folder, the state of a new history is built. Until that is in place, the folder also marks the restore as unfinished.
const ScratchDir = "restoring"

// refuseUnfinishedRestore fails if a restore or a migration failed or was killed before its state was in place. The keeper
// would take its disk for empty, and with the others, whose disks were emptied for the restore, would found an empty cluster.
func refuseUnfinishedRestore(cfg config.Keeper) error {
	scratch := filepath.Join(cfg.Data, ScratchDir)
	if lacks(cfg, ScratchDir) || !lacks(cfg, StateDir) {
		return nil
	}
	return fmt.Errorf("a restore or a migration is under way, has failed or was cut short: let it finish, or run it again. If this keeper is to copy another instead, delete %s", scratch)
}

func lacks(cfg config.Keeper, name string) bool {
	_, err := os.Stat(filepath.Join(cfg.Data, name))
	return errors.Is(err, os.ErrNotExist)
}

// BeginRestore marks an empty data folder, so that no keeper starts on it until a restore has succeeded. Call it before reading the backup.
func BeginRestore(cfg config.Keeper) error {
	if err := os.MkdirAll(cfg.Data, 0o700); err != nil {
		return err
	}
	held, _ := os.ReadDir(cfg.Data)
	if slices.ContainsFunc(held, func(e os.DirEntry) bool { return e.Name() == LogDir || e.Name() == StateDir }) {
		return fmt.Errorf("%s holds a keeper's data: stop every keeper, and move all their data folders aside first", cfg.Data)
	}
	return emptyScratch(cfg)
}

// emptyScratch makes ScratchDir, or empties it. It never removes the folder, which is also a mark.
func emptyScratch(cfg config.Keeper) error {
	scratch := filepath.Join(cfg.Data, ScratchDir)
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return err
	}
	left, err := os.ReadDir(scratch)
	for _, e := range left {
		err = errors.Join(err, os.RemoveAll(filepath.Join(scratch, e.Name())))
	}
	return errors.Join(err, SyncDir(cfg.Data))
}

// MaxAbove leaves room for a century of versions that a JSON number holds exactly.
const MaxAbove = 1 << 52

// A Founding has what an operator or a migration may add to a restore.
type Founding struct {
	// Above is a version that the new history is to stay above, whatever the clocks say.
	Above uint64
	// AwaitsReplay keeps gates from deciding until the revocations that the backup lacks are back.
	AwaitsReplay bool
	// History is the new one, if it has been drawn already.
	History uint64
	// MakeRoom moves the old data away, once the new state is complete. Without it, the data folder must be empty.
	MakeRoom func() error
}

// Found is Restore with further steps. It builds the state of the new history beside the keeper's data, so that a failure leaves no half of one.
func Found(cfg config.Keeper, backup io.Reader, steps Founding) (Restored, error) {
	restored, err := found(cfg, backup, steps)
	if err != nil && lacks(cfg, StateDir) && !errors.Is(err, errWrongKeeper) {
		_ = emptyScratch(cfg) // which gives back the room, and keeps the mark
	} else {
		_ = os.RemoveAll(filepath.Join(cfg.Data, ScratchDir))
	}
	return restored, err
}

// errWrongKeeper says that a keeper is to copy the restored one, and so needs no mark.
var errWrongKeeper = errors.New("choose a keeper")

func found(cfg config.Keeper, backup io.Reader, steps Founding) (Restored, error) {
	if !slices.ContainsFunc(cfg.Keepers, func(p config.Peer) bool { return p.Name == cfg.Name && !p.Standby }) {
		return Restored{}, fmt.Errorf("%s is a standby: %w that votes", cfg.Name, errWrongKeeper)
	}
	if steps.Above > MaxAbove {
		return Restored{}, fmt.Errorf("no cluster can have reached version %d: give at most %d", steps.Above, uint64(MaxAbove))
	}
	if steps.MakeRoom == nil {
		if err := BeginRestore(cfg); err != nil {
			return Restored{}, err
		}
	}
	scratch := filepath.Join(cfg.Data, ScratchDir)
	if err := emptyScratch(cfg); err != nil {
		return Restored{}, err
	}
	s, err := store.Open(vfs.Default, scratch, slog.Default())
	if err != nil {
		return Restored{}, err
	}
	var retired []string // regions that the config may still list
	isRetired := func(p replog.Peer) bool { return slices.Contains(retired, pki.Region(p.Name)) }
	lost, err := s.Restore(backup, func(head *nodev1.Head) *nodev1.Position {
		retired = head.RetiredRegions
		if steps.AwaitsReplay {
			head.ServesFrom = store.AwaitingReplay
		}
		return replog.Refound(cmp.Or(steps.History, replog.NewHistory()), head.Position, steps.Above, slices.DeleteFunc(peers(cfg), isRetired))
	})
	if err == nil && isRetired(replog.Peer{Name: cfg.Name}) {
		err = fmt.Errorf("%s was retired before this backup was taken: %w of another region", pki.Region(cfg.Name), errWrongKeeper)
	}
	if err = errors.Join(err, s.Close()); err == nil && steps.MakeRoom != nil {
		err = steps.MakeRoom()
	}
	if err == nil {
		err = os.Rename(scratch, filepath.Join(cfg.Data, StateDir))
	}
	if err != nil {
		return Restored{}, err
	}
	return Restored{Version: lost.After, Next: lost.Before}, SyncDir(cfg.Data)
}

// SyncDir makes the renaming of what is in a folder durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
