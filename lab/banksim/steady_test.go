package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// underTheirBars has the cells that miss, and a little less than each gets.
var underTheirBars = map[string]float64{
	"1000 in 1s moving 80%": 90, "100 in 1s moving 80%": 91, "25 in 1s moving 80%": 89, "10 in 1s moving 80%": 84,
	"25 in 1s even 80%": 93, "25 in 1s even 150%": 95,
	"20 in 1m0s even 80%": 94, "20 in 1m0s even 150%": 96,
}

// Each bar is a percentage of what one central counter would allow.
func TestSteadyTrafficMeetsItsBars(t *testing.T) {
	for _, row := range []struct {
		limit
		used           [3]float64 // at 50%, 80% and 150% of the limit
		moving, clumps float64    // at 80%
	}{
		{window(1000, time.Second), [3]float64{99.9, 99.9, 99.9}, 98, 99},
		{window(100, time.Second), [3]float64{99.8, 98.5, 99.5}, 97, 95.5},
		{window(25, time.Second), [3]float64{98.5, 94.5, 97.5}, 95, 91},
		{window(10, time.Second), [3]float64{92, 86.5, 90}, 92, 90},
		{window(600, time.Minute), [3]float64{99.9, 99.9, 99.9}, 99.9, 99},
		{window(20, time.Minute), [3]float64{99, 96.5, 97.5}, 92, 92},
	} {
		cell := func(traffic string, bar, use, atHome, clump float64, moves bool) {
			name := fmt.Sprintf("%d in %v %s %.0f%%", row.units, row.period, traffic, 100*use)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				least, isKnown := underTheirBars[name]
				if isKnown && knownbug.MayShow(t, "steady-traffic-under-its-bars", "and the bar is") {
					return
				}
				switch got := steady(7, 2, row.limit, use, atHome, clump, moves); {
				case got < least:
					t.Errorf("the tenants got %.2f%%, which is worse than the known bug's %g", got, least)
				case got < bar:
					t.Errorf("the tenants got %.2f%%, and the bar is %g", got, bar)
				}
			})
		}
		for i, use := range []float64{0.5, 0.8, 1.5} {
			cell("even", row.used[i], use, 0.2, 1, false)
			cell("home", row.used[i], use, 0.9, 1, false)
		}
		cell("moving", row.moving, 0.8, 1, 1, true)
		cell("clumps", row.clumps, 0.8, 0.9, 4, false)
	}
}
