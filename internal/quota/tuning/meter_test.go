package tuning

import (
	"math"
	"testing"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A rate that started and stopped at every reading had its holder tell all other regions each time.
func TestARateStopsOnlyOnceAfterABurst(t *testing.T) {
	for _, period := range []account.Period{1, 10, 60} {
		for _, calls := range []int{20, 300, 5000} {
			var m Meter
			now := Moment(1000)
			for i := range calls {
				m.Add(now+Moment(i*100/calls), period, 1)
			}
			stops, was := 0, true
			for now += 100; now < 60_000; now += 10 {
				is := m.Read(now, period).Established
				if was && !is {
					stops++
				}
				was = is
			}
			if stops != 1 {
				t.Errorf("after %d calls on a window of %d s, the rate stopped %d times", calls, period, stops)
			}
		}
	}
}

func TestTheQuickFunctionsAreCloseToTheExactOnes(t *testing.T) {
	for x := 1e-12; x < 1e12; x *= 1.07 {
		if got := cubeRoot(x); math.Abs(got/math.Cbrt(x)-1) > 2e-4 {
			t.Errorf("the cube root of %g is not %g", x, got)
		}
	}
	for z := -8.0; z < 8; z += 0.013 {
		if got := normal(z); math.Abs(got-math.Erfc(-z/math.Sqrt2)/2) > 2e-4 {
			t.Errorf("the normal distribution at %g is not %g", z, got)
		}
	}
}
