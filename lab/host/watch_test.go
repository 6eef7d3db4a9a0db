package host

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFaultThatPassesIsStillReported(t *testing.T) {
	for name, c := range map[string]struct {
		step, stall time.Duration
		free        uint64
		want        string
	}{
		"a sound machine":          {free: 1 << 30},
		"a step within tolerance":  {step: 20 * time.Millisecond, free: 1 << 30},
		"a stall between readings": {stall: 3 * time.Second, free: 1 << 30},
		"a step forward":           {step: 40 * time.Second, free: 1 << 30, want: "stepped by 40s at 00:00:05"},
		"a step back":              {step: -30 * time.Millisecond, free: 1 << 30, want: "stepped by -30ms at 00:00:05"},
		"a full disk":              {free: 3 << 20, want: "only 3 MiB free at 00:00:05"},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			faulty := func() bool { return time.Since(began)/time.Second == 5 }
			w := start(gauges{
				steady: func() int64 { return time.Now().UnixNano() },
				wall: func() int64 {
					if !faulty() {
						return time.Now().UnixNano()
					}
					time.Sleep(c.stall)
					return time.Now().Add(c.step).UnixNano()
				},
				free: func() (uint64, error) {
					if faulty() {
						return c.free, nil
					}
					return 1 << 40, nil
				},
			})
			time.Sleep(time.Minute)
			got := strings.Join(w.Stop().Faults(), "; ")
			if !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("%s: got %q, want %q", name, got, c.want)
			}
		})
	}
}

func TestTheRealGaugesAreRead(t *testing.T) {
	behind := func() int64 { return time.Now().Add(-time.Hour).UnixNano() }
	if c := StartWatch(behind, t.TempDir()).Stop(); c.ClockStep.Round(time.Minute) != time.Hour || c.LeastFree == 0 {
		t.Errorf("got %+v, want a step of an hour and some free space", c)
	}
}
