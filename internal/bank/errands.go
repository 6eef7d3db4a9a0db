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
// Errands are run by a goroutine of their own, since on a busy bank they never end, and the holder has calls to decide or a lane to read.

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

// leastRun is how many bytes of them are read before the lock is yielded. To pass it on, and to send what a run has written, take as long as a few messages.
const leastRun = 8 << 10

// A nodeLock is a mutex with errands. Only the feed, ticks and mail wait for it, and they go ahead of all that only tries it.
// A flooded bank that was late with those would let its leases lapse, and every call would then hop.
type nodeLock struct {
	sync.Mutex
	node           *Node
	running        errandList // belongs to the holder, as does its place in that
	next, nextByte int

	waiters   atomic.Int32
	room      *semaphore.Weighted // for messages in left
	isWanted  atomic.Bool         // some errand is yet to be run
	hasRunner atomic.Bool
	leftMu    sync.Mutex
	left      errandList
}

// Lock waits for no more than a short run of errands, besides the other waiters.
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
	l.hasRunner.Store(false)
	if l.isWanted.Load() {
		l.runLeft()
	}
}

// runLeft runs errands, unless the lock has a holder or a waiter to see to them.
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

// runErrands is for the holder of the lock. If it yields, it runs no more than one list, and stops soon if somebody waits for the lock.
func (n *Node) runErrands(yields bool) {
	l := &n.mu
	if !l.isWanted.Load() {
		return
	} else if l.next < len(l.running.errands) {
		if n.runList(yields); yields {
			return
		}
	}
	l.leftMu.Lock()
	l.left, l.running = errandList{l.running.errands[:0], l.running.bytes[:0], 0}, l.left
	l.leftMu.Unlock()
	l.room.Release(l.running.room)
	l.next, l.nextByte = 0, 0
	n.runList(yields)
}

func (n *Node) runList(yields bool) {
	l := &n.mu
	for from := l.nextByte; l.next < len(l.running.errands); {
		e, bytes := l.running.errands[l.next], l.running.bytes[l.nextByte:]
		l.running.errands[l.next], l.next, l.nextByte = errand{}, l.next+1, l.nextByte+e.size
		if now := n.setTime(e.now); e.charge != nil {
			n.hop([]*Charge{e.charge}, now)
		} else if e.settling != nil {
			n.settle(e.settling, now)
		} else {
			n.receive(e.from, slices.Clip(bytes[:e.size]), now)
		}
		if yields && l.nextByte-from >= leastRun && l.waiters.Load() > 0 {
			break
		}
	}
	l.leftMu.Lock()
	l.isWanted.Store(l.next < len(l.running.errands) || len(l.left.errands) > 0)
	l.leftMu.Unlock()
}
