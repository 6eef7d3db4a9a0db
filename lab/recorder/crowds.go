package main

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/client"
	lab "github.com/tollgate/tollgate/lab/cluster"
)

// playCrowds has none of the usual clients, so that the cores are left to what it measures. The stream's calls are too many to record, and are counted.
func playCrowds(c *cluster) {
	p := &player{cluster: c}
	p.steadyTraffic()
	p.hotTenant()
	p.revocationStorm()
	p.fillSessions()
}

// steadyTraffic plays some cells of the tables in docs/limits.md for two whole minutes, and times every call.
func (p *player) steadyTraffic() {
	cells := []struct {
		limit, window, burst, used int
		table                      float64
	}{{600, 60, 0, 50, 100}, {600, 60, 0, 80, 100}, {600, 60, 0, 150, 100}, {100, 1, 0, 50, 100}, {100, 1, 0, 80, 98.6}, {25, 1, 0, 80, 93.8}, {10, 1, 0, 80, 86.3}, {100, 1, 300, 80, 100}, {25, 1, 125, 80, 100}}
	for i, cell := range cells {
		tenant := fmt.Sprint("cell", i)
		p.apply(p.Token, nil, putTenant(tenant), putKey(tenant+":k"), object{"putLimit": object{"tenant": tenant, "name": "api", "limit": cell.limit, "windowSeconds": cell.window, "burst": cell.burst}})
	}
	from := time.Now().Add(10 * time.Second).Truncate(time.Minute).Add(time.Minute)
	ctx, stop := context.WithDeadline(context.Background(), from.Add(2*time.Minute))
	defer stop()
	var all sync.WaitGroup
	for i, cell := range cells {
		all.Go(func() {
			every(ctx, time.Duration(cell.window)*time.Second*100/time.Duration(cell.limit*cell.used), func() { check(&Event{Key: fmt.Sprint("cell", i, ":k")}, pick(p.gates), "", 2*time.Second) })
		})
	}
	all.Go(func() { // a request that decides nothing shows what the machine adds
		every(ctx, 5*time.Millisecond, func() {
			e := &Event{Kind: "control"}
			exchange(e, "GET", pick(p.gates).HTTP+"/livez", nil, nil, 2*time.Second)
			record(e)
		})
	})
	all.Wait()
	measured := where(events, func(e *Event) bool { return e.Sent >= from.UnixMicro() })
	for i, cell := range cells {
		offered, allowed, central := map[int64]int{}, 0, 0
		for _, e := range where(measured, func(e *Event) bool { return e.Key == fmt.Sprint("cell", i, ":k") }) {
			window := e.Sent / second / int64(cell.window)
			if offered[window]++; offered[window] <= cell.limit || cell.burst > 0 { // at 80%, these buckets never run out
				central++
			}
			if e.Status == 200 {
				allowed++
			}
		}
		got := 100 * float64(allowed) / float64(central)
		noise := 0.5 + (100-cell.table)/4 // of a sample of two minutes
		note("D30 steady traffic gets the percentage of the table", got >= cell.table-noise, fmt.Sprintf("%+v got %.1f", cell, got))
	}
	spread := func(kind string) (text string, slow int) {
		var took []int64
		for _, e := range where(measured, func(e *Event) bool { return e.Kind == kind }) {
			took = append(took, e.Got-e.Sent)
		}
		slices.Sort(took)
		quick, _ := slices.BinarySearch(took, 5000)
		n := len(took)
		return fmt.Sprintf("%s: %d of %d took 5 ms or more; median %d, p99 %d, p99.9 %d, most %d microseconds. ", kind, n-quick, n, took[n/2], took[n*99/100], took[n*999/1000], took[n-1]), n - quick
	}
	calls, slow := spread("check")
	controls, _ := spread("control")
	note("B11 every decision takes under 5 ms", slow == 0, calls+controls)
}

// note is expect for a figure that is printed even if it holds.
func note(name string, holds bool, text string) {
	fmt.Println(name+":", text)
	expect(name, holds, &Event{Text: text})
}

// crowd calls every gate over the stream for a time, from so many callers at each, and returns the calls a second that were answered.
func (p *player) crowd(length time.Duration, callers int, key func() string, heard func(sent int64, a client.Answer)) int64 {
	var all sync.WaitGroup
	var answered atomic.Int64
	end, address := time.Now().Add(length), netip.MustParseAddr("203.0.113.7")
	for _, g := range p.gates {
		c, err := client.New(client.Config{Gates: []client.Gate{{GRPC: g.GRPC}}})
		must(err)
		defer c.Close()
		for range callers {
			all.Go(func() {
				for time.Now().Before(end) {
					sent := now()
					if a, err := c.Check(context.Background(), client.Call{Key: key(), Method: "GET", URI: "/", IP: address}); err == nil {
						answered.Add(1)
						heard(sent, a)
					}
					time.Sleep(time.Millisecond)
				}
			})
		}
	}
	all.Wait()
	return answered.Load() / int64(length/time.Second)
}

func (p *player) bytesBetweenRegions() (sum uint64) {
	c, err := lab.Open(p.dir)
	must(err)
	usage, err := c.Usage(context.Background())
	must(err)
	for _, t := range usage.Traffic {
		sum += t.Bytes
	}
	return sum
}

func (p *player) hotTenant() {
	const limit = 500_000
	p.apply(p.Token, nil, putTenant("hot"), putKey("hot:k"), object{"putLimit": object{"tenant": "hot", "name": "api", "limit": limit, "windowSeconds": 60}})
	time.Sleep(3 * time.Second)
	var mu sync.Mutex
	allows := map[int64]int{}
	measure := func(callers int) (calls, bytes int64) {
		before := p.bytesBetweenRegions()
		calls = p.crowd(time.Minute, callers, func() string { return "hot:k" }, func(_ int64, a client.Answer) {
			if a.Allowed() {
				mu.Lock()
				defer mu.Unlock()
				for _, w := range a.Windows {
					allows[w.Start]++
				}
			}
		})
		return calls, int64(p.bytesBetweenRegions()-before) / 60
	}
	fewCalls, fewBytes := measure(3)
	calls, bytes := measure(300)
	note("B16 D30 traffic between regions does not grow with a hot tenant's calls", bytes < 2*fewBytes && bytes < 2e6 && calls > 4*fewCalls,
		fmt.Sprint(fewCalls, " calls a second took ", fewBytes, " bytes a second, and ", calls, " took ", bytes))
	for start, n := range allows {
		note("B16 a hot tenant's window holds", n <= limit, fmt.Sprint(clock(start*second), " allowed ", n))
	}
}

// fillSessions asks every gate for more sessions than the cluster may hold.
func (p *player) fillSessions() {
	p.apply(p.Token, nil, putTenant("doors"), putKey(sessionKey))
	time.Sleep(2 * time.Second)
	first, _ := startSession("first", p.gates[0], 900)
	ctx, stop := context.WithTimeout(context.Background(), 40*time.Second)
	defer stop()
	every(ctx, 2*time.Millisecond, func() { startSession("more", pick(p.gates), 900) })
	made := where(events, func(e *Event) bool { return e.Kind == "start" && e.Status == 201 })
	old := where(made, func(e *Event) bool { return e.Got < made[len(made)-1].Sent-2*second })
	note("D36 max_sessions holds, but for the sessions of the last 2 s", len(old) <= fewSessions && len(made) > fewSessions/2, fmt.Sprint(len(made), " were made"))
	for _, g := range p.gates {
		e := check(&Event{Key: sessionKey, Session: first.ID}, g, first.Token, time.Second)
		expect("D36 a session goes on while the cluster is full", e.Status == 200, e)
	}
}

func (p *player) revocationStorm() {
	var keys []string
	var puts, revocations []object
	for i := range 10_000 {
		key := fmt.Sprint("stolen:", i)
		keys, puts, revocations = append(keys, key), append(puts, putKey(key)), append(revocations, object{"revokeKey": object{"id": keyID(key)}})
	}
	p.apply(p.Token, nil, putTenant("stolen"))
	for part := range slices.Chunk(puts, 1000) {
		p.apply(p.Token, nil, part...)
	}
	time.Sleep(3 * time.Second)
	var lastAllow, stale atomic.Int64
	var revoking sync.WaitGroup
	e := new(Event)
	revoking.Go(func() {
		time.Sleep(5 * time.Second)
		p.admin(e, pick(p.keepers), p.Token, "Apply", object{"changes": revocations}, nil, 8*time.Second)
	})
	rate := p.crowd(15*time.Second, 300, func() string { return pick(keys) }, func(sent int64, a client.Answer) {
		for last := lastAllow.Load(); a.Allowed() && sent > last && !lastAllow.CompareAndSwap(last, sent); last = lastAllow.Load() {
		}
		if a.Reason.String() == "stale" {
			stale.Add(1)
		}
	})
	revoking.Wait()
	note("B15 10,000 keys that are revoked at once are refused within 2 s", e.Status == 200 && lastAllow.Load() > e.Sent-second && lastAllow.Load() < e.Got+2*second,
		fmt.Sprint("at ", rate, " calls a second, the answer ", e.Status, " took ", (e.Got-e.Sent)/1000, " ms, the last allow was sent ", (lastAllow.Load()-e.Got)/1000, " ms after it, and ", stale.Load(), " calls were stale"))
}
