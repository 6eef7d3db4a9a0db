package bank

import (
	"slices"
	"sync"
	"sync/atomic"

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
}

// mostLeft bounds the bytes of messages that are left, to about a millisecond of work. Beyond it a reader waits, and so its peer does,
// once it has left laneShare. Were it one message each, a backup's many small answers would fall ever further behind.
const mostLeft, laneShare = 32 << 10, 1 << 10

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
	isWanted  atomic.Bool // some errand is yet to be run
	hasRunner atomic.Bool
	leftMu    sync.Mutex
	left      errandList
	leftBy    map[book.NodeID]int // bytes
	taken     sync.Cond           // left has been emptied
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
	l.leftMu.Lock()
	for len(l.left.bytes) >= mostLeft && l.leftBy[from] >= laneShare {
		l.taken.Wait()
	}
	l.left.errands, l.left.bytes = append(l.left.errands, errand{now: now, from: from, size: len(msg)}), append(l.left.bytes, msg...)
	l.leftBy[from] += len(msg)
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
	l.left, l.running = errandList{l.running.errands[:0], l.running.bytes[:0]}, l.left
	clear(l.leftBy)
	l.leftMu.Unlock()
	l.taken.Broadcast()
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
