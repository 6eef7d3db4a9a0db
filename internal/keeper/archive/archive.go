// Package archive is a keeper's history of usage: a folder of files, of which every keeper has a copy.
//
// A keeper adds what its gates have counted to sheets: one for the hour, and one for the day. A sheet has
// a random id and only one writer, the process that began it, which saves it as a file with a rising version
// (sheet.go). A period's usage is the sum of its sheets (query.go). Keepers copy from each other any file of which
// they lack the latest version (copy.go). Copying replaces and never adds, so it can count nothing twice, whether a
// disk is old, empty or restored. Keys' last uses are files too, which merge by taking the later day (keys.go, buckets.go).
//
// Gates send numbered parts, and keep each until the log has it (parts.go). A new version of a sheet begins as a
// draft, which a majority of regions syncs (drafts.go). One command then names the drafts and the parts that are in
// them (enter.go), and the store takes no part twice. Only then does a draft get its plain name. So a file with a
// plain name always counts, wherever it came from, and the log adopts any that it does not know. The store's names
// say what a bill must have, and its rows for gates say how far each has reported (doubt.go, gone.go, roster.go, samples.go, writeoff.go).
// A part that a lost past may have entered is kept apart from the sums, so that it counts once if that past's files return (items.go).
// So is what a gate had said of a part that it never came to send (interim.go).
//
// Counts that a release from before parts left on a disk become plain files too (journal.go, oldreports.go).
//
// No count is in the log or in a snapshot, and no decision, lease or vote waits for anything here.
package archive

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// The pause between two saves grows with the number of rows saved, so a small cluster is prompt and a large
	// one spends little. With a gate's own pause, the longest stays under the minute that a crash may lose.
	shortestSavePause, savePausePerRow, longestSavePause = 4 * time.Second, 2 * time.Millisecond, 30 * time.Second

	// A keeper that is stopping waits gateLinger for gates that have said that they are stopping too, and exchangeLinger
	// for reports that are on their way, and again for the log to take them.
	gateLinger, exchangeLinger = 10 * time.Second, 2 * time.Second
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

	Store   *store.Store
	Propose func(context.Context, []byte) (replog.Outcome, error)
	Proven  func() time.Duration // as replog.Log has it
}

// An Archive is safe for concurrent use.
type Archive struct {
	Config
	folder   *folder
	intake   *intake
	keys     *lastUses
	copier   *copier
	journal  *journal
	inbox    *inbox
	writer   *writer
	history  history
	touch    touch
	rosters  rosters
	recent   recent
	unshared unshared
	warnings rate.Sometimes
}

// Open opens the archive in a folder, or makes an empty one.
func Open(cfg Config) (*Archive, error) {
	f, err := openFolder(cfg.Dir, cfg.Logger)
	if err != nil {
		return nil, err
	}
	a := &Archive{Config: cfg, folder: f, intake: newIntake(cfg.IsTenant), keys: openLastUses(f), warnings: rate.Sometimes{Interval: time.Minute}}
	a.copier, a.inbox, a.writer = newCopier(a), openInbox(a), newWriter(a)
	a.rosters.left.read = a.readRosters
	a.journal = openJournal(f)
	a.takeLeftovers()
	return a, nil
}

// Register takes gates' reports, and serves files to other keepers.
func (a *Archive) Register(s *link.Server) {
	s.Handle(link.Usage, pki.Gate, a.serveGate)
	s.Handle(link.Interims, pki.Gate, a.serveInterims)
	s.Handle(link.Lifeline, pki.Gate, a.serveLifeline)
	s.Handle(lane, pki.Keeper, a.copier.serve)
	s.Handle(draftLane, pki.Keeper, a.serveDrafts)
}

// Run saves and copies files until ctx ends. Call Finish before that.
func (a *Archive) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { a.copier.run(ctx) })
	running.Go(func() { a.checkFiles(ctx) })
	running.Go(func() { a.writer.run(ctx) })
	running.Go(func() { a.writer.keepNoting(ctx) })
	running.Go(func() { a.resolveDrafts(ctx) })
	running.Go(func() { a.shareUses(ctx) })
	running.Go(func() {
		for clock.AwaitBeat(ctx, lookEvery) {
			a.inTouchSince()
		}
	})
	running.Go(func() {
		for pause := keysPause(0); clock.Sleep(ctx, pause); {
			size, err := a.keys.saveNext(a.shortBuckets()...)
			a.warn(err)
			pause = keysPause(size)
		}
	})
	for clock.Sleep(ctx, shortestSavePause) {
		a.takeLeftovers()
		a.rereadSuspects()
		a.journal.trim(a.Settled())
		a.folder.removeExpired(a.Settled())
	}
	return nil
}

// Finish stops taking reports, gives the log a moment to take those that it holds, and saves the rest.
func (a *Archive) Finish(ctx context.Context) {
	await(ctx, gateLinger, a.intake.idle)
	a.intake.stopTickets()
	await(ctx, exchangeLinger, a.intake.idle)
	a.intake.close()
	var handing sync.WaitGroup
	uses, err := a.keys.savePending()
	if a.warn(err); len(uses) > 0 {
		handing.Go(func() { a.handOverUses(ctx, uses) })
	}
	a.inbox.close()
	a.writer.hurry()
	await(ctx, exchangeLinger, func() bool { return a.inbox.isEmpty() || !a.entersParts() })
	a.warn(a.inbox.save())
	a.view(a.promoteNamed)
	if a.entersParts() { // or a restore would take the gates that have stopped since the last turn for crashed
		a.warn(a.writer.saveRoster())
	}
	handing.Wait()
}

// format returns the cluster's format, or zero if this keeper does not know it yet.
func (a *Archive) format() uint32 {
	if a.Store.Position() == nil {
		return 0
	}
	return a.Store.Format()
}

// view calls use with the store's state, if this keeper has one yet, and reports whether that was read.
// A failure of the store stops the keeper, which says why.
func (a *Archive) view(use func(*store.View)) bool {
	return a.format() != 0 && a.Store.View(func(v *store.View) error { use(v); return nil }) == nil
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
