// Package load plays a scenario's clients and operators against a cluster, over
// real sockets, and records all that they send and get.
//
// The load is open loop: every call has its time, drawn in advance of any
// answer, and is timed from then. A cluster that stalls meets a backlog, as it
// would from real users, and a generator that falls behind says so.
package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/wan"
)

// A Job is one process's part in a run.
type Job struct {
	Scenario *scenario.Scenario
	Data     *data.Set
	Sessions []Session // made before the run; see SortSessions
	Cluster  *cluster.Cluster
	Redis    *Redis // if set, it is asked in place of every gate
	// For names the regions or gates whose clients this process plays; none means
	// all. It makes as large a share of the changes and sessions, in any region.
	For    []string
	Start  int64  // in Unix nanoseconds
	Record string // the directory
}

// Effort is the generator's account of itself.
type Effort struct {
	Calls int64 `json:"calls"`
	// Behind counts the calls that it came to over 2 ms late, through no fault of a gate.
	Behind   int64         `json:"behind"`
	WorstLag time.Duration `json:"worst_lag"`
	// Skipped counts the changes and sessions left out because too many were waiting.
	Skipped int64 `json:"skipped"`
}

// Add adds another's effort.
func (e *Effort) Add(other Effort) {
	*e = Effort{e.Calls + other.Calls, e.Behind + other.Behind, max(e.WorstLag, other.WorstLag), e.Skipped + other.Skipped}
}

// KeptUp reports whether the generator was on time often enough for a p99.9 to speak of the cluster.
func (e Effort) KeptUp() bool { return e.Behind <= e.Calls/1000 }

// maxSettled is how many of the sessions that are made during a run are in use.
const maxSettled = 1 << 16

// A Driver runs a Job.
type Driver struct {
	Job
	gates  []cluster.Gate
	homes  []int // the gates whose clients it plays
	events *record.EventWriter
	shapes []shape
	end    int64

	firstSession []uint32         // see indexSessions; only if the crowd has a shape
	lotteries    map[int]*lottery // by region; only if the crowd has a shape, and its tenants do not move

	// What one part of the load tells the others, as users do.
	latest  highest       // version
	changed ring[uint32]  // keys that changes bear on
	fresh   ring[Session] // just acknowledged
	settled ring[Session] // a second old, or more
	doomed  ring[Session] // forged, or about to end

	// settledRanks has the tenant of each slot of settled. Most draws are turned down by it, and the session would be two cache misses away.
	settledRanks [maxSettled]atomic.Int32

	sharedStreams sync.Map // by the gate's name, the *sessionStream on its first client's stream

	operator *operator
	settling sync.WaitGroup
	skipped  atomic.Int64
}

// NewDriver prepares a job. Close it in any case.
func NewDriver(job Job) (d *Driver, err error) {
	d = &Driver{
		Job: job, gates: job.Cluster.Gates(), shapes: encodeShapes(job.Data.Shapes), end: job.Start + int64(job.Scenario.Duration),
		changed: newRing[uint32](256), fresh: newRing[Session](1), settled: newRing[Session](maxSettled), doomed: newRing[Session](256),
	}
	for i, g := range d.gates {
		if len(job.For) == 0 || slices.Contains(job.For, g.Name) || slices.Contains(job.For, pki.Region(g.Name)) {
			d.homes = append(d.homes, i)
		}
	}
	if len(d.homes) == 0 {
		return nil, fmt.Errorf("%v names no region and no gate of the cluster", job.For)
	}
	if !job.Scenario.Shape.Plain() {
		d.firstSession = indexSessions(job.Data, job.Sessions)
	}
	d.lotteries = map[int]*lottery{}
	for _, home := range d.homes {
		region, shape := slices.Index(wan.Regions, pki.Region(d.gates[home].Name)), job.Scenario.Shape
		if !shape.Plain() && shape.MovesEvery+shape.MovesAt == 0 && d.lotteries[region] == nil {
			d.lotteries[region] = regionLottery(job.Data, region)
		}
	}
	socket.Reserve(4 * maxVisits)
	d.operator = newOperator(d)
	d.events, err = record.NewEventWriter(job.Record, d.Name())
	return d, err
}

// Name tells this process's files from those of the others.
func (d *Driver) Name() string { return strings.ReplaceAll(d.gates[d.homes[0]].Name, "/", ".") }

// Gates names the gates whose clients this process plays.
func (d *Driver) Gates() (names []string) {
	for _, home := range d.homes {
		names = append(names, d.gates[home].Name)
	}
	return names
}

// Leads reports whether this is the process that does what must be done once in a run.
func (d *Driver) Leads() bool { return d.homes[0] == 0 }

// Events is where the process's events go, for its faults to join them.
func (d *Driver) Events() *record.EventWriter { return d.events }

// Close completes the record.
func (d *Driver) Close() error { return d.events.Close() }

// Share is this process's part of the changes and sessions.
func (d *Driver) Share() float64 { return float64(len(d.homes)) / float64(len(d.gates)) }

// unique turns a count into a number that no other process of the run makes.
func (d *Driver) unique(n uint32) uint32 { return n*uint32(len(d.gates)) + uint32(d.homes[0]) }

// random returns one of the run's independent streams of chance.
func (d *Driver) random(stream uint32) *rand.Rand {
	return rand.New(rand.NewPCG(d.Scenario.Seed, uint64(d.homes[0])<<32|uint64(stream)))
}

// Drive sends the load, and returns once every call has been answered or given up.
func (d *Driver) Drive(ctx context.Context) (Effort, error) {
	var all errgroup.Group
	var mu sync.Mutex
	var total Effort
	for _, home := range d.homes {
		region := pki.Region(d.gates[home].Name)
		at := seat{region: slices.Index(wan.Regions, region)}
		for i, g := range d.gates {
			if i == home {
				at.gate = at.neighbours
			}
			if pki.Region(g.Name) == region {
				at.neighbours++
			}
		}
		at.each = d.clientsFor(region, at.neighbours)
		defer reserve(at.each)()
		for nth := range at.each {
			at := at
			at.nth = nth
			all.Go(func() error {
				effort, err := d.play(ctx, home, at)
				mu.Lock()
				defer mu.Unlock()
				total.Add(effort)
				return err
			})
		}
	}
	all.Go(func() error { newVisitors(d).run(ctx); return nil })
	all.Go(func() error { return d.operator.run(ctx) })
	err := errors.Join(all.Wait(), ctx.Err())
	d.settling.Wait()
	total.Skipped = d.skipped.Load()
	return total, err
}

// capacity is the calls a second that leave one client's goroutine mostly idle.
var capacity = map[string]float64{scenario.Stream: 250_000, scenario.HTTP: 40_000, scenario.Unix: 40_000, scenario.Envoy: 10_000}

func (d *Driver) clientsFor(region string, gates int) int {
	peak := d.Scenario.Traffic.Peak(region)
	for _, g := range d.Data.Groups {
		peak += float64(g.Size) * g.Traffic.Peak(region)
	}
	return max(1, int(math.Ceil(peak/float64(gates)/capacity[d.Scenario.Clients.Protocol])))
}

// every calls step at intervals from the start of the run to its end, with the
// time into the run and the seconds since the step before.
func (d *Driver) every(ctx context.Context, interval time.Duration, step func(t time.Duration, seconds float64)) {
	for last := d.Start; SleepUntil(ctx, max(last, record.Now())+int64(interval)) == nil; {
		now := record.Now()
		if now >= d.end {
			return
		}
		step(time.Duration(now-d.Start), time.Duration(now-last).Seconds())
		last = now
	}
}

// SleepUntil waits for a time in Unix nanoseconds, unless ctx ends first.
func SleepUntil(ctx context.Context, t int64) error {
	clock.Sleep(ctx, time.Duration(t-record.Now()))
	return ctx.Err()
}
