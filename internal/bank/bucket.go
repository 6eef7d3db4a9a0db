package bank

import "github.com/tollgate/tollgate/internal/bank/book"

// A bucket is the sum of smaller ones: each gate and each pool has some of its flow and some of its room, and fills by itself.
// Together they never hold more than the burst, and never gain more than the refill.

// crumb is far less than a unit, and more than the rounding of parts that should add up to a whole one.
const crumb = 1e-6

// A level is what one holder has of a bucket.
type level struct {
	asOf book.Time // zero if it has never been looked at
	left float64
}

// A tap is how a level fills, up to some time.
type tap struct {
	book.Share
	most  float64 // it may hold more than its Room, up to this, in room that others have given up and that nobody fills yet
	until book.Time
}

// A spill is what a pool had no room for when a deal or a home changed. It goes back in when there is room. Meanwhile others may be
// filling the room that it was in, so it drains as fast as the whole bucket fills.
type spill struct {
	units float64
	room  float64 // of the whole bucket. If that falls, the units are gone.
}

// follow takes in what a level has beyond some room as a regime begins, and then lets some milliseconds pass.
func (s *spill) follow(r *book.Regime, over float64, passed book.Time) {
	if r.Whole.Room < s.room || r.HasRivals() {
		s.units, over = 0, 0
	}
	s.units, s.room = max(s.units+over-r.Whole.Flow*float64(passed), 0), r.Whole.Room
}

// allowFor keeps back the refill that clocks can add, as far as their tolerance is wider than the book allows for. It does so in the
// book's two ways. Each holder goes by its own tolerance, and only ever takes less, so they need not agree.
func (t tap) allowFor(tolerance book.Time, r *book.Regime) tap {
	more := float64(2*tolerance - book.Skew)
	switch cost, margin := float64(max(r.Cost, 1)), more*r.Whole.Flow; {
	case more <= 0:
	case margin > cost/100 && r.Whole.Room-margin >= cost:
		t.Room, t.most = max(t.Room-more*t.Flow, 0), max(t.most-more*t.Flow, 0)
	default:
		t.Flow *= cost / (cost + margin)
	}
	return t
}

// pour fills the level up to a time.
func (l *level) pour(s book.Share, t book.Time) {
	if l.left < s.Room {
		l.left = min(l.left+s.Flow*float64(t-l.asOf), s.Room)
	}
	l.asOf = t
}

// fill brings a level up to a time, through every change since it was last looked at, and returns the tap and the regime of that time.
// If the book cannot say that much it fails, and the level is good as of an earlier time. Only a pool has a spill.
func (l *level) fill(bk *book.Book, id uint32, t book.Time, spilt *spill, tapAt func(book.Regime, book.Time) tap) (now tap, r book.Regime, ok bool) {
	a := bk.Account(id)
	isNew := l.asOf == 0 && bk.BeginsFull(a)
	at := max(l.asOf, a.Born, 1)
	began := at
	for t = max(t, at); ; {
		if r, ok = bk.Outlook(id, at); !ok || r.Since > t {
			return now, r, false
		}
		if r.Since > at { // what came before is forgotten, so it gained nothing
			if at, began, isNew = r.Since, r.Since, false; spilt != nil {
				spilt.units = 0
			}
		}
		now = tapAt(r, at)
		now.until = min(now.until, r.Until)
		if isNew && !r.Deal.Empty() {
			l.left, isNew = now.Room, false // a bucket is full when it is first dealt
		}
		if !isNew {
			over := 0.0
			if at == r.Since && at > began {
				over = max(l.left-now.most-r.Whole.Flow*book.Skew, 0)
			}
			l.asOf, l.left = at, min(l.left, now.most)
			if l.pour(now.Share, min(t, now.until)); spilt != nil {
				spilt.follow(&r, over, l.asOf-at)
				back := max(min(spilt.units, now.Room-l.left), 0)
				l.left, spilt.units = l.left+back, spilt.units-back
			}
		}
		if at = now.until; at > t {
			return now, r, true
		}
	}
}

// credit adds units that were set aside for the level some time ago. Had they come then, the level might have been
// full and lost them, so it ends no higher than its room less what has been taken since (rule 3).
func (l *level) credit(units, room, takenSince float64) {
	l.left = max(l.left, min(l.left+units, room-takenSince))
}
