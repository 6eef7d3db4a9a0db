package run

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/report"
	"github.com/tollgate/tollgate/lab/verify"
)

// Judge verifies the record in a run's directory, and writes the report.
func Judge(ctx context.Context, o Options) (*report.Report, error) { return judge(ctx, o, nil) }

func judge(ctx context.Context, o Options, crashes error) (_ *report.Report, err error) {
	var p plan
	if err := readJSON(o.path(planFile), &p); err != nil {
		return nil, fmt.Errorf("%s is not a run's directory: %w", o.Out, err)
	}
	in := report.Input{
		Scenario: p.Scenario, Data: data.New(p.Scenario, p.DataSeed), Record: o.path(recordDir),
		Crashes: crashes, PromisesOnly: o.PromisesOnly,
	}
	defer func() { err = endWithFaults(err, in.Machines...) }()
	in.Floors, _ = filepath.Glob(o.path(recordDir, floorPrefix+"*")) // the pattern is well formed
	if in.Processes, err = o.processes(); err != nil {
		return nil, err
	}
	if in.Machines, err = o.machines(); err != nil {
		return nil, err
	}
	if err := o.addOutsideFaults(); err != nil {
		return nil, err
	}
	stalls, err := in.Stalls()
	if err != nil {
		return nil, err
	}
	if in.Verdict, err = verify.Run(ctx, in.Record, verify.Options{Watch: report.Watched(in.Data), Groups: report.Groups(in.Data), Homes: report.Homes(in.Data), Stalls: stalls, Progress: o.verifying()}); err != nil {
		return nil, err
	}
	defer o.step("report", 1)(1)
	r, err := report.Build(in)
	if err != nil {
		return nil, err
	}
	return r, r.Write(o.Out)
}

func (o Options) processes() ([]report.Process, error) {
	all, err := readAll[report.Process](o.path(recordDir, "*"+processSuffix))
	if len(all) == 0 {
		return nil, fmt.Errorf("%s holds no traffic: drive some, or copy in the records of those who did", o.path(recordDir))
	}
	return all, err
}

// addOutsideFaults puts into the record the faults that someone other than the lab caused, and wrote down.
func (o Options) addOutsideFaults() error {
	var faults []record.Fault
	if err := readJSON(o.path(faultsFile), &faults); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	os.Remove(o.path(recordDir, "outside.events")) // if there is one and it stays, the next line says so
	events, err := record.NewEventWriter(o.path(recordDir), "outside")
	if err != nil {
		return err
	}
	for _, f := range faults {
		events.Fault(f)
	}
	return events.Close()
}

func (o Options) verifying() func(done, total int64) {
	var mu sync.Mutex
	var advance func(int)
	var shown int64
	return func(done, total int64) {
		mu.Lock()
		defer mu.Unlock()
		if advance == nil {
			advance = o.step("verified", int(total))
		}
		if done > shown {
			advance(int(done - shown))
			shown = done
		}
	}
}
