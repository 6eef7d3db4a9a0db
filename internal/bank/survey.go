package bank

import (
	"math"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file answers operators' questions. Nothing in it moves a unit.

// refusals counts the calls that one limit has refused at one gate.
type refusals struct {
	created uint64
	end     book.Time // of the window, or of the second for a bucket, that the next three are of
	reached int64
	empty   int64
	// withRoom is the part of empty that is in today. Those were over the limit after all, if the window turns out to be spent.
	withRoom int64
	day      book.Time
	today    int64
}

const day = book.Period(24 * time.Hour / time.Second)

// CountRefusals notes a call's final outcome, if any of its limits refused it or, in shadow, would have.
// It reports whether the call was refused though its limits seem to have had room.
func (n *Node) CountRefusals(ch *Charge) (hadRoom bool) {
	p := &n.purse
	p.mu.Lock()
	defer p.mu.Unlock()
	hadRoom = ch.Outcome == Empty
	for i := range ch.Items {
		item := &ch.Items[i]
		a := p.book.Account(item.Account)
		if !item.Refused || item.PerSubject || a == nil {
			continue
		}
		r := p.refusals.at(item.Account)
		if today := day.At(ch.At).Start; r.created != a.Created || r.day < today {
			r.created, r.day, r.today, r.withRoom = a.Created, today, 0, 0
		}
		if r.end < item.Window.End {
			r.end, r.reached, r.empty, r.withRoom = item.Window.End, 0, 0, 0
		}
		switch {
		case ch.Outcome == Reached || item.Shadow:
			if r.reached++; a.Period.Fleeting() {
				r.today, r.withRoom = r.today-r.withRoom, 0
			}
		case item.Remaining >= item.Cost && (r.reached == 0 || !a.Period.Fleeting()):
			r.empty, r.withRoom, r.today = r.empty+1, r.withRoom+1, r.today+1
		default:
			r.empty, hadRoom = r.empty+1, false
		}
	}
	return hadRoom
}

// Survey fills in what the node has of some windows.
func (n *Node) Survey(s *nodev1.BankSurvey, now Instant) {
	n.do(now, func(now Instant) {
		s.Node = uint64(n.self.ID)
		if b := n.bank; b != nil && b.time >= now.Wall {
			s.BankLine, s.LostAt = uint32(b.line), int64(max(b.lostGateAt, b.blank))
			for _, h := range b.holders {
				s.Holders = append(s.Holders, uint64(h.gate))
			}
		}
		for _, q := range s.Balances {
			if a := n.book.Account(q.Account); a == nil || a.Created != q.Created {
				q.Unopened = true
				continue
			}
			n.withPurse(func() { s.PurseLine = uint32(n.purse.line); n.purse.survey(q, now.Wall) })
			if s.BankLine != 0 {
				q.Pool = n.bank.survey(q)
			}
		}
	})
}

func (p *purse) survey(q *nodev1.Balance, t book.Time) {
	end := book.Time(q.WindowEnd)
	if r := p.refusals.find(q.Account); r != nil && r.created == q.Created {
		if r.end == end {
			q.Refused, q.RefusedWithRoom = r.reached, r.empty
		}
		if r.day == day.At(t).Start {
			q.RefusedWithRoomToday = r.today
		}
	}
	item := Item{Account: q.Account}
	if p.reach(t); p.book.Account(q.Account).PerSubject || !p.look(&item, t) {
		q.Unopened = true
	} else if c := item.cell; c.bucket {
		q.InPurse, q.Unreported = c.latest.left, int64(c.used)
	} else if l := c.lot(end); l != nil {
		if q.InPurse = l.left; l == &c.latest {
			q.Unreported = int64(c.inLot)
		}
	}
}

func (b *bank) survey(q *nodev1.Balance) *nodev1.Pool {
	if a := b.book.Account(q.Account); a.PerSubject {
		return b.surveySubject(q)
	}
	e, ok := b.entry(q.Account)
	if !ok {
		return nil
	} else if e.Bucket {
		return &nodev1.Pool{Left: e.latest.left, HomeSince: int64(e.demand.HomeSince(b.time))}
	}
	p := e.pile(book.Time(q.WindowEnd))
	if p == nil {
		return nil
	}
	_, debt := b.pending(e, p)
	return &nodev1.Pool{Left: p.left, Spent: int64(max(p.used+debt, 0)), Held: p.held(), Sold: p.sold(), Recalled: p.gates == holdNone, HomeSince: int64(e.demand.HomeSince(b.time))}
}

func (b *bank) surveySubject(q *nodev1.Balance) *nodev1.Pool {
	r, ok := b.book.RegimeAt(q.Account, b.time)
	if !ok || q.Subject == nil {
		return nil
	} else if b.book.Account(q.Account).Period == book.Open {
		open := b.openCalls.totals[subjectKey{q.Account, *q.Subject}]
		return &nodev1.Pool{Left: float64(max(r.Limit-open, 0)), Spent: open}
	}
	// No subject can pay this cost, so no room is made for it.
	c, ok := b.priceSubject(&hopItem{account: q.Account, subject: *q.Subject, cost: mostDebt, limit: r.Limit})
	if !ok {
		return nil
	}
	if e := &c.stake; e.stake != nil {
		return &nodev1.Pool{Left: max(e.left, 0), Spent: int64(math.Round(either(e.Bucket, e.gone, e.spent)))}
	}
	unit := fine(c.account)
	return &nodev1.Pool{Left: float64(c.answer(b.time, false).left), Spent: (c.debt + unit - 1) / unit}
}

// ReadBook lends f the node's book. Hops wait meanwhile, so it must be brief.
func (n *Node) ReadBook(f func(*book.Book)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(n.book)
}
