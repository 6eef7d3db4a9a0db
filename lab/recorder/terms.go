package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// The terms of a limit. A tenant that is called terms-N goes back and forth among those of changingTerms[N].
type terms struct {
	limit, window, cost, burst int64
	shadow                     bool
}

var changingTerms = [][]terms{
	{{200, 20, 1, 0, false}, {200, 20, 1, 0, true}},
	{{600, 3600, 1, 0, false}, {600, 3600, 1, 0, true}},
	{{300, 30, 1, 0, false}, {300, 30, 3, 0, false}, {300, 30, 7, 0, false}},
	{{3000, 600, 1, 0, false}, {3000, 600, 4, 0, false}, {3000, 600, 25, 0, false}},
	{{3000, 86400, 1, 0, false}, {3000, 86400, 4, 0, false}, {3000, 86400, 25, 0, false}},
	{{200, 30, 1, 0, false}, {200, 600, 1, 0, false}, {200, 3600, 1, 0, false}, {200, 30, 1, 100, false}},
	{{20, 1, 1, 100, false}, {5, 1, 1, 100, false}, {5, 1, 1, 20, false}, {2, 1, 1, 10, false}},
	{{600, 60, 1, 300, false}, {60, 60, 1, 300, false}, {60, 60, 1, 20, false}},
}

func termsKey(n int) string { return fmt.Sprint("terms-", n, ":k") }

// changeTerms edits what other tenants' edits leave alone: a limit's cost, its window, whether it is enforced, and a bucket's rate.
// Every second edit puts a plan in place of the tenant's own limit.
func (p *player) changeTerms(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for n, choices := range changingTerms {
		key, tenant := termsKey(n), tenantOf(termsKey(n))
		put := func(i int, viaPlan bool) {
			t := choices[i]
			limit := object{"name": "api", "limit": t.limit, "windowSeconds": t.window, "cost": t.cost, "burst": t.burst, "shadow": t.shadow}
			changes := []object{{"putPlan": object{"id": tenant, "limits": []object{limit}}}, {"putTenant": object{"id": tenant, "allowByDefault": true, "plan": tenant}},
				{"deleteLimit": object{"tenant": tenant, "name": "api"}}}
			if !viaPlan {
				limit["tenant"], changes = tenant, []object{putTenant(tenant), {"putLimit": limit}}
			}
			p.apply(p.Token, map[string]string{"key/" + key: "live", "terms/" + tenant: fmt.Sprint(i)}, append(changes, putKey(key))...)
		}
		all.Go(func() {
			put(0, false)
			all.Go(func() {
				every(ctx, 70*time.Millisecond, func() { check(&Event{Who: "terms", Key: key}, pick(p.gates), "", 2*time.Second) })
			})
			for i := 1; sleep(ctx, pick([]time.Duration{ms(0, 1500), ms(6000, 25_000), ms(6000, 25_000)})); i++ {
				put(slices.Index(choices, pick(choices)), i%2 == 1)
			}
		})
	}
}

func (c *checker) judgeTerms(byKey map[string][]*Event) {
	for n, choices := range changingTerms {
		calls, writes := byKey[termsKey(n)], c.model["terms/"+tenantOf(termsKey(n))]
		of := func(w write) terms {
			i := 0
			fmt.Sscan(w.value, &i)
			return choices[i]
		}
		at := func(e *Event) terms { return of(c.at("terms/"+tenantOf(e.Key), e.Version)) }
		spent := map[[2]int64]int64{}
		for _, e := range where(calls, func(e *Event) bool { return e.Status == 200 || e.Status == 429 }) {
			t := at(e)
			if t.shadow {
				c.test("D18 D46 a limit that is a shadow at an answer's version neither refuses nor shows", e.Status == 200 && e.Limit == 0, 0, "", e)
				continue
			}
			c.test("D18 D31 a limit that is enforced at an answer's version is in its headers", e.Limit == t.limit, 0, "", e)
			if t.burst > 0 {
				continue
			}
			if window := [2]int64{t.window, e.Window}; e.Status == 200 {
				spent[window] += t.cost
				c.test("D15 D19 no window is overspent as a limit's cost, length or enforcement changes", e.Window%t.window == 0 && spent[window] <= t.limit, float64(spent[window]-t.limit), fmt.Sprint(spent[window], " units"), e)
			} else if start, span := windowAt(t.window, e.Sent); e.Reason == "limit_reached" && e.Sent > start+50e3 && e.Got < start+span-50e3 && !c.struck("any gate", 0, e.Got, "kill", "damage") {
				most := t.cost
				for _, other := range calls {
					if other.Sent > e.Got || other.Got < start-30e3 {
						continue
					} else if other.Status == 200 && at(other).window == t.window && at(other).burst == 0 {
						most += at(other).cost
					} else if other.Status == 0 && other.Reason != "unsent" {
						most += choices[len(choices)-1].cost
					}
				}
				c.test("D25 limit_reached is said only of a spent window as its terms change, with no gate killed", most > t.limit, float64(t.limit-most)/float64(t.limit), fmt.Sprint(most-t.cost, " units were spent, and the cost is ", t.cost), e)
			}
		}
		for i, w := range writes {
			t, from, to := of(w), (w.acked+3*second)/second*second, int64(1<<62)
			if i+1 < len(writes) {
				to = writes[i+1].sent
			}
			allows := where(calls, func(e *Event) bool { return t.burst > 0 && e.Status == 200 && e.Sent > from+25e3 && e.Got < to })
			for j, first := range allows {
				worst, last := bucket{rate: int(t.limit), period: int(t.window)}.excess(allows[j:], float64(t.burst))
				c.test("D21 a bucket's new burst and rate hold from the first second that begins 2 s after the edit", worst <= 0, worst, fmt.Sprint(worst, " too many for ", t), first, last)
			}
		}
	}
}
