package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// No change gets either of these versions. A recovery skips the first.
const skippable, unreachable = 1e8, 9e15

// askAhead presents a version that will not come, and records as ID the wait that it allows.
func (p *player) askAhead(ctx context.Context) {
	every(ctx, 100*time.Millisecond, func() {
		g, wait := pick(p.gates), pick([]string{"", "", "10000"})
		e := &Event{Kind: "ahead", Node: g.Name, ID: wait, Min: pick([]uint64{skippable, unreachable})}
		h, _ := exchange(e, "POST", g.HTTP+"/v1/check", map[string]string{"Authorization": "Bearer " + steadyKey, "X-Forwarded-Method": "POST", "X-Forwarded-Uri": "/",
			"X-Forwarded-For": "203.0.113.7", "Tollgate-Min-Version": fmt.Sprint(e.Min), "Tollgate-Max-Wait": wait}, nil, 5*time.Second)
		e.Reason = h.Get("Tollgate-Reason")
		fmt.Sscan(h.Get("Tollgate-Version"), &e.Version)
		record(e)
	})
}

// slack allows for a call's own delays in the recorder, such as a new connection.
const slack = 50e3

// judgeWaits tells a wait from a busy machine, which holds up every call alike. A call has waited for as long
// as its gate went on answering calls that were sent after it. It takes three of those.
func (c *checker) judgeWaits() {
	for _, calls := range group(slices.SortedStableFunc(slices.Values(slices.Concat(c.by["check"], c.by["ahead"])), bySending), func(e *Event) string { return e.Node }) {
		for i, e := range calls {
			if e.Status == 0 && e.Reason == "unsent" {
				continue
			}
			var overtook []int64
			for _, later := range calls[i+1:] {
				if later.Sent >= e.Got {
					break
				} else if later.Status != 0 && later.Got < e.Got {
					overtook = append(overtook, later.Sent-e.Sent)
				}
			}
			var waited int64
			if len(overtook) >= 3 {
				waited = overtook[len(overtook)-3]
			}
			if waited > slack && c.between(e, "resume", "pause", "starve") {
				waited = 0 // a gate that wakes reads its connections in any order
			}
			note := fmt.Sprint("it waited ", waited/1000, " ms")
			switch {
			case e.Kind == "ahead" && e.Min == skippable && e.Reason == "version_lost":
				c.test("B3 D11 a version is called lost only once the log has skipped it", e.Version > e.Min && waited <= 2*second+slack, 0, note, e)
			case e.Kind == "ahead" && e.ID != "":
				c.test("D38 Tollgate-Max-Wait is capped at 2 s", waited <= 2*second+slack && !decided(e), float64(waited), note, e)
			case e.Kind == "ahead":
				c.test("D39 a call waits at most 5 ms for a version", waited <= 5e3+slack && !decided(e), float64(waited), note, e)
			case e.limited():
				c.test("D39 a call waits at most 100 ms for units", waited <= 100e3+slack, float64(waited), note, e)
			default:
				c.test("B12 D39 a call with no limit waits at most 5 ms", waited <= 5e3+slack, float64(waited), note, e)
			}
			for _, far := range c.by["far"] {
				if e.Sent > far.Sent && e.Got < far.Got && e.Kind == "check" {
					c.test("B12 D38 no decision takes a round trip, while those take 560 ms or more", e.Got-e.Sent < 560e3, float64(e.Got-e.Sent), note, e)
					c.test("D70 no gate is stale over round trips of up to 650 ms", e.Reason != "stale", 0, "", e)
				}
			}
		}
	}
}

// moveApart adds half a second to every round trip between regions.
func (p *player) moveApart(ctx context.Context) {
	var links []string
	for _, from := range p.Regions {
		for _, to := range p.Regions {
			if from.Name != to.Name {
				links = append(links, from.Name+" "+to.Name+" 250ms")
			}
		}
	}
	sleep(ctx, 10*time.Second)
	p.fault("delay", links...)
	far := &Event{Kind: "far", Sent: now()}
	<-ctx.Done()
	far.Got = now()
	record(far)
	for _, link := range links {
		p.fault("heal", strings.TrimSuffix(link, " 250ms"))
	}
}

// The tenant "double" has a limit on all of its calls, which is deleted and put back, and a smaller one on a path.
const doubleAll, doubleSome = 200, 40

func (p *player) spendTwoLimits(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	put := object{"putLimit": object{"tenant": "double", "name": "api", "limit": doubleAll, "windowSeconds": 86400}}
	p.apply(p.Token, map[string]string{"key/double:k": "live"}, putTenant("double"), putKey("double:k"), put,
		object{"putLimit": object{"tenant": "double", "name": "some", "limit": doubleSome, "windowSeconds": 86400, "pathPrefix": "/some"}})
	all.Go(func() {
		for sleep(ctx, ms(10_000, 30_000)) {
			p.apply(p.Token, nil, object{"deleteLimit": object{"tenant": "double", "name": "api"}})
			time.Sleep(pick([]time.Duration{0, ms(0, 6000)}))
			p.apply(p.Token, nil, put)
		}
	})
	every(ctx, 200*time.Millisecond, func() {
		check(&Event{Who: "double", Key: "double:k", Path: pick([]string{"/", "/some", "/some", "/some", "/some", "/some"})}, pick(p.gates), "", 2*time.Second)
	})
}

func (c *checker) judgeTwoLimits(calls []*Event) {
	if len(calls) == 0 || calls[0].Sent/(86400*second) != calls[len(calls)-1].Got/(86400*second) {
		return
	}
	count := func(keep func(*Event) bool) int { return len(where(calls, keep)) }
	all, some := count(func(e *Event) bool { return e.Status == 200 && e.Window > 0 }), count(func(e *Event) bool { return e.Status == 200 && e.Path == "/some" })
	note := fmt.Sprint(all, " of ", doubleAll, " and ", some, " of ", doubleSome, " were allowed")
	c.test("D18 D19 each of two limits holds, though one is deleted and put back", all <= doubleAll && some <= doubleSome, 0, note)
	if !c.struck("any gate", 0, 1<<62, "kill", "pause", "starve", "old-copy") {
		c.test("D18 D26 calls that one limit refuses spend nothing of the other", all+count(func(e *Event) bool { return e.Status == 0 && e.Reason != "unsent" }) >= doubleAll, 0, note)
	}
}
