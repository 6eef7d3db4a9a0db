package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

func (c *cluster) retire(region string) {
	e := c.cli(program, "region", "retire", region, "--yes")
	expect("N11 a region can be retired, live or dead", e.Limit == 0, e)
}

func (c *cluster) forget(regions ...string) {
	gone := func(n node) bool { return slices.Contains(regions, regionOf(n.Name)) }
	c.keepers, c.gates = slices.DeleteFunc(slices.Clone(c.keepers), gone), slices.DeleteFunc(slices.Clone(c.gates), gone)
}

// bidFarewell retires a live region and then a dead one under the clients of -light, which go on calling both.
func (p *player) bidFarewell(ctx context.Context) {
	live, dead, operator := retiring()[0], retiring()[1], *p.cluster
	operator.forget(live, dead)
	sleep(ctx, *length/4)
	p.retiring.Store(true)
	sleep(ctx, 2*time.Second)
	operator.retire(live)
	sleep(ctx, *length/4)
	p.fault("kill", dead)
	sleep(ctx, *length/8)
	operator.retire(dead)
	<-ctx.Done()
}

// playRetirements retires a live region and then a dead one, while tenants spend at every gate.
func playRetirements(c *cluster) {
	const size = 600
	clearOfEdges(time.Hour, 6*time.Minute)
	p := &player{cluster: c}
	live, dead, home := c.Regions[*seed%5], c.Regions[(*seed+1)%5], c.Regions[(*seed+2)%5]
	busy, idle := []string{p.newLimited(size, 10), p.newLimited(size, 60), p.newLimited(size, 3600)}, p.newLimited(size, 3600)
	p.applyEverywhere(putTenant("doors"), putKey(steadyKey), putKey(sessionKey))
	ctx, stop := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	gates := c.gates
	clients.Go(func() {
		every(ctx, 3*time.Millisecond, func() {
			check(&Event{Key: either(busy[0], busy[0], busy[1], busy[2], steadyKey)}, pick(gates), "", 2*time.Second)
		})
	})
	retire := func(region string) {
		c.retire(region)
		c.forget(region)
	}

	e := c.cli(program, "region", "put", dead.Name, "--weight", "0")
	weightless := p.newLimited(100, 3600)
	time.Sleep(3 * time.Second)
	allowed, _ := spendAll(weightless, dead.Gates[0], 20*time.Second)
	note("N11 a region of weight 0 gets all of a limit by asking", e.Limit == 0 && allowed == 100, fmt.Sprint(allowed, " of 100; ", e.Text))

	retire(live.Name)
	time.Sleep(10 * time.Second)
	allowed, _ = spendAll(idle, home.Gates[0], 20*time.Second)
	note("N11 a live region's retirement loses no unit of a long window", allowed == size, fmt.Sprint(allowed, " of ", size))
	c.fault("kill", dead.Name)
	died := now()
	retire(dead.Name)
	e = c.cli(program, "region", "retire", home.Name, "--yes")
	expect("N11 a retirement that would leave fewer than three voters is refused", e.Limit != 0, e)

	p.applyEverywhere(object{"revokeKey": object{"id": keyID(sessionKey)}})
	c.fault("start", live.Name, dead.Name) // as a supervisor might
	c.fault("kill", c.Regions[(*seed+3)%5].Keepers[0].Name)
	expect("N11 two of the three regions that are left can save a change", persist(func() bool {
		return c.admin(new(Event), home.Keepers[0], c.Token, "Apply", object{"changes": []object{putTenant("doors")}}, nil, 5*time.Second)
	}), new(Event))
	c.fault("start", c.Regions[(*seed+3)%5].Keepers[0].Name)
	awaitReady(slices.Concat(c.keepers, c.gates)...)
	time.Sleep(10 * time.Second)
	for _, g := range gates {
		e := check(&Event{Key: sessionKey}, g, "", 2*time.Second)
		expect("N11 B4 no gate allows a revoked key, retired or not", e.Status != 200, e)
	}
	stop()
	clients.Wait()
	time.Sleep(time.Until(time.Now().Add(5 * time.Second).Truncate(time.Minute).Add(time.Minute + time.Second)))
	allowed, _ = spendAll(busy[1], home.Gates[0], 20*time.Second)
	note("N11 a window that begins after a retirement is whole", allowed == size, fmt.Sprint(allowed, " of ", size))

	calls := where(events, func(e *Event) bool { return e.Kind == "check" })
	for window, allows := range group(where(calls, func(e *Event) bool { return e.Window > 0 }), func(e *Event) string { return fmt.Sprint(e.Key, " ", e.Window) }) {
		expect("N11 B5 no window is overspent through a retirement", len(allows) <= size, &Event{Text: fmt.Sprint(window, " allowed ", len(allows))})
	}
	p.billAfterRetirements(where(calls, func(e *Event) bool { return e.Key == steadyKey }), dead.Name, died)
}

func (p *player) billAfterRetirements(calls []*Event, dead string, died int64) {
	least := len(where(calls, func(e *Event) bool { return e.Status == 200 && (regionOf(e.Node) != dead || e.Got < died-15*second) }))
	most := len(where(calls, func(e *Event) bool { return mayHaveSpent(e) && e.Status != 503 }))
	time.Sleep(time.Duration(calls[len(calls)-1].Got+60*second-now()) * time.Microsecond)
	for _, k := range p.keepers {
		var got struct {
			Usage []struct {
				Allowed int `json:",string"`
			}
		}
		e, billed := new(Event), 0
		p.admin(e, k, p.Token, "ListUsage", object{"tenant": "doors", "period": "USAGE_PERIOD_DAY"}, &got, 10*time.Second)
		for _, row := range got.Usage {
			billed += row.Allowed
		}
		e.Text += fmt.Sprint(" it has ", billed, ", and should have ", least, " to ", most)
		expect("N11 a bill waits for no retired region, and lacks only a dead one's last 15 s", e.Status == 200 && least <= billed && billed <= most, e)
	}
}
