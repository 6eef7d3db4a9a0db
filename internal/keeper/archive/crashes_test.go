package archive

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/usage"
)

func TestABillNamesTheHourOfACrash(t *testing.T) {
	for ending, end := range map[string]func(*rig){
		"stop":         func(r *rig) { r.stops(1) },
		"seen crash":   func(r *rig) { r.gateDied("a/gate", 1) },
		"unseen crash": func(r *rig) { r.follows(2, 1); r.stops(2) },
	} {
		t.Run(ending, func(t *testing.T) {
			r := newRig(t)
			r.runs(1)
			hour := r.hour()
			end(r)
			for range 4 { // until the store has let go of what is over
				r.turn()
				r.pass(time.Hour)
			}
			r.view(func(v *store.View) {
				q := Query{From: (hour - 30).Start(), To: (hour + 30).Start(), Period: v1.UsagePeriod_USAGE_PERIOD_HOUR}
				if got := CrashHours(v, q); slices.Contains(got, hour) != (ending != "stop") {
					t.Errorf("it ended in hour %d, and the bill names %v", hour, got)
				}
				if q.From = (hour + 2).Start(); CrashHours(v, q) != nil {
					t.Error("a later bill names a crash")
				}
			})
		})
	}
}

func TestABillTakesNoRetiredGateForCrashed(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	hour := r.hour()
	r.retire()
	r.turn()
	r.stops(1)
	for range 3 {
		r.view(func(v *store.View) {
			if got := CrashHours(v, Query{From: hour.Start(), To: (hour + 9).Start(), Period: v1.UsagePeriod_USAGE_PERIOD_HOUR}); got != nil {
				t.Errorf("it handed over every count, and the bill names %v", got)
			}
		})
		r.pass(time.Hour)
		r.turn()
	}
}

// backUp returns a function that restores the store as it is now, beside the folder as it is then.
func (r *rig) backUp() (restore func()) {
	var backup bytes.Buffer
	check(r.t, r.Store.WriteSnapshot(&backup))
	return func() {
		r.position.History++
		r.position.Index += 1000
		_, err := r.Store.Restore(&backup, func(*nodev1.Head) *nodev1.Position { return proto.CloneOf(&r.position) })
		check(r.t, err)
		r.restart()
	}
}

// The gate runs at the backup, and ends five hours later. The restore comes five hours after that.
func TestARestoreNeitherMakesUpACrashNorForgetsOne(t *testing.T) {
	for ending, end := range map[string]func(*rig){
		"stop":                   func(r *rig) { r.stops(1) },
		"seen crash":             func(r *rig) { r.dies(1) },
		"unseen crash":           func(r *rig) { r.follows(2, 1); r.stops(2) },
		"crash with the keepers": func(*rig) {},
	} {
		t.Run(ending, func(t *testing.T) {
			r := newRig(t)
			r.pass(time.Until((r.hour() + 1).Start()) + 30*time.Minute) // far from an hour's edge
			r.runs(1)
			restore := r.backUp()
			r.pass(5 * time.Hour)
			r.runs(1)
			var want []usage.Hour
			if end(r); ending != "stop" {
				want = append(want, r.hour())
			}
			r.pass(5 * time.Hour)
			restore()
			r.turn()
			r.follows(3, 1, 2)
			r.stops(3)
			for range 3 { // until the store has let go of what is over
				r.view(func(v *store.View) {
					q := Query{From: (r.hour() - 30).Start(), To: (r.hour() + 1).Start(), Period: v1.UsagePeriod_USAGE_PERIOD_HOUR}
					if got := CrashHours(v, q); !slices.Equal(got, want) {
						t.Errorf("the bill names the hours %v, and not %v", got, want)
					}
				})
				r.pass(time.Hour)
				r.turn()
			}
		})
	}
}
