package escrow

import (
	"cmp"
	"fmt"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	// staleness is how many records the pages may hold for each account.
	staleness = 3
	// These keep a page to a megabyte or two. A row that is too large cannot be sent in a snapshot.
	maxPage    = 2048    // accounts
	maxFigures = 1 << 18 // since a window in use keeps a share for every run that has had one
)

// pages is how accounts are saved: a row, or a few, for each entry of the log, with all that it changed.
//
// A row for each account would be plainer. But thousands change every second, all over the table,
// and keeping them sorted was a fifth of a keeper's work. Pages are only appended, and a later record
// of an account replaces an earlier. When they have grown too many the oldest goes, and whatever it
// alone recorded is recorded again. Every keeper has the same pages.
type pages struct {
	kept    []page // oldest first
	records int    // in all of them
	last    uint64 // the number of the latest
	dirty   []*account
	rows    []row // that Save has yet to pass on
	failure error
	scratch nodev1.LedgerPage
}

type page struct {
	number   uint64
	accounts []*account
}

// touch has an account recorded on the next page.
func (l *Ledger) touch(a *account) {
	if a.page != l.last+1 {
		a.page, l.dirty = l.last+1, append(l.dirty, a)
	}
}

// turnPage ends an entry's page.
func (l *Ledger) turnPage() {
	if len(l.dirty) == 0 {
		return
	}
	for most := 4 * len(l.dirty); l.records > staleness*len(l.accounts) && len(l.dirty) < most; {
		l.dropPage()
	}
	for len(l.dirty) > 0 {
		l.dirty = l.writePage(l.dirty)
	}
	l.dirty = nil
}

// writePage records as many of the accounts as fit on a page.
func (l *Ledger) writePage(accounts []*account) (rest []*account) {
	p, t := &l.scratch, tape{figures: l.scratch.Figures[:0]}
	p.Accounts = p.Accounts[:0]
	for i, a := range accounts {
		if i == maxPage || len(t.figures) >= maxFigures {
			accounts, rest = accounts[:i], accounts[i:]
			break
		}
		a.page, l.failure = l.last+1, cmp.Or(l.failure, a.audit())
		p.Accounts = append(p.Accounts, string(a.id))
		a.spool(&t)
	}
	p.Number, p.Figures = l.last+1, t.figures
	l.write(rowKey(pageRow, p.Number), &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Page{Page: p}})
	l.keep(page{p.Number, accounts})
	return rest
}

func (l *Ledger) keep(p page) {
	l.kept, l.records, l.last = append(l.kept, p), l.records+len(p.accounts), p.number
}

func (l *Ledger) dropPage() {
	old := l.kept[0]
	for _, a := range old.accounts {
		if a.page == old.number {
			l.touch(a)
		}
	}
	l.kept[0] = page{}
	l.kept, l.records = l.kept[1:], l.records-len(old.accounts)
	l.rows = append(l.rows, row{key: rowKey(pageRow, old.number)})
}

func (l *Ledger) loadPage(saved *nodev1.LedgerPage) error {
	if saved.Number <= l.last {
		return fmt.Errorf("quota ledger: page %d follows page %d", saved.Number, l.last)
	}
	p, t := page{number: saved.Number}, tape{figures: saved.Figures, reading: true}
	for _, id := range saved.Accounts {
		a := l.accounts[ID(id)]
		if a == nil {
			a = l.add(ID(id))
		}
		if a.spool(&t); t.torn || a.seconds < 1 || a.cost < 1 || a.limit < 0 {
			return fmt.Errorf("quota ledger: %q is not a valid account", id)
		} else if err := a.audit(); err != nil {
			return err
		}
		a.page, p.accounts = p.number, append(p.accounts, a)
	}
	l.keep(p)
	return nil
}

// spool writes an account to a tape, or reads it from one.
func (a *account) spool(t *tape) {
	figures(t, &a.limit, &a.cost, &a.deleted)
	figures(t, &a.born)
	for i := range length(t, &a.standing) {
		figures(t, &a.standing[i].home)
		figures(t, &a.standing[i].parts)
	}
	for i := range length(t, &a.windows) {
		w := &a.windows[i]
		figures(t, &w.start, &w.reserve)
		figures(t, &w.roster)
		flags(t, &w.strict, &w.short)
		for j := range length(t, &w.shares) {
			s := &w.shares[j]
			figures(t, &s.run)
			figures(t, &s.granted, &s.returned, &s.target, &s.spent, &s.sliced, &s.refused)
			flags(t, &s.refusing)
		}
	}
}

// A tape is written and read by the same code, so that the two cannot disagree.
type tape struct {
	figures []int64
	reading bool
	torn    bool // it ended too soon
}

// pass writes a figure, or returns the next one read.
func (t *tape) pass(n int64) int64 {
	switch {
	case !t.reading:
		t.figures = append(t.figures, n)
	case len(t.figures) == 0:
		n, t.torn = 0, true
	default:
		n, t.figures = t.figures[0], t.figures[1:]
	}
	return n
}

func figures[T ~int64 | ~uint64 | ~uint32](t *tape, all ...*T) {
	for _, p := range all {
		if n := T(t.pass(int64(*p))); t.reading {
			*p = n
		}
	}
}

func flags(t *tape, all ...*bool) {
	for _, p := range all {
		var n int64
		if *p {
			n = 1
		}
		if n = t.pass(n); t.reading {
			*p = n != 0
		}
	}
}

func length[T any](t *tape, items *[]T) int {
	if n := t.pass(int64(len(*items))); t.reading {
		t.torn = t.torn || n < 0 || n > int64(len(t.figures))
		*items = make([]T, max(0, min(n, int64(len(t.figures)))))
	}
	return len(*items)
}
