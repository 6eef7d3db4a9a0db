package hop

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

const (
	// fullMessage is the size at which a message takes no more charges.
	fullMessage = 12 << 10
	// mostUnanswered is how many bytes may be written and not yet answered. A socket takes so many without blocking.
	mostUnanswered = 48 << 10
	// mostErrands bounds the charges that wait for a first receipt.
	mostErrands = 1 << 14
	// restAfterDecline is how long an owner that has declined a charge is sent no other. It is stopping, or has no lease.
	restAfterDecline = Timeout
)

// A Sender is one gate's end of one connection to an owner. Messages must arrive in order, or the connection end.
// The zero value is ready to use, by one goroutine at a time.
//
// Methods that take a list of errands append those that are to be woken.
type Sender struct {
	nextID uint64
	// waiting has the errands with the IDs just below nextID that have had no receipt, from first on.
	waiting  []*Errand
	first    int
	deferred map[uint64]*Errand // those that have been told Soon or Later

	unsent     []message
	unanswered []message // only their IDs and sizes
	spare      [][]byte

	// silent is set from a timeout until the owner has answered all that it was sent.
	silent    bool
	restUntil time.Duration
	unwanted  grant.Bill // takes the receipts of errands that were given up
}

// A message has the charges with some IDs in a row.
type message struct {
	from, to uint64 // to is one past the last
	bytes    []byte
	size     int
}

// Willing reports whether the owner should be sent charges.
func (s *Sender) Willing(now time.Duration) bool { return now >= s.restUntil && s.answers() }

func (s *Sender) answers() bool { return !s.silent && len(s.waiting)-s.first < mostErrands }

// Add puts an errand's charge into the next message, if the owner is Willing.
// A charge that no other gate can take also goes to one that has just declined, since that may have been for one tenant's sake.
func (s *Sender) Add(e *Errand, now time.Duration) bool {
	if worthAsking := s.Willing(now) || e.Only && s.answers(); !worthAsking {
		return false
	}
	e.ID, e.Deferred, e.sentAt = s.nextID, false, now
	s.nextID++
	if s.first > len(s.waiting)/2 {
		s.waiting, s.first = slices.Delete(s.waiting, 0, s.first), 0
	}
	s.waiting = append(s.waiting, e)
	if len(s.unsent) == 0 || s.unsent[len(s.unsent)-1].size >= fullMessage {
		s.unsent = append(s.unsent, message{from: e.ID, bytes: s.takeSpare()})
	}
	m := &s.unsent[len(s.unsent)-1]
	m.bytes = e.Charge.Append(m.bytes)
	m.to, m.size = s.nextID, len(m.bytes)
	return true
}

func (s *Sender) takeSpare() (b []byte) {
	if last := len(s.spare) - 1; last >= 0 {
		b, s.spare = s.spare[last], s.spare[:last]
	}
	return b
}

// Next returns the next message to write, or nil if there is none or the owner must first catch up. Write it once.
func (s *Sender) Next() []byte {
	if len(s.unsent) == 0 {
		return nil
	}
	m, size := s.unsent[0], 0
	for i := range s.unanswered {
		size += s.unanswered[i].size + perMessage
	}
	if size > 0 && size+m.size > mostUnanswered {
		return nil
	}
	s.unsent, s.unanswered = slices.Delete(s.unsent, 0, 1), append(s.unanswered, message{from: m.from, to: m.to, size: m.size})
	return m.bytes
}

// HasUnsent reports whether any charge has yet to be written.
func (s *Sender) HasUnsent() bool { return len(s.unsent) > 0 }

// perMessage is about what a message takes of a socket's memory, beside its bytes.
const perMessage = 1 << 10

// Reuse takes back a message that has been written.
func (s *Sender) Reuse(written []byte) {
	const mostSpare = 4
	if len(s.spare) < mostSpare {
		s.spare = append(s.spare, written[:0])
	}
}

// Receive takes a message of receipts. After an error, end the connection.
func (s *Sender) Receive(receipts []byte, now time.Duration, woken []*Errand) ([]*Errand, error) {
	for r := (reader{rest: receipts}); len(r.rest) > 0; {
		id, result := r.number(anyNumber), Result(r.number(uint64(Declined)))
		e, isFirst := s.deferred[id], false
		if s.first < len(s.waiting) && s.waiting[s.first].ID == id && s.isWritten(id) {
			e, isFirst = s.waiting[s.first], true
		}
		if result == Billed && e != nil {
			r.bill(e.Bill, len(e.Items))
		} else if result == Billed {
			r.bill(&s.unwanted, mostItems)
		}
		if outOfTurn := e != nil && (result == Soon && !isFirst || result == Later && e.Deferred); r.failed || outOfTurn {
			return woken, ErrMalformed
		}
		s.noteAnswer(id, result, now)
		if e != nil {
			s.settle(e, result, isFirst)
		}
		if e != nil && result != Soon {
			woken = append(woken, e)
		}
	}
	return woken, nil
}

func (s *Sender) isWritten(id uint64) bool { return len(s.unsent) == 0 || id < s.unsent[0].from }

func (s *Sender) noteAnswer(id uint64, result Result, now time.Duration) {
	if len(s.unanswered) > 0 && id+1 == s.unanswered[0].to {
		s.unanswered = slices.Delete(s.unanswered, 0, 1)
	}
	s.silent = s.silent && len(s.unanswered) > 0
	if result == Declined {
		s.restUntil = now + restAfterDecline
	}
}

func (s *Sender) settle(e *Errand, result Result, isFirst bool) {
	if e.Result = result; isFirst {
		s.waiting[s.first] = nil
		s.first++
	}
	switch {
	case result == Soon || result == Later:
		if s.deferred == nil {
			s.deferred = map[uint64]*Errand{}
		}
		e.Deferred, s.deferred[e.ID] = result == Later, e
	case !isFirst:
		delete(s.deferred, e.ID)
	}
}

// Due returns when Expire should next be called, or zero if no errand is out.
func (s *Sender) Due() (due time.Duration) {
	due = s.firstReceiptDue()
	for _, e := range s.deferred {
		due = min(cmp.Or(due, e.deadline()), e.deadline())
	}
	return due
}

// firstReceiptDue returns the earliest deadline of the errands that have had no receipt, or zero.
func (s *Sender) firstReceiptDue() (due time.Duration) {
	for _, e := range s.waiting[s.first:] {
		if due = min(cmp.Or(due, e.deadline()), e.deadline()); !e.Only {
			break // no later one is due sooner
		}
	}
	return due
}

func (e *Errand) deadline() time.Duration {
	if e.Deferred {
		return e.sentAt + max(e.Wait(), e.longestWait())
	}
	return e.sentAt + e.Wait()
}

// NoteSlow tells the errands that lack a first receipt, if the oldest has waited for Timeout. It returns when to call it again, or zero.
func (s *Sender) NoteSlow(now time.Duration) (again time.Duration) {
	if s.first == len(s.waiting) {
		return 0
	} else if slowAt := s.waiting[s.first].sentAt + Timeout; now < slowAt {
		return slowAt
	}
	for _, e := range s.waiting[s.first:] {
		if e.Slow != nil {
			e.Slow()
		}
	}
	return 0
}

// Expire gives up the errands that are overdue. If the owner has fallen silent, that is all of them.
func (s *Sender) Expire(now time.Duration, woken []*Errand) []*Errand {
	if due := s.firstReceiptDue(); due != 0 && now >= due {
		return s.GiveUp(woken)
	}
	return s.giveUpDeferred(func(e *Errand) bool { return now >= e.deadline() }, woken)
}

// GiveUp gives up every errand. Call it when the connection has ended.
func (s *Sender) GiveUp(woken []*Errand) []*Errand {
	for _, e := range s.waiting[s.first:] {
		if e.Result = Declined; s.isWritten(e.ID) {
			e.Result = Lost
		}
		woken = append(woken, e)
	}
	clear(s.waiting)
	s.waiting, s.first, s.unsent = s.waiting[:0], 0, nil
	s.silent = len(s.unanswered) > 0
	return s.giveUpDeferred(func(*Errand) bool { return true }, woken)
}

func (s *Sender) giveUpDeferred(overdue func(*Errand) bool, woken []*Errand) []*Errand {
	for _, id := range slices.Sorted(maps.Keys(s.deferred)) { // in order, so that a simulation repeats
		if e := s.deferred[id]; overdue(e) {
			s.settle(e, Lost, false)
			woken = append(woken, e)
		}
	}
	return woken
}
