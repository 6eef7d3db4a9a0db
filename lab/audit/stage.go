package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A scenario is a shape of cluster and what befalls it.
type scenario struct {
	name           string
	wan            string
	keepers, gates int
	script         func(*stage) // runs under traffic
	epilogue       func(*stage) // runs after it, and says for itself what it expects
	needs          need
}

type need int

const (
	nothing need = iota
	hunger       // short windows that are spent in full
	quiet        // the machine to itself, since it holds the cluster to a time

	// These have the traffic of platform.go as well.
	platform
	monthEnd     // clocks that are about to reach the end of a month
	nextRelease  // a release to upgrade to
	earlierBuild // one to upgrade from, which -earlier names
)

// A stage is a cluster that a script may harm. After its first failure it does nothing.
type stage struct {
	*client
	dir     string
	rand    *rand.Rand
	regions []string // the leader's first, as of the last repair
	severed linkSet
	stopped bool
	err     error

	losingReceipts atomic.Bool
	lostReceipts   atomic.Int64
	billsFrom      instant       // when the cluster came to have a format in which bills are whole
	shift          time.Duration // how far the cluster's clocks are ahead of the client's
}

func (sc scenario) play(ctx context.Context) (*record, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	dir := filepath.Join(*out, sc.name, "cluster")
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	up := exec.CommandContext(ctx, filepath.Join(*bin, "tollgate-lab"), "up", "--dir", dir, "--wan", sc.wan, "--keepers", fmt.Sprint(sc.keepers), "--gates", fmt.Sprint(sc.gates))
	up.Args = append(up.Args, map[need][]string{monthEnd: {"--clocks"}, nextRelease: {"--upgrades"},
		earlierBuild: {"--upgrades", "--binary", *earlier, "--next", filepath.Join(*bin, "tollgate")}}[sc.needs]...)
	up.Stderr = os.Stderr
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	if err := up.Start(); err != nil {
		return nil, fmt.Errorf("%w: run `make build` first", err)
	}
	defer func() { cancel(); _ = up.Wait() }()

	c, err := newClient(ctx, filepath.Join(dir, "cluster.json"))
	for i := 0; err != nil && i < 600 && sleep(ctx, 200*time.Millisecond); i++ {
		c, err = newClient(ctx, filepath.Join(dir, "cluster.json"))
	}
	if err != nil {
		return nil, err
	}
	c.starts.Store(1)
	s := &stage{client: c, dir: dir, rand: rand.New(rand.NewPCG(*seed, uint64(crc32.ChecksumIEEE([]byte(sc.name)))))}
	if sc.needs == monthEnd {
		s.leap()
	}
	r := drive(c, sc.needs == hunger, sc.needs >= platform, func() {
		s.recover()
		s.wait(3)
		sc.script(s)
		s.wait(3)
	})
	r.Interim = slices.DeleteFunc(r.Interim, func(b interimBill) bool { return b.Sent < s.billsFrom })
	r.shift(s.shift)
	r.Calm, r.Earlier = len(r.Faults) == 0, sc.needs == earlierBuild
	if sc.epilogue != nil {
		// Its edits are no part of the history that the judge replays.
		s.client, _ = newClient(ctx, filepath.Join(dir, "cluster.json"))
		sc.epilogue(s)
		r.Details, r.Stuck = append(r.Details, s.rec.Details...), append(r.Stuck, s.rec.Stuck...)
	}
	return r, s.err
}

// watch audits a cluster that somebody else runs, and may harm.
func watch(ctx context.Context, path string, d time.Duration) (*record, error) {
	ctx, cancel := context.WithTimeout(ctx, d+5*time.Minute)
	defer cancel()
	c, err := newClient(ctx, path)
	if err != nil {
		return nil, err
	}
	c.rec.CrashesFrom = now() + *firstCrash
	return drive(c, true, true, func() { sleep(ctx, d) }), nil
}

// do causes a fault at each target in turn. A target may be two regions, for the link between them.
func (s *stage) do(verb string, targets ...string) {
	for _, target := range targets {
		if s.stopped {
			return
		}
		if verb == "start" {
			s.starts.Add(1)
		}
		f := fault{Args: append([]string{verb}, strings.Fields(target)...), Began: now()}
		s.run("tollgate-lab", append([]string{"fault", "--dir", s.dir}, f.Args...)...)
		f.Done = now()
		s.note(func(r *record) { r.Faults = append(r.Faults, f) })
	}
}

// together causes a fault at several nodes at once.
func (s *stage) together(verb string, targets ...string) {
	each := make([]*stage, len(targets))
	var wg sync.WaitGroup
	for i, target := range targets {
		each[i] = &stage{client: s.client, dir: s.dir, stopped: s.stopped}
		wg.Go(func() { each[i].do(verb, target) })
	}
	wg.Wait()
	for _, one := range each {
		if one.err != nil {
			s.stopped, s.err = true, one.err
		}
	}
}

func (s *stage) run(program string, args ...string) {
	if s.stopped {
		return
	}
	if text, err := exec.CommandContext(s.ctx, filepath.Join(*bin, program), args...).CombinedOutput(); err != nil {
		s.stopped, s.err = true, fmt.Errorf("%s %v: %w: %s", program, args, err, text)
	}
}

// configure adds a setting to every keeper, and restarts the cluster.
func (s *stage) configure(setting string) {
	for _, keeper := range s.keepers {
		path := filepath.Join(s.dir, keeper.Name, "config.yaml")
		text, err := os.ReadFile(path)
		s.err = errors.Join(s.err, err, os.WriteFile(path, fmt.Appendln(text, setting), 0o600))
	}
	s.do("stop", "all")
	s.repair()
}

// vouch tells the voters of these regions to stop waiting for the rest.
func (s *stage) vouch(regions ...string) {
	for _, keeper := range s.keepers {
		if !s.stopped && keeper.Name == voter(regionOf(keeper.Name)) && slices.Contains(regions, regionOf(keeper.Name)) {
			s.run("tollgate", "vouch", "--disk-is-intact", "--admin", keeper.Admin, "--token", s.token)
		}
	}
}

func (s *stage) wait(seconds float64) {
	if !s.stopped {
		sleep(s.ctx, time.Duration(seconds*float64(time.Second)))
	}
}

// dark waits, and notes that meanwhile these regions, or all if none is named, must refuse.
func (s *stage) dark(seconds float64, regions ...string) {
	if len(regions) == 0 {
		regions = []string{""}
	}
	from := now()
	s.wait(seconds)
	for _, region := range regions {
		s.note(func(r *record) { r.Darks = append(r.Darks, dark{region, from, now()}) })
	}
}

// edge waits until just before the windows of one and two seconds end.
func (s *stage) edge() {
	s.wait((2*time.Second - (now()+40*time.Millisecond)%(2*time.Second)).Seconds())
}

// acknowledged returns at the instant when a change is.
func (s *stage) acknowledged() {
	if !s.stopped {
		s.apply(change{RevokeKey: &entity{ID: keyID(fmt.Sprint(now()))}})
	}
}

// pester sends one edit to every keeper, over and over, for as long as a fault takes.
func (s *stage) pester(fault func()) {
	e := &edit{ID: fmt.Sprint(now()), Changes: []change{{RevokeKey: &entity{ID: keyID("pest")}}}}
	ctx, done := context.WithCancel(s.ctx)
	var wg sync.WaitGroup
	for _, keeper := range s.keepers {
		wg.Go(func() {
			for sleep(ctx, 20*time.Millisecond) {
				wg.Go(func() { s.attempt(keeper, e) })
			}
		})
	}
	fault()
	done()
	wg.Wait()
}

func (s *stage) undo() {
	s.mend()
	s.do("heal", "all")
	s.do("resume", "all")
	s.do("start", "all")
}

// repair undoes every fault, and waits for the cluster.
func (s *stage) repair() {
	s.undo()
	s.recover()
}

func (s *stage) recover() {
	if s.stopped {
		return
	}
	leader, ok := s.settle()
	s.stopped = !ok
	s.regions = nil
	for _, gate := range s.gates {
		s.regions = append(s.regions, regionOf(gate.Name))
	}
	s.regions = slices.Compact(s.regions)
	s.rand.Shuffle(len(s.regions), func(i, j int) { s.regions[i], s.regions[j] = s.regions[j], s.regions[i] })
	i := max(0, slices.Index(s.regions, regionOf(leader)))
	s.regions[0], s.regions[i] = s.regions[i], s.regions[0]
	s.wait(1)
}

// cast names the regions. The first has the leader.
func (s *stage) cast() (a, b, c, d, e string) {
	return s.regions[0], s.regions[1], s.regions[2], s.regions[3], s.regions[4]
}
