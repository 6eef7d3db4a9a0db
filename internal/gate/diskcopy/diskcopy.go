// Package diskcopy keeps a copy of a gate's policy on its disk, so that a gate which restarts needs no snapshot.
//
// A copy is a checkpoint and a journal. The journal holds the feed's messages, appended once a
// second (journal.go). When it has grown too long to replay quickly, a new checkpoint replaces it
// (checkpoint.go). A checkpoint has two parts:
//
//   - The outline: tenants, rules, limits and the book of quota. A gate holds these only in compiled form, so it
//     asks its keeper for them. They are few bytes, and are stored as they came, so the next release can read them.
//   - The rows of the keys and sessions, which are nearly all of the bytes. They come from the gate's own memory,
//     slowly and while updates go on. Replaying the journal over them makes them whole again (load.go).
//
// Nothing waits for the disk, and any failure only leaves the gate without a copy for a while. A copy
// gives no right to decide, and holds none of the gate's units of quota.
package diskcopy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// format names the layout of the files and of the rows in them. A copy in any other is thrown away.
	format = 1<<16 | policy.RowFormat

	checkpointFile = "checkpoint"
	unfinishedFile = "checkpoint.new"
	journalPrefix  = "journal-" // and the index that the file follows

	// After a failure the copy is begun again. The pause doubles from the first to the longest.
	firstRetry, longestRetry = time.Second, time.Minute
	// diskTimeout is how long a gate that is starting or stopping waits for a disk that makes no progress.
	diskTimeout = 2 * time.Second
)

// Contents are a whole policy and book of quota, at one place in the feed.
type Contents struct {
	Start  *nodev1.SnapshotStart // the history, the version, the chapters, and the versions that restores have lost
	Index  uint64                // of the last entry
	Time   int64                 // of that entry, if the contents came from disk
	Policy *policy.Policy
	Book   *book.Book

	onDisk *sizes // nil unless the contents came from disk
}

// FetchOutline returns the messages of a snapshot without keys and sessions, at the given index or later.
// They are marshalled, since decoded they would take more memory than the policy does.
type FetchOutline func(ctx context.Context, history, after uint64) ([][]byte, error)

// A Copy is the folder of one gate. A nil Copy keeps nothing.
type Copy struct {
	dir   string
	fetch FetchOutline
	log   *slog.Logger

	folder  atomic.Pointer[os.File] // locked against other gates; nil until that succeeds
	journal atomic.Pointer[journal] // of the policy that the gate holds
	tracked chan struct{}           // journal has been replaced

	disowned atomic.Bool // see Disown
}

// New returns the copy in a folder, or nil if no folder is named. It does not touch the disk.
func New(dir string, fetch FetchOutline, log *slog.Logger) *Copy {
	if dir == "" {
		return nil
	}
	return &Copy{dir: dir, fetch: fetch, log: log.With("folder", dir), tracked: make(chan struct{}, 1)}
}

// Track says that the gate now holds these contents. Unless Load returned them, the copy begins again.
func (c *Copy) Track(contents *Contents) {
	if c != nil {
		c.journal.Store(newJournal(contents))
		signal(c.tracked)
	}
}

// Append notes a message that the gate has applied to those contents. It never waits for the disk.
func (c *Copy) Append(m *nodev1.Feed) {
	if c != nil {
		c.journal.Load().append(m)
	}
}

// Disown has Run delete the copy as it ends. One that survives does no harm, since no keeper accepts a copy of another past.
func (c *Copy) Disown() {
	if c != nil {
		c.disowned.Store(true)
	}
}

// Current reports whether the disk has a whole copy, which is being kept up to date.
func (c *Copy) Current() bool {
	j := c.journal.Load()
	return j != nil && j.current.Load()
}

// Run keeps the copy current until ctx ends, and then writes what is left.
func (c *Copy) Run(ctx context.Context) {
	if c == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.run(ctx)
		if c.disowned.Load() {
			if err := c.removeAllBut(); err != nil {
				c.log.Warn("cannot delete the copy of the policy", "error", err)
			}
		}
		c.folder.Swap(nil).Close()
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(diskTimeout):
	}
}

func (c *Copy) run(ctx context.Context) {
	select {
	case <-c.tracked:
	case <-ctx.Done():
	}
	for retry := firstRetry; c.journal.Load() != nil; {
		j := c.journal.Load()
		err := c.keep(ctx, j)
		if j.current.Swap(false) {
			retry = firstRetry
		}
		switch {
		case ctx.Err() != nil:
			return
		case j == c.journal.Load():
			c.log.Warn("cannot keep a copy of the policy, so a restart would need a snapshot; trying again later", "error", errors.Join(err, c.removeAllBut()))
			select {
			case <-time.After(retry):
				retry = min(2*retry, longestRetry)
			case <-c.tracked:
			case <-ctx.Done():
				return
			}
		}
	}
}

// keep writes one policy's journal and checkpoints, until ctx ends, the policy is replaced or a write fails.
func (c *Copy) keep(ctx context.Context, j *journal) error {
	defer j.close()
	if err := c.claim(); err != nil {
		return err
	}
	if !j.current.Load() {
		if err := c.removeAllBut(); err != nil {
			return err
		}
	}
	if _, err := j.rotate(c.dir); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		stop(c.makeCheckpoints(ctx, j))
	}()
	for ctx.Err() == nil {
		select {
		case <-j.grown:
			clock.AwaitBeat(ctx, writeEvery)
			if err := j.sync(); err != nil {
				stop(err)
			}
		case <-c.tracked:
			if j != c.journal.Load() {
				stop(nil)
			}
		case <-ctx.Done():
		}
	}
	<-stopped
	return errors.Join(context.Cause(ctx), j.sync())
}

// claim makes the folder, and keeps other gates out of it.
func (c *Copy) claim() error {
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	c.folder.Swap(nil).Close() // somebody may have deleted the folder that was locked
	folder, err := os.Open(c.dir)
	if err != nil {
		return err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		folder.Close()
		return fmt.Errorf("another gate is using the folder, so give each its own: %w", err)
	}
	c.folder.Store(folder)
	return nil
}

// removeAllBut deletes the copy's files, except those that are named. Other files in the folder stay.
func (c *Copy) removeAllBut(kept ...string) error {
	folder := c.folder.Load()
	if folder == nil {
		return nil
	}
	entries, err := os.ReadDir(c.dir)
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool {
		name := e.Name()
		return name != checkpointFile && name != unfinishedFile && !strings.HasPrefix(name, journalPrefix) || slices.Contains(kept, name)
	})
	if len(entries) == 0 {
		return err
	}
	for _, e := range entries {
		err = errors.Join(err, os.Remove(c.path(e.Name())))
	}
	return errors.Join(err, folder.Sync())
}

func (c *Copy) path(name string) string { return filepath.Join(c.dir, name) }

func journalFile(after uint64) string { return fmt.Sprint(journalPrefix, after) }

// indexOf returns the index of the entry that a message brings, or of a snapshot's last.
func indexOf(m *nodev1.Feed) uint64 {
	return max(m.Index, m.GetUpdate().GetVersion(), m.GetSnapshotStart().GetVersion())
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
