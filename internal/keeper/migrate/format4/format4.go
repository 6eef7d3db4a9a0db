// Package format4 reads the quota ledger of format 4, to find what had been spent when a cluster stopped.
//
// That ledger dealt each window to keepers. What a keeper had not given back, it may have handed to gates, so
// all that is out of the window's reserve counts as spent. A window was stored only once units moved in it, and
// was otherwise derived. derive.go repeats that derivation, and must never change.
package format4

import (
	"errors"
	"iter"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate/tollgate/internal/keeper/migrate/fields"
)

var errCorrupt = errors.New("a row of the old quota ledger is corrupt")

// A Ledger holds the rows that have been loaded. Its zero value is empty.
type Ledger struct {
	time      int64 // the log's, in Unix milliseconds
	voidUntil int64 // nobody knows what was spent of windows that start before this
	rosters   []roster
	accounts  map[string]*account // by "SECONDS NAME TENANT"
}

// Spending is the most that was spent of one limit's window.
type Spending struct {
	Tenant, Name string
	Seconds      int64 // the length of the window
	Start        int64 // Unix seconds; zero if nobody knows what was spent
	Units        int64
}

// VoidUntil returns a time in Unix milliseconds. A restore has lost what was spent of the windows that start before it.
func (l *Ledger) VoidUntil() int64 { return l.voidUntil }

// Spent yields the spending in the latest window of each account. That is not known for a deleted limit,
// for a window that a restore had closed, or if the next window had been dealt already.
func (l *Ledger) Spent() iter.Seq[Spending] {
	return func(yield func(Spending) bool) {
		for id, a := range l.accounts {
			parts := strings.SplitN(id, " ", 3)
			s := Spending{Tenant: parts[2], Name: parts[1], Seconds: a.seconds}
			start := l.time / 1000 / a.seconds * a.seconds
			nextIsDealt := (start+a.seconds)*1000 <= l.time+lead
			if !a.deleted && start*1000 >= l.voidUntil && !nextIsDealt && len(l.rosters) > 0 {
				s.Start, s.Units = start, a.limit-l.window(a, start).reserve
			}
			if !yield(s) {
				return
			}
		}
	}
}

// Load reads the value of one row. Rows must come in the order of their keys.
func (l *Ledger) Load(value []byte) error {
	row := fields.Message(value)
	if !row.IsWhole() {
		return errCorrupt
	} else if head := row.Get(1); head != nil {
		l.time, l.voidUntil = head.Int(2), head.Int(4)
	} else if roster := row.Get(2); roster != nil {
		return l.loadRoster(roster)
	}
	return l.loadPage(row.Get(3))
}

func (l *Ledger) loadRoster(m fields.Message) error {
	bequest := m.Get(7)
	r := roster{number: m.Int(1), since: m.Int(2), left: m.Int(4), heir: m.Int(6), testator: bequest.Int(1), horizon: bequest.Int(2)}
	runs, homes := tape{fields.Tape{Rest: m.Get(3)}}, m.Get(5)
	for len(runs.Rest) > 0 {
		home, n := protowire.ConsumeFixed32(homes)
		if r.seats = append(r.seats, seat{runs.Next(), int64(home)}); n < 0 || runs.Torn {
			return errCorrupt
		}
		homes = homes[n:]
	}
	l.rosters = append(l.rosters, r)
	return nil
}

// loadPage reads the accounts that one entry changed. Each replaces any earlier record of itself.
func (l *Ledger) loadPage(m fields.Message) error {
	if l.accounts == nil {
		l.accounts = map[string]*account{}
	}
	t := &tape{fields.Tape{Rest: m.Get(3)}}
	for _, id := range m.All(2) {
		a, parts := t.account(), strings.SplitN(string(id), " ", 3)
		a.seconds, _ = strconv.ParseInt(parts[0], 10, 64)
		if t.Torn || len(parts) != 3 || a.seconds < 1 || a.cost < 1 || a.limit < 0 {
			return errCorrupt
		}
		l.accounts[string(id)] = a
	}
	return nil
}

// A tape is a packed run of numbers.
type tape struct{ fields.Tape }

// count reads the length of a list. It is never more than the tape could hold.
func (t *tape) count() int64 { return min(t.Next(), int64(len(t.Rest))+1) }

func (t *tape) skip(n int) {
	for range n {
		t.Next()
	}
}

func (t *tape) account() *account {
	a := &account{limit: t.Next(), cost: t.Next(), deleted: t.Next() != 0, born: t.Next(), claims: map[int64]int64{}}
	for range t.count() {
		home := t.Next()
		a.claims[home] = t.Next()
	}
	for range t.count() {
		w := window{start: t.Next(), reserve: t.Next(), roster: t.Next()}
		t.skip(2) // strict, short
		for range t.count() {
			w.shares = append(w.shares, &share{run: t.Next(), granted: t.Next(), returned: t.Next(), target: t.Next(), spent: t.Next(), sliced: t.Next()})
			t.skip(2) // refused, refusing
		}
		a.windows = append(a.windows, w)
	}
	return a
}
