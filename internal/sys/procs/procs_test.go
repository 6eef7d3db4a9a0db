package procs

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneBusyLookBringsEveryProcessorBack(t *testing.T) {
	for name, busy := range map[string][2]time.Duration{"CPU time": {busyCPU, 0}, "lateness": {0, busyLate}} {
		var g governor
		for range 2 { // from the start, and after being busy
			for waited := lookEvery; waited < calmFor; waited += lookEvery {
				if g.look(busyCPU/2, busyLate/2) {
					t.Fatalf("%s: it went down to one processor after only %v", name, waited)
				}
			}
			if !g.look(busyCPU/2, busyLate/2) {
				t.Fatalf("%s: it kept its processors though it was calm", name)
			}
			if g.look(busy[0], busy[1]) {
				t.Fatalf("%s: it stayed on one processor though it was busy", name)
			}
		}
	}
}

func TestAnIdleProcessRunsOnOneProcessorUntilItStopsEconomizing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { Economize(ctx) })
		time.Sleep(3 * calmFor)
		idle := runtime.GOMAXPROCS(0)
		stop()
		running.Wait()
		if after := runtime.GOMAXPROCS(0); idle != 1 || after != Most() {
			t.Errorf("it had %d processors while idle and %d afterwards, want 1 and %d", idle, after, Most())
		}
	})
}
