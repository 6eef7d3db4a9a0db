package bank

import (
	"math"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// The log is told what each line has spent of a long window, so that an operator can make up for a line that is lost.
// The bank goes round its rows and compares them with the log. So no call does anything for a report, and one that is lost is made again.

const (
	// reportPercent of the limit must have been spent, traded or lost since a window's last report.
	reportPercent = 1
	// A heartbeat looks at sweepStep accounts, and makes at most mostReports. So 240,000 take 24 s, and a region adds at most 500 rows a second.
	mostReports = 50
	// reportEvery is the least time between two rounds. It outlasts a commit.
	reportEvery book.Time = 2000
)

type reporting struct {
	nextToReport uint32
	reportsDue   book.Time
}

func (b *bank) tendReports() {
	if b.time < b.reportsDue {
		return
	}
	var moves []*nodev1.Move
	for end := min(b.nextToReport+sweepStep, b.book.Size()); b.nextToReport < end && len(moves) < mostReports; b.nextToReport++ {
		if m := b.reportOf(b.nextToReport); m != nil {
			moves = append(moves, m)
		}
	}
	if len(moves) > 0 {
		b.propose(&nodev1.BankCommand{Moves: moves})
	}
	if b.nextToReport >= b.book.Size() {
		b.nextToReport, b.reportsDue = 0, b.time+reportEvery
	}
}

// longPool returns the present pool of an account with long windows, or nil.
func (b *bank) longPool(id uint32) (entry, *pile) {
	if a := b.book.Account(id); a != nil && a.IsLong() {
		if e, ok := b.entry(id); ok {
			return e, b.present(e)
		}
	}
	return entry{}, nil
}

// reportOf returns the report that an account is due, or nil.
func (b *bank) reportOf(id uint32) *nodev1.Move {
	if b.rows.find(id) == nil {
		return nil
	}
	e, p := b.longPool(id)
	if p == nil {
		return nil
	}
	m := b.report(e, p)
	now, hasTerms := b.book.RegimeAt(id, b.time)
	if m == nil || !hasTerms {
		return nil
	}
	if e.IsBalance() {
		b.book.AsWindow(id, &now)
	}
	logged := b.book.Reported(id, b.window(e, p), b.line)
	if max(m.Spent-logged.Spent, m.Lost-logged.Lost, *m.Traded-logged.Traded, logged.Traded-*m.Traded) < max(now.Limit*reportPercent/100, 1) {
		return nil
	}
	return m
}

// report returns all that the line has to say of a window, or nil if that is not dealt.
func (b *bank) report(e entry, p *pile) *nodev1.Move {
	r, _, ok := b.book.Opening(e.id, b.window(e, p))
	if !ok {
		return nil
	}
	m := &nodev1.Move{Account: e.id, Created: e.Created, WindowEnd: int64(p.asOf), Line: uint32(b.line), Spent: int64(b.final(e, p, p.used-p.unconfirmed)), Traded: new(b.traded(p, &r))}
	if p.gates == holdNone {
		m.Lost = p.sold()
	}
	return m
}

// sold returns what has gone to gates, and is not known to be spent.
func (p *pile) sold() int64 { return int64(math.Round(max(p.had-p.left-p.used, 0))) }

// held returns what the line has had of a window other than by draws and deposits.
func (p *pile) held() int64 { return int64(math.Round(p.had)) - p.drawn + p.deposited }

// traded returns what the line has had from other lines of a window that r opened, less what they have had from it.
func (b *bank) traded(p *pile, r *book.Regime) int64 {
	return p.held() - int64(baseOf(r, b.region, b.line).Flow)
}

// unpaid returns how much more the line must deposit of a window, since an operator has granted units in place of its own.
func (b *bank) unpaid(e entry, p *pile) float64 {
	if p.asOf == 0 {
		return 0
	}
	w := b.window(e, p)
	replaced := b.book.Replaced(e.id, w, b.line)
	if replaced == 0 {
		return 0
	}
	_, logged := b.book.Granted(e.id, w, b.line)
	return float64(max(replaced-(p.deposited-logged), 0))
}

// repay sets aside what is unpaid, before any of it can be sold or given away. It reports whether anything was.
func (b *bank) repay(e entry, p *pile) bool {
	unpaid := b.unpaid(e, p)
	if units := math.Floor(min(unpaid, p.left)); units > 0 {
		p.left, p.had, p.deposited = p.left-units, p.had-units, p.deposited+int64(units)
		b.touch(e)
	}
	return unpaid > 0
}
