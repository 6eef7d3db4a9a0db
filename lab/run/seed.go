package run

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/scenario"
)

// plan is what the steps of a run agree on.
type plan struct {
	Scenario *scenario.Scenario
	DataSeed uint64 // the scenario's own, unless the data was saved by an earlier run
}

// Seed puts a scenario's data into o.Cluster, and begins the run's directory.
//
// With o.Data it does so in two calls, between which the keepers' disks can be
// copied. The second can be repeated for any run that begins on such copies.
func Seed(ctx context.Context, s *scenario.Scenario, o Options) error {
	if err := o.prepare(s); err != nil {
		return err
	}
	return o.watched(func() error { return o.seedOrReuse(ctx, s) })
}

func (o Options) seedOrReuse(ctx context.Context, s *scenario.Scenario) error {
	if o.Data == "" {
		return o.seed(ctx, s, o.Cluster)
	}
	_, unsaved := os.Stat(filepath.Join(o.Data, savedFile))
	finish, err := o.reuse(ctx, s)
	if err != nil {
		return err
	}
	if unsaved != nil {
		o.say("stop the keepers and copy their disks; then, for each run, start them on a copy and seed again")
		return nil
	}
	return finish(ctx, s, o.Cluster)
}

func (o Options) seed(ctx context.Context, s *scenario.Scenario, c *cluster.Cluster) error {
	seeder := o.seeder(s, s.Seed, c)
	if err := o.fill(ctx, seeder); err != nil {
		return err
	}
	return seeder.Finish(ctx, o.path(recordDir), o.ClockError)
}

func (o Options) seeder(s *scenario.Scenario, seed uint64, c *cluster.Cluster) *load.Seeder {
	return &load.Seeder{Scenario: s, Data: data.New(s, seed), Cluster: c, Used: o.Cluster != nil || o.Data != "", Step: o.step}
}

// fill is the slow part of seeding, and the part that can be saved.
func (o Options) fill(ctx context.Context, seeder *load.Seeder) error {
	if err := seeder.Policy(ctx); err != nil {
		return err
	}
	o.say("during the import: %v", seeder.Bystanders)
	sessions, err := seeder.Sessions(ctx, o.path(recordDir))
	if err != nil {
		return err
	}
	return writeSessions(o.path(sessionsFile), sessions)
}

// saved describes a directory of seeded data, which is laid out as a run's is.
type saved struct {
	Seed  uint64
	Sizes string
	Made  time.Time
}

const savedFile = "saved.json"

// sizes is all in a scenario that saved data depends on.
func sizes(s *scenario.Scenario) string {
	d := s.Data
	text := fmt.Sprintf("%d tenants, %d keys, %d rules and %d sessions from %v on %d keepers a region",
		d.Tenants.Int(), d.Keys.Int(), d.Rules.Int(), d.Sessions.Int(), d.SessionsIn, s.Cluster.Keepers)
	if d.Active > 0 { // only they have sessions
		text += fmt.Sprintf("; %d active", d.Active.Int())
	}
	for _, t := range s.Tenants {
		text += fmt.Sprintf("; %d of %s with %d keys and %d rules", t.Count.Int(), t.Name, t.Keys.Int(), t.Rules.Int())
	}
	return text
}

// reuse copies saved data into the run's directory, making it first if there is
// none. It returns what is left of seeding once a cluster is up on the copy.
func (o Options) reuse(ctx context.Context, s *scenario.Scenario) (func(context.Context, *scenario.Scenario, *cluster.Cluster) error, error) {
	store, have := Options{Out: o.Data, Cluster: o.Cluster, Binary: o.Binary, Carrier: o.Carrier, Log: o.Log}, saved{}
	err := readJSON(store.path(savedFile), &have)
	if errors.Is(err, fs.ErrNotExist) {
		have = saved{s.Seed, sizes(s), time.Now()}
		if err = store.save(ctx, s); err == nil {
			err = writeJSON(store.path(savedFile), have)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case have.Sizes != sizes(s):
		return nil, fmt.Errorf("%s holds %s, and this run needs %s: choose another directory", o.Data, have.Sizes, sizes(s))
	case time.Since(have.Made)+s.Duration+time.Hour > load.SeededTTL:
		return nil, fmt.Errorf("the sessions in %s are expiring: delete it, and it will be made again", o.Data)
	}
	names := []string{recordDir, sessionsFile}
	if o.Cluster == nil {
		names = append(names, nodesDir)
	}
	for _, name := range names {
		if err := clone(o.path(name), store.path(name)); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context, s *scenario.Scenario, c *cluster.Cluster) error {
		return o.seeder(s, have.Seed, c).Finish(ctx, o.path(recordDir), o.ClockError)
	}, writeJSON(o.path(planFile), plan{s, have.Seed})
}

func (o Options) save(ctx context.Context, s *scenario.Scenario) error {
	if entries, _ := os.ReadDir(o.Out); len(entries) > 0 {
		return fmt.Errorf("%s holds something other than complete saved data: delete it, or choose another directory", o.Out)
	}
	if o.Cluster != nil {
		return o.fill(ctx, o.seeder(s, s.Seed, o.Cluster))
	}
	lab, err := o.up(ctx, s, o.path(nodesDir))
	if err != nil {
		return err
	}
	err = o.fill(ctx, o.seeder(s, s.Seed, lab.Cluster))
	lab.Close()
	return errors.Join(err, lab.Crashes(), o.dropDisks("gate-*"))
}

// clone copies a file or a tree. What is never written again is linked, if it can be.
func clone(to, from string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		rel, _ := filepath.Rel(from, path)
		target, ext := filepath.Join(to, rel), filepath.Ext(path)
		switch {
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case (ext == ".sst" || ext == ".events") && os.Link(path, target) == nil:
			return nil
		}
		return copyFile(target, path)
	})
}
