package archive

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/usage"
)

// These tests are about parts which say that counts were dropped. Package gate has tests with a real gate.

func (r *rig) hour() usage.Hour { return usage.HourOf(time.UnixMilli(r.position.Time).UnixNano()) }

func (r *rig) drops(stream, number uint64, hour usage.Hour) {
	r.enter(false, &nodev1.UsagePart{Stream: stream, Number: number, Hour: int64(hour), Cumulative: true, Dropped: true, DroppedBy: stream})
}

func (r *rig) waitsAt(hour usage.Hour) (waits bool) {
	r.view(func(v *store.View) {
		_, gates := r.awaited(v, Query{From: hour.Start(), To: (hour + 1).Start(), Period: v1.UsagePeriod_USAGE_PERIOD_HOUR}, nil)
		waits = len(gates) > 0
	})
	return waits
}

func TestOnlyTheHourOfADropWaitsAndOnlyUntilItsWriteOff(t *testing.T) {
	r := newRig(t)
	hour := r.hour()
	expect := func(when string, want bool) {
		t.Helper()
		r.pass(3 * time.Hour)
		r.turn()
		if got := []bool{r.waitsAt(hour - 1), r.waitsAt(hour), r.waitsAt(hour + 1)}; !slices.Equal(got, []bool{false, want, false}) {
			t.Errorf("%s, whether the hour before, that hour and the next wait is %v", when, got)
		}
	}
	r.pass(2 * time.Hour)
	r.drops(1, 1, hour)
	r.runs(2)
	r.stops(2)
	expect("after a later start", true)
	r.writeOff(hour.Start(), (hour + 1).Start())
	expect("after a write-off", false)
	r.drops(1, 1, hour)
	expect("once the same part has come again", false)
	r.drops(1, 2, hour)
	expect("after a later drop", true)
}

func TestABillWaitsForADropInAnHourThatTheLogHasNotReached(t *testing.T) {
	r := newRig(t)
	hour := r.hour() + 2
	r.drops(1, 1, hour)
	if r.pass(5 * time.Hour); !r.waitsAt(hour) {
		t.Error("the bill for that hour does not wait")
	}
	if r.writeOff(hour.Start(), (hour + 1).Start()); r.waitsAt(hour) {
		t.Error("the bill for that hour waits after its write-off")
	}
	r.writeOff((hour - 2).Start(), (hour + 4).Start())
	r.expectAwaited("after a write-off")
}

func TestDropsTakeFewRowsAndAreAllWaitedFor(t *testing.T) {
	const drops = 2 * store.MaxStarts
	r := newRig(t)
	first := r.hour()
	for i := range uint64(drops) {
		r.drops(i+1, 1, r.hour())
		r.pass(time.Hour)
	}
	for hour := first; hour < first+drops; hour++ {
		if !r.waitsAt(hour) {
			t.Errorf("the bill for hour %d does not wait", hour-first)
		}
	}
	if rows := len(r.waitsFor()); rows > store.MaxStarts {
		t.Errorf("drops have %d rows", rows)
	}
	r.writeOff(first.Start(), r.hour().Start())
	r.expectAwaited("after a write-off")
}

// The gate has forgotten the part, and the backup is from before it.
func TestABillWaitsForADropThatARestoreHasForgotten(t *testing.T) {
	lost, r := newRig(t), newRig(t)
	hour := lost.hour()
	lost.drops(1, 1, hour)
	r.restore()
	r.rosters.files = lost.rosters.files
	r.pass(3 * time.Hour)
	if r.turn(); !r.waitsAt(hour) {
		t.Error("the bill for that hour does not wait")
	}
}

// The gate is written off while it is away. Its drop was given up too, but not a later one, nor another start's.
func TestADropNeedsNoSecondWriteOffIfItsGateReturnsAfterTheFirst(t *testing.T) {
	r := newRig(t)
	hour := r.hour()
	r.runs(1)
	r.pass(time.Hour)
	r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
	r.expectAwaited("after a write-off")
	r.drops(1, 1, hour)
	r.expectAwaited("once the gate is back")
	r.drops(1, 2, hour+1)
	r.drops(2, 1, hour)
	if r.pass(time.Hour); !r.waitsAt(hour) || !r.waitsAt(hour+1) {
		t.Error("bills do not wait for drops that nobody gave up")
	}
}
