package gate

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// When a feed breaks in the middle of a snapshot, the gate keeps what it has, and asks the same keeper for the rest.
// No other keeper can send that, since each makes its snapshots at versions of its own.

// resumeWithin is how long the gate stays with a keeper after such a break, for its lane to be dialled again.
const resumeWithin = 3 * time.Second

// A pausedLoad is a snapshot that was broken off.
type pausedLoad struct {
	snapshotLoad
	from *keeper // nil if there is none
}

// pause keeps the snapshot that is loading for k's next feed, and reports whether it did. A feed that
// brought no more of it is not given another chance.
func (f *follower) pause(k *keeper, takenBefore uint64) bool {
	if f.next == nil || f.next.Start.Id == 0 || f.taken <= max(takenBefore, 1) {
		return false
	}
	f.paused, f.snapshotLoad = pausedLoad{f.snapshotLoad, k}, snapshotLoad{}
	return true
}

// unpause takes up a snapshot that was broken off. It returns how much of it the gate has, if k may send the rest. Otherwise it drops that.
func (f *follower) unpause(k *keeper) *nodev1.Resume {
	paused := f.paused
	if paused.from == nil {
		return nil
	}
	f.snapshotLoad, f.paused = paused.snapshotLoad, pausedLoad{}
	if paused.from != k || f.checkStart(f.next.Start, f.next.Index) != nil { // another feed may have moved the mirror meanwhile
		f.abandon()
		return nil
	}
	f.resuming = true
	return &nodev1.Resume{Snapshot: f.next.Start.Id, Messages: f.taken}
}

// isResumedBy reports whether a keeper's answer to unpause says that the very next message of the snapshot follows.
func (f *follower) isResumedBy(r *nodev1.Resume) bool {
	return r.GetSnapshot() == f.next.Start.Id && r.Messages == f.taken
}

// dropPaused frees a snapshot that was broken off, once the gate has stopped.
func (g *Gate) dropPaused() { (&follower{Gate: g}).unpause(nil) }
