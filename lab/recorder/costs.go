package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A tenant that is called metered-WINDOW has a limit on two methods of one pattern, which charges each call its own cost.
var (
	meteredWindows = []int64{1, 20, 3600}
	meteredPaths   = map[string]bool{"/v1/charges/7/capture": true, "/v1/charges/7/capture/a/b": true, "/v1/charges/capture": false, "/v1/charges/7/8/capture": false}
	badCosts       = []string{"0", "-1", "2147483648", "1.5", "x"}
)

func meteredLimit(window int64) int64 { return min(30*window, 3000) }

func (p *player) giveCosts(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, window := range meteredWindows {
		all.Go(func() {
			tenant := fmt.Sprint("metered-", window)
			version := p.apply(p.Token, nil, putTenant(tenant), putKey(tenant+":k"), object{"putLimit": object{"tenant": tenant, "name": "api", "limit": meteredLimit(window),
				"windowSeconds": window, "path": "/v1/charges/*/capture/**", "methods": []string{"POST", "DELETE"}, "costFromCall": true, "cost": 2}})
			every(ctx, 50*time.Millisecond, func() {
				e := &Event{Kind: "metered", Key: tenant + ":k", Min: version, Who: either("POST", "DELETE", "GET"), Cost: 1 + rand.Int64N(12)}
				for e.Path = range meteredPaths { // a random one
					break
				}
				switch e.Text = fmt.Sprint(e.Cost); rand.IntN(10) {
				case 0:
					e.Text = pick(badCosts)
				case 1:
					e.Text, e.Cost = "", 2
				}
				ask(e, pick(p.gates), map[string]string{"X-Forwarded-Method": e.Who, "Tollgate-Cost": e.Text}, 2*time.Second)
			})
		})
	}
}

// billUnits records each metered tenant's units as Cost, once a keeper gives a whole bill.
func (p *player) billUnits(k node) {
	for _, window := range meteredWindows {
		var got struct {
			Usage []struct {
				Units int64 `json:",string"`
			}
		}
		e := &Event{Kind: "units", Key: fmt.Sprint("metered-", window, ":k")}
		if p.admin(e, k, p.Token, "ListUsage", object{"tenant": tenantOf(e.Key), "period": "USAGE_PERIOD_DAY"}, &got, 8*time.Second) {
			for _, row := range got.Usage {
				e.Cost += row.Units
			}
			record(e)
		}
	}
}

func (c *checker) judgeMetered() {
	for key, calls := range group(c.by["metered"], func(e *Event) string { return e.Key }) {
		var window int64
		fmt.Sscanf(key, "metered-%d", &window)
		matches := func(e *Event) bool { return meteredPaths[e.Path] && e.Who != "GET" }
		limit, spent := meteredLimit(window), map[int64]int64{}
		for _, e := range where(calls, decided) {
			if c.test("N9 a cost gets 400 unless it is a whole number from 1 to 2³¹−1", (e.Status == 400) == slices.Contains(badCosts, e.Text), 0, "", e); e.Status == 400 {
				continue
			}
			c.test("N9 a limit meets just the calls that fit its pattern and its methods", matches(e) == (e.Status == 429 || e.Window > 0), 0, "", e)
			start, _ := windowAt(window, e.Sent-50e3)
			if e.Window > 0 {
				spent[e.Window] += e.Cost
				c.test("N9 no window is overspent by calls' own costs", spent[e.Window] <= limit, float64(spent[e.Window]), fmt.Sprint(spent[e.Window], " of ", limit), e)
			} else if e.Reason == "limit_reached" && losesNoUnits() {
				most := unitsOf(calls, func(a *Event) bool {
					return matches(a) && mayHaveSpent(a) && a.Sent <= e.Got && spentBy(a) >= start-50e3
				})
				c.test("N9 D25 limit_reached is said only if the call's cost does not fit", most+e.Cost > limit, float64(limit-most), fmt.Sprint("at most ", most, " of ", limit, " were spent"), e)
			}
		}
		for _, bill := range where(c.by["units"], func(bill *Event) bool { return bill.Key == key }) {
			var least, most int64
			for _, e := range where(calls, func(e *Event) bool { return mayHaveSpent(e) && e.Status != 503 }) {
				units := e.Cost
				if e.Text == "" {
					units = 1
				}
				if most += units; e.Status == 200 && !c.struck(e.Node, e.Sent, e.Got+15*second, "kill") && !c.struck(e.Node, e.Sent, 1<<62, "old-copy", "damage", "new-disk") {
					least += units
				}
			}
			c.test("N10 a bill's units are the costs of the allowed calls, but for a killed gate's last 15 s", least <= bill.Cost && bill.Cost <= most, 0, fmt.Sprint("expected ", least, " to ", most), bill)
		}
	}
}
