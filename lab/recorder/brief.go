package main

import (
	"context"
	"strconv"
	"sync"
	"time"
)

// playBriefly is the profile that the tests run: a few clients, while one region is killed, one paused and one cut off.
// Each step waits for what it needs, so a slow machine makes it longer, and leaves no check without a case.
func playBriefly(c *cluster) {
	p, small := &player{cluster: c}, limited{"lim-60-40-spread-fixed", "spread", "fixed", 60, 40}
	const doomed = "doors:doomed"
	values, changes := map[string]string{"limit/" + small.name: strconv.Itoa(small.size)}, []object{putTenant("doors"), putTenant(small.name)}
	for _, key := range []string{sessionKey, steadyKey, doomed, small.name + ":k"} {
		values["key/"+key], changes = "live", append(changes, putKey(key))
	}
	p.apply(c.Token, values, append(changes, small.put(small.size)...)...)
	p.hot.Store(new(doomed))

	ctx, stop := context.WithCancel(context.Background())
	var clients, faults sync.WaitGroup
	clients.Go(func() { p.toggleDoor(ctx, 0, c.Token) })
	clients.Go(func() { p.probe(ctx, "token", c.gates, true, true) })
	clients.Go(func() { every(ctx, 300*time.Millisecond, func() { p.read(pick(c.keepers), c.Token) }) })
	clients.Go(func() {
		every(ctx, 20*time.Millisecond, func() {
			check(&Event{Who: "spend", Key: pick([]string{doomed, small.name + ":k"})}, pick(c.gates), "", 2*time.Second)
		})
	})
	killed, paused, cut := c.Regions[0], c.Regions[1].Gates[0], c.Regions[2]
	faults.Go(func() { c.fault("kill", killed.Name) })
	faults.Go(func() { c.fault("pause", paused.Name) })
	c.fault("cut", cut.Name)
	faults.Wait()
	p.apply(c.Token, map[string]string{"key/" + doomed: "revoked"}, object{"revokeKey": object{"id": keyID(doomed)}})
	c.fault("start", killed.Name)
	time.Sleep(2 * time.Second)
	persist(func() bool { return check(&Event{Key: doomed}, cut.Gates[0], "", 10*time.Second).Status != 0 })
	c.fault("resume", paused.Name)
	c.fault("heal", cut.Name)
	c.settle()
	stop()
	clients.Wait()

	persist(func() bool {
		s, ok := startSession("http", cut.Gates[0], 900)
		return ok && persist(func() bool {
			return decided(check(&Event{Key: sessionKey, Session: s.ID, Min: s.Version}, killed.Gates[0], s.Token, 10*time.Second))
		})
	})
	p.tries.Wait()
	for _, k := range c.keepers {
		clients.Go(func() { record(p.trail(k)) })
	}
	clients.Wait()
}

// persist tries something until it works, for up to a minute.
func persist(try func() bool) bool {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if try() {
			return true
		}
	}
	return false
}
