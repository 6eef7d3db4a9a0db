package limiter

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// This file carries loans between the gates of a region (see grant/loan.go). Each gate dials a lane to each
// neighbour, on which it asks and the neighbour answers in order. Nothing here takes the holder's lock, so
// a holder that is behind delays no call.

const (
	// maxLoans is the most loans in one message, and maxLoanBytes is more than so many can take.
	maxLoans, maxLoanBytes = 256, 16 << 10
	// maxAsks is the most messages that a lender may owe answers to.
	maxAsks = 256
	// lendingShare is the most of its cores that a gate spends on lending, so that a stolen key cannot keep it from deciding.
	lendingShare = 0.25
)

// lenders holds the lanes that are up, by the neighbour's incarnation.
type lenders struct {
	changing sync.Mutex
	lanes    atomic.Pointer[map[uint64]*lender] // replaced on each change, so that calls read it without a lock
}

func (ls *lenders) find(incarnation uint64) *lender {
	if lanes := ls.lanes.Load(); lanes != nil {
		return (*lanes)[incarnation]
	}
	return nil
}

func (ls *lenders) change(edit func(map[uint64]*lender)) {
	ls.changing.Lock()
	defer ls.changing.Unlock()
	lanes := map[uint64]*lender{}
	if old := ls.lanes.Load(); old != nil {
		maps.Copy(lanes, *old)
	}
	edit(lanes)
	ls.lanes.Store(&lanes)
}

// A lender is the lane on which this gate borrows from one neighbour.
//
// It has no goroutine for writing, since waking one would cost more than the write. Whoever asks writes,
// and goes on to write what others have asked meanwhile.
type lender struct {
	conn  *link.Conn
	table *grant.Table
	clock *clock.Clock

	mu      sync.Mutex
	asks    []*ask      // oldest first
	sent    int         // how many of those have been written, or are being
	writing *ask        // nil unless one is being written
	silent  bool        // an answer is overdue, so no call waits until the lender has caught up
	timer   *time.Timer // runs while any call waits or writes
}

// An ask is one message to a lender, and the calls that wait for its answer.
type ask struct {
	loans   nodev1.Loans
	at      time.Duration
	waiting []*borrowing
}

// A borrowing is some calls that wait together, for one lender or several.
type borrowing struct {
	owed atomic.Int32
	then func()
}

func (b *borrowing) release() {
	if b.owed.Add(-1) == 0 {
		b.then()
	}
}

// release lets an ask's calls go on. The lender's lock is held.
func (a *ask) release() {
	for _, b := range a.waiting {
		b.release()
	}
	a.waiting = nil
}

// Borrow asks for what some calls lack, in one message to each lender. It calls then once, when all have answered
// or after grant.LoanTimeout. then must not block. borrow itself blocks only if a lender has stopped reading, and for as long at most.
func (q *Limiter) Borrow(needs []grant.Need, then func()) {
	b := &borrowing{then: then}
	b.owed.Store(1)
	defer b.release()
	now, asked := q.clock.Now(), make([]*lender, 0, 4)
	for _, need := range needs {
		switch l := q.lenders.find(need.Lender); {
		case l == nil:
			q.table.Unreachable(need, now)
		case !l.add(need, b, now.Mono):
			q.table.Unanswered(need, now)
		case !slices.Contains(asked, l):
			asked = append(asked, l)
		}
	}
	for _, l := range asked {
		l.write()
	}
	q.loanRecords.Add(uint64(len(needs)))
}

// add puts a need into the next message. It fails if the lender is too far behind.
func (l *lender) add(need grant.Need, b *borrowing, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.silent || len(l.asks) >= maxAsks {
		return false
	}
	if len(l.asks) == l.sent || len(l.asks[len(l.asks)-1].loans.Loans) == maxLoans {
		l.asks = append(l.asks, &ask{loans: nodev1.Loans{Epoch: l.table.Deal().Epoch}, at: now})
	}
	a := l.asks[len(l.asks)-1]
	same := func(loan *nodev1.Loan) bool { return loan.Account == need.Account && loan.End == int64(need.End) }
	if i := slices.IndexFunc(a.loans.Loans, same); i >= 0 {
		a.loans.Loans[i].Units += need.Units
	} else {
		a.loans.Loans = append(a.loans.Loans, need.Loan())
	}
	if len(a.waiting) == 0 || a.waiting[len(a.waiting)-1] != b {
		b.owed.Add(1)
		a.waiting = append(a.waiting, b)
	}
	l.startTimer()
	return true
}

func (l *lender) startTimer() {
	if l.timer == nil {
		l.timer = time.AfterFunc(grant.LoanTimeout, l.expire)
	}
}

func (l *lender) write() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.writing == nil && l.sent < len(l.asks) {
		a := l.asks[l.sent]
		l.sent, l.writing = l.sent+1, a
		l.startTimer()
		l.mu.Unlock()
		_ = l.conn.Send(&a.loans) // a failure closes the lane, which its reader will notice
		l.mu.Lock()
		l.writing = nil
	}
}

// expire lets every call go on, if the oldest has waited too long. Answers that come later still bring their units.
func (l *lender) expire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timer = nil
	now, next := l.clock.Now().Mono, grant.LoanTimeout
	if l.writing != nil && now-l.writing.at >= grant.LoanTimeout {
		l.conn.Close() // the lender does not read, and the writer has calls of its own to get back to
	}
	if len(l.asks) > 0 {
		next = l.asks[0].at + grant.LoanTimeout - now
	} else if l.writing == nil {
		return
	}
	if next <= 0 {
		if l.giveUp(); l.writing == nil {
			return
		}
		next = grant.LoanTimeout
	}
	l.timer = time.AfterFunc(next, l.expire)
}

func (l *lender) giveUp() {
	l.silent = true
	for _, a := range l.asks {
		a.release()
	}
}

// read takes answers until the lane fails.
func (l *lender) read() {
	for answer := new(nodev1.Loans); l.conn.Recv(answer) == nil && len(answer.Loans) <= maxLoans && l.take(answer); {
	}
	l.conn.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.giveUp()
}

// take reports whether an answer was asked for.
func (l *lender) take(answer *nodev1.Loans) bool {
	l.table.Take(answer, l.clock.Now())
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sent == 0 {
		return false
	}
	l.asks[0].release()
	l.asks, l.sent = slices.Delete(l.asks, 0, 1), l.sent-1
	l.silent = l.silent && len(l.asks) > 0
	return true
}

// dialLender keeps a lane to a neighbour until ctx ends. While there is none, calls ask the holder for their units.
func (q *Limiter) dialLender(ctx context.Context, g *ledger.Gate) {
	const longestPause = 2 * time.Second
	for pause := redialEvery; g.Address != ""; pause = min(2*pause, longestPause) {
		borrow := func(ctx context.Context, conn *link.Conn) { q.borrowFrom(ctx, conn, g.Incarnation) }
		if q.dialer.Use(ctx, g.Name, g.Address, link.NeighbourLoans, borrow) == nil {
			pause = redialEvery
		}
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
}

func (q *Limiter) borrowFrom(ctx context.Context, conn *link.Conn, incarnation uint64) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.LimitMessages(maxLoanBytes)
	l := &lender{conn: conn, table: q.table, clock: q.clock}
	q.lenders.change(func(lanes map[uint64]*lender) { lanes[incarnation] = l })
	l.read()
	q.lenders.change(func(lanes map[uint64]*lender) {
		if lanes[incarnation] == l {
			delete(lanes, incarnation)
		}
	})
}

// lend answers one neighbour's requests. A gate that is stopping goes on lending for as long as it is dealt units.
func (q *Limiter) lend(ctx context.Context, conn *link.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if conn.Peer().Region() != q.neighbours.region {
		return
	}
	conn.LimitMessages(maxLoanBytes)
	conn.ReadAt(q.lending)
	for loans := new(nodev1.Loans); conn.Recv(loans) == nil && len(loans.Loans) <= maxLoans; {
		q.table.Give(loans, q.clock.Now())
		q.lent.Add(uint64(len(loans.Loans)))
		if conn.Send(loans) != nil {
			return
		}
	}
}
