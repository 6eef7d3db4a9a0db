package escrow_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// TestWhatAnOracleWouldAdmit prints how much of a small limit by the second can be had at all. The
// oracle knows every region's rate, and once in each window sees every balance and deals again.
// Units that it moves can be spent only after a delay. See journal/dividing-a-limit.md.
func TestWhatAnOracleWouldAdmit(t *testing.T) {
	if !*full {
		t.Skip("it only reports; pass -full")
	}
	for _, c := range []struct{ rate, limit float64 }{{160, 200}, {80, 100}, {5, 10}, {20, 10}, {6, 3}} {
		var best [3]float64
		for i, delay := range []float64{1, .3, .1} {
			for at := 0.0; at+delay < 1.01; at += .05 {
				best[i] = max(best[i], 100*oracle(c.rate, int(c.limit), at, delay))
			}
		}
		t.Logf("%v a second on %v: %.1f%% with no move, %.1f%% if one takes 300 ms, %.1f%% if 100 ms", c.rate, c.limit, best[0], best[1], best[2])
	}
}

func oracle(rate float64, limit int, at, delay float64) float64 {
	const length = 1.05 // with the edges
	random := rand.New(rand.NewPCG(1, 1))
	var admitted, central int
	for range 5000 {
		calls, has := 0, deal(limit, rate*length)
		spend := func(seconds float64) {
			for i, part := range usual {
				for t := random.ExpFloat64(); t < rate*part*seconds; t += random.ExpFloat64() {
					if calls++; has[i] > 0 {
						has[i], admitted = has[i]-1, admitted+1
					}
				}
			}
		}
		spend(at)
		left := 0
		for _, units := range has {
			left += units
		}
		moving := deal(left, rate*(length-at))
		for i := range has {
			has[i] = min(has[i], moving[i])
			moving[i] -= has[i]
		}
		spend(delay)
		for i := range has {
			has[i] += moving[i]
		}
		spend(length - at - delay)
		central += min(calls, limit)
	}
	return float64(admitted) / float64(central)
}

// deal gives each unit to the region that is likeliest to use it.
func deal(units int, calls float64) []int {
	has, chance, exactly := make([]int, regions), make([]float64, regions), make([]float64, regions)
	for i, part := range usual {
		exactly[i] = math.Exp(-calls * part)
		chance[i] = 1 - exactly[i]
	}
	for range units {
		i := slices.Index(chance, slices.Max(chance))
		has[i]++
		exactly[i] *= calls * usual[i] / float64(has[i])
		chance[i] -= exactly[i]
	}
	return has
}
