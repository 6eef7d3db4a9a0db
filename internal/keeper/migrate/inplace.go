package migrate

import (
	"errors"
	"os"
	"path/filepath"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
)

// firstInPlace is the first format in which each keeper converts its own disk. The history and quota's epoch go on, so nothing is forfeited.
//
// A keeper converts its state as of the last entry that it applied, and drops every entry of its log, so no entry of an old
// format is ever applied again. The conversion depends on the rows alone, so keepers that stopped at one entry still agree.
// Those that stopped earlier find no entries to fetch, and copy the state of the one that got furthest. They cannot go
// on without it, since after a stop every voter must be heard.
const firstInPlace = 8

func migrateInPlace(cfg config.Keeper, old *store.Stopped, head *nodev1.Head, forfeit bool) (m Migrated, err error) {
	log, err := replog.ReadStopped(filepath.Join(cfg.Data, keeper.LogDir))
	if err != nil {
		return m, err
	}
	// An entry that anybody was told of has been applied by some keeper, and is committed on most disks.
	// So it is in a converted state, unless one of those keepers refuses here.
	if !old.WasClosed() && log.Committed() > head.Position.Index {
		return m, ErrNotStopped
	}
	s, err := convert(old.Tables(readTables), head, sameEpoch)
	if err != nil {
		return m, err
	} else if s.ledger.gatesRan() && len(s.accounts) > 0 && !forfeit {
		return m, ErrGatesRan
	}
	m = Migrated{Restored: keeper.Restored{Version: head.Version}, InPlace: true, ClosedWindows: s.closedWindows()}
	return m, s.replace(cfg, old, log)
}

// replace puts the converted state and an emptied log in the place of the old ones.
func (s *state) replace(cfg config.Keeper, old *store.Stopped, log replog.Stopped) error {
	scratch := filepath.Join(cfg.Data, keeper.ScratchDir)
	if err := errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700)); err != nil {
		return err
	}
	if err := old.CopyTo(scratch, s.dropped, s.added); err != nil {
		return errors.Join(err, os.RemoveAll(scratch))
	}
	// From here on, takeBackUnfinished can undo any number of the steps but the last.
	if err := moveAside(cfg); err != nil {
		return err
	}
	if err := log.WriteEmptied(filepath.Join(cfg.Data, keeper.LogDir), s.head.Position); err != nil {
		return err
	}
	if err := keeper.SyncDir(cfg.Data); err != nil {
		return err
	}
	return errors.Join(os.Rename(scratch, filepath.Join(cfg.Data, keeper.StateDir)), keeper.SyncDir(cfg.Data))
}
