package archive

import (
	"slices"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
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
