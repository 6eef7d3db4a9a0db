package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Sessions are sorted by expiry, so all that expire in a minute go with one range
// deletion, however many they are. A minute is swept once it is a minute past, by
// when every gate's clock refuses its sessions too.
const minute = 60_000 // milliseconds

func minuteOf(unixMilli int64) uint64 { return uint64(max(unixMilli, 0) / minute) }

// Sessions counts the sessions that have been neither ended nor swept.
func (s *Store) Sessions() uint64 { return s.head.Load().Totals.GetSessions() }

// WellFormed reports whether the columns of s are of equal length.
func WellFormed(s *nodev1.Sessions) bool {
	size := len(s.GetExpiries()) * idSize
	return len(s.GetIds()) == size && len(s.GetKeys()) == size &&
		!slices.ContainsFunc(s.GetExpiries(), func(at int64) bool { return at <= 0 })
}

func (t *txn) sessions(batch *nodev1.SessionBatch) Result {
	if !WellFormed(batch.Start) || !WellFormed(batch.End) {
		return refuse(Invalid, "the batch of sessions is malformed")
	}
	u := &nodev1.Update{Started: batch.Start}
	counts := map[uint64]int64{}
	t.startSessions(batch.Start, counts)
	for i, expiry := range batch.End.GetExpiries() {
		// Gates are told only of the sessions whose rows are deleted. Otherwise a gate that loads a snapshot would disagree with the rest.
		id := idAt(batch.End.Ids, i)
		row := sessions.row(number(expiry), id)
		if key, _ := t.get(row); bytes.Equal(key, idAt(batch.End.Keys, i)) {
			t.delete(row)
			counts[minuteOf(expiry)]--
			u.Ended = append(u.Ended, id...)
		}
	}
	for m, more := range counts {
		row := minutes.row(number(m))
		t.set(row, number(t.readNumber(row)+uint64(more)))
		t.head.Totals.Sessions += uint64(more)
	}
	saved := t.publish(u)
	saved.LogTime = t.entry.Settled
	return saved
}

// startSessions writes the sessions' rows, and counts those that are new by the minute in which they expire.
//
// Only a gate that lies sends a session twice, but every row must be looked for. Sessions that start
// together mostly expire together, so one iterator that passes them in order finds them in a few blocks.
func (t *txn) startSessions(s *nodev1.Sessions, counts map[uint64]int64) {
	const rowSize = 1 + 8 + idSize
	type session struct {
		row    []byte
		column int
	}
	all := make([]session, 0, len(s.GetExpiries()))
	rows := make([]byte, 0, rowSize*len(s.GetExpiries()))
	for i, expiry := range s.GetExpiries() {
		if minuteOf(expiry) >= t.head.Swept {
			rows = binary.BigEndian.AppendUint64(append(rows, byte(sessions)), uint64(expiry))
			rows = append(rows, idAt(s.Ids, i)...)
			all = append(all, session{rows[len(rows)-rowSize:], i})
		}
	}
	if len(all) == 0 {
		return
	}
	slices.SortStableFunc(all, func(a, b session) int { return bytes.Compare(a.row, b.row) })
	stored, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: all[0].row, UpperBound: prefixEnd(all[len(all)-1].row)})
	if err != nil {
		t.check(err)
		return
	}
	for i, one := range all {
		repeated := i > 0 && bytes.Equal(one.row, all[i-1].row) || !t.absent.has(one.row) && seekExactly(stored, one.row)
		t.check(stored.Error()) // the next seek would forget it
		if !repeated {
			counts[minuteOf(s.Expiries[one.column])]++
		}
		t.set(one.row, idAt(s.Keys, one.column))
	}
	t.check(stored.Close())
}

// sweepSessions deletes the sessions that expired over a minute ago, by the settled time.
func (t *txn) sweepSessions() {
	to := minuteOf(t.entry.Settled - minute)
	if to+1 < t.head.Swept {
		// The time has been put back. Each gate has forgotten some of the sessions that had expired by the
		// wrong time, and they must not come back to life in the others. So all of them end, everywhere.
		t.sweepUntil(t.head.Swept + 2)
		t.publish(&nodev1.Update{EndedBefore: int64(t.head.Swept) * minute})
	}
	t.sweepUntil(to)
}

// sweepUntil deletes the sessions that expire before a minute.
func (t *txn) sweepUntil(to uint64) {
	from := t.head.Swept
	t.head.Swept = to
	if to <= from {
		return
	}
	found := false
	t.scan(minutes.row(number(from)), minutes.row(number(to)), func(_, count []byte) bool {
		t.head.Totals.Sessions -= numberIn(count)
		found = true
		return true
	})
	if found {
		t.deleteRange(minutes.row(number(from)), minutes.row(number(to)))
		t.deleteRange(sessions.row(number(from*minute)), sessions.row(number(to*minute)))
	}
}
