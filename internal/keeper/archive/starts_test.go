package archive

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These tests are about which starts of a gate a bill waits for.

func (r *rig) expectWait() {
	r.t.Helper()
	if r.turn(); len(r.waitsFor()) == 0 {
		r.t.Error("bills wait for no gate")
	}
}

// runs has a start come, and make a claim a moment later.
func (r *rig) runs(start uint64) {
	r.came("a/gate", start)
	r.writer.noteUrgent(r.t.Context())
	r.pass(2 * time.Second)
	r.claim("a/gate", &nodev1.UsageClaim{Start: start})
	r.turn()
}

// follows has a start run whose data folder shows that some earlier ones have ended.
func (r *rig) follows(start uint64, ended ...uint64) {
	r.came("a/gate", start)
	r.writer.noteUrgent(r.t.Context())
	r.pass(2 * time.Second)
	r.claim("a/gate", &nodev1.UsageClaim{Start: start, AnswersFor: ended})
	r.turn()
}

// dies has a keeper see the end of a start's lifeline.
func (r *rig) dies(start uint64) {
	r.gateDied("a/gate", start)
	r.turn()
	clear(r.writer.lanes.died) // their times do not move with the log's here
}

func (r *rig) stops(start uint64) {
	r.pass(time.Second)
	r.claim("a/gate", &nodev1.UsageClaim{Start: start, Last: true})
	r.turn()
}

// awaitedStarts returns those that the bill for the time until now waits for.
func (r *rig) awaitedStarts() (starts []uint64) {
	r.view(func(v *store.View) {
		_, gates := r.awaited(v, Query{From: time.Unix(0, 0), To: time.Now().AddDate(1, 0, 0)}, nil)
		for _, gate := range gates {
			starts = append(starts, gate.Start)
		}
	})
	return starts
}

func (r *rig) expectAwaited(when string, want ...uint64) {
	r.t.Helper()
	r.pass(time.Hour)
	if r.turn(); !slices.Equal(r.awaitedStarts(), want) {
		r.t.Errorf("%s, bills wait for the starts %v, and not for %v", when, r.awaitedStarts(), want)
	}
}

// restart loses all that the keeper has in memory of its gates.
func (r *rig) restart() {
	r.inbox, r.writer = openInbox(r.Archive), newWriter(r.Archive)
	r.readRosters()
}

// For 18 s the gate's parts go to another keeper, which is lost with it before its next turn. The gate returns with an empty disk.
// This keeper goes on, or loses power a second after the gate's ask, long before a turn of its own.
func TestABillWaitsForAGateThatIsLostWithItsDiskAndItsKeeper(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		r := newRig(t)
		r.runs(1)
		r.pass(18 * time.Second)
		if r.GateAsked("a/gate", 1, 1, 1); losesPower {
			r.writer.noteUrgent(t.Context())
			r.restart()
		}
		r.turn()
		r.pass(time.Minute)
		r.dies(1)
		r.runs(2)
		r.stops(2)
		r.expectAwaited("with the part lost", 1)
		r.enter(false, &nodev1.UsagePart{Stream: 1, Number: 1})
		r.expectAwaited("once a keeper that was slow has entered it")
	}
}

func TestAnOwedPartIsNotedHoweverLongTheLogTakesNothing(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.pass(18 * time.Second)
	r.GateAsked("a/gate", 1, 1, 1)
	propose := r.Propose
	r.Propose = func(context.Context, []byte) (replog.Outcome, error) { return replog.Outcome{}, replog.ErrBusy }
	r.pass(time.Hour)
	r.turn()
	r.Propose = propose
	r.follows(2, 1)
	r.stops(2)
	r.expectAwaited("with the part lost", 1)
	r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
	r.expectAwaited("after a write-off")
	r.expectAwaited("once its row is deleted")
}

// The first is cut off with its last counts. The second stops cleanly, and so does a third that follows it.
func TestABillWaitsForEachOfTwoGatesUnderOneName(t *testing.T) {
	r := newRig(t)
	for _, c := range []*nodev1.UsageClaim{{Start: 1}, {Start: 2}, {Start: 1}, {Start: 2, Last: true}} {
		r.pass(5 * time.Second)
		r.claim("a/gate", c)
		r.turn()
	}
	r.expectAwaited("after the second", 1)
	r.runs(3)
	r.stops(3)
	r.expectAwaited("after the third", 1)
	r.stops(1)
	r.expectAwaited("once the first is back")
}

// The first has made no claim since the second began, but it still asks for proofs.
func TestAGateThatIsStillHeardHasNotBeenReplaced(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.pass(time.Minute)
	r.runs(2)
	for range 5 {
		r.pass(2 * time.Second)
		r.came("a/gate", 1)
		if r.writer.noteUrgent(t.Context()); !slices.Equal(r.awaitedStarts(), []uint64{1}) {
			r.t.Fatalf("bills wait for the starts %v", r.awaitedStarts())
		}
	}
}

// The second has only just begun, so the first's ask does not yet show that they ran side by side.
func TestAGateThatWasHeardAMomentAgoHasNotBeenReplaced(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.pass(time.Minute)
	r.runs(2)
	r.came("a/gate", 1)
	if r.writer.noteUrgent(t.Context()); !slices.Contains(r.awaitedStarts(), 1) {
		r.t.Errorf("bills wait for the starts %v", r.awaitedStarts())
	}
}

// One of the two asks for proofs while the other is running, and is cut off before it makes a claim. The other stops cleanly.
func TestABillWaitsForAGateThatWasHeardBesideAnotherAndMadeNoClaim(t *testing.T) {
	for _, c := range []struct {
		cutOff, other uint64
		apart         time.Duration
	}{{1, 2, time.Minute}, {2, 1, time.Minute}, {2, 1, time.Second}} {
		r := newRig(t)
		r.runs(1)
		r.pass(c.apart - time.Second)
		r.came("a/gate", 2)
		r.writer.noteUrgent(t.Context())
		r.pass(time.Millisecond)
		r.claim("a/gate", &nodev1.UsageClaim{Start: c.other})
		r.turn()
		for range 5 {
			r.pass(time.Second)
			r.came("a/gate", c.cutOff)
			r.writer.noteUrgent(t.Context())
		}
		r.stops(c.other)
		r.expectAwaited("with one cut off", c.cutOff)
		r.stops(c.cutOff)
		r.expectAwaited("once it is back")
	}
}

// The first start leaves a part on its disk. Those that follow crash before they report, as when they run out of memory.
func TestACrashLoopAfterAnOwedPartNeedsNoWriteOff(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.pass(18 * time.Second)
	r.GateAsked("a/gate", 1, 1, 1)
	const last = 2 * store.MaxStarts
	for start := uint64(2); start < last; start++ {
		r.writer.noteUrgent(t.Context())
		r.pass(10 * time.Second)
		r.dies(start - 1)
		r.came("a/gate", start)
	}
	r.follows(last, last-1)
	r.stops(last)
	r.expectAwaited("without the part", 1)
	r.enter(false, &nodev1.UsagePart{Stream: 1, Number: 1})
	r.expectAwaited("with the part")
}

// This keeper is cut off just after an ask that names a part. The gate reports to another, stops and is forgotten.
func TestAKeeperThatWasAwayDoesNotBringBackAGateThatHasStopped(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.GateAsked("a/gate", 1, 1, 1)
	away := r.writer
	r.writer = newWriter(r.Archive)
	r.enter(false, &nodev1.UsagePart{Stream: 1, Number: 1})
	r.stops(1)
	r.expectAwaited("after the stop")
	r.writer = away
	r.expectAwaited("once the keeper is back")
}

// A deploy starts the second before it stops the first. Much later the second is killed while it is behind, and starts again with no disk.
func TestAGateThatOnceSharedItsNameCanBeReplaced(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.runs(2)
	r.runs(1)
	r.stops(1)
	r.runs(2)
	r.pass(time.Minute)
	r.dies(2)
	r.runs(3)
	r.stops(3)
	r.expectAwaited("at the end")
}

// Each start is stopped, seen to die, or killed unseen so that only its folder shows its end. Some claims come late by way of another keeper.
func TestStartsThatFollowEachOtherNeedNoWriteOffAndFewRows(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		var late []*nodev1.UsageReporter
		var unseen []uint64
		starts := 1 + random.Uint64N(3*store.MaxStarts)
		for start := uint64(1); start <= starts; start++ {
			r.came("a/gate", start)
			r.writer.noteUrgent(t.Context())
			r.pass(time.Duration(random.IntN(3000)) * time.Millisecond)
			switch now := r.position.Time; random.IntN(1 + int(seed%5)) {
			case 0:
				r.pass(time.Minute)
				r.dies(start)
			case 1:
				r.follows(start, unseen...)
				unseen = append(unseen, start)
			case 2:
				r.stops(start)
			case 3:
				unseen = append(unseen, start)
				late = append(late, &nodev1.UsageReporter{Name: "a/gate", Start: start, Through: now, Claimed: now, History: r.position.History})
			case 4:
				r.dies(start)
			}
			r.view(func(v *store.View) {
				if rows := len(v.UsageGates()); rows > store.MaxStarts {
					t.Fatalf("seed %d: the gate has %d rows", seed, rows)
				}
			})
		}
		r.follows(starts+1, unseen...)
		check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Reporters: late}))
		r.follows(starts+1, unseen...)
		r.stops(starts + 1)
		r.expectAwaited("at the end")
	}
}

// Its lifeline ends, and a keeper that was paused then reads its last asks, and a claim that it dates a little later.
func TestLateNewsOfADeadGateHoldsUpNoBill(t *testing.T) {
	r := newRig(t)
	r.pass(time.Hour) // so that the log does not seem to have stalled, however slow the test is
	r.runs(1)
	r.gateDied("a/gate", 1)
	r.turn()
	r.pass(30 * time.Second)
	r.came("a/gate", 1)
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1, AgeNanos: int64(28 * time.Second)})
	r.turn()
	r.expectAwaited("at the end")
}

// restoredFrom returns a rig with the state from before any gate began, and with another's folder.
func restoredFrom(lost *rig) *rig {
	r := newRig(lost.t)
	r.position.History++
	r.pass(time.Hour)
	paths, err := filepath.Glob(filepath.Join(lost.Dir, "*"))
	check(r.t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		check(r.t, err)
		check(r.t, os.WriteFile(filepath.Join(r.Dir, filepath.Base(path)), data, 0o600))
	}
	r.restart()
	return r
}

func TestABillWaitsForASilentGateThatBeganAfterTheBackup(t *testing.T) {
	lost := newRig(t)
	lost.claim("a/stopped", &nodev1.UsageClaim{Start: 7})
	lost.runs(1)
	lost.claim("a/stopped", &nodev1.UsageClaim{Start: 7, Last: true})
	lost.turn()
	r := restoredFrom(lost)
	r.view(func(v *store.View) {
		if r.Doubt(v, Query{From: time.Unix(0, 0), To: time.Now().AddDate(1, 0, 0)}) == nil {
			t.Error("a bill succeeds before the keeper's first turn")
		}
	})
	r.expectAwaited("after the restore", 1)
	r.follows(2, 1)
	r.stops(2)
	r.expectAwaited("once the gate has started again")
	r.restart()
	r.expectAwaited("after the keeper's next start")
}

// The part is owed after the backup, and the gate starts again without it.
func TestAListOfGatesHasTheirOwedParts(t *testing.T) {
	lost := newRig(t)
	lost.runs(1)
	lost.pass(18 * time.Second)
	lost.GateAsked("a/gate", 1, 1, 1)
	lost.turn()
	r := restoredFrom(lost)
	r.turn()
	r.follows(2, 1)
	r.stops(2)
	r.expectAwaited("with the part lost", 1)
}

// The backup names one file, of a day long past. What was entered after it is in no file that is left.
func TestABillForTheTimeSinceABackupIsRefusedIfTheFolderIsLost(t *testing.T) {
	for _, how := range []string{"put back", "written off", "written off at once"} {
		r := newRig(t)
		began := time.UnixMilli(r.position.Time)
		data, _ := encodeSheet(nil, nil)
		named := newFile(key{daySheet, dayOf(began) - 5, 1}, 1, data)
		r.turn()
		check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Adopted: []*nodev1.SheetName{named.name()}}))
		r.position.History++
		r.pass(72 * time.Hour)
		expect := func(when string, whole bool) {
			t.Helper()
			r.view(func(v *store.View) {
				if doubt := r.Doubt(v, Query{From: began.AddDate(0, 0, 1), To: began.AddDate(0, 0, 1).Add(time.Second)}); (doubt == nil) != whole {
					t.Errorf("%s, the doubt about the day after the backup is %v", when, doubt)
				}
			})
		}
		if expect("at first", false); how != "written off at once" {
			r.turn()
			r.pass(time.Hour)
			r.turn()
		}
		if expect("later", false); how == "put back" {
			check(t, r.folder.put(named, data))
		} else {
			r.writeOff(began.AddDate(0, 0, -6), began.AddDate(0, 0, -3))
			r.turn()
			expect("once the named file is written off", false)
			r.writeOff(began, began.AddDate(0, 0, 3))
		}
		r.turn()
		expect("at the end", true)
	}
}

// The folder is copied with the backup, and the gate then has a part entered. It starts again after the restore, with its sample.
func TestABillWaitsIfAGateShowsThatTheFolderIsAnOldCopy(t *testing.T) {
	for _, how := range []string{"put back", "written off", "not old", "not restored"} {
		lost := newRig(t)
		lost.runs(1)
		rows := usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})
		lost.enter(true, &nodev1.UsagePart{Stream: 1, Number: 1, Hour: int64(usage.HourOf(time.Now().UnixNano())), Rows: rows})
		show := func(r *rig, c *nodev1.UsageClaim) *nodev1.SheetName {
			return r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Claim: c}).Sample
		}
		sample := show(lost, &nodev1.UsageClaim{Start: 1})
		if sample == nil {
			t.Fatal("the gate is given no sample")
		}

		r := newRig(t)
		began := time.UnixMilli(r.position.Time)
		if r.runs(1); how != "not restored" {
			r.position.History++
		}
		putBack := func() {
			r.copyFrom(lost)
			r.writer.adopt(t.Context())
		}
		if how == "not old" {
			putBack()
		}
		r.pass(72 * time.Hour)
		r.turn()
		r.enter(true, &nodev1.UsagePart{Stream: 2, Number: 1, Hour: int64(usage.HourOf(time.Now().UnixNano())), Rows: rows})
		isLost := how == "put back" || how == "written off"
		if next := show(r, &nodev1.UsageClaim{Start: 2, Sample: sample, AnswersFor: []uint64{1}}); (next == nil) != isLost {
			t.Errorf("%s: before the log has heard of the gate's sample, the next is %v", how, next)
		}
		expect := func(whole bool) {
			t.Helper()
			r.turn()
			r.pass(time.Hour)
			r.turn()
			r.view(func(v *store.View) {
				if doubt := r.Doubt(v, Query{From: began.AddDate(0, 0, 1), To: began.AddDate(0, 0, 1).Add(time.Second)}); (doubt == nil) != whole {
					t.Errorf("%s: the doubt about the day after the backup is %v", how, doubt)
				}
			})
		}
		if expect(!isLost); how == "put back" {
			putBack()
		} else if isLost {
			r.writeOff(began, began.AddDate(0, 0, 3))
		}
		for range 2 { // by the second time, the sample's row is deleted
			show(r, &nodev1.UsageClaim{Start: 2, Sample: sample})
			expect(true)
		}
	}
}

// sampleOfPart enters a part of the hour at a time, and returns the sample that its gate is then given.
func (r *rig) sampleOfPart(stream uint64, at clock.UnixMillis) *nodev1.SheetName {
	hour := int64(usage.HourOf(time.UnixMilli(at).UnixNano()))
	r.enter(true, &nodev1.UsagePart{Stream: stream, Number: 1, Hour: hour, Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})})
	return r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Claim: &nodev1.UsageClaim{Start: 1}}).Sample
}

// restore puts back a backup of the store as it is now.
func (r *rig) restore() {
	var backup bytes.Buffer
	check(r.t, r.Store.WriteSnapshot(&backup))
	r.position.History++
	r.position.Index += 1000
	_, err := r.Store.Restore(&backup, func(*nodev1.Head) *nodev1.Position { return proto.CloneOf(&r.position) })
	check(r.t, err)
}

// waitsForSample has a gate show a sample, and reports whether bills then wait for that.
func (r *rig) waitsForSample(sample *nodev1.SheetName) bool {
	r.turn()
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1, Sample: sample})
	r.turn()
	r.pass(time.Hour)
	r.turn()
	return slices.Contains(r.waitsFor(), sinceCopy)
}

// The gate has had no calls since the first restore, or has been off, so it still has its sample.
func TestASampleThatWasWrittenOffHoldsUpNoBillAfterALaterRestore(t *testing.T) {
	r, lost := newRig(t), newRig(t)
	sample := lost.sampleOfPart(1, lost.position.Time)
	r.turn()
	if r.restore(); !r.waitsForSample(sample) {
		t.Fatal("bills do not wait after the first restore")
	}
	r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
	r.pass(48 * time.Hour)
	r.turn()
	if r.restore(); r.waitsForSample(sample) {
		t.Error("bills wait after the second restore, which lost nothing")
	}
}

// A sample has only its day for a date, which does not show that this one is from before the second backup.
func TestASampleThatWasWrittenOffHoldsUpNoBillAfterARestoreOfThatDaysBackup(t *testing.T) {
	r, lost := newRig(t), newRig(t)
	sample := lost.sampleOfPart(1, r.position.Time)
	r.turn()
	r.restore()
	r.turn()
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1, Sample: sample})
	r.turn()
	if r.pass(time.Second); !slices.Contains(r.waitsFor(), sinceCopy) {
		t.Fatal("there is nothing to write off")
	}
	r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
	r.pass(10 * time.Minute)
	r.turn()
	if r.restore(); r.waitsForSample(sample) {
		t.Error("bills wait after the second restore, which lost nothing")
	}
}

// Its day would make it look older than a backup that it followed.
func TestALateSheetDoesNotReplaceASample(t *testing.T) {
	r := newRig(t)
	timely := r.sampleOfPart(1, r.position.Time)
	if next := r.sampleOfPart(2, r.position.Time-(48*time.Hour).Milliseconds()); timely == nil || !proto.Equal(undated(next), undated(timely)) {
		t.Errorf("the sample was %v, and is %v", timely, next)
	}
}

// No keeper has a row in a backup from before format 8, so nothing dates that.
func TestABillWaitsForASampleAfterARestoreOfABackupWithNoRows(t *testing.T) {
	for _, how := range []string{"put back", "written off", "not old", "not restored"} {
		r, lost := newRig(t), newRig(t)
		sample := lost.sampleOfPart(1, lost.position.Time)
		putBack := func() {
			r.copyFrom(lost)
			r.writer.adopt(t.Context())
		}
		if how != "not restored" {
			r.restore()
		}
		if how == "not old" {
			putBack()
		}
		r.pass(72 * time.Hour)
		isLost := how == "put back" || how == "written off"
		if waits := r.waitsForSample(sample); waits != isLost {
			t.Errorf("%s: whether bills wait is %v", how, waits)
		}
		if how == "put back" {
			putBack()
		} else if isLost {
			r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 4))
		}
		for range 2 { // by the second time, the sample's row is deleted
			if r.waitsForSample(sample) {
				t.Errorf("%s: bills still wait", how)
			}
		}
	}
}

func TestMadeUpSamplesTakeFewRows(t *testing.T) {
	r := newRig(t)
	r.turn()
	r.position.History++
	for n := range uint64(10 * store.MaxStarts) {
		if r.claim("a/gate", &nodev1.UsageClaim{Start: n, Sample: &nodev1.SheetName{Number: dayOf(time.Now()), Id: n, Version: 1}}); n%10 == 0 {
			r.turn()
		}
	}
	r.view(func(v *store.View) {
		if rows := len(v.UsageStarts(sinceCopy)); rows != store.MaxStarts {
			t.Errorf("the samples have %d rows", rows)
		}
	})
}

// The keeper is away while the gate stops and is forgotten.
func TestAListOfGatesThatIsOnlyOldHoldsUpNoBill(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	path := r.rosterPath(r.position.History)
	old, err := os.ReadFile(path)
	check(t, err)
	r.stops(1)
	r.expectAwaited("after the stop")
	check(t, os.WriteFile(path, old, 0o600))
	r.restart()
	r.expectAwaited("with the old list")
}

// The first is cut off with its last seconds. Keepers see the same if its machine is lost, and that so needs a write-off.
func TestABillWaitsForAGateThatIsReplacedWhileItIsCutOff(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.pass(time.Minute)
	r.runs(2)
	r.stops(2)
	r.pass(time.Hour)
	r.expectWait()
}

// Nothing shows that any of them has ended, so they share a row once they are too many.
func TestStartsThatAreLostUnseenTakeFewRowsAndAreAllWaitedFor(t *testing.T) {
	r := newRig(t)
	first := r.hour()
	for start := range uint64(3 * store.MaxStarts) {
		r.runs(start + 1)
		r.pass(time.Hour)
	}
	if rows := len(r.waitsFor()); rows > store.MaxStarts+1 || !r.waitsAt(first) {
		t.Errorf("the gate has %d rows, and whether the first hour's bill waits is %v", rows, r.waitsAt(first))
	}
}

// The first is cut off with its last seconds. So many follow that it loses its row, and each of those comes back and stops.
func TestAStartThatLosesItsRowIsNotEndedByTheNext(t *testing.T) {
	r := newRig(t)
	const last = store.MaxStarts + 1
	for start := uint64(1); start <= last; start++ {
		r.runs(start)
		r.pass(time.Minute)
	}
	for start := uint64(2); start <= last; start++ {
		r.stops(start)
	}
	r.pass(time.Hour)
	r.expectWait()
}

// Something between the gate and its keeper ends the lifeline as a death would. The gate claims again, and is then cut off.
func TestAStartThatClaimsAfterItsLifelineEndedHasNotEnded(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.pass(time.Minute)
	r.dies(1)
	r.runs(1)
	r.pass(time.Minute)
	r.runs(2)
	r.stops(2)
	r.expectAwaited("with the first cut off", 1)
}

// The only copy of the folder is from before the gate began, and no gate returns with its disk.
func TestABillWaitsForASilentGateThatBeganAfterEveryCopyOfTheFolder(t *testing.T) {
	if knownbug.Shows(t, "U31", "bills wait for no gate") {
		return
	}
	lost := newRig(t)
	lost.turn()
	r := restoredFrom(lost)
	lost.runs(1)
	r.expectWait()
}
