package subject

import (
	"cmp"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A new epoch closes the windows that an earlier one has used, and an operator may reopen the long ones. What a subject is
// known to have spent of those stays spent, so their rows outlive the epoch. They say nothing of which times are known.

// enter starts afresh in an epoch, which may begin earlier than the last one ended.
func (s *shard) enter(deal *ledger.Deal, now moment) {
	old, ended := s.list(), s.epoch
	wasLastToCount := s.doubtUntil() < s.countsUntil && !s.awaitsFirstWord(s.clock)
	gapEnd, lacksATurn := s.doubtUntil(), s.doubtUntil() > s.clock-longestWindow
	s.epoch, s.clock, s.countsUntil, s.lastTaken, s.firstWordDue = deal.Epoch, 0, 0, 0, 0
	s.known, s.tables, s.tabs, s.dropped, s.copying = nil, nil, nil, nil, nil
	s.told, s.awaited = s.learnt, s.awaited.inNextEpoch(now)
	if wasLastToCount && lacksATurn { // which another gate's disk may have
		s.awaited = s.awaited.join(awaitedDisks{gates: 2, countedUntil: gapEnd})
	} else if wasLastToCount { // its rows are as good as a disk that knows the shard whole
		s.awaited.gates = max(s.awaited.gates, 1)
	}
	for _, t := range old {
		if !outlivesEpoch(t.window, t.at, now) {
			t.free()
			continue
		}
		t.id.doubter = s.admitDoubter(keptUnder(t.id.doubter, ended, deal))
		s.add(t)
		t.at = now - now%t.window
		s.learnt++
	}
}

// outlivesEpoch reports whether some rows, which are as of some moment, are of a long window that is still open.
func outlivesEpoch(window, at, now moment) bool {
	return account.Period(window/second).Long() && at/window == now/window
}

// keptUnder returns the limitID.doubter of rows whose epoch has ended. They add to those of the new one.
func keptUnder(doubter, ended uint64, deal *ledger.Deal) uint64 {
	if deal.BeforeFormat10() {
		return doubter
	}
	return cmp.Or(doubter, ended)
}

// takeFromEpoch takes the rows that a gate left on its disk in an epoch that has since ended.
func (c *Counter) takeFromEpoch(s *shard, part *nodev1.SubjectShard, of *nodev1.SubjectParcel, now moment) error {
	// A shard's last part has the spans, and any wait that an earlier restore began.
	gates := int(of.Gates)
	if gates > 0 && spansOf(part).lackOldTurn(moment(part.Clock)) {
		gates++
	}
	s.awaited = s.awaited.join(awaitedDisks{gates: gates, since: now})
	earlier := awaitedOf(part.Awaited).inNextEpoch(now)
	s.awaited.gates = max(s.awaited.gates, earlier.gates)
	s.awaited.countedUntil = max(spansOf(part).wholeFrom(moment(part.Clock)), earlier.countedUntil)
	for _, list := range part.Rows {
		if !outlivesEpoch(moment(list.Seconds)*second, moment(list.At), now) {
			continue
		} else if s.clock < now {
			return ErrEarly
		}
		id := idOf(list).limit()
		if terms, exists := c.termsOf(id); exists && terms.Period == account.Period(list.Seconds) {
			id.doubter = s.admitDoubter(keptUnder(list.Doubter, of.Epoch, c.accounts.Deal()))
			if err := c.takeList(s, id, list, s.clock); err != nil {
				return err
			}
			s.learnt++
			c.lessons.Add(1)
		}
	}
	return nil
}
