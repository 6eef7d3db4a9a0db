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

func (r *rig) passUntil(at time.Time) { r.pass(at.Sub(time.UnixMilli(r.position.Time))) }

func (r *rig) writeOffHours(first, last usage.Hour) { r.writeOff(first.Start(), (last + 1).Start()) }

// fallsBehind has a gate claim at 03:30 tomorrow, hold leases with no word until 05:30, and fall silent. It returns the first of those hours.
func (r *rig) fallsBehind() usage.Hour {
	first := usage.Hour(r.hour().Day()+1)*24 + 3
	r.passUntil(first.Start().Add(30 * time.Minute))
	r.runs(1)
	r.pass(2 * time.Hour)
	r.came("a/gate", 1)
	r.turn()
	r.pass(3 * time.Hour)
	r.turn()
	return first
}

func (r *rig) expectHours(when string, first usage.Hour, wait ...bool) {
	r.t.Helper()
	var got []bool
	for i := range usage.Hour(len(wait)) {
		got = append(got, r.waitsAt(first+i))
	}
	if !slices.Equal(got, wait) {
		r.t.Errorf("%s, whether each hour's bill waits is %v, and not %v", when, got, wait)
	}
}

func TestAWriteOffGivesUpAGatesCountsOfItsOwnHoursOnly(t *testing.T) {
	r := newRig(t)
	first := r.fallsBehind()
	r.writeOffHours(first-1, first-1)
	r.expectHours("after a write-off of the hour before", first, true, true, true, false)
	r.writeOffHours(first+1, first+1)
	r.turn()
	if r.expectHours("after one of the middle hour", first, true, false, true); r.isWhole(first.Start().UnixMilli()) {
		t.Error("the day's bill succeeds")
	}
	r.writeOffHours(first, first)
	r.expectHours("after one of the first hour", first, false, false, true)
	r.writeOffHours(first+2, first+2)
	if r.expectAwaited("once all three are written off"); !r.isWhole(first.Start().UnixMilli()) {
		t.Error("the day's bill is refused")
	}
}

func TestAGateThatReturnsAfterAWriteOffOfThePresentIsWaitedForAgain(t *testing.T) {
	r := newRig(t)
	first := r.fallsBehind()
	r.writeOffHours(first+1, r.hour())
	r.pass(2 * time.Hour)
	r.expectHours("after the write-off", first, true, false, false)
	back := r.hour()
	r.came("a/gate", 1)
	r.turn()
	r.pass(time.Hour)
	r.expectHours("once it has held another lease", back, true)
}

func TestAWriteOffOfAnHourLeavesItsDaysMissingFile(t *testing.T) {
	r := newRig(t)
	day := usage.Hour(r.hour().Day()) * 24
	r.pass(25 * time.Hour)
	r.turn()
	check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Adopted: []*nodev1.SheetName{{Number: int64(day.Day()), Id: 1, Version: 1}}}))
	if r.writeOffHours(day+3, day+3); r.isWhole(day.Start().UnixMilli()) {
		t.Error("the day's bill succeeds without the other 23 hours")
	}
	r.writeOffHours(day, day+23)
	if r.turn(); !r.isWhole(day.Start().UnixMilli()) {
		t.Error("the day's bill is refused after its own write-off")
	}
}

func TestAWriteOffGivesUpASilentKeepersRegionForItsOwnHoursOnly(t *testing.T) {
	r := newRig(t)
	first := r.hour()
	check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Reporters: []*nodev1.UsageReporter{{Name: "b/keeper", Keeper: true, Through: r.position.Time, History: r.position.History}}}))
	r.Members = func() []*nodev1.Member {
		return []*nodev1.Member{{Name: "a/keeper", Voter: true}, {Name: "b/keeper", Voter: true}, {Name: "c/keeper", Voter: true}}
	}
	r.copier.sources[&source{keeper: "c/keeper", caughtUp: true}] = true
	r.pass(5 * time.Hour)
	expect := func(when string, want ...bool) {
		t.Helper()
		for i, wait := range want {
			r.view(func(v *store.View) {
				hour := first + usage.Hour(i)
				if silent, _ := r.awaited(v, Query{Period: v1.UsagePeriod_USAGE_PERIOD_HOUR, From: hour.Start(), To: (hour + 1).Start()}, r.Silent()); (len(silent) > 0) != wait {
					t.Errorf("%s, the bill for hour %d waits for %v", when, i, silent)
				}
			})
		}
	}
	r.writeOffHours(first+1, first+1)
	expect("after a write-off of the second hour", true, false, true)
	r.writeOffHours(first, r.hour())
	r.pass(2 * time.Hour)
	expect("after one of all until now", false, false, false, false, false, false, false)
}

// Each gate shows another sample of the same loss.
func TestAWriteOffOfOneDayOfARestoresLossHoldsForLaterSamples(t *testing.T) {
	r := newRig(t)
	r.turn()
	lostDay := usage.Hour(r.hour().Day()+1) * 24
	sample := func(id uint64) *nodev1.SheetName {
		return &nodev1.SheetName{Number: int64(lostDay.Day()) + 1, Id: id, Version: 1, NamedAt: 100}
	}
	r.restore()
	r.pass(5 * aDay)
	r.waitsForSample(sample(1))
	r.writeOffHours(lostDay, lostDay+23)
	if r.waitsForSample(sample(2)); !r.isWhole(lostDay.Start().UnixMilli()) || r.isWhole((lostDay + 24).Start().UnixMilli()) {
		t.Error("the bill for that day must succeed, and the next day's must not")
	}
}

func TestAWriteOffFailsForAGateThatBillsAreAboutToWaitFor(t *testing.T) {
	r := newRig(t)
	r.passUntil((r.hour() + 1).Start())
	r.runs(1)
	r.pass(20 * time.Second)
	for _, isHeard := range []bool{true, false} {
		r.view(func(v *store.View) {
			if err := r.TooSoonFor(v, r.hour().Start(), (r.hour() + 1).Start(), func(string) bool { return isHeard }); (err == nil) != isHeard {
				t.Errorf("the gate is heard: %v; and the write-off gives %v", isHeard, err)
			}
		})
	}
}
