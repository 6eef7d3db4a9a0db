package subject

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"
)

// A shard is what one gate knows of the subjects of a group of tenants. All the limits of one call are in one shard.
type shard struct {
	number uint16

	// mu guards the rest, and the tables. An account's lock may be taken while it is held.
	mu    sync.Mutex
	epoch uint64
	// clock is the time of every charge. It never falls in an epoch, so a window that has passed stays shut. It stays within the
	// horizon, and passes no moment whose turn is undecided.
	clock moment
	// skipped is how far clock has jumped ahead in all, by a correction or to follow another gate's. That time refills no bucket.
	skipped moment
	mono    time.Duration // the latest that the shard has been told
	offset  moment        // of clock from mono
	// countsUntil is a time until which it is known to be this gate's turn, if it is after clock.
	countsUntil moment
	known       spans // the times before clock whose every charge is in tables
	tables      map[limitID]*table
	doubters    []uint64             // includes that of every table
	tabs        map[limitID][]*table // those among tables, by their bucket
	dropped     map[limitID]moment   // rows of these limits from before these times did not fit, whatever known says
	awaited     awaitedDisks
	// firstWordDue is the rota's, once the gate has had a turn.
	firstWordDue moment

	// learnt rises whenever known gains something that the next gate may lack. That gate has taken all up to told.
	learnt, told uint64
	lastTaken    moment     // when rows last came from another gate
	copying      *shardCopy // the hand-over that is under way, or nil
}

// A limitID names an account for good. Its ID alone can pass to another limit.
type limitID struct {
	account, created uint64
	doubter          uint64 // zero but for the tables of doubters.go
	tab              moment // zero but for those of tabs.go
}

// limit returns the id of the limit's own table.
func (id limitID) limit() limitID { return limitID{account: id.account, created: id.created} }

// advance moves a shard's clock towards a moment, as far as the gate knows the rota. It reports whether the clock is there or later,
// and it is this gate's turn.
func (c *Counter) advance(s *shard, to moment, mono time.Duration) (counts bool) {
	if isFirst := s.mono == 0; isFirst { // the clock may yet have to catch up, which is no jump
		s.offset = to - moment(mono/time.Microsecond)
	}
	counts, s.mono = c.followRota(s, to), max(s.mono, mono)
	const rounding = 1
	offset := s.clock - moment(s.mono/time.Microsecond)
	if offset > s.offset+rounding {
		s.skipped, s.offset = s.skipped+offset-s.offset, offset
	} else if offset < s.offset-rounding && s.clock >= to { // a clock that waits for the log does not jump when it catches up
		s.offset = offset
	}
	return counts
}

func (c *Counter) followRota(s *shard, to moment) (counts bool) {
	r, horizon := c.view() // under the shard's lock, so that it never goes back to an earlier epoch
	if ended := s.epoch; ended != r.deal.Epoch {
		if s.enter(r.deal, to); ended != 0 {
			c.noteOwnCounts(s, to)
		}
	}
	if to = max(to, s.clock); to < s.countsUntil {
		s.countThrough(to)
		return true
	}
	for s.clock < horizon {
		turn := r.at(s.number, s.clock)
		end := min(turn.until, horizon)
		switch {
		case turn.certainty == undecided:
			return false
		case turn.of(c.accounts.Incarnation()):
			s.countsUntil, s.firstWordDue = end, r.firstWordDue
			s.countThrough(min(to, end))
		case turn.vacant():
			s.known.add(span{s.clock, min(to, end)})
		case c.succeeds(turn):
			s.learn(span{s.clock, min(to, end)})
		}
		if s.clock = min(to, end); to < end {
			break
		}
	}
	return to < s.countsUntil
}

// countThrough moves the clock within the gate's own turn.
func (s *shard) countThrough(to moment) {
	if last := len(s.known) - 1; last >= 0 && s.known[last].until == s.clock {
		s.known[last].until = to
	} else {
		s.known.add(span{s.clock, to})
	}
	s.clock = to
	s.learnt++
}

func (s *shard) learn(known span) {
	if s.known.add(known) {
		s.learnt++
	}
}

// list returns the tables, in an order that does not depend on chance.
func (s *shard) list() []*table {
	return slices.SortedFunc(maps.Values(s.tables), func(a, b *table) int {
		return cmp.Or(cmp.Compare(a.id.account, b.id.account), cmp.Compare(a.id.created, b.id.created), cmp.Compare(a.id.doubter, b.id.doubter), cmp.Compare(a.id.tab, b.id.tab))
	})
}

// add puts in a table that the shard lacks.
func (s *shard) add(t *table) {
	if s.tables == nil {
		s.tables = map[limitID]*table{}
	}
	s.tables[t.id], t.at, t.skipped = t, s.clock, s.skipped
	if t.isTab() {
		if s.tabs == nil {
			s.tabs = map[limitID][]*table{}
		}
		s.tabs[t.id.limit()] = append(s.tabs[t.id.limit()], t)
	}
}

// tableOf returns a table, which it makes if need be.
func (c *Counter) tableOf(s *shard, id limitID, seed uint64) *table {
	t := s.tables[id]
	if t == nil {
		t = &table{id: id, rows: newRows(&c.memory, seed)}
		s.add(t)
	}
	return t
}

func (s *shard) remove(t *table) {
	t.free()
	delete(s.tables, t.id)
	if rest := slices.DeleteFunc(s.tabs[t.id.limit()], func(tab *table) bool { return tab == t }); len(rest) > 0 {
		s.tabs[t.id.limit()] = rest
	} else {
		delete(s.tabs, t.id.limit())
	}
}

// tidy drops a table that has no debts, and shrinks any other. It lets go of the shard's lock between segments.
func (s *shard) tidy(t *table) {
	for i := 0; s.tables[t.id] == t && i < len(t.rows.segments); i++ {
		if t.follow(s); t.rows.highest() == 0 {
			s.remove(t)
			return
		}
		t.rows.shrink(&t.rows.segments[i])
		s.mu.Unlock()
		if i > 0 {
			runtime.Gosched() // or a call that waits would not get the lock
		}
		s.mu.Lock()
	}
}

// A span of time includes from and excludes until.
type span struct{ from, until moment }

// spans are in order, and no two touch.
type spans []span

// maxSpans bounds what a shard remembers. To forget the oldest costs refusals at worst.
// Each time that a region has had no gate makes one, until the disks of those before and after have been read.
const maxSpans = 128

// cover reports whether one span includes two moments.
func (all spans) cover(first, last moment) bool {
	return slices.ContainsFunc(all, func(s span) bool { return s.from <= first && last < s.until })
}

// add reports whether any of the span was new.
func (all *spans) add(s span) bool {
	if s.from >= s.until || slices.ContainsFunc(*all, func(old span) bool { return old.from <= s.from && s.until <= old.until }) {
		return false
	}
	rest := slices.DeleteFunc(*all, func(old span) bool {
		touches := old.from <= s.until && s.from <= old.until
		if touches {
			s = span{min(s.from, old.from), max(s.until, old.until)}
		}
		return touches
	})
	i, _ := slices.BinarySearchFunc(rest, s, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	rest = slices.Insert(rest, i, s)
	*all = slices.Delete(rest, 0, max(len(rest)-maxSpans, 0))
	return true
}
