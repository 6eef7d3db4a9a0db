// Package spendable measures how much of a long limit a merchant can still spend after a fault.
//
// The verifier checks that no window is overspent, which a cluster that refused everything would pass.
// This is the other half. Each Row starts a cluster, gives it tenants, and causes one fault. Then every
// tenant calls one gate, obeys Retry-After, and spends until it is told limit_reached.
//
// The package knows only what a client and an operator can see, so it judges any mechanism alike.
package spendable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/cluster"
)

// Options describe the cluster on which a row is played, and its tenants. Only Cluster.Dir is required.
type Options struct {
	Cluster cluster.Options
	// Limits are the sizes of the limits that are measured: by default 100, 1,000 and 20,000.
	Limits []int
	// Window is about how long their windows are, by default a day. See chooseWindow.
	Window time.Duration
	// ExtraLimits is how many more tenants have a limit of 1,000 on the same window. They are not measured.
	ExtraLimits int
	// Load is the calls a second that those tenants send, in all.
	Load int
}

const (
	// warmUp is how long tenants call before the fault.
	warmUp = 5 * time.Second
	// learning is how long the cluster takes to learn a tenant's usual region.
	learning = 20 * time.Second
	// recovery is how long the cluster has after a fault or an edit, before anything is expected of it.
	recovery = 5 * time.Second
	// readyTimeout bounds every wait for a gate or a keeper.
	readyTimeout = 2 * time.Minute
)

// A trial is one row being played on one cluster.
type trial struct {
	ctx  context.Context
	fail context.CancelCauseFunc // ends the trial because it could not be played; later steps then do nothing
	row  Row
	opts Options

	lab     atomic.Pointer[cluster.Lab] // replaced when the lab is interrupted and started again
	window  window
	tenants []*tenant // those whose spending is measured
	probes  []*tenant // idle ones, for a row that watches single answers

	mu     sync.Mutex // guards misses
	misses []string
}

// Play plays a row on a cluster of its own. The error says that it could not be played. Missed bars are in the result.
func Play(ctx context.Context, row Row, opts Options) (*Result, error) {
	if len(opts.Limits) == 0 {
		opts.Limits = []int{100, 1000, 20_000}
	}
	opts.Window = cmp.Or(row.window, opts.Window, 24*time.Hour)
	opts.Cluster.Gates = cmp.Or(opts.Cluster.Gates, 1)
	t := &trial{row: row, opts: opts}
	t.ctx, t.fail = context.WithCancelCause(ctx)
	defer t.fail(nil)

	began := time.Now()
	if t.up(); t.ctx.Err() != nil {
		return nil, context.Cause(t.ctx)
	}
	t.play()
	lab := t.lab.Load()
	lab.Close()
	if err := errors.Join(context.Cause(t.ctx), lab.Crashes()); err != nil {
		return nil, err
	}
	return t.judge(time.Since(began)), nil
}

func (t *trial) play() {
	if t.row.spare {
		t.inject(cluster.Stop, t.spares()...)
		t.sleep(recovery)
	}
	warm := warmUp
	if t.row.loss == lostRegion {
		warm = learning
	}
	t.window = chooseWindow(time.Now(), t.opts.Window)
	if t.row.lead > 0 {
		const margin = 12 * time.Second // for the other tenants, and for the first burst
		seeding := time.Duration(t.opts.ExtraLimits) * time.Second / 2000
		t.window = comingWindow(time.Now().Add(seeding+warm+margin+t.row.lead), t.opts.Window)
	}
	crowd := t.seed()

	stopCrowd := t.background(crowd.run)
	defer stopCrowd()
	stopSteady := t.background(t.callSteadily)
	t.burst(10)
	t.sleep(warm)
	if t.row.lead > 0 {
		due := t.window.start.Add(-t.row.lead)
		if t.sleepUntil(due); time.Since(due) > time.Second/2 { // a fault that misses the edge would pass for the wrong reason
			t.fail(fmt.Errorf("the fault would begin %v late: is the machine overloaded?", time.Since(due).Round(time.Millisecond)))
		}
	}
	t.row.fault(t)
	t.awaitReady()
	t.sleep(recovery)
	stopSteady()

	if t.row.after != nil {
		t.row.after(t)
	}
	t.edit()
	t.sleep(recovery)
	t.spendAll()
	t.sleep(recovery)
	t.tryEveryGate()
	t.readLosses()
}

// up starts the cluster, on the data that its folder has.
func (t *trial) up() {
	opts := t.opts.Cluster
	if t.row.spare {
		opts.Gates++
	}
	ctx, cancel := context.WithTimeout(t.ctx, readyTimeout)
	defer cancel()
	lab, err := cluster.Up(ctx, opts)
	if t.check(err) {
		t.lab.Store(lab)
	}
}

// check ends the trial if there is an error, and reports whether there was none.
func (t *trial) check(err error) bool {
	if err != nil {
		t.fail(err)
	}
	return err == nil
}

// miss records a missed bar.
func (t *trial) miss(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.misses = append(t.misses, fmt.Sprintf(format, args...))
}

func (t *trial) sleep(d time.Duration)   { clock.Sleep(t.ctx, d) }
func (t *trial) sleepUntil(at time.Time) { t.sleep(time.Until(at)) }

// background runs work until stop, which waits for it to return.
func (t *trial) background(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// together does something to all items at once.
func together[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { do(item) })
	}
	all.Wait()
}
