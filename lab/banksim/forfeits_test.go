package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are three rows of lab/spendable, with its tenants and bars.
func TestFaultsForfeitNoMoreOfADayThanIsPromised(t *testing.T) {
	for _, fault := range []string{"power-cut", "kill-all-gates", "crash-loop"} {
		for _, limit := range []int64{1000, 20_000} {
			for _, habit := range []string{"bursty", "slow burst", "steady"} {
				t.Run(fmt.Sprint(fault, " ", limit, " ", habit), func(t *testing.T) {
					t.Parallel()
					if fault == "kill-all-gates" && limit == 1000 && habit == "slow burst" && knownbug.Shows(t, "gates-keep-a-bursts-top-ups", "were lost") {
						return
					}
					for _, seed := range []uint64{0, 3} {
						if lost, most := forfeited(seed, fault, limit, habit); lost > most {
							t.Errorf("with seed %d, %d were lost, and the bar is %d", seed, lost, most)
						}
					}
				})
			}
		}
	}
}

func forfeited(seed uint64, fault string, units int64, habit string) (lost, most int64) {
	r := newRun(seed, slices.Repeat([]int{2}, regions), []tenant{{limits: []limit{window(units, 24*time.Hour)}}})
	const home = 2
	lost, most = units, units*3/100
	calls := map[*process][]time.Duration{}
	send := func(n int64) (paid int64) {
		if p := r.some(func(p *process) bool { return p.region == home && p.takesCalls() && p.node.Ready() }); p != nil {
			paid = int64(r.burst(p, 0, int(n)))
			calls[p] = append(calls[p], slices.Repeat([]time.Duration{r.now}, int(n))...)
		}
		lost -= paid
		return paid
	}
	pass := func(d time.Duration) {
		for end := r.now + d; r.now < end; r.runFor(max(100*time.Millisecond, 4*time.Minute/time.Duration(units))) {
			if habit == "steady" && lost > units/2 {
				send(1)
			}
		}
	}
	kill := func(victims ...*process) {
		for _, p := range victims {
			if recent := slices.DeleteFunc(calls[p], func(at time.Duration) bool { return r.now-at > 10*time.Second }); calls[p] != nil {
				most += max(units/1000, 2, int64(len(recent)))
			}
			p.kill(false)
		}
		if fault == "power-cut" {
			r.runFor(5 * time.Second)
		}
		for _, p := range victims {
			p.restart()
		}
		pass(3 * time.Second)
	}
	for left, try := min(units/10, 500), 0; habit != "steady" && try < 3 && left > 0; try++ {
		if habit == "bursty" {
			left -= send(left)
		}
		for i := left; habit == "slow burst" && i > 0; i-- { // as from a gate that is short of CPU
			left -= send(1)
			r.runFor(time.Duration(1+seed) * 200 * time.Microsecond)
		}
		r.runFor(time.Second)
	}
	switch pass(time.Duration(1+3*seed) * time.Second); fault {
	case "power-cut":
		kill(r.where(func(p *process) bool { return p.region == home })...)
		most = map[bool]int64{false: 57, true: 3}[units >= 20_000] * units / 100
	case "kill-all-gates":
		kill(r.where((*process).takesCalls)...)
	case "crash-loop":
		for victim, i := r.seated[home][seed%2].disk, 0; i < 10; i++ {
			kill(r.some(func(p *process) bool { return p.disk == victim }))
		}
	}
	r.runFor(40 * time.Second)
	return lost - r.spendAll(r.running(0, gate)[0], 0), most
}
