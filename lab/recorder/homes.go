package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Each merchant is a new tenant with a limit of 100, which sends one burst to one region. Who says what should let that
// through: that the region is its declared home, or that the limit has a wait. Its window's length is in Expires.
const (
	merchantLimit, merchantBurst = 100, 80
	merchantWait                 = 800e3
)

func (p *player) sendFirstBursts(ctx context.Context) {
	for n := 0; sleep(ctx, ms(0, 1000)); n++ {
		region, window, help := pick(p.Regions), either[int64](1, 10, 60, 86400), []string{"home", "wait"}[n%2]
		if help == "home" && p.retiring.Load() && slices.Contains(retiring(), region.Name) {
			continue // a retired region is refused as a home
		}
		id := fmt.Sprint("merchant-", n)
		tenant, limit := object{"id": id, "allowByDefault": true}, object{"tenant": id, "name": "api", "limit": merchantLimit, "windowSeconds": window}
		if help == "home" {
			tenant["home"] = region.Name
		} else {
			limit["waitMs"] = merchantWait / 1000
		}
		p.apply(p.Token, nil, object{"putTenant": tenant}, putKey(id+":k"), object{"putLimit": limit})
		version := p.apply(p.Token, nil, putTenant(id)) // which must leave the home as it is
		sleep(ctx, 3*time.Second)
		for _, which := range []string{"first", "second"} { // the second is more than the window has left
			var burst sync.WaitGroup
			for range merchantBurst {
				burst.Go(func() {
					ask(&Event{Kind: "merchant", Who: help, Text: which, Key: id + ":k", Min: version, Expires: window}, pick(region.Gates), nil, 3*time.Second)
				})
			}
			burst.Wait()
		}
	}
}

func (c *checker) judgeMerchants() {
	calm := *profile == "none"
	for _, calls := range group(c.by["merchant"], func(e *Event) string { return e.Key }) {
		row, spent := map[string]string{"home": "N1", "wait": "N2"}[calls[0].Who], map[int64]int{}
		for _, e := range calls {
			if e.Status == 200 {
				spent[e.Window]++
				c.test(row+" no window is overspent by a tenant with a "+e.Who, e.Window > 0 && spent[e.Window] <= merchantLimit, 0, "", e)
			}
			if calm && e.Text == "first" {
				c.test(row+" with no fault, a first burst of 80% passes with a "+e.Who, e.Status == 200, 0, "", e)
			}
			if losesNoUnits() && !calm && e.Text == "first" && e.Status != 0 && e.Reason != "stale" {
				c.test(row+" with no fault but clean stops and dead fronts, a first burst of 80% passes with a "+e.Who, e.Status == 200, 0, "", e)
			}
			if calm && e.Who == "wait" {
				c.test("N2 with no fault, a call is held for no longer than its wait", e.Got-e.Sent <= merchantWait+2*slack, float64(e.Got-e.Sent), "", e)
			}
			if e.Who == "wait" && e.Status == 200 {
				due := c.acks.before(max(e.Sent, e.Window*second-25e3) - 2*second)
				c.test("N2 a held call is decided again, under a current lease", e.Version >= due.Version, 0, "", due, e)
			}
		}
	}
}
