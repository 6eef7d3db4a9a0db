package bank

import (
	"slices"
	"sync"
	"sync/atomic"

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
}

// mostLeft bounds the bytes of messages that are left. Beyond it a reader waits, and so its peer does.
const mostLeft = 256 << 10

// A nodeLock is a mutex with errands.
type nodeLock struct {
	sync.Mutex
	node    *Node
	running errandList // belongs to the holder

	isWanted  atomic.Bool // left is not empty
	hasRunner atomic.Bool
	leftMu    sync.Mutex
	left      errandList
}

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

func (l *nodeLock) leaveMessage(from book.NodeID, msg []byte, now Instant) (hasRoom bool) {
	l.leftMu.Lock()
	if hasRoom = len(l.left.bytes)+len(msg) <= mostLeft; hasRoom {
		l.left.errands, l.left.bytes = append(l.left.errands, errand{now: now, from: from, size: len(msg)}), append(l.left.bytes, msg...)
		l.isWanted.Store(true)
	}
	l.leftMu.Unlock()
	l.runLeft()
	return hasRoom
}

// runErrands is for the holder of the lock.
func (n *Node) runErrands() {
	l := &n.mu
	if !l.isWanted.Load() {
		return
	}
	l.leftMu.Lock()
	l.left, l.running = errandList{l.running.errands[:0], l.running.bytes[:0]}, l.left
	l.isWanted.Store(false)
	l.leftMu.Unlock()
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
