package limiter

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

// An inheritance is what the gate's last stop left on its disk, on its way to the spender.
//
// Nothing waits for it. Until it arrives the spender says so, and the broker does not give up on the marks that it may hold.
// It arrives only if it is of the keepers' past, since after a loss of entries its numbers may be other spenders' and accounts'.
type inheritance struct {
	read   chan struct{}      // closed once left is set
	giveUp context.CancelFunc // ends the tries to read the file

	mu   sync.Mutex        // guards left, once it is set
	left *nodev1.HandOvers // nil once the spender has it, or it has been thrown away

	writing sync.Mutex // held while the file is replaced
}

// readInheritance reads the file, however long that takes.
func (q *Limiter) readInheritance(ctx context.Context) {
	slow := time.AfterFunc(slowdisk.Timeout, func() {
		q.log.Warn("the disk does not answer, so the gate starts without the marks that it may have left there")
	})
	left, err := q.keepReading(ctx, handOverFile)
	slow.Stop()
	switch atomicfile.StateOf(err) {
	case atomicfile.Unreadable:
		return
	case atomicfile.Damaged:
		q.log.Warn("cannot read what this gate left on its disk when it stopped, so its region may forfeit its share of long windows", "error", err)
	}
	q.inheritance.left = left
	close(q.inheritance.read)
}

// awaitInheritance returns once the spender has what was left, or when ctx ends.
func (q *Limiter) awaitInheritance(ctx context.Context) {
	select {
	case <-q.inheritance.read:
	case <-ctx.Done():
		q.inheritance.giveUp()
	}
	for waiting, _ := q.inherit(); waiting != nil && clock.Sleep(ctx, askMirrorEvery); {
		waiting, _ = q.inherit()
	}
}

// inherit gives the spender what was left, if it has been read and the mirror can tell whose past it is of. It returns what is still waiting.
func (q *Limiter) inherit() (waiting *nodev1.HandOvers, read bool) {
	in := &q.inheritance
	select {
	case <-in.read:
	default:
		return nil, false
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.left == nil {
		return nil, true
	}
	requests := in.left.Requests
	if in.left.History != 0 {
		if lost, known := q.mirror.Lacks(in.left.History, in.left.Chapter, in.left.Index); !known {
			return in.left, true
		} else if lost {
			q.log.Warn("throwing away the marks that this gate left on its disk, since the keepers have lost the entries that they rest on")
			requests = nil
		}
	}
	q.long.Do(func(n *broker.Node, _ clock.Instant) { n.Spender().Inherit(requests) })
	in.left = nil
	return nil, true
}

func writeChecked(folder, name string, saved *nodev1.HandOvers) error {
	if err := atomicfile.MakeFolder(folder); err != nil {
		return err
	}
	return atomicfile.CRC32.Write(filepath.Join(folder, name), saved)
}

// readChecked returns none if there is no file, or if it fails.
func readChecked(folder, name string) (*nodev1.HandOvers, error) {
	saved := new(nodev1.HandOvers)
	if folder != "" {
		if err := atomicfile.CRC32.Read(filepath.Join(folder, name), saved); atomicfile.StateOf(err) != atomicfile.Absent {
			return saved, err
		}
	}
	return saved, nil
}

// keepReading is readChecked, tried again while the file is unreadable and ctx lasts.
func (q *Limiter) keepReading(ctx context.Context, name string) (left *nodev1.HandOvers, err error) {
	err = atomicfile.KeepReading(ctx, q.log, func() (err error) {
		left, err = readChecked(q.cfg.Data, name)
		return err
	})
	return left, err
}
