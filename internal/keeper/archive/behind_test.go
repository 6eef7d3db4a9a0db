package archive

import (
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// While most disks stall, proofs and leases go on, and so do calls. But the log's time stands still, and nothing is entered.
func TestARunningBillLacksAtMostAMinuteByTheClock(t *testing.T) {
	for name, c := range map[string]struct {
		gate        bool
		quiet, then time.Duration // how long the log goes on after the gate's claim, and how long it then stands still
		whole       bool
	}{
		"a short stall":                  {gate: true, then: 30 * time.Second, whole: true},
		"a long one":                     {gate: true, then: 90 * time.Second},
		"a short one after a late claim": {gate: true, quiet: 40 * time.Second, then: 30 * time.Second},
		"a long one, and no known gate":  {then: 90 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(12 * time.Hour) // to noon
				r := newRig(t)
				if c.gate {
					r.runs(1)
				}
				r.pass(c.quiet)
				time.Sleep(time.Until(time.UnixMilli(r.position.Time)))
				doubt := func() (d *Doubt) {
					r.view(func(v *store.View) {
						d = r.Doubt(v, Query{Period: v1.UsagePeriod_USAGE_PERIOD_DAY, From: time.Now().Add(-time.Hour), To: time.Now()})
					})
					return d
				}
				if d := doubt(); d != nil {
					t.Fatalf("before the stall, the bill waits since %s", d.Why)
				}
				time.Sleep(c.then)
				if d := doubt(); (d == nil) != c.whole {
					t.Errorf("the doubt is %v", d)
				}
			})
		})
	}
}

// The log stands still for under a minute, in which the hour ends by the clock.
func TestTheBillForAnHourThatEndsInAShortStallIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		end := time.Now().Add(12 * time.Hour)
		time.Sleep(time.Until(end) - 20*time.Second)
		r := newRig(t)
		r.runs(1)
		time.Sleep(30 * time.Second)
		r.view(func(v *store.View) {
			q := Query{Period: v1.UsagePeriod_USAGE_PERIOD_HOUR, From: end.Add(-time.Hour), To: end}
			if r.Doubt(v, q) == nil {
				t.Error("the hour's bill succeeds")
			}
			if q.To = end.AddDate(0, 0, 1); r.Doubt(v, q) == nil {
				t.Error("a bill that has the hour and goes on succeeds")
			}
			q.From = end
			if d := r.Doubt(v, q); d != nil {
				t.Errorf("a bill for the hours after it waits since %s", d.Why)
			}
		})
	})
}
