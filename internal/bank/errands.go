package bank

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A call must not wait for the node's lock, since the other calls of its turn would wait with it. Nor should a lane's reader,
// since to sleep and be woken costs more than most messages do. So both leave an errand if the lock is held, and go on.
// Whoever holds the lock runs the errands before anything else. Those that come meanwhile pass to a goroutine of their own,
// since on a busy bank they never end, and the holder has calls to decide or a lane to read.

// An errand is a hop, some settlements or a message.
type errand struct {
	now      Instant
	charge   *Charge
	settling *Settling
	from     book.NodeID
	size     int // of the message
}

// An errandList has its messages end to end.
type errandList struct {
	errands []errand
	bytes   []byte
	room    int64 // that they have taken
}

// mostLeft bounds the bytes of messages that are left, to about a millisecond of work. Beyond it readers wait in turn, and so their peers do.
const mostLeft = 32 << 10

// A nodeLock is a mutex with errands. Only the feed, ticks and mail wait for it, and they go ahead of all that only tries it.
// A flooded bank that was late with those would let its leases lapse, and every call would then hop.
type nodeLock struct {
	sync.Mutex
	node    *Node
	running errandList // belongs to the holder

	waiters   atomic.Int32
	room      *semaphore.Weighted // for messages in left
	isWanted  atomic.Bool         // left is not empty
	hasRunner atomic.Bool
	leftMu    sync.Mutex
	left      errandList
}

// Lock waits for no more than one run of errands, besides the other waiters.
func (l *nodeLock) Lock() {
	l.waiters.Add(1)
	l.Mutex.Lock()
	l.waiters.Add(-1)
}

// TryLock fails if somebody holds the lock, or is about to.
func (l *nodeLock) TryLock() bool { return l.waiters.Load() == 0 && l.Mutex.TryLock() }

// Unlock lets go, and sees to any errands.
func (l *nodeLock) Unlock() {
	l.Mutex.Unlock()
	l.sendRunner()
}

func (l *nodeLock) sendRunner() {
	if l.isWanted.Load() && l.hasRunner.CompareAndSwap(false, true) {
		go l.run()
	}
}

func (l *nodeLock) run() {
	for l.isWanted.Load() && l.TryLock() {
		l.node.runAndUnlock(Instant{}, nil)
	}
	l.hasRunner.Store(false)
	if l.isWanted.Load() && l.TryLock() { // or else its holder will
		l.Unlock()
	}
}

// runLeft is for whoever has just left an errand, in case the holder let go before that.
func (l *nodeLock) runLeft() {
	if l.TryLock() {
		l.node.doAndUnlock(Instant{}, nil)
	}
}

func (l *nodeLock) leaveHops(charges []*Charge, now Instant) {
	l.leftMu.Lock()
	for _, ch := range charges {
		l.left.errands = append(l.left.errands, errand{now: now, charge: ch})
	}
	l.isWanted.Store(true)
	l.leftMu.Unlock()
	l.runLeft()
}

func (l *nodeLock) leaveSettling(s *Settling, now Instant) {
	l.leftMu.Lock()
	l.left.errands = append(l.left.errands, errand{now: now, settling: s})
	l.isWanted.Store(true)
	l.leftMu.Unlock()
	l.runLeft()
}

func (l *nodeLock) leaveMessage(from book.NodeID, msg []byte, now Instant) {
	room := int64(min(len(msg), mostLeft))
	_ = l.room.Acquire(context.Background(), room) // that never ends
	l.leftMu.Lock()
	l.left.errands, l.left.bytes = append(l.left.errands, errand{now: now, from: from, size: len(msg)}), append(l.left.bytes, msg...)
	l.left.room += room
	l.isWanted.Store(true)
	l.leftMu.Unlock()
	l.runLeft()
}

// runErrands is for the holder of the lock.
func (n *Node) runErrands() {
	l := &n.mu
	if !l.isWanted.Load() {
		return
	}
	l.leftMu.Lock()
	l.left, l.running = errandList{l.running.errands[:0], l.running.bytes[:0], 0}, l.left
	l.isWanted.Store(false)
	l.leftMu.Unlock()
	l.room.Release(l.running.room)
	bytes := l.running.bytes
	for _, e := range l.running.errands {
		if now := n.setTime(e.now); e.charge != nil {
			n.hop([]*Charge{e.charge}, now)
		} else if e.settling != nil {
			n.settle(e.settling, now)
		} else {
			n.receive(e.from, slices.Clip(bytes[:e.size]), now)
			bytes = bytes[e.size:]
		}
	}
	clear(l.running.errands)
}
