package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A blocked limit is raised to 900 while one gate after another stops. In the control, no stop overlaps the next.
func TestARaiseAfterALoweringCanBeSpentThoughStopsOverlap(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, overlap bool) {
		s, gap := blockedWeather(t, 1), 15*time.Second
		if overlap {
			gap = 1500 * time.Millisecond
		}
		s.stopOne()
		s.floodAlone(time.Second)
		s.change(900)
		for range 15 * time.Second / gap {
			s.floodAlone(gap)
			s.stopOne()
		}
		if s.note("the end"); s.spent < 800 {
			t.Errorf("%d of 900 were spent 15 s after the raise%s", s.spent, s.story)
		}
	})
}
