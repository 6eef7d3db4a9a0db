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
	const all = 8
	for name, cpu := range map[string]time.Duration{"CPU time": busyCPU, "lateness": 0} {
		g := governor{levels: []int{1, all}, level: all}
		for range 2 { // from the start, and after being busy
			for waited := lookEvery; waited < calmFor; waited += lookEvery {
				if g.look(busyCPU/2, false) != all {
					t.Fatalf("%s: it went down to one processor after only %v", name, waited)
				}
			}
			if g.look(busyCPU/2, false) != 1 {
				t.Fatalf("%s: it kept its processors though it was calm", name)
			}
			if g.look(cpu, name == "lateness") != all {
				t.Fatalf("%s: it stayed on one processor though it was busy", name)
			}
		}
	}
}

func TestAGateKeepsEnoughForItsBusiestRecentLook(t *testing.T) {
	g := governor{levels: []int{1, 2, 4, 6}, level: 6}
	for looks := range int(3 * calmFor / lookEvery) {
		cpu := busyCPU / 2
		if looks%10 == 0 {
			cpu = 3 * busyCPU
		}
		if level := g.look(cpu, false); level < 4 {
			t.Fatalf("after %d looks it had %d processors, though it needs three twice a second", looks, level)
		}
	}
	if g.level != 4 {
		t.Errorf("it ended with %d processors, want 4", g.level)
	}
	if level := g.look(100*busyCPU, false); level != 6 {
		t.Errorf("it had %d processors when it was full, want all 6", level)
	}
}

func TestWideningDoesNotWaitForALook(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		go Fit(t.Context())
		time.Sleep(3 * calmFor)
		synctest.Wait()
		if has := runtime.GOMAXPROCS(0); has != 2 || Most() != 4 || HasAll() {
			t.Fatalf("an idle gate had %d processors of %d, want 2 of 4", has, Most())
		}
		Widen()
		synctest.Wait()
		atOnce := runtime.GOMAXPROCS(0)
		time.Sleep(calmFor / 2)
		if later := runtime.GOMAXPROCS(0); atOnce != 4 || later != 4 || !HasAll() {
			t.Errorf("it had %d processors at once and %d a little later, want 4", atOnce, later)
		}
	})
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
