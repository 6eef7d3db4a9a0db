package policy

import (
	"time"

	"github.com/tollgate/tollgate/internal/policy/table"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A key's use is noted in the marks of its row, which no answer depends on. So noting it costs one write a
// day, to memory that the decision has just read, and any number of keys can wait to be reported.
const (
	usedMark     = 1 << 60
	oddDayMark   = 1 << 61 // the day of the use, counted from the Unix epoch, was odd
	reportedMark = 1 << 62

	day = int64(24 * time.Hour)
)

func usedOn(day int64) uint64 { return usedMark | uint64(day&1)*oddDayMark }

// RecordUse notes that a verdict's key was presented at a wall time. Any goroutine may call it.
func (p *Policy) RecordUse(v *Verdict, wall clock.UnixNanos) {
	if today := usedOn(wall / day); v.Tenant != "" && v.caller.key[0]&(usedMark|oddDayMark) != today && v.caller.kind == byKey {
		p.keys.Mark(table.ID(v.KeyID), today)
		if !p.newUses.Load() {
			p.newUses.Store(true)
		}
	}
}

// HasNewUses reports whether RecordUse has noted any use since the last call.
func (p *Policy) HasNewUses() bool { return p.newUses.Swap(false) }

// UsesPausedFor returns for how long from a wall time TakeUses finds nothing. In a day's last second, tomorrow's
// first marks may be made during a walk, and would pass for yesterday's.
func UsesPausedFor(wall clock.UnixNanos) time.Duration {
	if left := time.Duration(day - wall%day); left <= time.Second {
		return left
	}
	return 0
}

// A UseCursor is how far TakeUses has got. The zero value is at the start.
type UseCursor = table.MarkCursor

// TakeUses looks through the next so many places of the table of keys, and passes on each use that it has not passed
// on before, or every use if again is set, with its day. It reports whether it has nothing more for now. One goroutine may call it, beside the writer.
//
// A mark tells only today from yesterday, so the whole table must be looked through at least once a day.
func (p *Policy) TakeUses(c *UseCursor, places int, wall clock.UnixNanos, again bool, take func(key KeyID, day int64)) (ended bool) {
	today := wall / day
	if UsesPausedFor(wall) > 0 {
		return true
	}
	return p.keys.WalkMarks(c, places, func(id table.ID, marks uint64) uint64 {
		used := today
		if marks&^reportedMark != usedOn(today) {
			used--
		}
		if again || marks&reportedMark == 0 {
			take(KeyID(id), used)
		}
		if used < today {
			return 0 // or it would pass for tomorrow's
		}
		return marks | reportedMark
	})
}
