// Package compare sets Tollgate beside the tools that promise less: nginx with a key map and
// limit_req, and Redis with a Lua script.
//
// Tollgate goes first, through an ordinary run of the lab. Then each rival has the machine to
// itself, holds the same keys, and is sent the same schedule of calls by the same generator.
// Wherever the setting could favour one side, it favours the rivals: they keep one copy of the keys
// for all five regions, take no changes, and know nothing of sessions, rules or versions.
package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/tollgate/tollgate/lab/report"
	"github.com/tollgate/tollgate/lab/run"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/wan"
)

// Options are those of Tollgate's run, and the rivals' sizes.
type Options struct {
	run.Options
	// Workers is how many processes nginx and Redis each get. The fewer, the less they sleep and
	// wake, so by default they get one for every callsPerWorker.
	Workers int
}

const callsPerWorker = 40_000

// A Row is how one server did.
type Row struct {
	Name           string
	Keys           int
	Rate, Cores    float64
	P50, P99, P999 float64 // seconds, in the worst region
	Limited        float64 // the share of decisions
	Fault          error   // with its answers
}

// PerCPUSecond is the figure that is compared.
func (r Row) PerCPUSecond() float64 { return r.Rate / r.Cores }

// Run returns a row for Tollgate, and then one for each rival.
func Run(ctx context.Context, s *scenario.Scenario, o Options) ([]Row, error) {
	nginx, err1 := program("nginx")
	redis, err2 := program("redis-server")
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if o.Workers == 0 {
		o.Workers = int(math.Ceil(s.Traffic.Peak(wan.Regions...) / callsPerWorker))
	}
	s.Clients.Protocol, o.PromisesOnly = scenario.HTTP, true
	r, err := run.Run(ctx, s, o.Options)
	if err != nil {
		return nil, err
	}
	rows := []Row{tollgate(s, r)}
	job, err := o.Replay()
	if err != nil {
		return nil, err
	}
	keys := newKeys(job.Data)
	for _, rival := range []rival{
		&nginxRival{nginx, o.Workers}, &redisRival{redis, o.Workers}, floorRival(o.Idle),
	} {
		fmt.Fprintln(o.Log, rival)
		m := &match{Job: job, keys: keys}
		m.Record = filepath.Join(o.Out, "rival")
		row, err := m.play(ctx, rival)
		if err = errors.Join(err, os.RemoveAll(m.Record)); err != nil {
			return nil, fmt.Errorf("%v: %w", rival, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func tollgate(s *scenario.Scenario, r *report.Report) Row {
	f := func(name string) float64 { return r.Figures[name].Value }
	row := Row{
		Name: "Tollgate, all keepers and gates", Keys: s.Data.Keys.Int(), Rate: f("rate"), Cores: f("cores"),
		P50: f("p50"), P99: f("p99"), P999: f("p99.9"),
		Limited: float64(r.Answers["limit_reached"]+r.Answers["share_empty"]) / f("rate") / r.Seconds,
	}
	if row.Fault = r.Voided(); row.Fault == nil && !r.Passed {
		row.Fault = fmt.Errorf("%v", r.Failures)
	}
	return row
}

// Print writes the table, and returns what was wrong with any answers.
func Print(w io.Writer, rows []Row) (err error) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tkeys\ta second\tcores\ta CPU-second\tTollgate's ratio\tp50\tp99\tp99.9\tlimited")
	for _, r := range slices.Backward(rows) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.2f\t%s\t%.2f\t%s\t%s\t%s\t%.2f%%\n", r.Name, report.Count(float64(r.Keys)),
			report.Count(r.Rate), r.Cores, report.Count(r.PerCPUSecond()), rows[0].PerCPUSecond()/r.PerCPUSecond(),
			latency(r.P50), latency(r.P99), latency(r.P999), 100*r.Limited)
		if r.Fault != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", r.Name, r.Fault))
		}
	}
	return errors.Join(err, table.Flush())
}

func latency(seconds float64) string {
	if seconds >= report.Late {
		return "late"
	}
	return time.Duration(seconds * 1e9).Round(10 * time.Microsecond).String()
}
