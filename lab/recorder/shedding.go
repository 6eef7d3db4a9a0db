package main

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/api/batch"
)

// playShedding holds one gate to a little processor time, and has one tenant offer it more than it can decide.
// Meanwhile another tenant calls it now and then, and the flood's key is revoked.
func playShedding(c *cluster) {
	const floodKey, limit, streams = "flood:k", 20_000, 8
	p, g := &player{cluster: c}, c.gates[0]
	p.applyEverywhere(putTenant("doors"), putKey(steadyKey), putTenant("flood"), putKey(floodKey),
		object{"putLimit": object{"tenant": "flood", "name": "api", "limit": limit, "windowSeconds": 86400}})
	clearOfEdges(24*time.Hour, time.Minute)
	call := batch.AppendCall(nil, &batch.Call{ID: 1, Key: []byte(floodKey), Method: []byte("GET"), URI: []byte("/"), IP: netip.MustParseAddr("203.0.113.7")})
	flood := bytes.Repeat(framed(bytes.Repeat(call, 500)), 100)
	quiet := func() *Event { return check(&Event{Key: steadyKey}, g, "", 5*time.Second) }
	c.fault("throttle", g.Name+" 15ms")
	ctx, stop := context.WithTimeout(context.Background(), 20*time.Second)
	defer stop()
	var all sync.WaitGroup
	var allowed, shed, late, revoked atomic.Int64
	for range streams {
		all.Go(func() {
			for sleep(ctx, 10*time.Millisecond) {
				mustRefuse := revoked.Load() > 0 && now() >= revoked.Load()+2*second
				converse(g, flood, func(a *batch.Answer) {
					if reason := a.Reason.String(); reason == "overloaded" {
						shed.Add(1)
					} else if mustRefuse && a.Reason.Status() != 503 && reason != "key_revoked" {
						late.Add(1)
					} else if a.Reason == batch.Allowed {
						allowed.Add(1)
					}
				})
			}
		})
	}
	all.Go(func() {
		every(ctx, 50*time.Millisecond, func() {
			e := quiet()
			expect("N12 an overloaded gate keeps its lease, and answers every call", e.Status == 200 || e.Reason == "overloaded", e)
			expect("N12 one tenant's flood is shed before another's calls", e.Reason != "overloaded", e)
		})
	})
	time.Sleep(12 * time.Second)
	p.apply(c.Token, nil, object{"revokeKey": object{"id": keyID(floodKey)}})
	revoked.Store(now())
	all.Wait()
	note("the flood was shed", shed.Load() > 0, fmt.Sprint(shed.Load(), " calls"))
	note("N12 B4 B5 an overloaded gate keeps limits and revocations", allowed.Load() <= limit && late.Load() == 0, fmt.Sprint(allowed.Load(), " of ", limit, " were allowed, and ", late.Load(), " missed the revocation"))
	took := lastFailure(3*time.Second, func() bool { return quiet().Status == 200 })
	note("N12 it is back to normal within 1 s", took <= time.Second, took.String())
	c.fault("resume", g.Name)
	c.settle()
}
