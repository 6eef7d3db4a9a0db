package archive

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
)

const aDay = 24 * time.Hour

// isWhole reports whether the bill for the day of a time succeeds.
func (r *rig) isWhole(at clock.UnixMillis) (whole bool) {
	r.view(func(v *store.View) {
		whole = r.Doubt(v, Query{From: time.UnixMilli(at), To: time.UnixMilli(at + 1)}) == nil
	})
	return whole
}

// recover has the log go on after a restart of most voters, whose disks may have been rolled back.
func (r *rig) recover() {
	r.position.Resumed = r.position.Index
	r.pass(0)
}

// The first loses a day's files. The gate that could show that is off until after the second, which loses nothing.
func TestASampleShowsALossOfARestoreOrARollbackBeforeTheLast(t *testing.T) {
	for _, first := range []func(*rig){(*rig).restore, (*rig).recover} {
		for _, how := range []string{"put back", "written off", "not old"} {
			for _, later := range []time.Duration{0, 3 * aDay} { // after the day of the sample
				r, lost := newRig(t), newRig(t)
				lostDay := time.UnixMilli(r.position.Time).Truncate(aDay).Add(aDay)
				sample := lost.sampleOfPart(1, lostDay.Add(aDay).UnixMilli())
				putBack := func() {
					r.copyFrom(lost)
					r.writer.adopt(t.Context())
				}
				r.turn()
				if first(r); how == "not old" {
					putBack()
				}
				r.pass(lostDay.Add(aDay + time.Hour + later).Sub(time.UnixMilli(r.position.Time)))
				r.turn()
				r.restore()
				if r.waitsForSample(sample); r.isWhole(lostDay.UnixMilli()) != (how == "not old") {
					t.Errorf("%s, %v later: whether the bill for a day between the backups succeeds is %v", how, later, how != "not old")
				}
				if how == "put back" {
					putBack()
				} else if how == "written off" {
					r.writeOff(lostDay, lostDay.Add(aDay))
				}
				for range 2 { // by the second time, the sample's row is deleted
					if r.waitsForSample(sample); !r.isWhole(lostDay.UnixMilli()) {
						t.Errorf("%s, %v later: the bill is still refused", how, later)
					}
				}
			}
		}
	}
}

// The second restore's folder lacks a file that its backup names.
func TestAWriteOffOfOneRestoreDoesNotHideTheLossOfAnEarlierOne(t *testing.T) {
	r, lost := newRig(t), newRig(t)
	lostAt := r.position.Time + aDay.Milliseconds()
	sample := lost.sampleOfPart(1, lostAt)
	r.turn()
	r.restore()
	r.pass(5 * aDay)
	r.turn()
	now := time.UnixMilli(r.position.Time)
	check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Adopted: []*nodev1.SheetName{{Number: dayOf(now), Id: 1, Version: 1}}}))
	r.restore()
	r.turn()
	r.writeOff(now, now.Add(aDay))
	if r.waitsForSample(sample); r.isWhole(lostAt) {
		t.Error("the bill for a day that the first restore lost succeeds")
	}
}

// The gate has been cut off for days when the backup is taken. Its parts are then entered, in files that the restore loses.
func TestASampleHoldsUpTheBillsForWhichItsGateWasBehindAtTheBackup(t *testing.T) {
	for _, sampled := range []time.Duration{aDay, 5 * aDay} {
		r, lost := newRig(t), newRig(t)
		lostAt := r.position.Time + aDay.Milliseconds()
		sample := lost.sampleOfPart(1, r.position.Time+sampled.Milliseconds())
		r.runs(1)
		r.pass(5 * aDay)
		r.turn()
		r.restore()
		if r.waitsForSample(sample); r.isWhole(lostAt) {
			t.Errorf("with a sample from %v after the cut, the bill for a day of the cut succeeds", sampled)
		}
	}
}

// The keeper's last timely sheet may be in the backup, and would then show no loss.
func TestALateSheetIsTheSampleOfTheGateWhosePartsItHas(t *testing.T) {
	r := newRig(t)
	timely, late := r.sampleOfPart(1, r.position.Time), r.position.Time-(2*aDay).Milliseconds()
	r.sampleOfPart(2, late)
	ask := func(stream uint64) *nodev1.SheetName {
		return r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Claim: new(nodev1.UsageClaim), Streams: []*nodev1.UsageMark{{Stream: stream, Number: 1}}}).Sample
	}
	if got := ask(2); got.GetNumber() != int64(usage.HourOf(late*1e6).Day()) {
		t.Errorf("the gate with late parts is given %v", got)
	}
	if got := ask(1); !proto.Equal(undated(got), undated(timely)) {
		t.Errorf("another gate is given %v", got)
	}
}

// A folder is put back that has the first samples, and is older than the last.
func TestAGateKeepsALostSampleForWhichTheStoreHasNoRoomYet(t *testing.T) {
	r := newRig(t)
	r.turn()
	r.restore()
	r.sampleOfPart(1, r.position.Time)
	r.pass(time.Minute)
	var samples []*nodev1.SheetName
	for n := range uint64(store.MaxStarts + 1) {
		samples = append(samples, &nodev1.SheetName{Number: dayOf(time.Now()), Id: n, Version: 1})
		r.claim("a/gate", &nodev1.UsageClaim{Start: 1, Sample: samples[n]})
		r.turn()
	}
	last := &nodev1.UsageClaim{Start: 1, Sample: samples[store.MaxStarts]}
	if next := r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Claim: last}).Sample; next != nil {
		t.Error("the gate is given another sample")
	}
	check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Adopted: samples[:store.MaxStarts]}))
	if r.turn(); len(r.waitsFor()) == 0 || r.waitsFor()[0] != sinceCopy {
		t.Errorf("bills wait for %v", r.waitsFor())
	}
}

// One gate shows its sample before the write-off, and one after it. The third is from a later loss on the same day.
func TestOnlyTheSamplesThatWereWrittenOffAreIgnoredAfterTheNextRestoreOrRestart(t *testing.T) {
	for _, next := range []func(*rig){(*rig).restore, (*rig).recover} {
		r := newRig(t)
		sample := func(version uint64) *nodev1.SheetName {
			return &nodev1.SheetName{Number: dayOf(time.Now()) + 1, Id: 1, Version: version}
		}
		r.turn()
		r.restore()
		r.waitsForSample(sample(1))
		r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
		r.waitsForSample(sample(2))
		next(r)
		for version := uint64(1); version <= 3; version++ {
			if waits := r.waitsForSample(sample(version)); waits != (version == 3) {
				t.Errorf("whether bills wait for sample %d is %v", version, waits)
			}
		}
	}
}

// The cluster restarts while its time is a year ahead. That is put back, and a later rollback loses a sheet.
func TestARestartThatWasDatedInTheFutureHidesNoSample(t *testing.T) {
	r := newRig(t)
	r.pass(365 * aDay)
	r.turn()
	r.recover()
	r.turn()
	r.pass(-365 * aDay)
	r.turn()
	if r.recover(); !r.waitsForSample(&nodev1.SheetName{Number: dayOf(time.Now()), Id: 1, Version: 1}) {
		t.Error("bills do not wait")
	}
}

// The thief knows the id of a live sheet from its own receipts, and shows the next versions while a write-off is in force.
func TestAThiefCannotHaveASampleWrittenOffBeforeItIsMade(t *testing.T) {
	r := newRig(t)
	live := &nodev1.SheetName{Number: dayOf(time.Now()) + 1, Id: 1, Version: 1, Sum: 1000}
	r.turn()
	r.restore()
	r.waitsForSample(&nodev1.SheetName{Number: live.Number, Id: 2, Version: 1})
	r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
	live.Version++
	r.waitsForSample(live)
	r.restore()
	if live.Sum = 2000; !r.waitsForSample(live) {
		t.Error("bills do not wait for the real sheet")
	}
}

// The gate is off from before the first restore until after the second, so only its sample's version says which of the two lost its sheet.
func TestASampleThatNoKeeperSawHoldsUpNoBillAfterAWriteOffAndARestoreOfThatDaysBackup(t *testing.T) {
	r, day := newRig(t), dayOf(time.Now())+1
	r.turn()
	beforeFirst := r.position.Index + 1
	r.restore()
	r.waitsForSample(&nodev1.SheetName{Number: day, Id: 1, Version: 1})
	r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
	r.turn()
	beforeSecond := r.position.Index + 1
	if r.restore(); r.waitsForSample(&nodev1.SheetName{Number: day, Id: 2, Version: 1, NamedAt: beforeFirst}) {
		t.Error("bills wait after the second restore, which lost nothing")
	}
	if !r.waitsForSample(&nodev1.SheetName{Number: day, Id: 3, Version: 1, NamedAt: beforeSecond}) {
		t.Error("bills do not wait for a sheet that the second restore did lose")
	}
}
