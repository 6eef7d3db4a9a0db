package clock

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock/clocktest"
)

func TestTimeAwakeLeavesOutStalls(t *testing.T) {
	const ms, period = time.Millisecond, 50 * time.Millisecond
	var a Awake
	for _, step := range []struct{ mono, want time.Duration }{
		{5000 * ms, 5000 * ms}, // the first reading follows no other
		{5050 * ms, 5050 * ms},
		{5200 * ms, 5200 * ms}, // only late
		{9200 * ms, 5300 * ms},
		{9250 * ms, 5350 * ms},
		{9950 * ms, 5450 * ms}, // time passes even if every reading shows a stall
	} {
		if got := a.Read(step.mono, period); got != step.want {
			t.Errorf("at %v it had been awake for %v, want %v", step.mono, got, step.want)
		}
	}
	for mono, want := range map[time.Duration]time.Duration{
		5100 * ms: 5100 * ms, 7000 * ms: 5300 * ms, 9220 * ms: 5320 * ms, 9950 * ms: 5450 * ms, 9960 * ms: 5460 * ms, time.Hour: 5550 * ms,
	} {
		if got := a.At(mono); got != want {
			t.Errorf("looking back, at %v it had been awake for %v, want %v", mono, got, want)
		}
	}
}

func TestWithNoStallATimeoutIsExact(t *testing.T) {
	for _, d := range []time.Duration{0, time.Millisecond, longestWait, 1234 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			ctx, cancel := WithTimeoutAwake(t.Context(), d)
			defer cancel()
			derived, cancel := context.WithCancel(ctx)
			defer cancel()
			<-derived.Done()
			if took := time.Since(start); took != d {
				t.Errorf("a timeout of %v took %v", d, took)
			}
			for _, err := range []error{ctx.Err(), context.Cause(ctx), derived.Err(), context.Cause(derived)} {
				if !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("it ended with %v", err)
				}
			}
		})
	}
}

func TestACancelledTimeoutSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, cancelParent := context.WithCancel(t.Context())
		first, cancelFirst := WithTimeoutAwake(parent, time.Second)
		second, cancelSecond := WithTimeoutAwake(parent, time.Second)
		defer cancelSecond()
		cancelFirst()
		if second.Err() != nil {
			t.Errorf("it ended early, with %v", second.Err())
		}
		cancelParent()
		time.Sleep(time.Minute)
		if !errors.Is(first.Err(), context.Canceled) || !errors.Is(second.Err(), context.Canceled) {
			t.Errorf("they ended with %v and %v", first.Err(), second.Err())
		}
	})
}

func TestStopReportsWhetherItWasInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		early, late := AfterAwake(2*time.Second, func() { t.Error("it fired") }), AfterAwake(time.Second, func() {})
		time.Sleep(1500 * time.Millisecond)
		if !early.Stop() || early.Stop() || late.Stop() {
			t.Error("exactly one of a timer's function and its stops must win")
		}
		time.Sleep(time.Minute)
	})
}

func TestAFreezeDoesNotUseUpATimer(t *testing.T) {
	const limit, freeze = time.Second, 1500 * time.Millisecond
	start, fired := time.Now(), make(chan time.Duration)
	AfterAwake(limit, func() { fired <- time.Since(start) })
	clocktest.Freeze(t, freeze)
	if took := <-fired; took < freeze+limit-stallFrom {
		t.Errorf("a timer of %v fired after %v, of which %v were a freeze", limit, took, freeze)
	}
}
