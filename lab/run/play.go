package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/meeting"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/report"
	"github.com/tollgate/tollgate/lab/scenario"
)

// A Place is one machine's in a run on several.
type Place struct {
	Dir  string // its copy of the folder that cluster.Configure wrote
	Host string // its name there
	Lead string // the host and port of the machine that seeds and judges, which need have no node
}

// A player is one machine of a run.
type player struct {
	Options
	s       *scenario.Scenario
	host    string
	leads   bool
	lead    *meeting.Lead // nil unless it leads
	guest   *meeting.Guest
	machine *cluster.Machine
}

const startFile = "start.json"

// Play is Run for one of several machines, all of which call it at about the same time. Each runs its own nodes from
// empty disks or from o.Data, and sends its own gates their calls. Only the lead gets a report.
func Play(ctx context.Context, s *scenario.Scenario, o Options, at Place) (_ *report.Report, err error) {
	leadHost, _, err := net.SplitHostPort(at.Lead)
	if err != nil {
		return nil, fmt.Errorf("write the lead as HOST:PORT: %w", err)
	}
	hosts := slices.Compact(slices.Sorted(slices.Values(append(o.Cluster.Hosts(), leadHost))))
	if !slices.Contains(hosts, at.Host) {
		return nil, fmt.Errorf("%s has no node and does not lead: the hosts are %v", at.Host, hosts)
	}
	if len(s.Faults) > 0 || s.Chaos != nil {
		return nil, errors.New("the lab causes no faults on several machines: add --no-faults")
	}
	if err := o.prepare(s); err != nil {
		return nil, err
	}
	during, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p := &player{Options: o, s: s, host: at.Host, leads: at.Host == leadHost, machine: o.Cluster.Machine(at.Dir, at.Host, o.Binary, fail)}
	defer p.machine.Kill()
	if p.leads {
		if p.lead, err = meeting.Serve(at.Lead, o.Cluster.AdminToken, hosts, o.Out, record.Now, fail); err != nil {
			return nil, err
		}
		defer p.lead.Close()
	}
	if p.guest, err = meeting.Join(during, at.Lead, o.Cluster.AdminToken, at.Host, fail); err != nil {
		return nil, err
	}
	if err := p.play(during); err != nil {
		return nil, cmp.Or(context.Cause(during), err)
	}
	if !p.leads {
		return nil, nil
	}
	return Judge(ctx, o)
}

func (p *player) play(ctx context.Context) error {
	steps := []func(context.Context) error{p.checkClock, p.saveData, p.start, p.seed, p.drive, p.stop, p.gather}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return p.reach(ctx, meeting.End)
}

// reach waits for the other machines. The lead says whom it has long been waiting for.
func (p *player) reach(ctx context.Context, point string) error {
	if p.leads {
		defer time.AfterFunc(30*time.Second, func() { p.say("%s: waiting for %v", point, p.lead.Missing(point)) }).Stop()
	}
	return p.guest.Reach(ctx, point)
}

func (p *player) checkClock(ctx context.Context) error {
	off, err := p.guest.ClockError(ctx, record.Now)
	if err == nil && off > p.ClockError {
		err = fmt.Errorf("this machine's clock is %v from the lead's, and --clock-error is %v: set the clocks", off, p.ClockError)
	}
	return err
}

// A folder of saved data has the keepers' disks of its machine and, on the lead, what seeding recorded.
const savedDisks, savedSeed = "disks", "seed"

// saveData makes the saved data, unless the lead has it.
func (p *player) saveData(ctx context.Context) error {
	const haveFile = "saved-already.json"
	if p.Data == "" {
		return nil
	}
	disks := filepath.Join(p.Data, savedDisks)
	_, missing := os.Stat(disks)
	have := missing == nil
	if _, unseeded := os.Stat(filepath.Join(p.Data, savedSeed)); p.leads && !have && unseeded == nil {
		return fmt.Errorf("the seeding of %s was cut short: delete it, or choose another directory", p.Data)
	}
	if err := p.share(ctx, haveFile, &have); err != nil || have {
		return err
	}
	if err := p.startEmpty(ctx, "to-save", ""); err != nil {
		return err
	}
	if p.leads {
		seeder := p.Options
		seeder.Data = filepath.Join(p.Data, savedSeed)
		if _, err := seeder.reuse(ctx, p.s); err != nil {
			return err
		}
	}
	if err := p.stopAt(ctx, "saved"); err != nil {
		return err
	}
	err := errors.Join(os.RemoveAll(disks), os.RemoveAll(disks+".new"), os.MkdirAll(disks+".new", 0o700))
	for name, disk := range p.machine.Disks(pki.Keeper) {
		err = errors.Join(err, clone(filepath.Join(disks+".new", name), disk))
	}
	if err = cmp.Or(err, p.reach(ctx, "copied")); err != nil {
		return err
	}
	return errors.Join(os.Rename(disks+".new", disks), p.prepare(p.s))
}

// share gives every machine the lead's value.
func (p *player) share(ctx context.Context, name string, value any) error {
	if p.leads {
		return errors.Join(writeJSON(p.path(name), value), p.reach(ctx, name))
	}
	if err := p.reach(ctx, name); err != nil {
		return err
	}
	if err := p.guest.Fetch(ctx, name, p.path(name)); err != nil {
		return err
	}
	return readJSON(p.path(name), value)
}

func (p *player) start(ctx context.Context) error { return p.startEmpty(ctx, "to-play", p.Data) }

// startEmpty starts the keepers, on copies of the saved disks if there is a folder of data, and then the gates.
func (p *player) startEmpty(ctx context.Context, purpose, data string) error {
	defer p.step("cluster", 1)(1)
	err := p.machine.ClearDisks()
	for name, disk := range p.machine.Disks(pki.Keeper) {
		if data != "" && err == nil {
			err = clone(disk, filepath.Join(data, savedDisks, name))
		}
	}
	for _, role := range []pki.Role{pki.Keeper, pki.Gate} {
		if err == nil {
			err = p.reach(ctx, fmt.Sprint(role, "s-", purpose))
		}
		if err == nil {
			err = p.machine.Start(ctx, role)
		}
	}
	if err != nil {
		return err
	}
	return p.reach(ctx, "ready-"+purpose)
}

func (p *player) seed(ctx context.Context) error {
	if p.leads {
		seeder := p.Options
		if p.Data != "" {
			seeder.Data = filepath.Join(p.Data, savedSeed)
		}
		if err := seeder.seedOrReuse(ctx, p.s); err != nil {
			return err
		}
	}
	if err := p.reach(ctx, "seeded"); err != nil || p.leads {
		return err
	}
	if err := p.guest.Fetch(ctx, planFile, p.path(planFile)); err != nil || len(p.gates()) == 0 {
		return err
	}
	return p.guest.Fetch(ctx, sessionsFile, p.path(sessionsFile))
}

func (p *player) gates() (names []string) {
	for name := range p.machine.Disks(pki.Gate) {
		names = append(names, name)
	}
	return names
}

// drive chooses the start only once every generator has its tables.
func (p *player) drive(ctx context.Context) error {
	const notice = 5 * time.Second
	return p.watched(func() error {
		job, err := p.readJob(ctx, p.gates(), len(p.gates()) > 0)
		if err == nil {
			err = p.reach(ctx, "prepared")
		}
		if err != nil {
			return err
		}
		job.Start = aligned(job.Scenario, record.Now()+int64(notice))
		if err := p.share(ctx, startFile, &job.Start); err != nil {
			return err
		}
		if len(p.gates()) > 0 {
			return p.driveJob(ctx, job, p.machine.Usage)
		}
		process := report.Process{Start: job.Start, Usage: p.watch(ctx, job, p.machine.Usage)}
		name := "machine-" + strconv.Itoa(slices.Index(p.Cluster.Hosts(), p.host))
		return errors.Join(ctx.Err(), os.MkdirAll(p.path(recordDir), 0o755), writeJSON(p.path(recordDir, name+processSuffix), process))
	})
}

func (p *player) stop(ctx context.Context) error { return p.stopAt(ctx, "driven") }

// stopAt stops the nodes once every machine has reached a point. Gates go first, since they need a keeper to stop cleanly.
func (p *player) stopAt(ctx context.Context, point string) error {
	if err := p.reach(ctx, point); err != nil {
		return err
	}
	if err := p.machine.Stop(pki.Gate); err != nil {
		return err
	}
	if err := p.reach(ctx, point+"-and-stopped"); err != nil {
		return err
	}
	return p.machine.Stop(pki.Keeper)
}

// gather moves this machine's record to the lead.
func (p *player) gather(ctx context.Context) error {
	if p.leads {
		return nil
	}
	err := fs.WalkDir(os.DirFS(p.Out), recordDir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return p.guest.Send(ctx, name, p.path(name))
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(p.path(recordDir))
}
