// Package verify checks the record of a run against Tollgate's promises.
//
// It sees only what clients sent and got, and shares no code with the product.
// From the changes it builds its own model of the policy at every version,
// with cedar-go as the judge of rules, and then it checks every answer.
// lab/verify/README.md says what each check does and what it cannot see.
package verify

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

const (
	// grace is how long after its acknowledgement a change must be in force everywhere.
	grace = int64(2 * time.Second)
	// tolerance is how far a gate's clock may be from true time.
	tolerance = int64(25 * time.Millisecond)
	// never is later than any time.
	never = math.MaxInt64 / 2
	// batchCalls is about how many calls are in memory at once.
	batchCalls = 1 << 20
)

// Options adjusts a verification. The zero value will do.
type Options struct {
	Watch    []string                // tenants whose admission is reported window by window
	Groups   map[string]string       // a name for each tenant, under which it counts in Report.Replays; by default, ""
	Homes    map[string]string       // a region for some tenants, whose calls to other regions are counted apart there
	Stalls   []Stall                 // of the machine, in any order; they bear only on Report.Starved
	Progress func(done, total int64) // in calls
}

// verifier is what all judges share.
type verifier struct {
	*findings
	settlements
	setup     *record.Setup
	skew      int64 // how far the clocks of two writers may be apart
	slack     int64 // how far a gate's clock may be from a writer's
	changes   *changes
	model     *model
	gates     []*gate
	spells    []spell
	comebacks []comeback
	stalls    stalls
	crashes   map[string][]record.Fault // by gate
	skewed    int64                     // when a clock was first set wrong, or never
	began     int64                     // when the first call was sent
	counters  [shards]counter
}

// Run verifies the record in a directory. It returns an error only if the
// record cannot be judged; broken promises are in the report.
func Run(ctx context.Context, dir string, opts Options) (*Report, error) {
	v, err := prepare(dir)
	if err != nil {
		return nil, err
	}
	blocks, err := record.ListBlocks(dir)
	if err != nil {
		return nil, err
	}
	if len(blocks) > 0 {
		v.began = blocks[0].First
	}
	v.stalls = mergeStalls(opts.Stalls)
	judges := make([]*judge, runtime.GOMAXPROCS(0))
	for i := range judges {
		judges[i] = newJudge(v)
	}
	for _, t := range v.model.tenants {
		t.group, t.home = opts.Groups[t.id], opts.Homes[t.id]
	}
	if err := v.judgeAll(ctx, blocks, judges, opts.Progress); err != nil {
		return nil, err
	}

	r := &Report{Replays: map[Moment]Replay{}, Served: map[GateSecond]Service{}}
	for i := range v.counters {
		v.counters[i].report(r)
	}
	var riddles []riddle
	for _, j := range judges {
		j.finish(r)
		riddles = append(riddles, j.riddles...)
	}
	v.checkGates(r)
	v.checkOrder()
	v.checkDoubts(r, riddles)
	v.checkWindows(r, opts.Watch)
	v.checkRefusals(r)
	v.changes.measure(r)
	r.Promises = v.list()
	return r, v.checkUsage(dir, blocks, r)
}

func prepare(dir string) (*verifier, error) {
	setup, err := record.ReadSetup(dir)
	if err != nil {
		return nil, err
	}
	events, err := record.ReadEvents(dir)
	if err != nil {
		return nil, err
	}
	v := &verifier{
		findings: newFindings(),
		crashes:  map[string][]record.Fault{},
		setup:    setup,
		skew:     2 * int64(setup.ClockError),
		slack:    int64(setup.ClockError) + tolerance,
	}
	for _, name := range setup.Gates {
		g := newGate(name, events.Faults)
		region := slices.DeleteFunc(slices.Clone(setup.Gates), func(other string) bool { return regionOf(other) != g.region })
		g.regionNumber, g.forwards = int32(slices.Index(setup.Gates, region[0])), isFront(name) || len(region) >= largeFrom
		v.gates, v.crashes[name] = append(v.gates, g), crashesOf(name, events.Faults)
	}
	v.spells, v.skewed = findSpells(v.gates)
	v.comebacks = findComebacks(v.gates)
	v.readSettlements(events)
	v.changes = v.readChanges(events)
	if v.model, err = newModel(setup, v.changes); err != nil {
		return nil, err
	}
	v.checkRules()
	v.checkSessionRequests(events)
	return v, nil
}

// judgeAll works through the calls in batches. Every check is indifferent to
// order but the central counter, so each batch is judged in parallel by block,
// and then counted in parallel by tenant, as far as no later batch can reach back.
func (v *verifier) judgeAll(ctx context.Context, blocks []record.Block, judges []*judge, progress func(done, total int64)) error {
	var done, total int64
	for _, b := range blocks {
		total += int64(b.Calls)
	}
	for len(blocks) > 0 && ctx.Err() == nil {
		n := 0
		for goal := done + batchCalls; n < len(blocks) && done < goal; n++ {
			done += int64(blocks[n].Calls)
		}
		errs := make([]error, n)
		inParallel(len(judges), n, func(worker, i int) {
			errs[i] = errors.Join(blocks[i].Each(judges[worker].call), judges[worker].err)
		})
		for _, err := range errs {
			if err != nil {
				return err
			}
		}
		for _, j := range judges { // the counters read the gates' timelines
			for i := range j.watchers {
				j.watchers[i].flushMoment()
			}
		}
		horizon := int64(never)
		if blocks = blocks[n:]; len(blocks) > 0 {
			horizon = blocks[0].First
		}
		inParallel(len(judges), shards, func(_, shard int) {
			for _, j := range judges {
				v.counters[shard].take(&j.demands[shard])
			}
			v.counters[shard].count(v, horizon)
		})
		if progress != nil {
			progress(done, total)
		}
	}
	return ctx.Err()
}

// inParallel calls do for every i below n, on that many workers.
func inParallel(workers, n int, do func(worker, i int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for worker := range workers {
		wg.Go(func() {
			for i := int(next.Add(1) - 1); i < n; i = int(next.Add(1) - 1) {
				do(worker, i)
			}
		})
	}
	wg.Wait()
}
