package bank

import (
	"math"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A node that finds that it was the last bank of a line, or has that bank's file, deposits the line's pools of lasting windows.
// Nobody else can have sold from them. Deposits are totals, so a copy of the file or a second try adds nothing.

// An estate is the bank of a line that has ended. It sends and receives nothing, so its pools never shrink.
type estate struct {
	*bank
	next   uint32 // account
	isOwed bool   // this round has found something that the log lacks, or that the book cannot yet tell
	due    time.Duration
}

const (
	// An estate makes at most mostDeposits in a heartbeat, which the log takes beside its other work.
	mostDeposits = 400
	// estatePause is how long it gives the log, before it looks for deposits that have been lost.
	estatePause = 400 * time.Millisecond
)

// findEstate is called as a tenure begins.
func (n *Node) findEstate(post *book.Post) {
	if n.bank != nil {
		if _, ok := post.EndedWith(n.bank.tenure); ok {
			n.estate = &estate{bank: n.bank}
			n.bank.awaitsSeal = false // it sells nothing
		}
	} else if w := n.will; w != nil && w.epoch == n.book.Epoch() && w.heir == 0 {
		if line, ok := post.EndedWith(w.tenure); ok {
			n.estate = &estate{bank: newBank(n, w.vault, &book.Post{Line: line, Tenure: w.tenure})}
		}
	}
}

func (n *Node) tendEstate(now Instant) {
	e := n.estate
	if e == nil || now.Awake < e.due {
		return
	}
	if _, ok := n.post.EndedWith(e.tenure); !ok {
		n.estate = nil
		return
	}
	e.book, e.generation, e.due = n.book, max(e.generation+1, 1), now.Awake+heartbeat
	if e.setTime(now); e.time < now.Wall {
		return // it has no horizon
	}
	c := new(nodev1.BankCommand)
	for end := min(e.next+4*sweepStep, e.book.Size()); e.next < end && len(c.Moves) < mostDeposits; e.next++ {
		if m := e.depositOf(e.next); m != nil {
			c.Moves, e.isOwed = append(c.Moves, m), true
		}
	}
	if e.next >= e.book.Size() {
		if !e.isOwed {
			c.Ending = &nodev1.Ending{Settled: uint32(e.line)}
		}
		e.next, e.isOwed, e.due = 0, false, now.Awake+estatePause
	}
	if len(c.Moves) > 0 || c.Ending != nil {
		e.propose(c)
	}
}

// depositOf returns a move with all that the line has of an account, unless the log has that.
func (e *estate) depositOf(id uint32) *nodev1.Move {
	if a := e.book.Account(id); a == nil || a.Bucket || a.PerSubject || a.Period.Fleeting() {
		return nil
	}
	row, ok := e.entry(id)
	ok = ok && row.advance.lot == 0
	if e.isOwed = e.isOwed || !ok && !e.book.DealAt(e.time).Empty(); !ok || e.present(row) == nil {
		return nil
	}
	p := e.present(row)
	w, total := e.window(row, p), p.deposited+int64(math.Floor(p.left))
	_, logged := e.book.Granted(id, w, e.line)
	if logged >= total && (!row.IsLong() || e.book.Reported(id, w, e.line).Spent >= int64(p.used)) {
		return nil
	}
	r, _, _ := e.book.Opening(id, w)
	return &nodev1.Move{
		Account: id, Created: row.Created, WindowEnd: int64(w.End), Line: uint32(e.line), Deposited: total, Spent: int64(p.used), Traded: new(e.traded(p, &r)),
	}
}

// IsWindingUp reports whether the node is to deposit the units of a region that is being retired. It should then
// stop only once it has finished, since it will never start again.
func (n *Node) IsWindingUp(now Instant) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return (n.estate != nil || n.bank != nil && !n.bank.serves()) && n.book.IsRetiring(n.regionName) && n.book.Horizon() >= now.Wall
}

// isRetiring reports whether a region is being retired. Its bank then trades no more, and stays until its line has ended.
func (b *bank) isRetiring(region int) bool { return b.book.IsRetiring(b.book.Regions()[region]) }

// tendRetirement ends the line of a region that is being retired, once its gates have given back their units, and no more can be dealt or given to it.
// A gate hands over to a keeper if it can, since the keeper stays until the retirement has ended.
func (b *bank) tendRetirement() {
	if b.isRetiring(b.region) && !b.book.IsDealtFrom(b.region, b.time-stillFor) && len(b.holders) == 0 && !b.serves() && (b.self.Keeper || b.heir() == nil) {
		b.propose(&nodev1.BankCommand{Ending: &nodev1.Ending{Post: b.book.Post(b.region).Number}})
	}
}
