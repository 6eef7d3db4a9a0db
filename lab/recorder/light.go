package main

import (
	"context"
	"flag"
	"sync"
	"time"
)

// light lets a run keep up on three cores, where one with all clients does not. It is off because it leaves most rows
// unchecked. Turn it on to try a change to the features of rows N1 to N10. See journal/decisions/two-checkers.md.
var light = flag.Bool("light", false, "run only the clients of rows N1 to N10, and the uploads")

func (p *player) useFormat9(ctx context.Context) {
	for *oldProgram != "" && !p.finished.Load() {
		if !sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
	var all sync.WaitGroup
	defer all.Wait()
	for _, act := range []func(context.Context){p.useJWTs, p.callAnonymously, p.limitSubjects, p.giveCosts, p.sendFirstBursts, p.limitUploads} {
		all.Go(func() { act(ctx) })
	}
}

func playLightly(c *cluster) {
	p := &player{cluster: c}
	p.apply(c.Token, nil, putTenant("doors"))
	ctx, stop := context.WithCancel(context.Background())
	faults, stopFaults := context.WithTimeout(ctx, *length)
	defer stopFaults()
	var clients sync.WaitGroup
	clients.Go(func() { p.useFormat9(ctx) })
	clients.Go(func() { p.sendUploads(ctx) })
	p.harm(faults)
	time.Sleep(6 * time.Second)
	stop()
	clients.Wait()
	time.Sleep(35 * time.Second) // until usage has the last calls
	p.tries.Wait()
	if *profile == "farewells" {
		c.forget(retiring()...)
	}
	for _, k := range c.keepers {
		p.billUnits(k)
	}
	c.settle()
}
