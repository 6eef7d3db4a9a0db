package reporter

import (
	"testing"
	"time"
)

func TestALastRoundRepeatsTheUsesThatAKeeperMayHaveLost(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		time.Sleep(25 * time.Hour) // since the key has been used today
		r := b.newReporter("")
		b.identify()
		for range 10 {
			time.Sleep(shortestReportPause)
			r.round(b.Context(), false)
			r.queue = nil // as if a keeper had taken it
		}
		r.hasUses.Store("home/keeper", true)
		r.LoseSightOf("home/keeper")
		if r.round(b.Context(), true); len(r.queue) != 1 || len(r.queue[0].KeyUses) == 0 {
			t.Errorf("the gate has %v to report", r.queue)
		}
	})
}
