package subject

import (
	"errors"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// ErrEarly says that a parcel is of a time that the gate has yet to hear of from the log. It may be offered again.
var ErrEarly = errors.New("the counts are of a time that this gate has not reached")

var (
	errMisdirected = errors.New("the counts are for another gate, region or epoch")
	errMalformed   = errors.New("the counts make no sense")
	errStopped     = errors.New("this gate has stopped")
	errNoMemory    = errors.New("this gate has no memory left for subjects")
)

// SetInheriting says whether parcels are being read from the gate's disk. Meanwhile a call in doubt is asked to come again.
func (c *Counter) SetInheriting(inheriting bool) { c.inheriting.Store(inheriting) }

// Expect says that another gate has begun a hand-over to this one. Call ended when its connection ends, for whatever reason.
func (c *Counter) Expect() (ended func()) {
	c.senders.Add(1)
	return func() { c.senders.Add(-1) }
}

// Take adds a parcel to what the gate knows. If it fails, no later parcel of that hand-over may be taken before this one is.
func (c *Counter) Take(p *nodev1.SubjectParcel, now clock.Instant) error {
	if p.Region != c.region || p.To != 0 && p.To != c.accounts.Incarnation() {
		return errMisdirected
	}
	if _, horizon := c.view(); horizon == 0 { // it cannot tell yet whether their epoch has ended
		return ErrEarly
	}
	defer c.settled.Store(nil)
	for _, part := range p.Shards {
		if part.Number >= account.Shards {
			return errMalformed
		}
		if err := c.takeShard(&c.shards[part.Number], part, p, now); err != nil {
			return err
		}
	}
	if countedNothing := p.Epoch == 0; p.Stopped != 0 && (countedNothing || c.isPresent(p.Epoch)) {
		c.succeed(p.Stopped)
	} else if p.Stopped != 0 && p.To == 0 {
		c.finishEndedDisk(now)
	}
	return nil
}

func (c *Counter) takeShard(s *shard, part *nodev1.SubjectShard, of *nodev1.SubjectParcel, now clock.Instant) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case c.stopped.Load():
		return errStopped
	case !isSound(part):
		return errMalformed
	case of.Epoch == 0 && of.To == 0: // its gate stopped before it had counted anything
		return nil
	case c.accounts.Deal().Epoch != of.Epoch && of.To == 0:
		c.endedEpoch.Store(of.Epoch)
		c.advance(s, momentOf(now), now.Mono)
		return c.takeFromEpoch(s, part, of, momentOf(now))
	case !c.isPresent(of.Epoch):
		return errMisdirected
	}
	if c.advance(s, max(momentOf(now), moment(part.Clock)), now.Mono); s.clock < moment(part.Clock) || s.epoch != of.Epoch {
		return ErrEarly
	}
	if of.To != 0 && c.hasLeft(s) { // it may stop at any moment, so the sender had better tell the next gate
		return errStopped
	}
	for _, list := range part.Rows {
		id := idOf(list)
		id.doubter = s.admitDoubter(list.Doubter)
		if err := c.takeList(s, id, list, max(s.clock, momentOf(now))); err != nil {
			return err
		}
		s.lastTaken = s.clock
	}
	s.awaited = s.awaited.join(awaitedOf(part.Awaited))
	if len(part.Known) > 0 {
		c.takeKnown(s, part)
	}
	return nil
}

// takeKnown takes what the last part of a shard's hand-over says.
func (c *Counter) takeKnown(s *shard, last *nodev1.SubjectShard) {
	theirs := spansOf(last)
	if len(s.tabs) > 0 && s.dropSettledTabs(last, theirs) {
		s.copying = nil
	}
	for _, known := range theirs {
		s.learn(known)
	}
	c.settleTabs(s)
	c.lessons.Add(1)
}

func spansOf(part *nodev1.SubjectShard) (all spans) {
	for known := range slices.Chunk(part.Known, 2) {
		all.add(span{moment(known[0]), moment(known[1])})
	}
	return all
}

func idOf(list *nodev1.SubjectRows) limitID {
	return limitID{uint64(list.Account), list.Created, list.Doubter, moment(list.DoubtFrom)}
}

// takeList takes some rows of a limit. If they do not fit, it puts that limit in doubt and no other.
func (c *Counter) takeList(s *shard, id limitID, list *nodev1.SubjectRows, arrived moment) error {
	dropped := moment(list.DroppedUntil)
	switch {
	case len(list.Subjects) == 0 || id.tab != 0 && s.hasEveryCharge(id.tab, moment(list.DoubtUntil)):
	case c.hasRoom(s, id, len(list.Subjects)):
		c.takeRows(s, id, list, arrived)
	default:
		dropped = moment(list.At) + 1
	}
	if dropped <= s.dropped[id.limit()] {
		return nil
	} else if _, exists := c.termsOf(id); !exists { // the gate may yet hear of it
		return errNoMemory
	}
	if s.dropped == nil {
		s.dropped = map[limitID]moment{}
	}
	s.dropped[id.limit()] = dropped
	return nil
}

// hasRoom reports whether a table may take so many subjects from another gate. Those may fill the memory twice over.
// A large table stops short of that, and so leaves room for the small ones.
func (c *Counter) hasRoom(s *shard, id limitID, subjects int) bool {
	const maxTabs = 64 // of one bucket, since a call in doubt reads them all
	size := int64(sizeFor(subjects))
	if t := s.tables[id]; t != nil {
		size = max(size, t.rows.size)
	} else if id.tab != 0 && len(s.tabs[id.limit()]) >= maxTabs {
		return false
	}
	if c.memory.used.Load()+size/2 <= 2*c.memory.most {
		return true
	}
	_, exists := c.termsOf(id)
	return exists && size <= ownRows
}

// isPresent reports whether the gate is in an epoch, and has passed over no parcel of it.
func (c *Counter) isPresent(epoch uint64) bool {
	return epoch == c.accounts.Deal().Epoch && epoch != c.endedEpoch.Load()
}

func isSound(part *nodev1.SubjectShard) bool {
	isAstray := func(t int64) bool { return t < 0 || t > part.Clock }
	isMalformed := func(list *nodev1.SubjectRows) bool {
		isOneKind := list.Seconds == 0 && list.Refill > 0 || list.Seconds > 0 && list.Refill == 0
		isSoundTab := list.DoubtFrom == 0 || list.Seconds == 0 && !isAstray(list.DoubtFrom) && !isAstray(list.DoubtUntil)
		isSoundDrop := list.DroppedUntil == 0 || !isAstray(list.DroppedUntil-1)
		hasSoundOverlaps := len(list.Overlaps) == 0 || list.DoubtFrom != 0 && len(list.Overlaps) == len(list.Subjects)
		return !(isOneKind && isSoundTab && isSoundDrop && hasSoundOverlaps) || isAstray(list.At) || len(list.Subjects) != len(list.Debts)
	}
	hasSoundTimes := len(part.Known)%2 == 0 && !slices.ContainsFunc(part.Known, isAstray) && !isAstray(part.Awaited.GetSince())
	return hasSoundTimes && !slices.ContainsFunc(part.Rows, isMalformed)
}

// takeRows gives each subject the higher of two debts. Each charge was added to a debt that was no less than the subject's true one,
// so the row of its latest charge covers all the earlier ones.
func (c *Counter) takeRows(s *shard, id limitID, list *nodev1.SubjectRows, arrived moment) {
	isNew := s.tables[id] == nil
	t := c.tableOf(s, id, list.Seed)
	if isNew {
		t.window = moment(list.Seconds) * second
	}
	at := moment(list.At)
	if t.follow(s); t.window == 0 {
		t.rate = c.presentRate(id, rate{present: list.Refill})
		if at >= t.rate.since { // the sender may have heard of a later edit
			t.rate.present = min(t.rate.present, list.Refill)
		}
		at = min(at+c.skew(), arrived) // this gate's clock may be ahead of the sender's, but the rows were sent before they arrived
	}
	paid, heldThere := t.paidBetween(at, t.at), int64(0)
	if t.isTab() {
		held := min(max(list.Held, 0), mostDebt)
		heldThere, paid = max(held-paid, 0), max(paid-held, 0)
		t.held = max(t.held, heldThere)
		t.lastCharge = max(t.lastCharge, moment(list.DoubtUntil))
	}
	t.rows.expect(list.Subjects)
	for i, subject := range list.Subjects {
		p, debt := t.rows.find(subject)
		theirs := min(min(max(list.Debts[i], 0), mostDebt)-paid, mostDebt)
		if theirs > debt {
			p, _ = t.rows.makeRoom(p, subject, true)
			t.rows.set(p, subject, theirs)
		}
		hasCeiling := theirs > 0 && (len(list.Overlaps) > 0 || t.overlaps != nil)
		if hasCeiling {
			t.takeCeiling(subject, debt, theirs, max(heldThere+theirs-overlapIn(list, i), 0))
		}
		if theirs > debt || hasCeiling {
			s.noteChange(t, subject)
		}
	}
}

func overlapIn(list *nodev1.SubjectRows, i int) int64 {
	if len(list.Overlaps) == 0 {
		return 0
	}
	return min(max(list.Overlaps[i], 0), mostDebt)
}

// succeed has the gate know all the turns of one that has stopped, whose rows it has taken. Some of those turns may be yet to come.
func (c *Counter) succeed(stopped uint64) {
	c.predecessors.Store(stopped, true)
	defer c.lessons.Add(1)
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		r, _ := c.view() // as new as the shard's clock
		for m := moment(0); m < s.clock && s.epoch == r.deal.Epoch; {
			turn := r.at(s.number, m)
			if turn.of(stopped) {
				s.learn(span{m, min(turn.until, s.clock)})
			}
			m = turn.until
		}
		s.mu.Unlock()
	}
}

// succeeds reports whether a turn is that of a gate which this one has succeeded.
func (c *Counter) succeeds(t turn) bool {
	_, found := c.predecessors.Load(incarnationOf(t.gate))
	return found
}
