package run

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

// A saboteur causes a scenario's faults. It leaves none of them unrepaired, even if interrupted.
type saboteur struct {
	Options
	s      *scenario.Scenario
	start  int64
	events *record.EventWriter
}

func (b *saboteur) end() int64 { return b.start + int64(b.s.Duration) }

func (b *saboteur) run(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	over := make([]sync.WaitGroup, len(b.s.Faults))
	for n := range over {
		over[n].Add(1)
	}
	for n, f := range b.s.Faults {
		all.Go(func() (err error) {
			defer over[n].Done()
			for m, earlier := range b.s.Faults {
				if mustFollow(f, earlier) {
					over[m].Wait()
				}
			}
			for i := 0; i < max(1, f.Times) && err == nil; i++ {
				if at := b.start + int64(f.At+2*f.For*time.Duration(i)); at < b.end() && load.SleepUntil(ctx, at) == nil {
					err = b.harm(ctx, cluster.Fault{Verb: f.Do, Target: f.Target, Peer: f.Peer, By: f.By, Weight: f.Weight}, f.For)
				}
			}
			return err
		})
	}
	if b.s.Chaos != nil {
		all.Go(func() error { return b.chaos(ctx) })
	}
	return all.Wait()
}

// mustFollow reports whether a fault waits for another to be over, however late that makes it. What a step of an upgrade
// should do depends on the release that each node runs, so those keep their order. Other faults keep their times.
func mustFollow(f, earlier scenario.Fault) bool {
	staysDown := scenario.Repairs[earlier.Do] != "" && earlier.For == 0
	return f.Do.Upgrades() && earlier.Do.Upgrades() && earlier.At < f.At && !staysDown
}

// harm causes a fault, and repairs it after a time or, given none, after the traffic.
func (b *saboteur) harm(ctx context.Context, f cluster.Fault, lasts time.Duration) error {
	f, err := b.inject(f)
	repair, ok := scenario.Repairs[f.Verb]
	if err != nil || !ok {
		return err
	}
	until := b.end() + int64(100*time.Millisecond)
	if lasts > 0 {
		until = min(until, record.Now()+int64(lasts))
	}
	load.SleepUntil(ctx, until)
	f.Verb, f.By = repair, 0
	_, err = b.inject(f)
	return err
}

func (b *saboteur) inject(f cluster.Fault) (cluster.Fault, error) {
	event := record.Fault{Verb: string(f.Verb), Began: record.Now()}
	done, err := b.Cluster.Inject(context.Background(), f)
	if err != nil {
		return f, fmt.Errorf("%v: %w", f, err)
	}
	event.Done, event.Targets = record.Now(), b.Cluster.Named(done)
	b.events.Fault(event)
	b.say("%7.1fs  %v", time.Duration(event.Began-b.start).Seconds(), done)
	return done, nil
}

// A blow is one fault of a round of chaos.
type blow struct {
	cluster.Fault
	after, lasts time.Duration
}

func (w blow) losesDisk() bool { return w.Verb == cluster.Wipe || w.Verb == cluster.Restore }

// chaos plays rounds until too little of the run is left to see the cluster recover from one.
func (b *saboteur) chaos(ctx context.Context) error {
	c, r := b.s.Chaos, rand.New(rand.NewPCG(b.s.Seed, 1<<63))
	ctx, cancel := context.WithTimeout(ctx, time.Duration(b.end()-record.Now()))
	defer cancel()
	for next := b.start; ; next = record.Now() {
		round := drawRound(r, c, b.Cluster)
		next += int64(around(r, c.Gap))
		if next+int64(2*c.For) > b.end() || load.SleepUntil(ctx, next) != nil {
			return nil
		}
		// Losing a third disk before two have been refilled loses a majority, which nothing survives.
		if slices.ContainsFunc(round, blow.losesDisk) && b.awaitKeepers(ctx) != nil {
			return nil
		}
		errs := make([]error, len(round))
		var all sync.WaitGroup
		for i, w := range round {
			all.Go(func() { errs[i] = b.strike(ctx, w) })
		}
		all.Wait()
		if err := errors.Join(errs...); err != nil {
			return err
		}
	}
}

func (b *saboteur) strike(ctx context.Context, w blow) (err error) {
	if load.SleepUntil(ctx, record.Now()+int64(w.after)) != nil {
		return nil
	}
	if w.Verb == cluster.Restore {
		w.Verb = cluster.Save
		if w.Fault, err = b.inject(w.Fault); err != nil {
			return err
		}
		load.SleepUntil(ctx, record.Now()+int64(w.lasts/2)) // for the copy to grow old
		w.Verb, w.lasts = cluster.Restore, w.lasts/2
	}
	return b.harm(ctx, w.Fault, w.lasts)
}

func around(r *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(float64(mean) * (0.25 + 1.5*r.Float64()))
}

// drawRound harms some regions, each in its own way and at about the same time.
// One round in three is aimed at the leader instead.
func drawRound(r *rand.Rand, c *scenario.Chaos, of *cluster.Cluster) (round []blow) {
	order, atLeader := r.Perm(len(of.Regions)), r.IntN(3) == 0
	for _, i := range order[:1+r.IntN(c.Regions)] {
		region := of.Regions[i]
		w := blow{cluster.Fault{Verb: c.Do[r.IntN(len(c.Do))], Target: region.Name}, around(r, c.For/8), around(r, c.For)}
		switch scope := r.IntN(4); {
		case scenario.Repairs[w.Verb] == cluster.Heal:
			if scope == 0 {
				w.Peer = of.Regions[order[len(order)-1]].Name
			}
		case scope < 2 || w.losesDisk():
			w.Target = region.Keepers[r.IntN(len(region.Keepers))].Name
		case scope == 2:
			w.Target = region.Gates[r.IntN(len(region.Gates))].Name
		}
		if atLeader {
			w.Target, w.Peer = cluster.Leader, ""
			return []blow{w}
		}
		round = append(round, w)
	}
	return round
}

// awaitKeepers returns once every keeper says that it is current.
func (b *saboteur) awaitKeepers(ctx context.Context) error {
	for _, k := range b.Cluster.Keepers() {
		for {
			status, err := b.Cluster.Admin(k).Status(ctx, connect.NewRequest(&tollgatev1.StatusRequest{}))
			if err == nil && slices.ContainsFunc(status.Msg.Keepers, func(s *tollgatev1.KeeperStatus) bool {
				return s.Name == k.Name && s.Standing == "current"
			}) {
				break
			}
			if err := load.SleepUntil(ctx, record.Now()+int64(200*time.Millisecond)); err != nil {
				return err
			}
		}
	}
	return nil
}
