package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A bucket's tenant is called bucket-RATE-PERIOD-BURST-USE. An idle one is first called at the end, and an edited one is put again and again.
type bucket struct {
	rate, period, burst int
	use                 string
}

var buckets = []bucket{{10, 1, 50, "busy"}, {60, 60, 60, "busy"}, {60, 60, 60, "edited"}, {1000, 86400, 100, "busy"}, {1000, 86400, 100, "idle"}, {1000, 86400, 100, "idle-edited"}}

func (b bucket) name() string {
	return fmt.Sprintf("bucket-%d-%d-%d-%s", b.rate, b.period, b.burst, b.use)
}

func (b bucket) put(burst int) object {
	return object{"putLimit": object{"tenant": b.name(), "name": "api", "limit": b.rate, "windowSeconds": b.period, "burst": burst}}
}

func (p *player) useBucket(ctx context.Context, b bucket) {
	var all sync.WaitGroup
	defer all.Wait()
	if strings.HasSuffix(b.use, "edited") {
		all.Go(func() {
			for sleep(ctx, ms(10_000, 30_000)) {
				for _, burst := range []int{b.burst + 1, b.burst} {
					p.apply(p.Token, map[string]string{"limit/" + b.name(): fmt.Sprint(burst)}, b.put(burst))
				}
			}
		})
	}
	if !strings.HasPrefix(b.use, "idle") {
		every(ctx, min(500*time.Millisecond, time.Duration(b.period)*time.Second/time.Duration(2*b.rate)), func() {
			check(&Event{Who: "bucket", Key: b.name() + ":k"}, pick(p.gates), "", 2*time.Second)
		})
	}
}

// emptyBucket takes all that it can get in 25 s, and obeys Retry-After.
func (p *player) emptyBucket(b bucket) {
	for end := time.Now().Add(25 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		if check(&Event{Who: "bucket", Key: b.name() + ":k"}, pick(p.gates), "", 2*time.Second).Status != 200 {
			time.Sleep(time.Second)
		}
	}
}

// excess finds the span that begins at the first of some allows, and has the most beyond some room and its refill.
func (b bucket) excess(allows []*Event, room float64) (worst float64, last *Event) {
	worst, last = -room, allows[0]
	var end int64
	for n, e := range allows {
		end = max(end, e.Got)
		if over := float64(n+1) - room - float64(b.rate)*float64(end-allows[0].Sent+50e3)/float64(int64(b.period)*second); over > worst {
			worst, last = over, e
		}
	}
	return worst, last
}

func (c *checker) judgeBuckets(byKey map[string][]*Event) {
	for _, b := range buckets {
		allows := where(byKey[b.name()+":k"], func(e *Event) bool { return e.Status == 200 })
		refill, room := float64(b.rate)/float64(int64(b.period)*second), float64(b.burst)
		if strings.HasSuffix(b.use, "edited") {
			room += 1 + refill*float64(2*second)
		}
		for i, first := range allows {
			worst, last := b.excess(allows[i:], room)
			c.test("D16 no span of time has more than a bucket's burst and refill", worst <= 0, worst, fmt.Sprint(worst, " too many"), first, last)
		}
		for _, e := range where(byKey[b.name()+":k"], func(e *Event) bool { return e.Reason == "limit_reached" && !strings.HasSuffix(b.use, "edited") }) {
			// Until a second before its Retry-After ends, the refill is less than a call. One more may be made up of parts.
			later := where(allows, func(a *Event) bool { return a.Sent > e.Got && a.Got < e.Sent+(e.RetryAfter-1)*second })
			c.test("B7 D25 a bucket that says limit_reached has no calls left", len(later) <= 1, float64(len(later)), fmt.Sprint(len(later), " more were allowed within its Retry-After"), e)
		}
		if calls := byKey[b.name()+":k"]; len(calls) > 0 && b.period >= 60*b.rate {
			last := where(calls, func(e *Event) bool { return e.Sent > calls[len(calls)-1].Sent-10*second })
			c.test("D25 a slow bucket that has been emptied says limit_reached", slices.ContainsFunc(last, func(e *Event) bool { return e.Reason == "limit_reached" }), 0, "", last[len(last)-1])
		}
		// The burst less a second's refill is the most that is promised at once.
		if strings.HasPrefix(b.use, "idle") && len(byKey[b.name()+":k"]) > 0 && *profile != "upgrade" {
			name := "B7 an unused bucket is still full after "
			if c.struck("any gate", 0, 1<<62, "kill", "old-copy") {
				name += "gates were killed"
			} else {
				name += "deploys, edits and other faults"
			}
			c.test(name, len(allows) >= b.burst-1, 0, fmt.Sprint(b.name(), " gave ", len(allows)))
		}
	}
}

const rotatedLimit = 150

// rotate replaces a key that a rule and a limit name, 12 times, and calls with the new keys and the old.
func (p *player) rotate(ctx context.Context) {
	key := func(n int) string { return fmt.Sprint("rotated:", n) }
	p.apply(p.Token, map[string]string{"key/" + key(0): "live"}, putTenant("rotated"), putKey(key(0)),
		object{"putRule": object{"tenant": "rotated", "id": "r", "cedar": fmt.Sprintf(`forbid (principal == Key::%q, action, resource) when { resource.path == "/shut" };`, keyID(key(0)))}},
		object{"putLimit": object{"tenant": "rotated", "name": "api", "limit": rotatedLimit, "windowSeconds": 3600, "key": keyID(key(0))}})
	for n := 1; n <= 12 && ctx.Err() == nil; n++ {
		p.apply(p.Token, map[string]string{"key/" + key(n): "live"}, object{"putKey": object{"id": keyID(key(n)), "tenant": "rotated", "replaces": keyID(key(n - 1))}})
		for i := 0; i < 60 && sleep(ctx, ms(100, 300)); i++ {
			check(&Event{Who: "rotate", Key: key(pick([]int{0, n - 1, n, n})), Path: pick([]string{"/", "/shut"})}, pick(p.gates), "", time.Second)
		}
	}
}

func (c *checker) judgeRotations() {
	spent := map[int64]int{}
	for _, e := range where(c.by["check"], func(e *Event) bool { return e.Who == "rotate" && decided(e) }) {
		if e.Status == 200 {
			spent[e.Window]++
		}
		c.test("D45 a key that replaces another has its rule, and shares its window", e.Status != 200 || e.Path != "/shut" && e.Window > 0 && spent[e.Window] <= rotatedLimit, 0, "", e)
	}
}

// burstSessions starts more sessions at one gate than a tenant may, and then uses those that it got.
func (p *player) burstSessions(ctx context.Context) {
	for n := 0; sleep(ctx, ms(15_000, 25_000)); n++ {
		var all sync.WaitGroup
		g := pick(p.gates)
		for range 3 * sessionsPerSecond {
			all.Go(func() {
				e := &Event{Kind: "burst", ID: fmt.Sprint(n), Node: g.Name}
				exchange(e, "POST", g.HTTP+"/v1/sessions", map[string]string{"Authorization": "Bearer bursts:k"}, object{"ttl_seconds": 60}, 8*time.Second)
				record(e)
			})
		}
		all.Wait()
	}
}

func (c *checker) judgeBursts() {
	for _, burst := range group(c.by["burst"], func(e *Event) string { return e.ID }) {
		made, end := int64(0), int64(0)
		for _, e := range burst {
			if end = max(end, e.Got); e.Status == 201 {
				made++
			}
			c.test("D36 a request for a session past the bound gets 429", slices.Contains([]int{0, 201, 429, 503}, e.Status), 0, "", e)
		}
		c.test("D36 a tenant starts at most sessions_per_second at a gate", made <= 1+sessionsPerSecond*(second+end-burst[0].Sent)/second, 0, fmt.Sprint(made, " were made"), burst[0])
	}
}

// watchLastUse asks each keeper when a key that is in steady use was last used.
func (p *player) watchLastUse(ctx context.Context) {
	every(ctx, 300*time.Millisecond, func() {
		var got struct {
			Key struct {
				LastUsed       string
				LastUseUnknown bool
			}
		}
		e := &Event{Kind: "last-use", Key: pick([]string{steadyKey, billTenant(0, 0) + ":k"})}
		if p.admin(e, pick(p.keepers), p.Token, "GetKey", object{"id": keyID(e.Key)}, &got, 5*time.Second) && !got.Key.LastUseUnknown {
			e.Text = got.Key.LastUsed
			record(e)
		}
	})
}

func (c *checker) judgeLastUse() {
	for _, reads := range group(c.by["last-use"], func(e *Event) string { return e.Node + e.Key }) {
		var shown *Event
		for _, e := range reads {
			if shown != nil && shown.Got < e.Sent {
				c.test("D56 a last day of use that a keeper has shown does not go back", e.Text >= shown.Text, 0, "", shown, e)
			} else if shown == nil && e.Text != "" {
				shown = e
			}
			if e.Key == steadyKey && e.Sent > c.model["key/"+steadyKey][0].sent+150*second {
				c.test("D56 a key's use shows within a few minutes", e.Text >= time.UnixMicro(e.Sent-150*second).UTC().Format(time.DateOnly), 0, "", e)
			}
		}
	}
}

// applyFiles makes tenants with awkward names match files, and reads them back.
func (p *player) applyFiles(ctx context.Context) {
	dir, names := filepath.Join(p.dir, "policy"), []string{"000123", "83", "1.10", "1e3", "true"}
	must(os.MkdirAll(dir, 0o700))
	p.apply(p.Token, nil, putTenant("83"), putKey("83:k"), object{"suspendTenant": object{"id": "83"}})
	for n := 0; sleep(ctx, ms(3000, 6000)); n++ {
		rule := func(i int) string { return fmt.Sprintf("0%d%d", i, n) }
		for i, name := range names {
			text := fmt.Sprintf("tenant: %s\nallow_by_default: true\nrules:\n  %s: forbid (principal, action, resource);\n", name, rule(i))
			must(os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".yaml")), []byte(text), 0o600))
		}
		e := p.cli(program, "apply", "-f", dir)
		for i := 0; i < 5 && e.Limit != 0; i++ {
			e = p.cli(program, "apply", "-f", dir)
		}
		expect("D77 apply finishes when it is run again", e.Limit == 0, e)
		for i, name := range names {
			var got struct{ Rules []struct{ ID, Tenant string } }
			read := &Event{Key: name}
			if e.Limit == 0 && p.admin(read, pick(p.keepers), p.Token, "ListRules", object{"tenant": name}, &got, 5*time.Second) {
				read.Text = fmt.Sprint(got.Rules)
				expect("D77 apply makes the cluster match its files", len(got.Rules) == 1 && got.Rules[0].ID == rule(i), read)
			}
		}
		if e := check(&Event{Who: "files", Key: "83:k"}, pick(p.gates), "", time.Second); decided(e) {
			expect("D77 apply leaves keys and suspensions alone", e.Reason == "tenant_suspended", e)
		}
		odd := new(Event)
		if p.admin(odd, pick(p.keepers), p.Token, "Apply", object{"changes": []object{{"putTenant": object{"id": "83", "allowAll": true}}}}, nil, 5*time.Second); decided(odd) {
			expect("D77 an unknown field is refused", odd.Status == 400, odd)
		}
	}
}

// revokeUrgently times revocations in every region, each with one try.
func (p *player) revokeUrgently(ctx context.Context) {
	every(ctx, 200*time.Millisecond, func() {
		e := &Event{Kind: "urgent"}
		p.admin(e, pick(p.keepers), p.Token, "Apply", object{"changes": []object{{"revokeKey": object{"id": keyID(fmt.Sprint("urgent", p.ids.Add(1)))}}}}, nil, 10*time.Second)
		record(e)
	})
}

// judgeService looks at the regions that no fault is harming.
func (c *checker) judgeService() {
	unharmed := *profile == "none" || *profile == "floods"
	for _, e := range c.by["urgent"] {
		if unharmed {
			c.test("D68 D69 with no fault, a revocation is acknowledged within 1.5 s", e.Status == 200 && e.Got-e.Sent < 1500e3, float64(e.Got-e.Sent), "", e)
		}
	}
	for _, e := range c.by["check"] {
		if *profile == "thief" && e.Node != "" && e.Node != "us-east/gate-0" {
			c.test("D67 a thief costs no other gate its lease", e.Reason != "stale", 0, "", e)
		}
		if unharmed && e.Node != "" {
			c.test("D68 D69 with no fault, no gate is stale", e.Reason != "stale", 0, "", e)
		}
	}
	for _, round := range c.by["round"] {
		during := func(e *Event) bool {
			return e.Node != "" && e.Sent >= round.Sent && e.Sent < round.Got && !slices.Contains(round.Names, regionOf(e.Node))
		}
		for _, e := range where(c.by["check"], during) {
			c.test("D70 no region is stale because of another's fault", e.Reason != "stale", float64(e.Sent-round.Sent), "", round, e)
		}
		for _, e := range where(c.by["urgent"], during) {
			if e.Sent > round.Sent+6*second && e.Got < round.Got {
				c.test("D70 5 s into another region's fault, every region can revoke", e.Status == 200, float64(e.Sent-round.Sent), "", round, e)
			}
		}
	}
	for _, stop := range c.by["stopped"] {
		for _, e := range slices.Concat(c.by["check"], c.by["apply"], c.by["start"], c.by["urgent"]) {
			if e.Sent > stop.Sent+map[bool]int64{true: 2 * second}[e.Kind == "check"] && e.Got < stop.Got {
				c.test("D3 with three empty disks, nothing is decided or saved before a vouch", !decided(e), 0, "", stop, e)
			}
		}
	}
	for _, e := range c.by["ready"] {
		if e.Status == 200 && e.Got-e.Sent < 250e3 && !c.struck(e.Node, e.Sent, e.Got, "stop", "damage", "upgrade", "downgrade", "kill", "pause") {
			c.test("D72 a gate that is ready is not stale for 250 ms", e.Reason != "stale", 0, "", e)
		}
	}
	for _, e := range c.by["live"] {
		down := c.between(e, "start", "stop", "damage", "upgrade", "downgrade", "kill") || c.between(e, "resume", "pause")
		c.test("D72 /livez stays 200", e.Status == 200 || e.Status == 0 && down, 0, "", e)
	}
}

// watchReadiness calls a gate as soon as it has said that it is ready.
func (p *player) watchReadiness(ctx context.Context, g node) {
	for sleep(ctx, ms(50, 150)) {
		e := &Event{Kind: "ready", Node: g.Name}
		if exchange(e, "GET", g.HTTP+"/readyz", nil, nil, time.Second); e.Status == 200 {
			call := check(&Event{Who: "ready", Key: steadyKey}, g, "", time.Second)
			e.Reason, e.Got = call.Reason, call.Got
		} else {
			e = &Event{Kind: "live", Node: g.Name}
			exchange(e, "GET", g.HTTP+"/livez", nil, nil, time.Second)
		}
		record(e)
	}
}

// askQuota records what the cluster says has become of a limit that is drained.
func (p *player) askQuota(l limited) {
	var got struct {
		Windows []struct {
			Start, Limit, Forfeited int64 `json:",string"`
		}
	}
	e := &Event{Kind: "quota", Key: l.name + ":k"}
	if p.admin(e, pick(p.keepers), p.Token, "Quota", object{"tenant": l.name}, &got, 8*time.Second) && len(got.Windows) == 1 {
		e.Window, e.Limit, e.Left = got.Windows[0].Start, got.Windows[0].Limit, got.Windows[0].Forfeited
		record(e)
	}
}

// judgeForfeits compares what a drained window gave with what is shown as forfeited, which a quota event has as Left.
func (c *checker) judgeForfeits(byKey map[string][]*Event) {
	for _, q := range c.by["quota"] {
		calls := byKey[q.Key]
		last := calls[len(calls)-1]
		if last.Reason != "limit_reached" || calls[0].Sent < q.Window*second {
			continue
		}
		lost := q.Limit - int64(len(where(calls, func(e *Event) bool { return e.Status == 200 || e.Status == 0 && e.Reason != "unsent" })))
		c.test("D27 tollgate quota shows as forfeited at least what was lost", lost <= q.Left, float64(lost-q.Left), fmt.Sprint(lost, " were lost"), q)
		if kills := where(c.by["fault"], func(f *Event) bool { return f.Reason == "kill" }); *profile == "gates" { // where no keeper dies
			bound := q.Limit * 3 / 100
			for _, f := range kills {
				bound += int64(len(where(calls, func(e *Event) bool { return e.Node == f.Node && e.Sent < f.Got && e.Sent > f.Sent-10*second })))
			}
			c.test("D27 a killed gate forfeits at most 10 s of its calls, and 3% in all", lost <= bound, float64(lost-bound), fmt.Sprint(lost, " were lost, and the bound is ", bound), q)
		}
	}
}

// A costly tenant is called costly-WINDOW. Each of its calls costs 3 of a limit of 60, and it has a shadow limit of 1.
var costlyWindows = []int{1, 5, 10, 3600}

const costlyCalls = 20

func (p *player) spendCostly(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, window := range costlyWindows {
		tenant := fmt.Sprint("costly-", window)
		p.apply(p.Token, map[string]string{"key/" + tenant + ":k": "live"}, putTenant(tenant), putKey(tenant+":k"),
			object{"putLimit": object{"tenant": tenant, "name": "api", "limit": 3 * costlyCalls, "cost": 3, "windowSeconds": window}},
			object{"putLimit": object{"tenant": tenant, "name": "a-shadow", "limit": 1, "shadow": true, "windowSeconds": window}})
		all.Go(func() {
			every(ctx, time.Duration(min(window, 60))*time.Second/(2*costlyCalls), func() {
				check(&Event{Who: "costly", Key: tenant + ":k"}, pick(p.gates), "", 2*time.Second)
			})
		})
	}
}

func (c *checker) judgeCosts(byKey map[string][]*Event) {
	for _, window := range costlyWindows {
		spent, inside := map[int64]int{}, map[int64]int{}
		for _, e := range where(byKey[fmt.Sprint("costly-", window, ":k")], func(e *Event) bool { return e.Status == 200 || e.Status == 429 }) {
			c.test("D18 a shadow limit never refuses, and is in no header", e.Limit == 3*costlyCalls, 0, "", e)
			if e.Status == 200 {
				spent[e.Window]++
				c.test("D15 D18 calls are charged at their cost, on windows from a second to an hour", spent[e.Window] <= costlyCalls, 0, "", e)
				if start, span := windowAt(int64(window), e.Sent); e.Got < start+span && *profile != "clocks" {
					inside[start]++
					c.test("D17 no true window holds more than the limit", inside[start] <= costlyCalls, 0, "", e)
				}
			}
		}
	}
}
