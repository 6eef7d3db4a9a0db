package limiter

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// A gate that stops before the log has taken its deposits leaves them on its disk, and its next incarnation sends them.
// The log takes each once, so a file that is read twice does no harm.

const depositFileName = "deposits"

type depositFile struct {
	mu sync.Mutex // is held while the file is changed
	// written is set once this gate has left its own deposits there.
	written bool
	// inherited is set once the holder has what the last stop left there. quota.mu guards it.
	inherited bool
	// mayOutlive ends when the gate's units may outlive it, on its disk. The gate then resets its lifelines, so that
	// it is not taken to have died with those units, even if it is killed before its stop is over.
	mayOutlive    context.Context
	dropLifelines context.CancelFunc
}

// inheritDeposits gives the holder what the gate's last stop left, and removes the file once the log has taken it all.
func (q *Limiter) inheritDeposits(ctx context.Context) {
	type result struct {
		left *nodev1.HandOvers
		err  error
	}
	read := make(chan result, 1)
	go func() { // the disk may hang
		left, err := q.keepReading(ctx, depositFileName)
		read <- result{left, err}
	}()
	var r result
	select {
	case r = <-read:
	case <-ctx.Done():
		return
	}
	if atomicfile.StateOf(r.err) == atomicfile.Damaged {
		q.log.Warn("cannot read the units of quota that this gate left on its disk, so they are forfeited", "error", r.err)
	}
	if len(r.left.Deposits) == 0 {
		return
	}
	lost, known := q.mirror.Lacks(r.left.History, r.left.Chapter, r.left.Index)
	for ; !known; lost, known = q.mirror.Lacks(r.left.History, r.left.Chapter, r.left.Index) {
		if !clock.Sleep(ctx, askMirrorEvery) {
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
	q.do(func(now clock.Instant) {
		q.holder.Inherit(deposits, now)
		q.depositFile.inherited = true
	})
	for taken := false; !taken; q.do(func(clock.Instant) { taken = len(q.holder.Untaken()) == 0 }) {
		if !clock.Sleep(ctx, askMirrorEvery) {
			return
		}
	}
	_ = slowdisk.Use(func() error { // a file that stays is only sent again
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
func (q *Limiter) closeHolder(delivered bool) (safe bool) {
	var untaken []*nodev1.Deposit
	var inherited, inTouch bool
	q.do(func(now clock.Instant) {
		q.post(q.holder.Flush())
		q.holder.Close(now)
		q.post(q.holder.Flush())
		untaken, inherited = q.holder.Untaken(), q.depositFile.inherited
		inTouch = delivered && q.leased()
	})
	if len(untaken) == 0 {
		return delivered
	}
	if !inTouch {
		q.depositFile.dropLifelines()
	}
	// They go to the disk first, since the gate may be killed while it waits.
	onlyOwn, saveErr := q.saveDeposits(untaken, inherited)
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
	case len(untaken) == 0 && onlyOwn:
		_ = slowdisk.Use(func() error { return os.Remove(filepath.Join(q.cfg.Data, depositFileName)) })
	default:
		q.log.Info("left units of quota on the disk; start this gate again with the same data folder", "folder", q.cfg.Data)
		q.depositFile.dropLifelines()
		if q.table.Deal().InFormat8() {
			q.tellOlderNeighbours()
		}
	}
	return true
}

// tellOlderNeighbours keeps the gates of format 8 from taking this one's closed port for its death.
func (q *Limiter) tellOlderNeighbours() {
	q.do(func(clock.Instant) {
		q.neighbours.sendAll(&nodev1.QuotaBatch{Hello: &nodev1.Hello{Incarnation: q.table.Incarnation(), Leaving: true, LeftDeposits: true}})
	})
	q.until(helloEvery, func(clock.Instant) bool { return q.neighbours.sent() })
}

// saveDeposits writes the file. Unless the holder has inherited what was there, that stays. onlyOwn reports that there was none.
func (q *Limiter) saveDeposits(deposits []*nodev1.Deposit, inherited bool) (onlyOwn bool, err error) {
	if q.cfg.Data == "" {
		return false, errors.New("the gate has no data folder")
	}
	saved := new(nodev1.HandOvers)
	saved.History, saved.Chapter, saved.Index = q.mirror.Place()
	for _, d := range deposits {
		data, err := proto.Marshal(d)
		if err != nil {
			return false, err
		}
		saved.Deposits = append(saved.Deposits, data)
	}
	err = slowdisk.Save(func() error {
		q.depositFile.mu.Lock()
		defer q.depositFile.mu.Unlock()
		if q.depositFile.written = true; !inherited {
			if err := q.addEarlierDeposits(saved); err != nil {
				return err
			}
		}
		return writeChecked(q.cfg.Data, depositFileName, saved)
	})
	return err == nil && len(saved.Deposits) == len(deposits), err
}

// addEarlierDeposits fails if the file is unreadable. One that is damaged is forfeited anyway.
func (q *Limiter) addEarlierDeposits(saved *nodev1.HandOvers) error {
	left, err := readChecked(q.cfg.Data, depositFileName)
	if atomicfile.StateOf(err) == atomicfile.Unreadable {
		return err
	}
	lost, known := q.mirror.Lacks(left.History, left.Chapter, left.Index)
	if len(left.Deposits) == 0 || lost && known {
		return nil
	}
	if saved.Deposits = append(left.Deposits, saved.Deposits...); !known {
		// The gate has had no lease, so its own deposits rest on no entry. The next must still ask whether the earlier ones are of a lost past.
		saved.History, saved.Chapter, saved.Index = left.History, left.Chapter, left.Index
	}
	return nil
}
