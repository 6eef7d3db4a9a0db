package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// This file has the cells of the tables in docs/limits.md.

func window(units int64, period time.Duration) limit              { return limit{units, 0, period} }
func bucket(units int64, period time.Duration, burst int64) limit { return limit{units, burst, period} }

func (l limit) String() string {
	s := fmt.Sprintf("%d/%v", l.units, l.period)
	if l.period == month {
		s = fmt.Sprintf("%d/month", l.units)
	}
	if l.burst > 0 {
		s += fmt.Sprintf(" burst %d", l.burst)
	}
	return s
}

// size is the most that can be spent at once.
func (l limit) size() int64 { return cmp.Or(l.burst, l.units) }

// steady returns the percent that tenants get of what one central counter would allow, when they send some part of the limit's rate.
func steady(seed uint64, gates int, l limit, use, atHome, clump float64, moves bool) float64 {
	warmUp, lasts := 30*time.Second, 90*time.Second
	if l.period > time.Second {
		warmUp, lasts = 3*l.period, 8*l.period
	}
	rate := use * float64(l.units) / l.period.Seconds()
	tenants := make([]tenant, max(5, int(20_000/rate/lasts.Seconds())))
	for i := range tenants {
		tenants[i] = tenant{limits: []limit{l}, weight: 1, seed: seed<<32 | uint64(i), rate: rate, home: i % regions, atHome: atHome, clump: clump}
		if moves {
			tenants[i].stays = max(10*time.Second, 2*l.period) + time.Duration(i)*137*time.Millisecond
		}
	}
	r := newRun(seed, slices.Repeat([]int{gates}, regions), tenants)
	r.play(r.draw(lasts))
	return r.admitted(warmUp, lasts, nil).ofCentral.percent()
}

func printSteady(seed uint64, gates int) {
	fmt.Printf("%-20s %8s %8s %8s %8s %8s %8s %8s\n", "% of central", "even 50%", "80%", "150%", "home 80%", "150%", "clumps", "moving")
	var rows []func() string
	for _, l := range []limit{
		window(1000, time.Second), window(100, time.Second), window(25, time.Second), window(10, time.Second), window(600, time.Minute), window(20, time.Minute),
		bucket(100, time.Second, 300), bucket(10, time.Second, 50), bucket(10, time.Second, 20), bucket(10, time.Minute, 20), bucket(10, time.Minute, 5),
	} {
		rows = append(rows, func() string {
			row := fmt.Sprintf("%-20v", l)
			for _, c := range [][3]float64{{0.5, 0.2, 1}, {0.8, 0.2, 1}, {1.5, 0.2, 1}, {0.8, 0.9, 1}, {1.5, 0.9, 1}, {0.8, 0.9, 4}} {
				row += fmt.Sprintf(" %8.1f", steady(seed, gates, l, c[0], c[1], c[2], false))
			}
			return row + fmt.Sprintf(" %8.1f", steady(seed, gates, l, 0.8, 1, 1, true))
		})
	}
	printRows(rows)
}

// A merchant sends a burst every two minutes, and the last one is measured.
type merchant struct {
	name     string
	parts    []float64 // of the limit's size, for each burst; below 0.1 it stands for ten slow calls
	away     []int     // how many regions from its home each burst goes
	declared bool
	beside   float64       // the part of the limit's rate that it sends steadily, to all regions
	wait     time.Duration // for which a refused call is held
	retry    time.Duration // after which one that is refused is sent again
	oneCall  bool          // a burst is one call that costs as much
}

var merchants = []merchant{
	{name: "new", parts: []float64{0.8}},
	{name: "retry", parts: []float64{0.8}, retry: time.Second},
	{name: "usual", parts: []float64{0, 0.5}},
	{name: "learnt", parts: []float64{0.8, 0.9}},
	{name: "small", parts: []float64{0.3, 0.8}},
	{name: "moved", parts: []float64{0.8, 0.8, 0.8}, away: []int{1, 0, 0}},
	{name: "declared", parts: []float64{0.8}, declared: true},
	{name: "batch", parts: []float64{0.7, 0.7}, beside: 0.1},
	{name: "waits", parts: []float64{0.9}, wait: 800 * time.Millisecond},
	{name: "costly", parts: []float64{0.9}, wait: 800 * time.Millisecond, oneCall: true},
	{name: "roams", parts: []float64{0.12, 0.12, 0.12, 0.12}, away: []int{0, 1, 2, 3}},
}

// fits reports whether the merchant's bursts keep within a limit.
func (m merchant) fits(l limit) bool {
	isLong := l.period == month || l.period > 2*time.Minute
	return !isLong || m.parts[0] <= 0.2 || len(m.parts) == 1
}

// passes returns the percent of the last bursts' calls that are paid.
func (m merchant) passes(seed uint64, gates int, l limit) float64 {
	const apart, over = 2 * time.Minute, 100 * time.Millisecond
	tenants, chance := make([]tenant, 10), rand.New(rand.NewPCG(seed, 9))
	lasts := time.Duration(len(m.parts)) * apart
	var calls []arrival
	for i := range tenants {
		t := &tenants[i]
		*t = tenant{limits: []limit{l}, seed: seed<<32 | uint64(i), home: i % regions, declared: m.declared, atHome: 0.2}
		if m.beside > 0 && l.period != month {
			t.rate = m.beside * float64(l.units) / l.period.Seconds()
			calls = append(calls, t.arrivals(i, lasts)...)
		}
		for n, part := range m.parts {
			count, spread, region := int(part*float64(l.size())), over, t.home
			if part == 0 {
				count, spread = 10, 30*time.Second
			} else if m.oneCall {
				count, t.cost = 1, int64(count)
			}
			if n < len(m.away) {
				region = (region + m.away[n]) % regions
			}
			start := time.Duration(n)*apart + time.Second + time.Duration(chance.Int64N(int64(40*time.Second)))
			for range count {
				calls = append(calls, arrival{start + time.Duration(chance.Int64N(int64(spread))), int32(i), uint16(chance.Uint32()), uint8(region), n == len(m.parts)-1})
			}
		}
	}
	slices.SortStableFunc(calls, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	r := newRun(seed, slices.Repeat([]int{gates}, regions), tenants)
	var passed ratio
	for _, a := range calls {
		r.runUntil(r.start + a.at)
		retried := false
		var answer func(c *bank.Charge)
		answer = func(c *bank.Charge) {
			switch left := r.start + a.at + m.wait - r.now; {
			case c.Outcome == bank.Empty && left > 0:
				r.after(min(20*time.Millisecond, left), func() { r.send(a, true, answer) })
			case c.Outcome == bank.Empty && m.retry > 0 && !retried:
				retried = true
				r.after(m.retry, func() { r.send(a, false, answer) })
			case a.more && c.Outcome == bank.Paid:
				passed.add(1, 1, 1)
			case a.more:
				passed.add(0, 1, 1)
			}
		}
		r.send(a, false, answer)
	}
	r.runFor(2 * time.Second)
	return passed.percent()
}

func printBursts(seed uint64, gates int) {
	fmt.Printf("%-24s", "% of the last burst")
	for _, m := range merchants {
		fmt.Printf(" %8s", m.name)
	}
	fmt.Println()
	var rows []func() string
	for _, l := range []limit{
		window(100, time.Second), window(400, time.Second), window(1000, 10*time.Second), window(100, time.Minute), window(4000, time.Minute),
		bucket(35, time.Second, 105), bucket(300, time.Second, 1000), bucket(300, time.Minute, 100), window(100, 24*time.Hour), window(1000, month), window(4000, time.Hour),
	} {
		rows = append(rows, func() string {
			row := fmt.Sprintf("%-24v", l)
			for _, m := range merchants {
				if !m.fits(l) {
					row += fmt.Sprintf(" %8s", "")
				} else {
					row += fmt.Sprintf(" %8.1f", m.passes(seed, gates, l))
				}
			}
			return row
		})
	}
	printRows(rows)
}
