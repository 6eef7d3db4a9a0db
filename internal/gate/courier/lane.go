package courier

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A lane takes this gate's charges to one owner.
//
// It has no goroutine for writing, since waking one would cost more than the write. Whoever sends writes,
// and goes on to write what others have added meanwhile.
type lane struct {
	*Courier
	conn   *link.Conn
	timer  *time.Timer
	isFull atomic.Bool // the last write left charges behind, since the owner had too many to answer

	mu           sync.Mutex // guards the rest; it is not held through a write, nor while errands are woken
	sender       hop.Sender
	ended        bool
	writingSince time.Duration // zero unless somebody is writing
	timerDue     time.Duration // zero unless the timer runs
	excused      bool          // the timer's last round found that this process had been stalled
}

func newLane(c *Courier, conn *link.Conn) *lane {
	l := &lane{Courier: c, conn: conn}
	l.timer = time.AfterFunc(time.Hour, l.expire)
	l.timer.Stop()
	return l
}

func (l *lane) add(e *hop.Errand, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended || !l.sender.Add(e, now) {
		return false
	}
	if l.timerDue == 0 || l.timerDue > now+hop.Timeout {
		l.setTimer(now+hop.Timeout, now)
	}
	return true
}

func (l *lane) setTimer(due, now time.Duration) {
	if l.timerDue = due; due != 0 {
		l.timer.Reset(due - now)
	}
}

func (l *lane) write() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.writingSince == 0 {
		message := l.sender.Next()
		if message == nil {
			l.isFull.Store(l.sender.HasUnsent())
			return
		}
		l.writingSince = max(l.clock.Now().Mono, 1)
		l.mu.Unlock()
		l.counts.messages.Add(1)
		_ = l.conn.SendBytes(message) // a failure closes the lane, which its reader will notice
		l.mu.Lock()
		l.writingSince = 0
		l.sender.Reuse(message)
	}
}

// read takes receipts until the lane fails.
func (l *lane) read() {
	var woken []*hop.Errand
	receive := func(receipts []byte) (err error) {
		now := l.clock.Now().Mono
		l.mu.Lock()
		defer l.mu.Unlock()
		woken, err = l.sender.Receive(receipts, now, woken)
		return err
	}
	for l.conn.RecvBytes(receive) == nil {
		if l.isFull.Load() {
			l.write() // what had to wait for these
		}
		woken = l.wake(woken)
	}
	l.mu.Lock()
	l.ended, woken = true, l.sender.GiveUp(woken)
	l.timer.Stop()
	l.mu.Unlock()
	l.wake(woken)
}

// wake returns the list, emptied.
func (l *lane) wake(errands []*hop.Errand) []*hop.Errand {
	for _, e := range errands {
		e.Wake()
	}
	clear(errands)
	return errands[:0]
}

func (l *lane) expire() { l.wake(l.overdue()) }

// overdue gives up the errands that have waited too long. But if this process is the one that has
// been stalled, their receipts may only be unread, and so the owner gets a little longer.
func (l *lane) overdue() (woken []*hop.Errand) {
	const stall, excuse = 20 * time.Millisecond, hop.Timeout / 2
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.clock.Now().Mono
	if l.excused = !l.excused && now-l.timerDue > stall; l.excused {
		l.setTimer(now+excuse, now)
		return nil
	}
	woken = l.sender.Expire(now, nil)
	due := l.sender.Due()
	if slowAt := l.sender.NoteSlow(now); slowAt != 0 {
		due = min(due, slowAt)
	}
	if l.writingSince != 0 && now-l.writingSince >= hop.Timeout {
		l.conn.Close() // the owner does not read, and the writer has calls of its own to get back to
	} else if l.writingSince != 0 && due == 0 {
		due = l.writingSince + hop.Timeout
	}
	l.setTimer(due, now)
	return woken
}
