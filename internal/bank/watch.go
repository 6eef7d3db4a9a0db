package bank

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A limit with notify needs prompter and finer reports than reports.go makes, but only near one of its percentages.
// The book says how much more must be reported for the next alert, and each line reports once it has kept back a fair part of that.
// If the lines have spent enough together, one of them has kept back so much. Its report leaves less to go, and the others look again.

const (
	// lookAfter is how long after spending, or after a report that may be lost, the bank looks at an account. It outlasts a commit.
	lookAfter book.Time = 1000
	// looksAtOnce bounds how long hops wait for this work.
	looksAtOnce = 128
	// mostWatched reports go in a heartbeat. Keepers can apply so many from every region, so draws and revocations wait behind no backlog.
	mostWatched = 250
	// lateReports is how long after its end a window is still reported on. The book forgets it soon after.
	lateReports book.Time = 4000
)

type watching struct {
	watches     []watch // by account; it ends at the last that has been watched
	later       queue[dueReview]
	soon        queue[uint32]
	nextToWatch uint32 // the accounts from here up to lastToWatch may have been given a notify, or a lower limit
	lastToWatch uint32
	watched     []*nodev1.Move // for the next heartbeat
}

// A watch is a set of these.
type watch uint8

const (
	isWatched watch = 1 << iota
	inLater
	inSoon
)

// lookLater is called whenever an account is spent from, or refuses a call.
func (b *bank) lookLater(id uint32) {
	if int(id) < len(b.watches) && b.watches[id]&(isWatched|inLater) == isWatched {
		b.watches[id] |= inLater
		b.later.push(dueReview{id, b.time + lookAfter})
	}
}

func (b *bank) lookSoon(id uint32) {
	if b.book.Notify(id) == "" {
		return
	}
	b.watches = append(b.watches, make([]watch, max(int(id)+1-len(b.watches), 0))...)
	if b.watches[id]&inSoon == 0 {
		b.soon.push(id)
	}
	b.watches[id] |= isWatched | inSoon
}

func (b *bank) followWatches(changes book.Changes) {
	if !b.book.HasNotify() {
		return
	}
	if changes.All {
		b.nextToWatch, b.lastToWatch = 0, b.book.Size()
	}
	for _, id := range changes.Accounts {
		b.lookSoon(id)
	}
}

// tendWatches reports whether there is more to do at once.
func (b *bank) tendWatches() (more bool) {
	for end := min(b.nextToWatch+sweepStep, b.lastToWatch); b.nextToWatch < end; b.nextToWatch++ {
		b.lookSoon(b.nextToWatch)
	}
	for range looksAtOnce {
		switch {
		case len(b.watched) >= mostWatched:
			return b.nextToWatch < b.lastToWatch
		case b.soon.len() > 0:
			b.look(b.soon.pop(), inSoon)
		case b.later.len() > 0 && b.later.front().at <= b.time:
			b.look(b.later.pop().account, inLater)
		default:
			return b.nextToWatch < b.lastToWatch
		}
	}
	return true
}

// look makes the reports that an account is due, once it has been taken from a queue.
func (b *bank) look(id uint32, from watch) {
	if b.watches[id] &^= from; b.book.Notify(id) == "" {
		b.watches[id] &^= isWatched
		return
	}
	e, ok := b.entry(id)
	if !ok {
		b.lookLater(id)
		return
	}
	for _, p := range e.piles() {
		if p.asOf <= b.time-lateReports || b.window(e, p).Start > b.time {
			continue
		}
		if m := b.watchedReport(e, p); m != nil {
			b.watched = append(b.watched, m)
			b.lookLater(id)
		}
	}
}

// watchedReport returns a window's report if an alert may be waiting for it, and otherwise nil.
func (b *bank) watchedReport(e entry, p *pile) *nodev1.Move {
	w := b.window(e, p)
	g, ok := b.book.Gauge(e.id, w)
	if !ok {
		return nil
	}
	if open, _ := b.pending(e, p); open > 0 {
		b.lookLater(e.id) // since holds end with no word
	}
	keptBack := max(int64(b.final(e, p, p.used))-b.book.Reported(e.id, w, b.line).Spent, 0)
	if keptBack > 0 {
		b.touch(e) // or an heir would count on from the last sale
	}
	// After a crash the reports never add up to the limit, but the bank still finds out that nothing is left.
	gone := int64(b.spent(e, p)) + b.book.Credits(e.id).Withheld
	hasRunOut := gone-g.Beyond >= g.Full
	// Half of an equal part, so that the lines mostly report together, and not one after another.
	isDue := keptBack > 0 && keptBack*2*int64(len(b.book.Regions())) >= g.Shortfall()
	// An edit can make an alert due with no news from any line. The log still needs a report to look at the account.
	if !hasRunOut && !isDue && (g.Shortfall() > 0 || !b.speaksFor(e.id)) {
		return nil
	}
	m := b.report(e, p)
	if m != nil && hasRunOut {
		m.Gone = gone
	}
	return m
}

// speaksFor reports whether an account falls to this line, when the lines that are dealt divide the accounts among themselves.
func (b *bank) speaksFor(id uint32) bool {
	lines := b.book.DealAt(book.Never).Lines
	dealt := slices.DeleteFunc(lines[:], func(l book.Line) bool { return l == 0 })
	return len(dealt) == 0 || dealt[int(id)%len(dealt)] == b.line
}

func (b *bank) sendWatched() {
	if len(b.watched) > 0 {
		b.propose(&nodev1.BankCommand{Moves: b.watched})
		b.watched = nil
	}
}
