package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
)

// playBurdens lets one tenant burden the cluster as far as it may, and watches another.
func playBurdens(c *cluster) {
	p := &player{cluster: c}
	p.apply(c.Token, nil, putTenant("doors"), putKey(steadyKey), putTenant("heavy"), putKey("heavy:k"), putTenant("wordy"), putTenant("quiet"))
	p.callCostlyRules()
	p.fillTrail()
	c.settle()
}

// callCostlyRules calls one gate with rules that no index helps, from far more callers than it can serve.
func (p *player) callCostlyRules() {
	for part := range 15 {
		var rules []object
		for i := range 1000 {
			n := 1000*part + i
			rules = append(rules, object{"putRule": object{"tenant": "heavy", "id": fmt.Sprint("r", n), "cedar": fmt.Sprintf(`forbid (principal, action, resource) unless { !(resource.path like "*x%dy*") };`, n)}})
		}
		p.persist(nil, rules...)
	}
	time.Sleep(5 * time.Second)
	g := p.gates[0]
	ctx, stop := context.WithTimeout(context.Background(), 20*time.Second)
	defer stop()
	var all sync.WaitGroup
	for range 2000 {
		all.Go(func() {
			for sleep(ctx, ms(0, 400)) {
				check(&Event{Who: "heavy", Key: "heavy:k", Path: "/" + strings.Repeat("x", 100) + pick([]string{"", "x9999y"})}, g, "", 5*time.Second)
			}
		})
	}
	every(ctx, 5*time.Millisecond, func() { check(&Event{Who: "light", Key: steadyKey}, g, "", 5*time.Second) })
	all.Wait()
	answers := map[string]int{}
	for _, e := range where(events, func(e *Event) bool { return e.Kind == "check" }) {
		if answers[e.Who+" "+e.Reason]++; e.Who == "light" {
			expect("D68 one tenant's costly calls get no other's refused, nor held for 100 ms", e.Status == 200 && e.Got-e.Sent < 100e3, e)
			continue
		}
		expect("D39 a costly call is decided by its rules, or is shed", e.Reason == "overloaded" || decided(e) && (e.Reason == "rule") == strings.HasSuffix(e.Path, "y"), e)
		expect("D39 a costly call waits at most 250 ms", e.Got-e.Sent < 250e3+2*slack, e)
	}
	note("the costly calls were both served and shed", answers["heavy overloaded"] > 0 && answers["heavy rule"] > 0, fmt.Sprint(answers))
}

// fillTrail has a tenant edit until its oldest records are dropped. Those of an operator and of another tenant must stay.
func (p *player) fillTrail() {
	wordy, quiet := p.createToken("ROLE_TENANT", "wordy"), p.createToken("ROLE_TENANT", "quiet")
	rule := func(tenant, id, path string) object {
		return object{"putRule": object{"tenant": tenant, "id": id, "cedar": fmt.Sprintf(`forbid (principal, action, resource) when { resource.path == "/%s" };`, path)}}
	}
	p.apply(quiet, nil, rule("quiet", "r", "a"))
	p.apply(p.Token, nil, rule("wordy", "operators", "a"))
	before := p.trail(p.keepers[0])
	ctx, stop := context.WithTimeout(context.Background(), 5*time.Minute)
	defer stop()
	var all sync.WaitGroup
	for n, k := range p.keepers {
		all.Go(func() {
			for ctx.Err() == nil {
				var rules []object
				for i := range 10 {
					rules = append(rules, rule("wordy", fmt.Sprint("r", n, "-", i), fmt.Sprint(p.ids.Add(1), strings.Repeat("a", 3000))))
				}
				p.admin(new(Event), k, wordy, "Apply", object{"changes": rules}, nil, 20*time.Second)
			}
		})
	}
	all.Wait()
	for _, k := range p.keepers {
		after := p.trail(k)
		for id, version := range before.Values {
			expect("D50 no token pushes out another's records", id == "" || after.Values[id] == version, &Event{Node: k.Name, ID: id})
		}
	}
	e := p.cli(program, "audit", "--tenant", "wordy", "-n", "0", "--json")
	expect("the tenant's own oldest records were dropped", strings.Contains(e.Text, "recordsDropped"), &Event{Limit: int64(len(e.Text))})
}
