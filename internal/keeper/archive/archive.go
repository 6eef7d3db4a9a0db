// Package archive is a keeper's history of usage: a folder of files, of which every keeper has a copy.
//
// A keeper adds the reports of its gates (reports.go) to sheets: one for the hour, and one for the day. A sheet has
// a random id and only one writer, the process that began it, which saves it as a file with a rising version
// (sheet.go). A period's usage is the sum of its sheets (query.go). Keepers copy from each other any file of which
// they lack the latest version (copy.go). Copying replaces and never adds, so it can count nothing twice, whether a
// disk is old, empty or restored. Keys' last uses are files too, which merge by taking the later day (keys.go).
//
// Nothing here touches the log or the store. So usage is in no snapshot, and nothing waits for it.
package archive

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// The pause between two saves grows with the number of rows saved, so a small cluster is prompt and a large
	// one spends little. With a gate's own pause, the longest stays under the minute that a crash may lose.
	shortestSavePause, savePausePerRow, longestSavePause = 4 * time.Second, 2 * time.Millisecond, 30 * time.Second

	// A keeper that is stopping waits gateLinger for gates that have said that they are stopping too, exchangeLinger
	// for reports that are on their way, and copyLinger for another keeper to copy its last files.
	gateLinger, exchangeLinger, copyLinger = 10 * time.Second, 2 * time.Second, 3 * time.Second
)

// Config ties an Archive to its keeper.
type Config struct {
	Dir         string
	Credentials *pki.Credentials
	Clock       *clock.Clock
	Logger      *slog.Logger

	Members  func() []*nodev1.Member // every keeper, at the address to dial
	IsTenant func(name []byte) bool
	// Settled returns the time by which to delete things, which one wrong clock cannot move.
	Settled func() time.Time
	// CatchingUp reports whether the keeper is on its way back to voting, and so needs the network and the disk for that.
	CatchingUp func() bool
	// Current reports whether the keeper has caught up with the log, and so knows who the members are.
	Current func() bool
}

// An Archive is safe for concurrent use.
type Archive struct {
	Config
	folder   *folder
	intake   *intake
	keys     *lastUses
	copier   *copier
	journal  *journal
	history  history
	recent   recent
	saving   sync.Mutex // held while sheets are saved
	warnings rate.Sometimes
}

// Open opens the archive in a folder, or makes an empty one.
func Open(cfg Config) (*Archive, error) {
	f, err := openFolder(cfg.Dir, cfg.Logger)
	if err != nil {
		return nil, err
	}
	a := &Archive{Config: cfg, folder: f, intake: newIntake(cfg.IsTenant), keys: openLastUses(f), warnings: rate.Sometimes{Interval: time.Minute}}
	a.copier = newCopier(a)
	if a.journal, err = openJournal(f); err != nil {
		return nil, err
	}
	a.intake.record = func(sheets []file, rows []byte) error {
		err := a.journal.record(sheets, rows)
		a.warn(err)
		return err
	}
	failed := a.journal.replay()
	a.folder.changeCondition(func(c *condition) { c.unsaved = failed != nil })
	return a, nil
}

// Register takes gates' reports, and serves files to other keepers.
func (a *Archive) Register(s *link.Server) {
	s.Handle(link.Usage, pki.Gate, a.serveGate)
	s.Handle(lane, pki.Keeper, a.copier.serve)
}

// Run saves and copies files until ctx ends. Call Finish before that.
func (a *Archive) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { a.copier.run(ctx) })
	running.Go(func() { a.checkFiles(ctx) })
	running.Go(func() {
		for pause := keysPause(0); clock.Sleep(ctx, pause); {
			size, err := a.keys.saveNext()
			a.warn(err)
			pause = keysPause(size)
		}
	})
	for pause := shortestSavePause; clock.Sleep(ctx, pause); {
		pause = min(shortestSavePause+time.Duration(a.save())*savePausePerRow, longestSavePause)
		a.folder.removeExpired(a.Settled())
	}
	return nil
}

// Finish stops taking reports, saves all that it has taken, and gives another keeper a moment to copy that.
func (a *Archive) Finish(ctx context.Context) {
	await(ctx, gateLinger, a.intake.idle)
	a.intake.stopTickets()
	await(ctx, exchangeLinger, a.intake.idle)
	a.intake.close()
	a.save()
	a.warn(a.keys.savePending())
	await(ctx, copyLinger, a.copier.copiedOrAlone)
}

// save writes the sheets that have changed, and returns how many rows they have.
func (a *Archive) save() (rows int) {
	a.saving.Lock()
	defer a.saving.Unlock()
	failed := a.journal.replay()
	changed, tenants := a.intake.changed(time.Unix(0, a.Clock.Now().Wall))
	for _, s := range changed {
		data, n := encodeSheet(tenants, s.counts)
		if err := a.folder.put(newFile(s.key, s.version, data), data, true); err != nil {
			failed = err
			continue
		}
		a.intake.saved(s.key, s.version)
		rows += n
	}
	a.warn(failed)
	a.folder.changeCondition(func(c *condition) { c.unsaved = failed != nil })
	a.journal.trim(a.Settled())
	return rows
}

func (a *Archive) warn(err error) {
	if err != nil {
		a.warnings.Do(func() { a.Logger.Error("cannot save usage; will try again", "error", err) })
	}
}

func await(ctx context.Context, timeout time.Duration, done func() bool) {
	for deadline := time.Now().Add(timeout); !done() && time.Now().Before(deadline) && clock.Sleep(ctx, 10*time.Millisecond); {
	}
}
