package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A tenant that is called each-N has subjectLimits[N] for each of three subjects. A call's Text is its subject, and its Cost what it spends.
type subjectLimit struct {
	per                  string
	limit, window, burst int64
	costly               bool // calls give their own costs
	edited               bool // it is halved and put back, again and again
	shared               bool // calls to /some also meet a small limit of the tenant, which refuses most of them
}

var subjectLimits = []subjectLimit{
	{per: "key", limit: 5, window: 10}, {per: "ip", limit: 30, window: 60}, {per: "attr:user", limit: 2, window: 2},
	{per: "key", limit: 30, window: 60, burst: 5}, {per: "attr:user", limit: 1, window: 1, burst: 12, costly: true},
	{per: "ip", limit: 40, window: 30, costly: true}, {per: "key", limit: 20, window: 30, edited: true}, {per: "key", limit: 12, window: 30, shared: true},
}

func (p *player) limitSubjects(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for n, l := range subjectLimits {
		tenant := fmt.Sprint("each-", n)
		put := func(units int64, more ...object) {
			limit := object{"name": "api", "per": l.per, "scope": "region", "limit": units, "windowSeconds": l.window, "burst": l.burst, "costFromCall": l.costly}
			changes := []object{{"putPlan": object{"id": tenant, "limits": []object{limit}}}, {"putTenant": object{"id": tenant, "allowByDefault": true, "plan": tenant}}}
			if n%2 == 1 {
				limit["tenant"], changes = tenant, []object{putTenant(tenant), {"putLimit": limit}}
			}
			p.apply(p.Token, map[string]string{"limit/" + tenant: fmt.Sprint(units)}, append(changes, more...)...)
		}
		all.Go(func() {
			more := []object{putKey(tenant + ":0"), putKey(tenant + ":1"), putKey(tenant + ":2")}
			if l.shared {
				more = append(more, object{"putLimit": object{"tenant": tenant, "name": "some", "limit": 5, "windowSeconds": 60, "pathPrefix": "/some"}})
			}
			put(l.limit, more...)
			all.Go(func() { every(ctx, 60*time.Millisecond, func() { l.call(tenant, pick(p.gates)) }) })
			for half := int64(1); l.edited && sleep(ctx, ms(3000, 20_000)); half ^= 1 {
				put(l.limit >> half)
			}
		})
	}
}

// call varies the key, the address and the user, of which only one may matter.
func (l subjectLimit) call(tenant string, g node) {
	who := map[string]int{"key": rand.IntN(3), "ip": rand.IntN(3), "attr:user": rand.IntN(3)}
	e := &Event{Kind: "subject", Key: fmt.Sprint(tenant, ":", who["key"]), Text: fmt.Sprint(who[l.per]), Path: either("/", "/some"), Cost: 1}
	cost := 1 + rand.Int64N(5)
	if l.costly {
		e.Cost = cost
	}
	ask(e, g, map[string]string{
		"X-Forwarded-For":    []string{"203.0.113.1", "203.0.113.2", fmt.Sprintf("2001:db8::%x:1", rand.IntN(1<<16))}[who["ip"]],
		"Tollgate-Attr-User": []string{"", "ann", "bob"}[who["attr:user"]], "Tollgate-Cost": fmt.Sprint(cost),
	}, 2*time.Second)
}

func unitsOf(calls []*Event, keep func(*Event) bool) (units int64) {
	for _, e := range calls {
		if keep(e) {
			units += e.Cost
		}
	}
	return units
}

// mayHaveSpent is true of an allow, and of a call whose charge may have timed out or outlasted its gate's lease.
func mayHaveSpent(e *Event) bool {
	unanswered := e.Status == 0 && e.Reason != "unsent"
	return e.Status == 200 || unanswered || e.Reason == "quota_unavailable" || e.Reason == "stale" && !e.unleased
}

// markUnleased finds the stale answers that no charge can have gone before, since their gate had decided nothing for 2 s.
func markUnleased(events []*Event) {
	byGate := group(where(events, func(e *Event) bool { return e.Path != "" }), func(e *Event) string { return e.Node })
	for _, calls := range byGate {
		decisions := where(calls, decided)
		for _, e := range where(calls, func(e *Event) bool { return e.Reason == "stale" }) {
			next, _ := slices.BinarySearchFunc(decisions, &Event{Sent: e.Sent - 2*second}, bySending)
			e.unleased = next == len(decisions) || decisions[next].Sent > e.Got
		}
	}
}

// spentBy is when such a call must have been charged. A paused gate may do that long after its client gave up.
func spentBy(e *Event) int64 {
	if e.Status == 200 {
		return e.Got
	}
	return e.Got + 10*second
}

func limitOfSubject(e *Event) subjectLimit {
	var n int
	fmt.Sscanf(e.Key, "each-%d", &n)
	return subjectLimits[n]
}

func (c *checker) judgeSubjects() {
	for _, calls := range group(c.by["subject"], func(e *Event) string { return tenantOf(e.Key) + regionOf(e.Node) + e.Text }) {
		for _, e := range where(calls, func(e *Event) bool { return e.Status == 200 || e.Status == 429 }) {
			if l := limitOfSubject(e); l.burst > 0 {
				c.judgeSubjectsBucket(l, e, calls)
			} else {
				c.judgeSubjectsWindow(l, e, calls)
			}
		}
	}
	for _, e := range c.by["subject"] {
		if losesNoUnits() && e.Status != 0 && e.Reason != "stale" {
			c.test("N3 N5 with no fault but clean stops and dead fronts, every call of a subject is decided", decided(e), 0, "", e)
		}
	}
}

// losesNoUnits reports whether the only faults are clean stops of one gate at a time, and deaths of fronts.
func losesNoUnits() bool { return *profile == "none" || *profile == "rolls" || *profile == "fronts" }

// lostCounts reports whether a gate of a call's region may have failed at some time since another.
func (c *checker) lostCounts(e *Event, since int64) bool {
	for _, f := range c.by["fault"] {
		if regionOf(f.Node) != regionOf(e.Node) && f.Node != "all" || !c.struck("any gate", f.Sent, f.Got, f.Reason) {
			continue
		}
		during := &Event{Node: f.Node, Sent: since - 10*second, Got: e.Got}
		if c.between(during, "start", "kill") || c.between(during, "resume", "pause", "starve") || c.between(during, "heal", "cut", "cut-in", "cut-out") ||
			c.struck(f.Node, during.Sent-longestSever*1000, e.Got, "sever") ||
			*profile != "rolls" && c.between(during, "start", "stop", "damage") { // elsewhere all of a region's gates may stop at once
			return true
		}
	}
	return *profile == "clocks"
}

func (c *checker) judgeSubjectsWindow(l subjectLimit, e *Event, calls []*Event) {
	w := c.at("limit/"+tenantOf(e.Key), e.Version)
	limit, _ := strconv.ParseInt(w.value, 10, 64)
	if e.Status == 200 {
		inWindow := func(other *Event) bool { return other.Status == 200 && other.Window == e.Window }
		all, before := unitsOf(calls, inWindow), unitsOf(calls, func(other *Event) bool { return inWindow(other) && other.Got < e.Sent })
		open := e.Window%l.window == 0 && e.Window*second <= e.Got+25e3 && e.Sent-25e3 < (e.Window+l.window)*second
		c.test("N4 no subject's window is overspent in a region, by "+l.per, open && all <= l.limit, float64(all), fmt.Sprint(all, " of ", l.limit), e)
		c.test("N4 no subject's allow is over the limit at its version", before+e.Cost <= limit, 0, fmt.Sprint(before, " of ", limit, " were spent"), e)
		return
	}
	start, _ := windowAt(l.window, e.Sent-50e3)
	if name := "N5 a subject is refused only once it has spent its window"; !c.lostCounts(e, start) && !(l.shared && e.Path == "/some") {
		if l.shared {
			name = "N5 a call that the tenant's limit refuses spends nothing of its subject's"
		}
		most := unitsOf(calls, func(other *Event) bool {
			return mayHaveSpent(other) && other.Sent <= e.Got && spentBy(other) >= start-50e3
		})
		c.test(name, most+e.Cost > limit, float64(limit-most), fmt.Sprint("at most ", most, " of ", limit, " were spent"), e)
	}
}

// judgeSubjectsBucket looks at every span of time that ends with a call.
func (c *checker) judgeSubjectsBucket(l subjectLimit, e *Event, calls []*Event) {
	refill := func(from, to int64) float64 { return float64(max(to-from, 0)*l.limit) / float64(l.window*second) }
	var fullest float64
	for _, first := range where(calls, func(first *Event) bool { return mayHaveSpent(first) && first.Sent <= e.Got }) {
		if e.Status == 200 {
			surely := unitsOf(calls, func(a *Event) bool { return a.Status == 200 && a.Sent >= first.Sent && a.Got <= e.Got })
			fullest = max(fullest, float64(surely)-refill(first.Sent, e.Got+50e3))
		} else {
			maybe := unitsOf(calls, func(a *Event) bool { return mayHaveSpent(a) && spentBy(a) >= spentBy(first) && a.Sent <= e.Got })
			fullest = max(fullest, float64(maybe)-refill(spentBy(first), e.Sent-50e3))
		}
	}
	note := fmt.Sprintf("the fullest span had %.2f units more than its refill, and the burst is %d", fullest, l.burst)
	if e.Status == 200 {
		c.test("N4 no subject's bucket is overspent in a region", fullest <= float64(l.burst), fullest, note, e)
	} else if !c.lostCounts(e, 0) {
		changes := where(c.by["fault"], func(f *Event) bool { return strings.HasPrefix(f.Node, regionOf(e.Node)+"/gate") && f.Sent < e.Got })
		fullest += refill(0, int64(len(changes))*50e3) // which a hand-over may miss
		c.test("N5 a subject is refused only when its bucket is empty", fullest+float64(e.Cost) > float64(l.burst), -fullest, note, e)
	}
}
