package subject

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate hears some seconds ahead that its turn will end. It copies its rows to the heir while it goes on counting, and then sends
// those that change. So when the turn ends there is next to nothing left to send, however large the tables are.

const (
	// parcelRows is about the most rows in one parcel.
	parcelRows = 1 << 15
	// maxChanges is how far a shard's copy may fall behind before it is given up.
	maxChanges = 1 << 18
	// followEvery is how often the rows that have changed are sent.
	followEvery = 20 * time.Millisecond
)

// heirOf returns the gate that should be told what this one knows of a shard, or nil.
func (c *Counter) heirOf(s *shard) *ledger.Gate {
	r, _ := c.view()
	self, counts := c.accounts.Incarnation(), s.clock < s.countsUntil
	if !counts && s.told == s.learnt {
		return nil
	}
	for m := s.clock; m != never; {
		turn := r.at(s.number, m)
		if turn.gate != nil && !turn.of(self) && !c.succeeds(turn) {
			return turn.gate
		}
		m = turn.until
	}
	if counts && len(s.tables) > 0 && c.leaving.Load() {
		return r.likelyHeir(s.number, self)
	}
	return nil
}

// copiedInTime is how many rows can be copied in the notice that a roster gives, even on a busy machine.
const copiedInTime = 1 << 20

// PrepareToLeave is for a gate that is about to ask to leave the roster. If its tables are large, it has them copied
// to their likely heirs first. It reports whether that is done, so call it until it is.
func (c *Counter) PrepareToLeave() (ready bool) {
	if c.memory.used.Load() <= copiedInTime {
		return true
	}
	c.leaving.Store(true)
	c.settled.Store(nil)
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		ready = len(s.tables) == 0 || c.heirOf(s) == nil || s.copying != nil && len(s.copying.tables) == 0
		s.mu.Unlock()
		if !ready {
			return false
		}
	}
	return true
}

// Settled reports whether Heirs would return none. It costs next to nothing.
func (c *Counter) Settled() bool { return c.settled.Load() == c.accounts.Deal() }

// Heirs returns the gates for which this one should run a HandOver. Only one goroutine may call it.
func (c *Counter) Heirs(now clock.Instant) (heirs []*ledger.Gate) {
	if c.Settled() {
		return nil
	}
	r, _ := c.view()
	c.settled.Store(r.deal) // first, so that a parcel which comes meanwhile undoes it
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		c.advance(s, momentOf(now), now.Mono)
		heir := c.heirOf(s)
		if heir != nil || s.clock < r.lastChange() {
			c.settled.Store(nil)
		}
		s.mu.Unlock()
		if heir != nil && !slices.ContainsFunc(heirs, func(g *ledger.Gate) bool { return g.Incarnation == heir.Incarnation }) {
			heirs = append(heirs, heir)
		}
	}
	return heirs
}

// hasLeft reports whether no roster lists the gate, from a shard's clock on.
func (c *Counter) hasLeft(s *shard) bool {
	return s.clock.time() >= c.accounts.Deal().UnlistedFrom(c.accounts.Incarnation())
}

// Relieved reports whether the gate has no turn left, and has handed over all that it knows.
func (c *Counter) Relieved(now clock.Instant) bool {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		c.advance(s, momentOf(now), now.Mono)
		relieved := c.hasLeft(s) && s.told == s.learnt
		s.mu.Unlock()
		if !relieved {
			return false
		}
	}
	return true
}

// A HandOver makes the parcels for one heir. It is for one goroutine, and one attempt: if a parcel may not have been taken, Close it.
type HandOver struct {
	counter    *Counter
	epoch      uint64
	to         uint64       // zero for the disk
	copies     []*shardCopy // those that are not finished
	hidesDrops bool         // some rows were dropped, and the format has no way to say which

	// Most shards have no table, and calls should not wait while those are gone through.
	// So their copies are kept apart, and passed over until the first of their turns may have ended.
	empties    []*shardCopy
	emptiesDue moment
	emptyUsed  atomic.Bool // or until one of them counts a call

	// As they were when copies was last added to.
	deal    *ledger.Deal
	lessons uint64
}

// A shardCopy is one shard's part in a hand-over. The shard's lock guards it.
type shardCopy struct {
	of       *HandOver
	shard    *shard
	tables   []*table // that have yet to be copied
	segment  int      // the next one of the first of those
	changes  []change // since the copy began, less those that have been sent
	wasEmpty bool     // as the copy began
	whole    bool     // its last parcel has been made
	learnt   uint64   // the shard's, at that moment
}

type change struct {
	table   *table
	subject uint64
}

// noteChange must follow every rise of a debt.
func (s *shard) noteChange(t *table, subject uint64) {
	if c := s.copying; c != nil {
		if c.wasEmpty {
			c.of.emptyUsed.Store(true)
		}
		if c.changes = append(c.changes, change{t, subject}); len(c.changes) > maxChanges {
			s.copying = nil
		}
	}
}

// HandOver begins to hand a gate the shards that it is the heir of.
func (c *Counter) HandOver(to uint64) *HandOver {
	return &HandOver{counter: c, epoch: c.accounts.Deal().Epoch, to: to}
}

// enlist begins a copy of each shard that is wanted and has none, if anything has happened that could add one.
func (h *HandOver) enlist() {
	c := h.counter
	deal, lessons := c.accounts.Deal(), c.lessons.Load()
	if h.deal != nil && (h.to == 0 || deal == h.deal && lessons == h.lessons) {
		return
	}
	h.deal, h.lessons, h.emptiesDue = deal, lessons, 0
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		if isCopied := s.copying != nil && s.copying.of == h; !isCopied && h.wants(s) {
			s.copying = &shardCopy{of: h, shard: s, tables: s.list(), wasEmpty: len(s.tables) == 0}
			if s.copying.wasEmpty {
				h.empties = append(h.empties, s.copying)
			} else {
				h.copies = append(h.copies, s.copying)
			}
		}
		s.mu.Unlock()
	}
}

func (h *HandOver) wants(s *shard) bool {
	if h.counter.stopped.Load() { // nothing may take the place of the copy for the disk
		return s.epoch == h.epoch && h.to == 0
	}
	return s.epoch == h.epoch && incarnationOf(h.counter.heirOf(s)) == h.to
}

// Next returns the next parcel, and must not be called until the last has been taken.
// If there is none it returns how long to wait, which is zero once the hand-over has ended.
func (h *HandOver) Next(now clock.Instant) (p *nodev1.SubjectParcel, wait time.Duration) {
	p = &nodev1.SubjectParcel{Epoch: h.epoch, To: h.to, Region: h.counter.region}
	if h.enlist(); h.emptyUsed.Swap(false) {
		h.emptiesDue = 0
	}
	load := loading{parcel: p, room: parcelRows}
	due := h.load(&load, &h.copies, now)
	if !load.endsATurn && momentOf(now) >= h.emptiesDue {
		load.isUnsettled = false
		if h.emptiesDue = h.load(&load, &h.empties, now); load.isUnsettled {
			due, h.emptiesDue = min(due, h.emptiesDue), 0
		}
	}
	switch {
	case len(p.Shards) > 0:
		return p, 0
	case len(h.copies)+len(h.empties) == 0:
		return nil, 0
	case load.room <= 0: // it has only looked through rows that are free
		return h.Next(now)
	}
	untilDue := min(due, cmp.Or(h.emptiesDue, never)) - momentOf(now)
	return nil, time.Duration(min(untilDue, moment(followEvery.Microseconds()))) * time.Microsecond
}

// A loading is a parcel that is being made.
type loading struct {
	parcel      *nodev1.SubjectParcel
	room        int
	endsATurn   bool // it has the last of some shard
	isUnsettled bool // some copy has more to do before its turn ends
}

// load adds what some copies have to send, and drops those that are done. It returns when the first of their turns may end.
func (h *HandOver) load(l *loading, copies *[]*shardCopy, now clock.Instant) (due moment) {
	due = never
	var served, waiting []*shardCopy
	for _, sc := range *copies {
		s := sc.shard
		s.mu.Lock()
		counts := h.counter.advance(s, momentOf(now), now.Mono)
		switch {
		case sc.whole:
			s.told = max(s.told, sc.learnt)
		case s.copying != sc:
		case !h.wants(s):
			s.copying = nil
		case l.room <= 0:
			waiting, l.isUnsettled = append(waiting, sc), true
		default:
			served = append(served, sc)
			part := &nodev1.SubjectShard{Number: uint32(s.number), Clock: int64(s.clock)}
			l.room -= sc.fill(part, l.room)
			if len(sc.tables)+len(sc.changes) == 0 && h.isDue(s) {
				sc.finish(part, h.counter.accounts.Deal())
				l.room -= len(part.Known)
			}
			if sc.whole || len(part.Rows) > 0 {
				l.parcel.Shards = append(l.parcel.Shards, part)
			}
			if counts {
				due = min(due, s.countsUntil)
			}
			l.endsATurn = l.endsATurn || sc.whole
			l.isUnsettled = l.isUnsettled || sc.whole || !counts || len(s.tables) > 0
		}
		s.mu.Unlock()
	}
	*copies = append(waiting, served...) // so a large shard does not hold up the rest
	return due
}

// isDue reports whether the heir's turn has come, so that this gate will count nothing more before it.
func (h *HandOver) isDue(s *shard) bool {
	r, _ := h.counter.view()
	return h.to == 0 || r.at(s.number, s.clock).of(h.to)
}

// fill adds rows to a parcel, and returns how many it has looked at, which is not much above room.
func (sc *shardCopy) fill(part *nodev1.SubjectShard, room int) (seen int) {
	begin := func(t *table) *nodev1.SubjectRows {
		t.follow(sc.shard)
		part.Rows = append(part.Rows, &nodev1.SubjectRows{
			Account: uint32(t.id.account), Created: t.id.created, Doubter: t.id.doubter,
			Seconds: uint32(t.window / second), Refill: t.rate.present, At: int64(min(t.at, sc.shard.clock)), Seed: t.rows.seed,
			DoubtFrom: int64(t.id.tab), DoubtUntil: int64(t.lastCharge), Held: t.held,
		})
		return part.Rows[len(part.Rows)-1]
	}
	add := func(t *table, list *nodev1.SubjectRows, subject uint64, debt int64) {
		if debt <= 0 {
			return
		}
		if list.Subjects, list.Debts = append(list.Subjects, subject), append(list.Debts, debt); t.overlaps != nil {
			list.Overlaps = append(list.Overlaps, t.overlapOf(subject))
		}
	}
	for lists := (map[*table]*nodev1.SubjectRows{}); len(sc.changes) > 0 && seen < room; sc.changes, seen = sc.changes[1:], seen+1 {
		t, subject := sc.changes[0].table, sc.changes[0].subject
		if lists[t] == nil {
			lists[t] = begin(t)
		}
		_, debt := t.rows.find(subject)
		add(t, lists[t], subject, debt)
	}
	for len(sc.tables) > 0 && seen < room {
		t := sc.tables[0]
		s, list := &t.rows.segments[sc.segment], begin(t)
		list.Subjects, list.Debts = slices.Grow(list.Subjects, int(s.used)), slices.Grow(list.Debts, int(s.used))
		for i := range s.rows {
			add(t, list, s.rows[i].subject, t.rows.debtOf(&s.rows[i]))
		}
		seen += len(s.rows)
		if sc.segment++; sc.segment == len(t.rows.segments) {
			sc.tables, sc.segment = sc.tables[1:], 0
		}
	}
	part.Rows = slices.DeleteFunc(part.Rows, func(list *nodev1.SubjectRows) bool { return len(list.Subjects) == 0 })
	return seen
}

// finish says what the heir knows, now that it has been sent every row.
func (sc *shardCopy) finish(part *nodev1.SubjectShard, deal *ledger.Deal) {
	s := sc.shard
	name := func(id limitID, droppedUntil moment) {
		part.Rows = append(part.Rows, &nodev1.SubjectRows{
			Account: uint32(id.account), Created: id.created, Refill: 1, DoubtFrom: int64(id.tab), DroppedUntil: int64(droppedUntil),
		})
	}
	for _, tabs := range s.tabs {
		for _, t := range tabs {
			name(t.id, 0)
		}
	}
	var wholeFrom moment // an older heir can only doubt all of a shard
	for id, until := range s.dropped {
		if deal.BeforeFormat10() {
			wholeFrom, sc.of.hidesDrops = max(wholeFrom, until), true
		} else {
			name(id, until)
		}
	}
	for _, known := range s.known {
		if known.until > wholeFrom {
			part.Known = append(part.Known, int64(max(known.from, wholeFrom)), int64(known.until))
		}
	}
	part.Awaited = s.awaited.message(s.clock)
	sc.whole, sc.learnt, s.copying = true, s.learnt, nil
}

// Close ends a hand-over, whether or not it is finished.
func (h *HandOver) Close() {
	for _, sc := range slices.Concat(h.copies, h.empties) {
		sc.shard.mu.Lock()
		if sc.shard.copying == sc {
			sc.shard.copying = nil
		}
		sc.shard.mu.Unlock()
	}
	h.copies, h.empties = nil, nil
}

// Bequeath stops the counter, and passes write all that it knows, for the gate's next incarnation to Take.
func (c *Counter) Bequeath(now clock.Instant, write func(*nodev1.SubjectParcel) error) error {
	c.Stop()
	h := c.HandOver(0)
	defer h.Close()
	gates := c.gatesToAwait(momentOf(now))
	for p, _ := h.Next(now); p != nil; p, _ = h.Next(now) {
		p.Gates = uint32(gates)
		if err := write(p); err != nil {
			return err
		}
	}
	if c.accounts.Deal().Epoch != h.epoch {
		return errors.New("the cluster has begun another epoch")
	}
	if h.hidesDrops { // the next gate would take each of these gates' turns for known
		return nil
	}
	for _, stopped := range append(c.unfinishedPredecessors(), c.accounts.Incarnation()) {
		if err := write(&nodev1.SubjectParcel{Epoch: h.epoch, Region: c.region, Stopped: stopped}); err != nil {
			return err
		}
	}
	return nil
}

// unfinishedPredecessors returns those that may have a turn which some shard's clock has not passed.
func (c *Counter) unfinishedPredecessors() (all []uint64) {
	passed := never
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		passed = min(passed, s.clock)
		s.mu.Unlock()
	}
	// A predecessor that no roster has listed yet would be listed no later than this gate.
	deal := c.accounts.Deal()
	wasListed := deal.Known(c.accounts.Incarnation()) != nil
	for key := range c.predecessors.Range {
		if stopped := key.(uint64); !wasListed || passed.time() < deal.UnlistedFrom(stopped) {
			all = append(all, stopped)
		}
	}
	slices.Sort(all)
	return all
}
