package logtime

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	began = 1_800_000_000_000
	hour  = 60 * minute
	mark  = 250 // the time between entries
)

// A world is a log, the true time, and keepers whose clocks are all wrong by the same amount.
type world struct {
	*nodev1.Position
	now, skew, stamp int64
	term             uint64
}

func newWorld() *world {
	w := &world{Position: new(nodev1.Position), now: began, stamp: 1, term: 1}
	w.pass(second)
	return w
}

func (w *world) clocks() int64 { return w.now + w.skew }

func (w *world) pass(d int64) {
	for ; d > 0; d -= mark {
		w.now, w.stamp = w.now+mark, w.stamp+mark
		Advance(w.Position, Reading{Clocks: w.clocks(), Fresh: true, Term: w.term, Stamp: w.stamp})
	}
}

// outage passes time without a leader. The next leader's first entry still has the old clocks.
func (w *world) outage(d int64) {
	w.now, w.term, w.stamp = w.now+d, w.term+1, 1
	Advance(w.Position, Reading{Clocks: w.Timekeeping.Clocks, Term: w.term, Stamp: w.stamp})
	w.pass(mark)
}

func (w *world) want(t *testing.T, held bool, time, settled int64) {
	t.Helper()
	near := func(a, b int64) bool { return max(a-b, b-a) <= 2*second }
	if w.Timekeeping.Held != held || !near(w.Time, time) || !near(Settled(w.Position), settled) {
		t.Fatalf("held is %v, the time is off by %d ms, and the settled time by %d ms", w.Timekeeping.Held, w.Time-time, Settled(w.Position)-settled)
	}
}

func TestAStepIsHeldThroughElectionsUntilTheClocksComeBack(t *testing.T) {
	w := newWorld()
	w.skew = hour
	w.pass(day)
	w.outage(second)
	w.want(t, true, w.now, w.now)
	w.skew = 0
	w.pass(second)
	w.want(t, false, w.now, w.now)
}

func TestSmallStepsAddUp(t *testing.T) {
	w := newWorld()
	for range 1000 {
		w.skew += second
		w.pass(second)
	}
	if lead := w.Time - w.now; !w.Timekeeping.Held || lead > MaxStep {
		t.Errorf("the log followed the clocks for %d ms", lead)
	}
}

func TestOutagesAddUp(t *testing.T) {
	w := newWorld()
	for range 10 {
		w.skew += 4 * day
		w.outage(0)
	}
	w.want(t, true, w.now+8*day, w.now)
}

func TestOrdinaryLifeNeedsNoOperator(t *testing.T) {
	w := newWorld()
	for i := range 2000 {
		w.skew += 30 // a monotonic clock that is 0.05% slow
		w.outage(int64(i%4) * second)
		for range minute / mark {
			if w.pass(mark); w.Timekeeping.Held {
				t.Fatalf("held after %d elections", i)
			}
		}
	}
}

func TestAnOutageIsFollowedAtOnceAndSettlesLater(t *testing.T) {
	w := newWorld()
	w.outage(7 * day)
	w.pass(probation - minute)
	w.want(t, false, w.now, w.now-7*day)
	w.pass(minute)
	w.want(t, false, w.now, w.now)
}

func TestALeapDoesNotSettleOnceTheClocksHaveTurnedBack(t *testing.T) {
	w := newWorld()
	w.skew = 2 * day
	w.outage(0)
	w.skew = 0
	w.pass(4 * probation)
	if Settled(w.Position) > w.now {
		t.Error("sessions are deleted before they expire")
	}
}

func TestOnlyTheTimeThatWasPassedThroughStaysUsed(t *testing.T) {
	w := newWorld()
	w.skew = 30 * day
	w.pass(second)
	if Confirm(w.Position, w.now, false) == nil {
		t.Fatal("it followed clocks that the operator contradicts")
	}
	leapt := w.clocks()
	if err := Confirm(w.Position, leapt, false); err != nil {
		t.Fatal(err)
	}
	w.pass(minute)
	w.skew = 0
	w.pass(second)
	if Confirm(w.Position, w.now, false) == nil || Confirm(w.Position, w.now, true) != nil || Confirm(w.Position, w.now, true) != nil {
		t.Fatal("it must go back when asked to, and only then")
	}
	w.want(t, false, w.now, w.now)
	used := Used(w.Position)
	if w.Timekeeping.Era != 1 || !used.Overlap(w.now, w.now) || !used.Overlap(leapt+minute, leapt+hour) || used.Overlap(w.now+1, leapt-1) {
		t.Errorf("era %d has used %v", w.Timekeeping.Era, used)
	}
}

func TestARestoreTakesTheClocksAsTheyAre(t *testing.T) {
	w := newWorld()
	backup := w.Position
	w.Position = new(nodev1.Position)
	Restore(w.Position, backup)
	if !Used(w.Position).Overlap(w.now+day, w.now+day) {
		t.Error("a window may open before the clocks have been read")
	}
	w.outage(100 * day)
	w.want(t, false, w.now, w.now-100*day)
	if used := Used(w.Position); !used.Overlap(w.now, w.now) || used.Overlap(w.now+1, w.now+day) {
		t.Errorf("it has used %v", used)
	}
}

func TestAShortOutageAfterTheRestoreOfAnOldBackupIsNotHeld(t *testing.T) {
	for _, attests := range []bool{true, false} { // an older format must go on as it did
		w := newWorld()
		backup := w.Position
		w.Position = new(nodev1.Position)
		Restore(w.Position, backup)
		w.Timekeeping.Attests = attests
		w.outage(100 * day)
		w.outage(2 * minute)
		if !attests {
			w.want(t, true, w.now-2*minute, w.now-100*day-2*minute)
			continue
		}
		w.want(t, false, w.now, w.now-100*day-2*minute)
		w.outage(maxOutage)
		if !w.Timekeeping.Held {
			t.Error("the restore excused later leaps too")
		}
	}
}

// Whatever the clocks and the operator do, no instant is lived through twice without counting as used.
func TestNoTimeIsSpentTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld()
		eras := map[int64]uint32{} // the first in which the log had each time
		size := rapid.SampledFrom([]int64{0, second, 50 * second, 2 * minute, hour, 3 * day, 30 * day})
		for range 100 {
			time, era := w.Time, w.Timekeeping.Era
			switch rapid.IntRange(0, 4).Draw(t, "event") {
			case 0:
				w.skew = size.Draw(t, "ahead") - size.Draw(t, "behind")
			case 1:
				w.outage(size.Draw(t, "outage"))
			case 2:
				_ = Confirm(w.Position, w.clocks(), rapid.Bool().Draw(t, "back")) // it may refuse
			default:
				w.pass(second)
			}
			if w.Timekeeping.Era == era && w.Time < time || Settled(w.Position) > w.Time {
				t.Fatalf("the time went from %d to %v", time, w.Position)
			}
			if _, ok := eras[w.Time]; !ok {
				eras[w.Time] = w.Timekeeping.Era
			}
			for time, era := range eras {
				if era != w.Timekeeping.Era && !Used(w.Position).Overlap(time, time) {
					t.Fatalf("era %d had the time %d, which is not in %v", era, time, Used(w.Position))
				}
			}
		}
	})
}

// Overlap reports whether any of the spans includes a time from one instant to another.
func (spans Spans) Overlap(from, to int64) bool {
	return slices.ContainsFunc(spans, func(s *nodev1.Span) bool { return s.From <= to && from <= s.To })
}

func TestASmallStepDeletesNothingEarlyIfItIsSoonPutRight(t *testing.T) {
	w := newWorld()
	w.skew = MaxStep - second
	w.pass(minute)
	w.want(t, false, w.clocks(), w.now)
}
