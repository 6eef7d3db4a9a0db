package cluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/port"
	"github.com/tollgate/tollgate/lab/skew"
	"github.com/tollgate/tollgate/lab/wan"
)

// Options describe a cluster on this machine. Only Dir is required.
type Options struct {
	Dir            string // data found here is reused
	Binary         string // by default, the tollgate beside this program
	Keepers, Gates int    // in each region; 1 by default
	Fronts         int    // in each region, beside its gates
	// Large, unless it is zero, is how many regions have so many gates and fronts. The later ones then have one gate each.
	Large int
	WAN   wan.Profile
	Tune  Tuning
	Cores Cores
	Env   []string // added to each node's environment
	// Carrier, if set, is a command that calls wan.Carry. The network between the regions then runs there, and not in this process.
	// A test's process with the race detector stood still for over 100 ms 20 times, and its network with it, and one
	// without never did. It is off here because it needs that program. clustertest.Up and `tollgate-lab run` always set it. Set it when this
	// process has the detector, or generates load. See "The network has its own process" in journal/decisions/busy-tests.md.
	Carrier []string
	// Clocks allows the fault Skew. Binary must then come from skew.Build, and by default is built now.
	// It lets one machine test wrong clocks, a gain that was not measured. It is off because the shipped program cannot
	// fake its clock, and the copy that can needs Go and the source. Turn it on to step a clock. See
	// journal/decisions/off-by-default.md and lab/scenario/README.md.
	Clocks bool
	// ClocksAt, if set, is what every clock says as the nodes start. It needs Clocks.
	ClocksAt time.Time
	// Upgrades allows the faults of an upgrade. Next is the release that they move to, which by default is built now.
	// It lets a cluster be rolled forward and back under load, a gain that was not measured. It is off because that build
	// needs Go and the source. Turn it on to rehearse an upgrade. See journal/decisions/upgrades.md.
	Upgrades bool
	Next     string
	// TimeStarts has the lab ask each node until it is ready, to give NodeUsage.Ready.
	TimeStarts bool
	// Crashed, if set, is told at once of a node that ends though no fault told it to.
	Crashed func(error)
	// Retiring lists the regions that the caller will retire without the fault Retire. Their nodes may then end.
	Retiring []string
}

// A Lab runs a cluster. The pids in its Cluster are the first ones; Open reads
// the latest.
type Lab struct {
	*Cluster
	opts      Options
	network   network
	processes []*process
	release   []func()

	mu      sync.Mutex // guards crashes, and the writing of File
	crashes []error
}

// A network is a wan.Network or a wan.Apart.
type network interface {
	Proxy(from, to, target string) (string, error)
	Cut(from, to string)
	Slow(a, b string)
	Delay(from, to string, by time.Duration)
	Heal(a, b string)
	Traffic() []wan.Traffic
	Close()
}

// Up starts five regions, and returns once every gate is ready and File is
// written. ctx bounds only that wait: the nodes run until Close.
func Up(ctx context.Context, opts Options) (*Lab, error) {
	if err := opts.settle(); err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	l := &Lab{opts: opts}
	if err := l.openNetwork(); err != nil {
		return nil, err
	}
	for _, step := range []func() error{
		l.claim,
		l.configure,
		func() error { return opts.Cores.fit(l.Gates()) },
		func() error { return l.prepareClocks(ctx) },
		func() error { return l.prepareNext(ctx) },
		l.migrate,
		func() error { return l.launch(fail) },
		func() error { return l.await(ctx) },
		l.listen,
		l.publish,
	} {
		if err := step(); err != nil {
			l.Close()
			return nil, err
		}
	}
	return l, nil
}

// Close stops every node, paused ones too. The data stays. Gates go first, since they need a keeper to stop cleanly.
func (l *Lab) Close() {
	for _, role := range []pki.Role{pki.Gate, pki.Keeper} {
		each(slices.DeleteFunc(slices.Clone(l.processes), func(p *process) bool { return p.role != role }), (*process).retire)
	}
	l.network.Close()
	for _, release := range slices.Backward(l.release) {
		release()
	}
	l.release = nil
}

func (l *Lab) openNetwork() (err error) {
	if l.opts.Carrier == nil {
		l.network = wan.New(l.opts.WAN)
		return nil
	}
	carrier := exec.Command(l.opts.Carrier[0], l.opts.Carrier[1:]...)
	carrier.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // after a Ctrl-C, the nodes need it to stop cleanly
	l.network, err = wan.NewApart(carrier, l.opts.WAN, l.noteCrash)
	return err
}

func (l *Lab) noteCrash(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.crashes = append(l.crashes, err)
}

// Crashes tells of every node that has ended though no fault told it to, and of each only once.
func (l *Lab) Crashes() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := errors.Join(l.crashes...)
	l.crashes = nil
	return err
}

func (o *Options) settle() (err error) {
	o.Keepers, o.Gates, o.WAN = cmp.Or(o.Keepers, 1), cmp.Or(o.Gates, 1), cmp.Or(o.WAN, wan.Normal)
	if o.Dir == "" || o.Keepers < 1 || o.Gates < 1 || o.Fronts < 0 {
		return errors.New("a cluster needs a folder, and a keeper and a gate in each region")
	}
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	if o.Binary == "" && o.Clocks {
		return o.WAN.Validate()
	}
	if o.Binary == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		o.Binary = filepath.Join(filepath.Dir(self), "tollgate")
	}
	if _, err := exec.LookPath(o.Binary); err != nil {
		return fmt.Errorf("%w (`make build` leaves tollgate beside tollgate-lab)", err)
	}
	return o.WAN.Validate()
}

// claim keeps other labs out of the folder, and withdraws the last one's File.
func (l *Lab) claim() error {
	if err := os.MkdirAll(l.opts.Dir, 0o755); err != nil {
		return err
	}
	dir, err := os.Open(l.opts.Dir)
	if err != nil {
		return err
	}
	if syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		dir.Close()
		return fmt.Errorf("another lab is running in %s: stop it, or choose another folder", l.opts.Dir)
	}
	l.release = append(l.release, func() {
		syscall.Flock(int(dir.Fd()), syscall.LOCK_UN)
		dir.Close()
	})
	if err := os.Remove(l.file(File)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// configure gives each listener the port it had last time, if that is free.
func (l *Lab) configure() error {
	addresses := map[string]string{}
	if b, err := os.ReadFile(l.file("ports.json")); err == nil {
		json.Unmarshal(b, &addresses) // without them, any ports will do
	}
	var failed error
	site := Site{Keepers: make([]string, l.opts.Keepers), Gates: make([]string, l.opts.Gates), Fronts: make([]string, l.opts.Fronts)}
	sites := slices.Repeat([]Site{site}, len(wan.Regions))
	for i := l.opts.Large; l.opts.Large > 0 && i < len(sites); i++ {
		sites[i].Gates, sites[i].Fronts = site.Gates[:1], nil
	}
	l.Cluster = layOut(l.opts.Dir, sites, func(_, listener string) string {
		p, err := port.Reserve(addresses[listener])
		if err != nil {
			failed = err
			return ""
		}
		l.release = append(l.release, p.Release)
		addresses[listener] = p.Address()
		return p.Address()
	})
	l.WAN = string(l.opts.WAN)
	if failed != nil {
		return failed
	}
	tune := l.opts.Tune
	if !gatesKeepCopies(l.opts.Binary) {
		tune = tune.WithoutGateData()
	}
	return errors.Join(writeJSON(l.file("ports.json"), addresses), l.writeConfigs(l.opts.Dir, tune, l.reach))
}

// gatesKeepCopies reports whether a program's gates know the setting data. Earlier releases refuse it.
func gatesKeepCopies(binary string) bool {
	help, err := exec.Command(binary, "gate", "--help").Output()
	return err != nil || bytes.Contains(help, []byte("--data")) // a program that is yet to be built is of this release
}

func (l *Lab) reach(from string, k Keeper) (string, error) {
	if to := pki.Region(k.Name); to != from {
		return l.network.Proxy(from, to, k.Listen)
	}
	return k.Listen, nil
}

// launch starts every node. abort is told of the ones that crash.
func (l *Lab) launch(abort func(error)) error {
	crashed := func(err error) {
		l.noteCrash(err)
		abort(err)
		if l.opts.Crashed != nil {
			l.opts.Crashed(err)
		}
	}
	add := func(n Node, role pki.Role, data string) {
		var env []string
		if _, procs := l.opts.Cores.of(n.Name, l.Gates()); procs > 0 {
			env = append(env, fmt.Sprint("GOMAXPROCS=", procs))
		}
		if l.opts.Clocks {
			env = append(env, skew.Env+"="+n.skewFile())
		}
		p := &process{Node: n, role: role, data: data, binary: l.opts.Binary, env: append(env, l.opts.Env...), crashed: crashed}
		p.mayLeave.Store(slices.Contains(l.opts.Retiring, pki.Region(n.Name)))
		l.processes = append(l.processes, p)
	}
	for _, k := range l.Keepers() {
		add(k.Node, pki.Keeper, k.Data)
	}
	for _, g := range l.Gates() {
		add(g.Node, pki.Gate, g.file(dataFolder))
	}
	if err := each(l.processes, (*process).start); err != nil {
		return err
	}
	l.Regions = l.withPIDs().Regions
	if l.opts.TimeStarts {
		l.timeStarts()
	}
	return nil
}

// await gives the slower keepers a moment too, but only that: the cluster serves
// without them, and one with an empty disk may have much to copy.
func (l *Lab) await(ctx context.Context) error {
	if err := l.WaitReady(ctx); err != nil {
		return err
	}
	if err := l.enroll(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	moment, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	l.WaitCurrent(moment)
	l.confirmTime(moment)
	return context.Cause(ctx)
}

// timeStarts notes how long each node takes to be ready.
func (l *Lab) timeStarts() {
	ctx, cancel := context.WithCancel(context.Background())
	l.release = append(l.release, cancel)
	began, urls := time.Now(), l.URLs()
	for _, p := range l.processes {
		go func() {
			if AwaitReady(ctx, urls[p.Name], 100*time.Millisecond) == nil {
				p.tookToBeReady.Store(int64(time.Since(began)))
			}
		}()
	}
}

func (l *Lab) listen() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	l.Control = "http://" + listener.Addr().String()
	server := &http.Server{Handler: l.controls()}
	l.release = append(l.release, func() { server.Close() })
	go server.Serve(listener)
	return nil
}

func (l *Lab) publish() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return writeJSON(l.file(File), l.withPIDs())
}

// withPIDs returns a copy of the cluster that names each node's latest process.
func (l *Lab) withPIDs() *Cluster {
	pids := map[string]int{}
	for _, p := range l.processes {
		pids[p.Name] = p.latest.Load().Process.Pid
	}
	c := *l.Cluster
	c.Regions = nil
	for _, r := range l.Regions {
		r.Keepers, r.Gates = slices.Clone(r.Keepers), slices.Clone(r.Gates)
		for i, k := range r.Keepers {
			r.Keepers[i].PID = pids[k.Name]
		}
		for i, g := range r.Gates {
			r.Gates[i].PID = pids[g.Name]
		}
		c.Regions = append(c.Regions, r)
	}
	return &c
}

func (l *Lab) file(name string) string { return filepath.Join(l.opts.Dir, name) }
