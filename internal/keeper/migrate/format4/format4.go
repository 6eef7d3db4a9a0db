// Package format4 reads the quota ledger of format 4, to find what had been spent when a cluster stopped.
//
// That ledger dealt each window to keepers. What a keeper had not given back, it may have handed to gates, so
// all that is out of the window's reserve counts as spent. A window was stored only once units moved in it, and
// was otherwise derived. derive.go repeats that derivation, and must never change.
package format4

import (
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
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
	row, err := parse(value)
	for kind, load := range map[protowire.Number]func(message) error{1: l.loadHead, 2: l.loadRoster, 3: l.loadPage} {
		for _, b := range row.bytes[kind] {
			m, parsing := parse(b)
			err = errors.Join(err, parsing, load(m))
		}
	}
	return err
}

func (l *Ledger) loadHead(m message) error {
	l.time, l.voidUntil = m.number[2], m.number[4]
	return nil
}

func (l *Ledger) loadRoster(m message) error {
	bequest, err := parse(slices.Concat(m.bytes[7]...))
	r := roster{number: m.number[1], since: m.number[2], left: m.number[4], heir: m.number[6], testator: bequest.number[1], horizon: bequest.number[2]}
	runs, homes := tape{rest: slices.Concat(m.bytes[3]...)}, slices.Concat(m.bytes[5]...)
	for len(runs.rest) > 0 {
		home, n := protowire.ConsumeFixed32(homes)
		if r.seats = append(r.seats, seat{runs.next(), int64(home)}); n < 0 || runs.torn {
			return errCorrupt
		}
		homes = homes[n:]
	}
	l.rosters = append(l.rosters, r)
	return err
}

// loadPage reads the accounts that one entry changed. Each replaces any earlier record of itself.
func (l *Ledger) loadPage(m message) error {
	if l.accounts == nil {
		l.accounts = map[string]*account{}
	}
	t := &tape{rest: slices.Concat(m.bytes[3]...)}
	for _, id := range m.bytes[2] {
		a, parts := t.account(), strings.SplitN(string(id), " ", 3)
		a.seconds, _ = strconv.ParseInt(parts[0], 10, 64)
		if t.torn || len(parts) != 3 || a.seconds < 1 || a.cost < 1 || a.limit < 0 {
			return errCorrupt
		}
		l.accounts[string(id)] = a
	}
	return nil
}

// A tape is a packed run of numbers.
type tape struct {
	rest []byte
	torn bool // it ended too soon
}

func (t *tape) next() int64 {
	v, n := protowire.ConsumeVarint(t.rest)
	if n < 0 {
		t.torn, t.rest = true, nil
		return 0
	}
	t.rest = t.rest[n:]
	return int64(v)
}

// count reads the length of a list. It is never more than the tape could hold.
func (t *tape) count() int64 { return min(t.next(), int64(len(t.rest))+1) }

func (t *tape) skip(n int) {
	for range n {
		t.next()
	}
}

func (t *tape) account() *account {
	a := &account{limit: t.next(), cost: t.next(), deleted: t.next() != 0, born: t.next(), claims: map[int64]int64{}}
	for range t.count() {
		home := t.next()
		a.claims[home] = t.next()
	}
	for range t.count() {
		w := window{start: t.next(), reserve: t.next(), roster: t.next()}
		t.skip(2) // strict, short
		for range t.count() {
			w.shares = append(w.shares, &share{run: t.next(), granted: t.next(), returned: t.next(), target: t.next(), spent: t.next(), sliced: t.next()})
			t.skip(2) // refused, refusing
		}
		a.windows = append(a.windows, w)
	}
	return a
}

// A message holds the fields of a protobuf message by their numbers, since its schema is gone.
type message struct {
	number map[protowire.Number]int64
	bytes  map[protowire.Number][][]byte
}

func parse(b []byte) (message, error) {
	m := message{map[protowire.Number]int64{}, map[protowire.Number][][]byte{}}
	for len(b) > 0 {
		field, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			return m, errCorrupt
		}
		_, _, tag := protowire.ConsumeTag(b)
		switch kind {
		case protowire.VarintType:
			v, _ := protowire.ConsumeVarint(b[tag:])
			m.number[field] = int64(v)
		case protowire.BytesType:
			v, _ := protowire.ConsumeBytes(b[tag:])
			m.bytes[field] = append(m.bytes[field], v)
		}
		b = b[size:]
	}
	return m, nil
}
