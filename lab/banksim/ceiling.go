package main

import (
	"fmt"
	"time"
)

// This file plays no product code. It asks how many calls of `real` a limiter that never waits could allow at the first try,
// if it knew each tenant's home and rate, lost nothing between a region's gates, and traded for nothing.

// An oracle decides a tenant's calls, and tells the central counter of each that it allows.
type oracle func(t *tenant, calls []arrival, c *central)

func printCeiling() error {
	const every, until = 199, 1000 * time.Second
	tenants, err := sample("real", every, 1)
	if err != nil {
		return err
	}
	rows := []struct {
		name    string
		choices []oracle // each tenant gets the best
		admission
	}{
		{name: "equal shares, never moved", choices: []oracle{fixed(0.2, 0.2)}},
		{name: "84% at home, never moved", choices: []oracle{fixed(0.04, 0.04)}},
		{name: "the best fixed division"},
		{name: "dealt again every 1 s", choices: []oracle{dealtEvery(time.Second)}},
		{name: "every 250 ms", choices: []oracle{dealtEvery(250 * time.Millisecond)}},
		{name: "every 115 ms, the mean round trip", choices: []oracle{dealtEvery(115 * time.Millisecond)}},
		{name: "every 30 ms, the shortest crossing", choices: []oracle{dealtEvery(30 * time.Millisecond)}},
	}
	for _, flow := range []float64{0.03, 0.04, 0.05, 0.07, 0.1, 0.14} {
		for _, room := range []float64{0.04, 0.07, 0.1, 0.125, 0.15, 0.175, 0.2} {
			rows[2].choices = append(rows[2].choices, fixed(flow, room))
		}
	}
	for _, t := range tenants {
		if t.limits = t.limits[:1]; t.rate > float64(t.limits[0].units) {
			continue
		}
		calls := t.arrivals(0, until)
		c := newCentral(&t, until)
		for _, call := range calls {
			c.call(call.at)
		}
		for i := range rows {
			var best admission
			for _, decide := range rows[i].choices {
				for s := range c.seconds {
					c.seconds[s].allowed = 0
				}
				decide(&t, calls, c)
				var got admission
				if got.add(c, 0, until, t.weight); got.firstTry.part >= best.firstTry.part {
					best = got
				}
			}
			rows[i].firstTry.part += best.firstTry.part
			rows[i].firstTry.whole += best.firstTry.whole
		}
	}
	for _, row := range rows {
		fmt.Printf("%-36s %.4f%%\n", row.name, row.firstTry.percent())
	}
	return nil
}

// dealt returns a bucket's refill a nanosecond, and its burst less what is kept back for the clocks.
func dealt(l limit) (flow, room float64) {
	flow = float64(l.units) / float64(l.period)
	return flow, float64(l.burst) - flow*float64(50*time.Millisecond)
}

// fixed gives each region away from home these parts of the refill and the burst.
func fixed(flowAway, roomAway float64) oracle {
	return func(t *tenant, calls []arrival, c *central) {
		flow, room := dealt(t.limits[0])
		var lacks [regions]float64
		var at [regions]time.Duration
		for _, call := range calls {
			r, flowPart, roomPart := call.region, flowAway, roomAway
			if int(r) == t.home {
				flowPart, roomPart = 1-(regions-1)*flowAway, 1-(regions-1)*roomAway
			}
			lacks[r], at[r] = max(lacks[r]-flow*flowPart*float64(call.at-at[r]), 0), call.at
			if lacks[r]+1 <= room*roomPart {
				lacks[r]++
				c.allow(call.at)
			}
		}
	}
}

// dealtEvery gathers the whole bucket at the start of each step, with that step's refill, and puts each unit where it is most
// likely to be used in the step. It knows where a clump will go on, and the odds of this very run.
func dealtEvery(length time.Duration) oracle {
	type step struct {
		number  time.Duration
		calls   []arrival
		outlook [regions]int // 1 for the home, and 2 more for a clump under way
	}
	return func(t *tenant, calls []arrival, c *central) {
		var steps []step
		var goesOn [regions]bool
		var atLeast [4]map[int]float64 // by outlook, how many steps had so many calls
		var chances [4]float64
		for i := range atLeast {
			atLeast[i] = map[int]float64{}
		}
		for number := time.Duration(0); len(calls) > 0; number++ {
			s := step{number: number}
			s.outlook[t.home] = 1
			for r := range regions {
				if goesOn[r] {
					s.outlook[r] += 2
				}
				chances[s.outlook[r]]++
			}
			var seen [regions]int
			n := 0
			for ; n < len(calls) && calls[n].at/length == number; n++ {
				r := calls[n].region
				seen[r], goesOn[r] = seen[r]+1, calls[n].more
				atLeast[s.outlook[r]][seen[r]]++
			}
			if s.calls, calls = calls[:n], calls[n:]; n > 0 {
				steps = append(steps, s)
			}
		}
		flow, room := dealt(t.limits[0])
		level, last := room, time.Duration(0)
		for _, s := range steps {
			level, last = min(level+flow*float64((s.number-last)*length), room+flow*float64(length)), s.number
			var has [regions]int
			for range int(level) {
				best, bestOdds := 0, 0.0
				for r, outlook := range s.outlook {
					if odds := atLeast[outlook][has[r]+1] / chances[outlook]; odds > bestOdds {
						best, bestOdds = r, odds
					}
				}
				if bestOdds == 0 {
					break
				}
				has[best]++
			}
			for _, call := range s.calls {
				if has[call.region] > 0 {
					has[call.region]--
					level--
					c.allow(call.at)
				}
			}
		}
	}
}
