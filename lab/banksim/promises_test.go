package main

import (
	"testing"
	"time"
)

// These hold the tuning to docs/limits.md. They are exact for a seed, so each bar leaves room for harmless changes.

func TestBurstsPass(t *testing.T) {
	for _, l := range []limit{window(400, time.Second), window(4000, time.Minute), bucket(35, time.Second, 105), bucket(300, time.Minute, 100), window(100, 24*time.Hour)} {
		for _, m := range merchants {
			least := map[string]float64{"new": 24, "usual": 39, "batch": 85, "retry": 95}[m.name]
			if least == 0 {
				least = 99
			}
			t.Run(l.String()+" "+m.name, func(t *testing.T) {
				t.Parallel()
				if !m.fits(l) {
					return
				}
				if got := m.passes(7, 2, l); got < least {
					t.Errorf("%.1f%% of the burst passed, and not %v%%", got, least)
				}
			})
		}
	}
}

func TestTheBenchmarksAreAdmitted(t *testing.T) {
	for _, bars := range []struct {
		scenario          string
		gates             int
		first, warm, over float64
	}{{"real", 2, 99.5, 99.8, 95}, {"real", 8, 99.5, 99.8, 95}, {"plans", 2, 99.4, 99.9, 90}} {
		t.Run(bars.scenario, func(t *testing.T) {
			t.Parallel()
			res, err := crowd{scenario: bars.scenario, gates: bars.gates, every: 97, seed: 7, lasts: 40 * time.Second, warmUp: 20 * time.Second}.play()
			if err != nil {
				t.Fatal(err)
			}
			if res.first.firstTry.percent() < bars.first || res.warm.firstTry.percent() < bars.warm || res.warm.over.percent() < bars.over || res.unavailable > 0 {
				t.Errorf("the bars are %+v, and the run had: %v", bars, res)
			}
		})
	}
}
