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
		g := keepersGovernor(all)
		for range 2 { // from the start, and after being busy
			for waited := lookEvery; waited < g.calmFor; waited += lookEvery {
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

func TestAGateTakesWhatItsLoadNeeds(t *testing.T) {
	g := gatesGovernor(16)
	after := func(span time.Duration, cores float64) int {
		for range span / lookEvery {
			g.look(time.Duration(min(cores, float64(g.has))*float64(lookEvery)), false)
		}
		return g.has
	}
	for _, step := range []struct {
		what  string
		span  time.Duration
		cores float64
		want  int
	}{
		{"a light load", time.Minute, 0.5, 2},
		{"a short burst", lookEvery, 1.5, 2},
		{"a little more than one processor's load", time.Second, 1.2, 3},
		{"the start of a flood", lookEvery, 10, g.all()},
		{"a heavy load", time.Minute, 5, 9},
		{"a lull", time.Second, 0, 9},
		{"a load that needs every core", time.Minute, 12, g.all()},
	} {
		if got := after(step.span, step.cores); got != step.want {
			t.Errorf("after %s it had %d processors, want %d", step.what, got, step.want)
		}
	}
}

func TestWideningDoesNotWaitForALook(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		go Fit(t.Context())
		time.Sleep(3 * time.Second)
		synctest.Wait()
		if has := runtime.GOMAXPROCS(0); has != 2 || Most() != 4 || HasAll() {
			t.Fatalf("an idle gate had %d processors of %d, want 2 of 4", has, Most())
		}
		Widen()
		synctest.Wait()
		atOnce := runtime.GOMAXPROCS(0)
		time.Sleep(time.Second / 2)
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
		time.Sleep(3 * time.Second)
		idle := runtime.GOMAXPROCS(0)
		stop()
		running.Wait()
		if after := runtime.GOMAXPROCS(0); idle != 1 || after != Most() {
			t.Errorf("it had %d processors while idle and %d afterwards, want 1 and %d", idle, after, Most())
		}
	})
}
