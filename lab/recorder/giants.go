package main

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	lab "github.com/tollgate/tollgate/lab/cluster"
)

var (
	giantTenants = flag.Int("tenants", 0, "on one plan, which is reshaped again and again; the full size is 120000")
	giantKeys    = flag.Int("keys", 0, "of those tenants, imported before the run; the full size is 40000000")
	giantRules   = flag.Int("rules", 0, "of those tenants; the full size is 300000")
)

const (
	giantLimit   = 30 // of every limit of that plan
	giantCallers = 120
)

// Each shape of the plan lists its limits, as NAME/SECONDS.
var giantShapes = []string{"day/86400", "a/60 day/86400", "a/3600 day/86400", "a/60 b/600 day/86400", "b/3600 day/86400", "a/3600 b/600 day/86400"}

func giantKey(tenant, n int) string { return fmt.Sprint("giant-", tenant, ":", n) }

// callerKey spreads the tenants that call over the whole plan, since they are prepared in order.
func callerKey(n int) string { return giantKey(n*(*giantTenants-1)/(giantCallers-1), 0) }

func giantPlan(shape string) object {
	var limits []object
	for _, l := range strings.Fields(shape) {
		name, window, _ := strings.Cut(l, "/")
		seconds, _ := strconv.Atoi(window)
		limits = append(limits, object{"name": name, "limit": giantLimit, "windowSeconds": seconds})
	}
	return object{"putPlan": object{"id": "giants", "limits": limits}}
}

// persist sends a large edit under one id, and gives each try all the time that a keeper takes.
func (p *player) persist(values map[string]string, changes ...object) {
	ed := &edit{fmt.Sprint("e", p.ids.Add(1)), p.Token, changes, values}
	for began := time.Now(); p.try(ed, "apply", pick(p.keepers), 20*time.Second).Status != 200; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			record(&Event{Kind: "settle", Sent: now(), Got: now(), Text: "edit " + ed.id + " was never acknowledged"})
			return
		}
	}
}

func (p *player) loadGiants() {
	inParts := func(n int, change func(int) object) {
		for from := 0; from < n; from += 4000 {
			var changes []object
			for i := from; i < min(n, from+4000); i++ {
				changes = append(changes, change(i))
			}
			p.persist(nil, changes...)
		}
	}
	began := time.Now()
	p.persist(map[string]string{"plan/giants": giantShapes[0]}, giantPlan(giantShapes[0]))
	inParts(*giantTenants, func(i int) object {
		return object{"putTenant": object{"id": tenantOf(giantKey(i, 0)), "allowByDefault": true, "plan": "giants"}}
	})
	inParts(*giantRules, func(i int) object {
		return object{"putRule": object{"tenant": tenantOf(giantKey(i%*giantTenants, 0)), "id": fmt.Sprint("r", i),
			"cedar": fmt.Sprintf(`forbid (principal, action, resource) when { resource.path == "/r%d" };`, i / *giantTenants)}}
	})
	for n := range giantCallers / 40 {
		values, changes := map[string]string{}, []object{}
		for i := range 40 {
			key := callerKey(40*n + i)
			values["key/"+key], changes = "live", append(changes, putKey(key))
		}
		p.persist(values, changes...)
	}
	for p.importGiants() != nil {
		time.Sleep(time.Second)
	}
	p.settle()
	fmt.Println("loaded", *giantTenants, "tenants,", *giantRules, "rules and", *giantKeys, "keys in", time.Since(began).Round(time.Second))
}

// importGiants gives each tenant an equal number of keys, from its key 1 on. It resumes where the last try stopped.
func (p *player) importGiants() error {
	c, err := lab.Open(p.dir)
	must(err)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream := c.Admin(pick(c.Keepers())).Import(ctx)
	defer stream.CloseRequest()
	stream.Send(&tollgatev1.ImportRequest{Id: "giants"})
	got, err := stream.Receive()
	if err != nil {
		return err
	}
	each, round := *giantKeys / *giantTenants + 1, got.Round
	go func(at int) {
		for at < *giantKeys {
			batch := &tollgatev1.ImportRequest{Id: "giants", Round: round, Offset: uint64(at)}
			for end := min(at+20_000, *giantKeys); at < end; at++ {
				key := giantKey(at/each, 1+at%each)
				if at%each == 0 || batch.Profiles == nil {
					batch.Profiles = append(batch.Profiles, &tollgatev1.KeyProfile{Tenant: tenantOf(key)})
				}
				sum := sha256.Sum256([]byte(key))
				batch.KeyIds, batch.KeyProfiles = append(batch.KeyIds, sum[:16]...), append(batch.KeyProfiles, uint32(len(batch.Profiles)-1))
			}
			if stream.Send(batch) != nil {
				return
			}
		}
	}(int(got.Saved))
	for err == nil && got.Saved < uint64(*giantKeys) {
		got, err = stream.Receive()
	}
	return err
}

// reshapeGiants has two operators change the plan's shape, often before the other's change is done.
func (p *player) reshapeGiants(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for range 2 {
		all.Go(func() {
			for sleep(ctx, ms(2000, 25_000)) {
				shape := pick(giantShapes)
				p.persist(map[string]string{"plan/giants": shape}, giantPlan(shape))
			}
		})
	}
	all.Go(func() {
		every(ctx, 20*time.Millisecond, func() {
			if *giantKeys == 0 {
				return
			}
			// An imported key is tried on a path that a rule forbids, which spends nothing.
			at, each := rand.IntN(*giantKeys), *giantKeys / *giantTenants + 1
			if e := check(&Event{Who: "imported", Key: giantKey(at/each, 1+at%each), Path: "/r0"}, pick(p.gates), "", time.Second); decided(e) && *giantRules >= *giantTenants {
				expect("B17 each imported key meets its tenant's rule", e.Reason == "rule", e)
			}
		})
	})
	every(ctx, 50*time.Millisecond, func() {
		check(&Event{Who: "giant", Key: callerKey(rand.IntN(giantCallers))}, pick(p.gates), "", 2*time.Second)
	})
}

func (p *player) drainGiants() {
	var all sync.WaitGroup
	defer all.Wait()
	p.persist(map[string]string{"plan/giants": giantShapes[0]}, giantPlan(giantShapes[0]))
	time.Sleep(3 * time.Second)
	for n := range giantCallers {
		all.Go(func() {
			g, e := pick(p.gates), new(Event)
			for last := time.Now(); e.Reason != "limit_reached" && time.Since(last) < 25*time.Second; {
				if e = check(&Event{Who: "giant", Key: callerKey(n)}, g, "", 2*time.Second); e.Status == 200 {
					last = time.Now()
				} else {
					time.Sleep(time.Second)
				}
			}
			record(&Event{Kind: "drained", Key: e.Key, Node: g.Name, Reason: e.Reason, Status: e.Status, Sent: e.Sent, Got: e.Got})
		})
	}
}

var policyItem = regexp.MustCompile(`"(\w+)";q=\d+;w=(\d+)`)

// judgeGiants reads the headers RateLimit-Policy and Tollgate-Window, which those calls have as Names.
func (c *checker) judgeGiants() {
	for key, calls := range group(where(c.by["check"], func(e *Event) bool { return e.Who == "giant" }), func(e *Event) string { return e.Key }) {
		spent, unanswered := map[string]int{}, 0
		for _, e := range calls {
			if e.Status == 0 && e.Reason != "unsent" {
				unanswered++
			}
			if e.Status != 200 && e.Status != 429 {
				continue
			}
			var named []string
			for _, m := range policyItem.FindAllStringSubmatch(e.Names[0], -1) {
				named = append(named, m[1]+"/"+m[2])
				if start := regexp.MustCompile(`\b` + m[1] + `=\d+`).FindString(e.Names[1]); e.Status == 200 {
					spent[start+"/"+m[2]]++
					c.test("D15 D19 no window of a large plan is overspent, however it is reshaped", spent[start+"/"+m[2]] <= giantLimit, 0, "", e)
				}
			}
			slices.Sort(named)
			shape := c.at("plan/giants", e.Version).value
			right := strings.Join(named, " ") == shape || e.Status == 429 && len(named) > 0 && !slices.ContainsFunc(named, func(l string) bool { return !slices.Contains(strings.Fields(shape), l) })
			c.test("D24 an answer's limits are those of a large plan at its version", right, 0, "the plan was "+shape, e)
		}
		for _, e := range where(calls, func(e *Event) bool { return e.Reason == "limit_reached" }) {
			// Every allow is charged to the day, so no window can be spent before the day is.
			allowed := len(where(calls, func(a *Event) bool { return a.Status == 200 && a.Sent < e.Got }))
			name := map[bool]string{false: "with no gate killed", true: "after gates were killed"}[c.struck("any gate", 0, e.Got, "kill")]
			c.test("B7 D26 a large plan says limit_reached only of a spent window, "+name, allowed+unanswered >= giantLimit, float64(giantLimit-allowed), fmt.Sprint(key, " had ", allowed), e)
		}
	}
}
