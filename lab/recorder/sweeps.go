package main

import (
	"fmt"
	"sync"
	"time"
)

// A sweep makes one kind of edit or burst at every moment of a fault, each time for another tenant.
// Each must then get exactly the last of its limits.
type sweep struct {
	name           string
	before, during []int  // the limits that the tenant has in turn, of which 0 is none
	form           string // "own", "plan" for a plan that is edited, "moves" for a new plan each time, or "bucket"
	near, far      int    // the calls of a burst in the harmed region, and in another
}

var sweeps = []sweep{
	{"added", nil, []int{100}, "own", 0, 0},
	{"raised", []int{30}, []int{100}, "own", 0, 0},
	{"lowered", []int{300}, []int{100}, "own", 0, 0},
	{"put back", []int{100, 0}, []int{100}, "own", 0, 0},
	{"deleted and put back", []int{100}, []int{0, 100}, "own", 0, 0},
	{"lowered and raised", []int{100}, []int{30, 100}, "own", 0, 0},
	{"added to a plan", []int{0}, []int{100}, "plan", 0, 0},
	{"raised in a plan", []int{30}, []int{100}, "plan", 0, 0},
	{"raised by a move", []int{30}, []int{100}, "moves", 0, 0},
	{"spent in the harmed region", []int{100}, nil, "own", 30, 0},
	{"spent in another region", []int{100}, nil, "own", 0, 30},
	{"spent and raised", []int{40}, []int{100}, "own", 15, 15},
	{"spent and lowered", []int{300}, []int{100}, "own", 30, 30},
	{"lowered out of its reserve", []int{5000}, []int{100}, "own", 10, 0},
	{"added and spent", nil, []int{100}, "own", 30, 30},
	{"a new bucket that is spent", nil, []int{100}, "bucket", 30, 30},
	{"a new bucket", nil, []int{100}, "bucket", 0, 0},
	{"a bucket that is spent", []int{100}, nil, "bucket", 30, 30},
}

func (s sweep) put(tenant string, window, n int) []object {
	limit, plan := object{"name": "api", "limit": n, "windowSeconds": window}, object{"id": tenant}
	switch s.form {
	case "bucket":
		limit["limit"], limit["burst"] = 1, n
	case "moves":
		plan["id"] = fmt.Sprint(tenant, "-", n)
		fallthrough
	case "plan":
		if n > 0 {
			plan["limits"] = []object{limit}
		}
		return []object{{"putPlan": plan}, {"putTenant": object{"id": tenant, "allowByDefault": true, "plan": plan["id"]}}, putKey(tenant + ":k")}
	}
	if limit["tenant"] = tenant; n == 0 {
		return []object{{"deleteLimit": object{"tenant": tenant, "name": "api"}}}
	}
	return []object{putTenant(tenant), putKey(tenant + ":k"), {"putLimit": limit}}
}

// playSweeps kills no gate, so no unit may be lost.
func playSweeps(c *cluster) {
	p := &player{cluster: c}
	var gates, keepers []string
	for _, g := range c.gates {
		gates = append(gates, g.Name)
	}
	for _, k := range c.keepers {
		keepers = append(keepers, k.Name)
	}
	region, own := c.Regions[0].Name, gates[:*gateCount]
	briefly := func(seconds time.Duration, verb, repair string, targets ...string) func() {
		return func() {
			p.fault(verb, targets...)
			time.Sleep(seconds * time.Second)
			p.fault(repair, targets...)
		}
	}
	restartAmid := func(seconds time.Duration, verb, repair string, targets ...string) func() {
		return func() {
			p.fault(verb, targets...)
			time.Sleep(seconds * time.Second)
			p.fault("stop", own...)
			p.fault(repair, targets...)
			p.fault("start", own...)
		}
	}
	faults := []struct {
		name string
		play func()
	}{
		{"a region's gates restart together", briefly(2, "stop", "start", own...)},
		{"one gate restarts", briefly(2, "stop", "start", own[0])},
		{"all gates restart together", briefly(2, "stop", "start", gates...)},
		{"a region's gates restart as it is cut off", restartAmid(0, "cut", "heal", region)},
		{"a region's gates restart while its keeper is dead", restartAmid(0, "kill", "start", keepers[0])},
		{"a gate is paused", briefly(6, "pause", "resume", own[0])},
		{"a region restarts", briefly(2, "stop", "start", region)},
		{"a region is cut off", briefly(5, "cut", "heal", region)},
		{"a region's gates restart late in a cut", restartAmid(4, "cut", "heal", region)},
		{"every node restarts", briefly(0, "stop", "start", "all")},
		{"every keeper is killed", briefly(1, "kill", "start", keepers...)},
		{"a region's gates restart while it is unheard", restartAmid(2, "cut-out", "heal", region)},
	}
	for n, end := int(*seed), time.Now().Add(*length); time.Now().Before(end); n++ {
		p.sweepThrough(faults[n%len(faults)].name, faults[n%len(faults)].play)
	}
}

func (p *player) sweepThrough(fault string, play func()) {
	const moments, apart, limit = 30, 400 * time.Millisecond, 100
	clearOfEdges(30*time.Minute, 90*time.Second)
	round := p.ids.Add(1)
	each := func(moment int, f func(tenant string, s sweep, window int)) {
		for i, s := range sweeps {
			for _, window := range []int{1800, 86400} {
				if s.form != "bucket" || window == 86400 {
					f(fmt.Sprint("swept-", round, "-", i, "-", window, "-", moment), s, window)
				}
			}
		}
	}
	edit := func(moment int, steps func(sweep) []int) {
		for step := range 2 {
			var changes []object
			each(moment, func(tenant string, s sweep, window int) {
				if limits := steps(s); step < len(limits) {
					changes = append(changes, s.put(tenant, window, limits[step])...)
				}
			})
			p.persist(nil, changes...)
		}
	}
	var all sync.WaitGroup
	for moment := range moments {
		all.Go(func() { edit(moment, func(s sweep) []int { return s.before }) })
	}
	all.Wait()
	time.Sleep(6 * time.Second)
	for moment := range moments {
		all.Go(func() {
			time.Sleep(time.Duration(moment) * apart)
			burst := func(ofNew bool) {
				each(moment, func(tenant string, s sweep, _ int) {
					if (s.before == nil) == ofNew {
						all.Go(func() { atOnce(tenant+":k", s.near, p.Regions[0].Gates...) })
						all.Go(func() { atOnce(tenant+":k", s.far, p.Regions[1].Gates...) })
					}
				})
			}
			burst(false)
			edit(moment, func(s sweep) []int { return s.during })
			time.Sleep(apart)
			burst(true)
		})
	}
	time.Sleep(time.Second)
	play()
	all.Wait()
	p.settle()
	time.Sleep(6 * time.Second)
	eventsMu.Lock()
	early := group(events, func(e *Event) string { return e.Key })
	eventsMu.Unlock()
	for moment := range moments {
		time.Sleep(200 * time.Millisecond)
		each(moment, func(tenant string, s sweep, window int) {
			all.Go(func() {
				allowed, last := spendAll(tenant+":k", pick(p.gates), 25*time.Second)
				allowed += len(where(early[tenant+":k"], func(e *Event) bool { return e.Status == 200 }))
				doubtful := len(where(early[tenant+":k"], func(e *Event) bool { return e.Status == 0 && e.Reason != "unsent" }))
				last.Text = fmt.Sprint(allowed, " were allowed, and ", doubtful, " not answered, ", time.Duration(moment)*apart-time.Second, " into the fault")
				what, least := fmt.Sprint("a window of ", window, " s that is ", s.name, " as ", fault), limit
				if s.form == "bucket" { // it gives its burst less a second's refill
					what, least = s.name+" as "+fault, limit-1
				}
				expect("B5 D16 D19 D22 no more than the limit: "+what, allowed <= limit, last)
				expect("D20 D25 D28 all of the limit, and then limit_reached: "+what, allowed+doubtful >= least && last.Reason == "limit_reached", last)
			})
		})
	}
	all.Wait()
}
