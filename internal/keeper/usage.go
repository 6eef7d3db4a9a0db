package keeper

import (
	"context"
	"path/filepath"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/archive"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// openArchive opens the history of usage. It asks nothing of the log until it runs.
func (k *keeper) openArchive() (*archive.Archive, error) {
	return archive.Open(archive.Config{
		Dir: filepath.Join(k.cfg.Data, usageDir), Credentials: k.creds, Clock: k.clock, Logger: k.logger, Members: k.members,
		IsTenant:   k.store.HasTenant,
		Settled:    func() time.Time { return time.UnixMilli(logtime.Settled(k.store.Position())) },
		CatchingUp: func() bool { return k.log.Status().CatchingUp },
		Current:    func() bool { return k.log.Status().Standing == nodev1.Standing_STANDING_CURRENT },

		Store:   k.store,
		Propose: func(ctx context.Context, payload []byte) (replog.Outcome, error) { return k.log.Propose(ctx, payload) },
		Proven:  func() time.Duration { at, _ := k.log.Proven(); return at },
	})
}
