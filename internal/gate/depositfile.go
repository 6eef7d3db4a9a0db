package gate

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate that stops before the log has taken its deposits leaves them on its disk, and its next incarnation sends them.
// The log takes each once, so a file that is read twice does no harm.

const depositFileName = "deposits"

type depositFile struct {
	mu sync.Mutex // is held while the file is changed
	// written is set once this gate has left its own deposits there.
	written bool
}

// inheritDeposits gives the holder what the gate's last stop left, and removes the file once the log has taken it all.
func (q *quota) inheritDeposits(ctx context.Context) {
	type result struct {
		left *nodev1.HandOvers
		err  error
	}
	read := make(chan result, 1)
	go func() { // the disk may hang
		left, err := readChecked(q.cfg.Data, depositFileName)
		read <- result{left, err}
	}()
	var r result
	select {
	case r = <-read:
	case <-ctx.Done():
		return
	}
	if r.err != nil {
		q.log.Warn("cannot read the units of quota that this gate left on its disk, so they are forfeited", "error", r.err)
	}
	if len(r.left.Deposits) == 0 {
		return
	}
	lost, known := q.gate.mirror.lacks(r.left.History, r.left.Chapter, r.left.Index)
	for ; !known; lost, known = q.gate.mirror.lacks(r.left.History, r.left.Chapter, r.left.Index) {
		if !clock.Sleep(ctx, reviewEvery) {
			return
		}
	}
	var deposits []*nodev1.Deposit
	for _, data := range r.left.Deposits {
		// If the keepers have lost the entries that a deposit rests on, its numbers may be other accounts'.
		if d := new(nodev1.Deposit); !lost && proto.Unmarshal(data, d) == nil {
			deposits = append(deposits, d)
		}
	}
	q.do(func(now clock.Instant) { q.holder.Inherit(deposits, now) })
	for taken := false; !taken; q.do(func(clock.Instant) { taken = len(q.holder.Untaken()) == 0 }) {
		if !clock.Sleep(ctx, reviewEvery) {
			return
		}
	}
	_ = onDisk(func() error { // a file that stays is only sent again
		q.depositFile.mu.Lock()
		defer q.depositFile.mu.Unlock()
		if q.depositFile.written {
			return nil
		}
		return os.Remove(filepath.Join(q.cfg.Data, depositFileName))
	})
}

// closeHolder makes the gate's last deposits, and leaves on the disk any that the log does not take in time.
// It reports whether the gate's units are safe. delivered says whether all that it had sent before has arrived.
func (q *quota) closeHolder(delivered bool) (safe bool) {
	var untaken []*nodev1.Deposit
	q.do(func(now clock.Instant) {
		q.post(q.holder.Flush())
		q.holder.Close(now)
		q.post(q.holder.Flush())
		untaken = q.holder.Untaken()
	})
	if len(untaken) == 0 {
		return delivered
	}
	// They go to the disk first, since the gate may be killed while it waits.
	saveErr := q.saveDeposits(untaken)
	wait := handedOverWithin
	if !delivered && saveErr == nil {
		wait = time.Second // it has waited once already
	}
	q.until(wait, func(clock.Instant) bool {
		untaken = q.holder.Untaken()
		return len(untaken) == 0 || len(q.keepers) == 0 || !q.leased() && saveErr == nil
	})
	switch {
	case saveErr != nil:
		return len(untaken) == 0
	case len(untaken) == 0:
		_ = onDisk(func() error { return os.Remove(filepath.Join(q.cfg.Data, depositFileName)) })
	default:
		q.log.Info("left units of quota on the disk; start this gate again with the same data folder", "folder", q.cfg.Data)
	}
	return true
}

func (q *quota) saveDeposits(deposits []*nodev1.Deposit) error {
	if q.cfg.Data == "" {
		return errors.New("the gate has no data folder")
	}
	saved := new(nodev1.HandOvers)
	saved.History, saved.Chapter, saved.Index = q.gate.mirror.place()
	for _, d := range deposits {
		data, err := proto.Marshal(d)
		if err != nil {
			return err
		}
		saved.Deposits = append(saved.Deposits, data)
	}
	return onDisk(func() error {
		q.depositFile.mu.Lock()
		defer q.depositFile.mu.Unlock()
		q.depositFile.written = true
		return writeChecked(q.cfg.Data, depositFileName, saved)
	})
}
