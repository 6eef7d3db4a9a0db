package escrow

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// A book is what a holder knows of an account that it has had to do with lately.
type book struct {
	id        ID
	account   *account // as last looked up; nil once the book or the ledger is replaced
	flows     []flow
	stocks    []stock
	refusedAt time.Duration
	stoodSeq  uint64 // the Moves that last carried its demand
	stoodAt   time.Duration
	counting  int // reviews to go before it answers a census

	isSoon, isLater bool
}

// A stock is the holder's side of one share.
type stock struct {
	start    int64
	out      int64 // handed to gates, less what they gave back
	returned int64 // given up to the reserve, perhaps ahead of the ledger
	refused  int64
	loans    []loan
	seq      uint64 // the Moves that last carried it

	refusedAt, recalledAt time.Duration
}

// A position joins the ledger's side of a share with the holder's.
type position struct {
	*stock
	account *account
	window  *window // valid until the next position is taken
	share   share
}

func (h *Holder) position(a *account, s *stock) position {
	w := h.ledger.view(a, s.start, &h.view)
	share := *w.shareOf(h.run)
	s.returned = max(s.returned, share.returned) // which an heir can raise
	return position{stock: s, account: a, window: w, share: share}
}

// left is what the holder may hand out or return.
func (p position) left() int64 { return p.share.granted - p.returned - p.out }

// afford returns as many of some units as are left, in whole calls.
func (p position) afford(units int64) int64 { return whole(min(units, p.left()), p.account.cost) }

// giveUp counts units as gone, and only then makes the move that returns them to the reserve.
func (p position) giveUp(units int64) *nodev1.Move {
	p.returned += p.afford(units)
	return p.move(0, false)
}

// move restates the share for the log, with a draw of so many more units.
func (p position) move(draw int64, refusing bool) *nodev1.Move {
	m := &nodev1.Move{
		Account: string(p.account.id), Start: p.start, Returned: p.returned,
		Spent: p.spent(), Sliced: p.sliced(), Refused: p.refused,
	}
	if draw > 0 {
		m.Target, m.Refusing = p.share.granted+draw, refusing
	}
	return m
}

// sliced is the most that the holder's gates can still have. What one took away is beyond recall.
func (s *stock) sliced() (units int64) {
	for _, l := range s.loans {
		if !l.gate.gone {
			units += l.units
		}
	}
	return min(units, s.out)
}

// spent is the least that gates have spent or lost.
func (s *stock) spent() int64 { return s.out - s.sliced() }

// remaining is the most that can be left of the window, anywhere.
func (h *Holder) remaining(p position) int64 {
	units := p.account.limit - p.spent()
	for _, s := range p.window.shares {
		switch {
		case s.run == h.run:
		case h.ledger.alive(s.run):
			units -= s.spent
		default:
			units -= s.holds()
		}
	}
	return units
}

// find returns the book of an account, or nil. The two point to each other once they have met,
// since each look into a map of all tenants is three cache misses.
func (h *Holder) find(a *account) *book {
	if a.book == nil || a.book.account != a {
		if a.book = h.books[a.id]; a.book != nil {
			a.book.account = a
		}
	}
	return a.book
}

// book returns the book of an account, which may be new.
func (h *Holder) book(a *account) *book {
	if h.find(a) == nil {
		a.book = &book{id: a.id, account: a}
		h.books[a.id], h.shelf = a.book, append(h.shelf, a.book)
	}
	return a.book
}

// account returns the account of a book, or nil if the ledger has forgotten it. The book must still be
// in books: this would link a swept one to its account again, and loans written in it would be forgotten.
func (h *Holder) account(b *book) *account {
	if b.account == nil || b.account.deleted != 0 {
		b.account = h.ledger.accounts[b.id]
	}
	return b.account
}

// unlink parts every book from its account, before the books or the ledger are replaced.
func (h *Holder) unlink() {
	for _, b := range h.books {
		b.account = nil
	}
}

// stock returns the book's side of a window, which is valid until the next is taken.
func (b *book) stock(start int64) *stock {
	for i := len(b.stocks) - 1; i >= 0; i-- {
		if b.stocks[i].start == start {
			return &b.stocks[i]
		}
	}
	b.stocks = append(b.stocks, stock{start: start})
	return &b.stocks[len(b.stocks)-1]
}

// sweep forgets ended windows and idle books, a few at a time. A stock must outlast its window in
// the ledger, or its units would be handed out again.
func (h *Holder) sweep(now clock.Instant) {
	for range (len(h.shelf) + sweepTicks - 1) / sweepTicks {
		h.swept = (h.swept + 1) % len(h.shelf)
		b := h.shelf[h.swept]
		first, standing := int64(1<<62), false
		if a := h.account(b); a != nil {
			first, _ = h.ledger.span(a)
			standing = h.claimed(a) > 0
		}
		b.stocks = slices.DeleteFunc(b.stocks, func(s stock) bool { return s.start < first })
		if standing && b.rate(now) == 0 {
			h.reviewSoon(b)
		}
		if len(b.stocks) == 0 && !standing && !b.isSoon && !b.isLater {
			last := len(h.shelf) - 1
			h.shelf[h.swept], h.shelf[last] = h.shelf[last], nil
			h.shelf = h.shelf[:last]
			delete(h.books, b.id)
			b.account = nil
		}
	}
}
