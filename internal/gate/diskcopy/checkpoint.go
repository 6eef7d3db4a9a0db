package diskcopy

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// A journal may weigh a twelfth of its checkpoint, or leastJournal if that is more. Replaying
	// a message takes about as long as replaying messageWeight bytes of sessions, beside the message's own bytes.
	//
	// leastJournal is what a gate with 40M keys is allowed, and replays in about a second. A gate with few keys gets
	// as much, because its checkpoints are small but not cheap: an outline of 120,000 tenants takes two CPU-seconds.
	// An outline costs as much for idle tenants as for busy ones, so with more tenants it is fetched less often.
	journalPerTenant = leastJournal / 120_000
	journalShare     = 12
	leastJournal     = 96 << 20
	messageWeight    = 512
	// leastGap is the least time between two checkpoints, which matters during an import.
	leastGap = 30 * time.Second

	// outlineTimeout allows for a keeper that has a hundred gates asking at once.
	outlineTimeout = 3 * time.Minute

	// The rows are written a piece at a time, with a pause after each so that calls get the core.
	// That comes to about 100 MB a second. They are synced in small steps, so other writers to the disk meet no flood.
	piecePause = time.Millisecond
	syncBytes  = 16 << 20

	// spareRoom is what a checkpoint leaves free on the disk, beside a second checkpoint's worth.
	spareRoom = 256 << 20
)

// sizes say when a checkpoint is due.
type sizes struct {
	checkpoint, journal int
	tenants             int    // at the checkpoint
	due                 int    // the journal's weight at which the next checkpoint begins; zero until there is a first
	index               uint64 // that the files reached, when they were loaded
}

func (s *sizes) add(bytes, messages int) { s.journal += bytes + messages*messageWeight }
func (s *sizes) long() bool              { return s.due > 0 && s.journal > s.due }

// schedule picks a weight at random, from the second half of what the journal may weigh. All gates have the same
// feed, so with a fixed weight they would all write their checkpoints, and ask their keeper for outlines, at once.
func (s *sizes) schedule() {
	latest := max(s.checkpoint/journalShare, leastJournal, s.tenants*journalPerTenant)
	earliest := min(max(s.journal, latest/2), latest)
	s.due = earliest + rand.N(latest-earliest+1)
}

// errOutline marks a failure that is the keeper's or the network's. The copy on disk is none the worse for it.
var errOutline = errors.New("cannot get the outline of the policy from a keeper")

// makeCheckpoints makes one if there is none, and another whenever the journal is long. It returns only on failure.
func (c *Copy) makeCheckpoints(ctx context.Context, j *journal) error {
	for retry := firstRetry; ; {
		if j.current.Load() {
			select {
			case <-j.long:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		pause := leastGap
		switch err := c.checkpoint(ctx, j); {
		case errors.Is(err, errOutline) && ctx.Err() == nil:
			c.log.Debug("putting off a checkpoint", "error", err)
			pause, retry = retry, min(2*retry, longestRetry)
		case err != nil:
			return err
		default:
			retry = firstRetry
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// checkpoint replaces the checkpoint. The old one and its journal stay whole until the new one is durable.
func (c *Copy) checkpoint(ctx context.Context, j *journal) error {
	began := time.Now()
	if err := c.checkRoom(j); err != nil {
		return err
	}
	after, err := j.rotate(c.dir)
	if err != nil {
		return err
	}
	replaced := j.weight()
	outline, err := c.outline(ctx, j, after)
	if err != nil {
		return fmt.Errorf("%w: %w", errOutline, err)
	}
	w, err := createRecords(c.path(unfinishedFile), 0, 4<<10)
	if err != nil {
		return err
	}
	defer w.file.Close()
	if err := writeCheckpoint(ctx, w, j, after, outline); err != nil {
		return errors.Join(err, os.Remove(c.path(unfinishedFile)))
	}
	if err := os.Rename(c.path(unfinishedFile), c.path(checkpointFile)); err != nil {
		return err
	}
	if err := errors.Join(atomicfile.SyncFolder(c.dir), c.removeAllBut(checkpointFile, journalFile(after))); err != nil {
		return err
	}
	j.checkpointed(w.written, j.policy.Stats().Tenants, replaced)
	c.log.Info("saved a copy of the policy", "bytes", w.written, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// checkRoom fails if a checkpoint would come near to filling the disk, which others may need more.
func (c *Copy) checkRoom(j *journal) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(c.dir, &disk); err != nil {
		return err
	}
	free, need := uint64(disk.Bavail)*uint64(disk.Bsize), uint64(j.policy.Stats().TableBytes+spareRoom)
	if free < need {
		return fmt.Errorf("the disk has %d MiB free, and a checkpoint needs %d", free>>20, need>>20)
	}
	return nil
}

// outline fetches an outline, and waits until the gate has caught up with it. A load replays the journal only
// from the outline's index, so no row may be saved as it was before that.
func (c *Copy) outline(ctx context.Context, j *journal, after uint64) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, outlineTimeout)
	defer cancel()
	outline, err := c.fetch(ctx, j.history, after)
	if err != nil {
		return nil, err
	}
	first := new(nodev1.Feed)
	if err := proto.Unmarshal(outline[0], first); err != nil {
		return nil, err
	}
	index := indexOf(first)
	if first.GetSnapshotStart().GetHistory() != j.history || index < after {
		return nil, errors.New("the keeper is behind this gate, or in another history")
	}
	for j.reached() < index {
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	if !j.agreesWith(first.GetSnapshotStart(), index) {
		return nil, errors.New("the keeper's past is not this gate's")
	}
	return outline, nil
}

func writeCheckpoint(ctx context.Context, w *recordWriter, j *journal, after uint64, outline [][]byte) error {
	header, err := proto.Marshal(&nodev1.CopyHeader{Format: format, History: j.history, Journal: after})
	if err != nil {
		return err
	}
	w.write(headerRecord, header)
	for i, message := range outline {
		w.write(outlineRecord, message)
		outline[i] = nil // the rows take long to write
	}
	synced, paused, through := 0, 0, uint64(0)
	err = j.policy.SaveRows(func(piece []byte, version uint64) error {
		through = version
		if w.write(rowsRecord, piece); w.written-paused > 64<<10 { // a small table has many small pieces
			paused = w.written
			time.Sleep(piecePause)
		}
		if w.written-synced < syncBytes {
			return ctx.Err()
		}
		synced = w.written
		return w.sync()
	})
	if err != nil {
		return err
	}
	for j.reached() < through { // an update reaches the journal a moment after the policy
		if !clock.Sleep(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	w.write(endRecord, binary.LittleEndian.AppendUint64(nil, through))
	return errors.Join(j.sync(), w.sync())
}

func (j *journal) weight() int {
	j.writing.Lock()
	defer j.writing.Unlock()
	return j.sizes.journal
}

// checkpointed notes a new checkpoint of so many bytes and tenants, and the weight of the journal that it replaced.
func (j *journal) checkpointed(bytes, tenants, replaced int) {
	j.writing.Lock()
	defer j.writing.Unlock()
	j.sizes.checkpoint, j.sizes.tenants, j.sizes.journal = bytes, tenants, j.sizes.journal-replaced
	j.sizes.schedule()
	j.current.Store(true)
	select {
	case <-j.long:
	default:
	}
}
