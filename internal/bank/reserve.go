package bank

import (
	"math"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A window's reserve is in the log, where no fault can take it. A bank draws from it ahead of need. A lowering is only a subtraction
// from the reserve, and if that leaves it negative, banks deposit until it is not.

type reserves struct {
	moves     queue[heldMove]
	overdrawn []overdraft
	// The accounts from nextToSweep on may have been lowered.
	isSweeping  bool
	nextToSweep uint32
	movesDue    bool
}

type heldMove struct {
	*nodev1.Move
	flush uint64
}

// An overdraft is an account whose reserve is negative, or that has a deposit which the log may lack.
type overdraft struct {
	account uint32
	due     book.Time
	tries   int
}

const (
	// depositEvery outlasts a commit, so that a bank sees the others' deposits before it makes another.
	depositEvery book.Time = 700
)

const mostMoves = 1000 // in one command

func (b *bank) window(e entry, p *pile) book.Window { return e.Period.At(p.asOf - 1) }

// isFrozen reports whether rule 7 forbids spending from a pool at a time.
func (b *bank) isFrozen(e entry, p *pile, t book.Time) bool {
	return !e.Bucket && b.book.IsFrozen(e.id, b.window(e, p), t)
}

func (b *bank) followReserves(changes book.Changes) {
	if changes.All {
		b.generation = max(b.generation+1, 1)
		if changes.Lowered {
			b.sweepReserves()
		}
	}
	for _, id := range changes.Accounts {
		if r := b.rows.find(id); r != nil {
			r.generation = 0
			b.drawOnRaise(id, r)
		}
		if changes.Lowered {
			b.entry(id)
		}
	}
	for _, id := range changes.Accounts {
		b.stirred.add(id)
	}
}

// drawOnRaise reviews a window whose pool is empty and whose reserve is not, so that the first call after a raise finds units.
func (b *bank) drawOnRaise(id uint32, r *row) {
	a := b.book.Account(id)
	if a == nil || a.Bucket || a.Period.Fleeting() || r.latest.asOf <= b.time || r.latest.left >= 1 || b.book.Reserve(id, a.Period.At(b.time), book.Never) <= 0 {
		return
	}
	if e, ok := b.entry(id); ok {
		b.review(e)
	}
}

func (b *bank) sweepReserves() { b.isSweeping, b.nextToSweep = true, 0 }

// followReserve puts what the log has granted in an account's pools, and notes an overdraft.
func (b *bank) followReserve(e entry) {
	e.generation = b.generation
	for _, p := range e.piles() {
		if p.asOf <= b.time-edgeReach*b.tolerance {
			continue
		}
		w := b.window(e, p)
		drawn, deposited := b.book.Granted(e.id, w, b.line)
		if more := float64(drawn - p.drawn); more > 0 && !p.isBlank {
			b.credit(e, p, more)
			p.drawn = drawn
			b.changed(e, p)
			e.demand.Drew()
		}
		if isUnpaid := b.repay(e, p); !e.isOverdrawn && (isUnpaid || deposited < p.deposited || b.book.Reserve(e.id, w, book.Never) < 0) {
			e.isOverdrawn, b.overdrawn = true, append(b.overdrawn, overdraft{account: e.id})
		}
	}
}

func (b *bank) draw(e entry, units float64) {
	if p := b.present(e); !p.isBlank {
		e.drewAt = b.time
		b.move(e, p, p.drawn+int64(upTo(units, mostUnits)))
	}
}

func (b *bank) move(e entry, p *pile, drawn int64) {
	m := &nodev1.Move{Account: e.id, WindowEnd: int64(p.asOf), Line: uint32(b.line), Drawn: drawn, Deposited: p.deposited}
	b.moves.push(heldMove{m, b.flushed + 1})
}

// tendReserves reports whether there is more to do at once.
func (b *bank) tendReserves() (more bool) {
	for end := min(b.nextToSweep+sweepStep, b.book.Size()); b.isSweeping && b.nextToSweep < end; b.nextToSweep++ {
		id := b.nextToSweep
		if a := b.book.Account(id); a != nil && !a.Bucket && b.book.Reserve(id, a.Period.At(b.time), book.Never) < 0 {
			b.entry(id)
		} else if r := b.rows.find(id); r != nil && r.latest.deposited > 0 {
			b.entry(id)
		}
	}
	b.isSweeping = b.isSweeping && b.nextToSweep < b.book.Size()
	work := 0
	for i := range b.overdrawn {
		if o := &b.overdrawn[i]; o.due <= b.time && work < sweepStep {
			work++
			b.deposit(o)
		}
	}
	b.overdrawn = slices.DeleteFunc(b.overdrawn, func(o overdraft) bool { return o.due == book.Never })
	if b.movesDue = b.moves.len() > 0; b.movesDue {
		b.wantsFlush = true
	}
	return b.isSweeping || work == sweepStep
}

// deposit gives the reserve the region's part of what it lacks. If that has not been enough, it gives all that is lacking.
func (b *bank) deposit(o *overdraft) {
	e, ok := b.entry(o.account)
	if o.due = b.time + depositEvery; e.row != nil && !ok {
		return
	}
	isOwed := false
	for i := 0; ok && i < 2; i++ {
		p := e.piles()[i]
		if e.Bucket || p.asOf <= b.time {
			continue
		}
		w := b.window(e, p)
		_, logged := b.book.Granted(e.id, w, b.line)
		lacking := float64(-b.book.Reserve(e.id, w, book.Never) - (p.deposited - logged))
		unpaid := b.unpaid(e, p)
		if isOwed = isOwed || max(lacking, unpaid) > 0 || logged < p.deposited; max(lacking, unpaid) > 0 {
			if r, _, ok := b.book.Opening(e.id, w); ok && o.tries == 0 && r.Whole.Flow > 0 {
				lacking = math.Ceil(lacking * min(p.had/r.Whole.Flow, 1))
			}
			lacking = max(lacking, 0) + unpaid
			if lacking > p.left && p.gates == mayHold {
				b.recall(e, 0)
				o.due = b.time + recallWait
			}
			units := math.Floor(min(lacking, p.left))
			p.left, p.had, p.deposited = p.left-units, p.had-units, p.deposited+int64(units)
			b.touch(e)
		}
		if logged < p.deposited {
			b.move(e, p, p.drawn)
		}
	}
	if o.tries++; !isOwed {
		o.due, b.rows.at(o.account).isOverdrawn = book.Never, false
	}
}

func (b *bank) sendMoves() {
	for b.movesDue && b.moves.len() > 0 && b.moves.front().flush <= b.backed {
		c := new(nodev1.BankCommand)
		for len(c.Moves) < mostMoves && b.moves.len() > 0 && b.moves.front().flush <= b.backed {
			c.Moves = append(c.Moves, b.moves.pop().Move)
		}
		b.propose(c)
	}
}
