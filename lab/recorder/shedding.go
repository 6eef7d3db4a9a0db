package main

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/client"
)

// playShedding holds one gate to a little processor time, and has one tenant offer it more than it can decide.
// Meanwhile another tenant calls it now and then, and the flood's key is revoked.
func playShedding(c *cluster) {
	const floodKey, limit, streams, callers = "flood:k", 20_000, 8, 2000
	p, g := &player{cluster: c}, c.gates[0]
	p.applyEverywhere(putTenant("doors"), putKey(steadyKey), putTenant("flood"), putKey(floodKey),
		object{"putLimit": object{"tenant": "flood", "name": "api", "limit": limit, "windowSeconds": 86400}})
	clearOfEdges(24*time.Hour, time.Minute)
	dial := func() func(key string) *Event {
		stream, err := client.New(client.Config{Gates: []client.Gate{{GRPC: g.GRPC}}})
		must(err)
		return func(key string) *Event {
			e := &Event{Key: key, Node: g.Name, Sent: now()}
			a, err := stream.Check(context.Background(), client.Call{Key: key, Method: "GET", URI: "/", IP: netip.MustParseAddr("203.0.113.7")})
			if e.Got = now(); err != nil {
				e.Text = err.Error()
			} else {
				e.Status, e.Reason = a.Reason.Status(), a.Reason.String()
			}
			return e
		}
	}
	c.fault("throttle", g.Name+" 15ms")
	ctx, stop := context.WithTimeout(context.Background(), 20*time.Second)
	defer stop()
	var all sync.WaitGroup
	var allowed, shed, late, revoked atomic.Int64
	for range streams {
		call := dial()
		for range callers {
			all.Go(func() {
				for ctx.Err() == nil {
					if e := call(floodKey); e.Reason == "overloaded" {
						shed.Add(1)
					} else if at := revoked.Load(); at > 0 && e.Sent >= at+2*second && decided(e) && e.Reason != "key_revoked" {
						late.Add(1)
					} else if e.Status == 200 {
						allowed.Add(1)
					}
				}
			})
		}
	}
	quiet := dial()
	all.Go(func() {
		every(ctx, 50*time.Millisecond, func() {
			e := quiet(steadyKey)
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
	took := lastFailure(3*time.Second, func() bool { return quiet(steadyKey).Status == 200 })
	note("N12 it is back to normal within 1 s", took <= time.Second, took.String())
	c.fault("resume", g.Name)
	c.settle()
}
