package cluster

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/wan"
)

// Cores keeps apart the keepers, the generator and the gates, which in production would have machines of their own.
// Otherwise a gate that wakes waits milliseconds behind another's burst of work, and each process collects garbage
// as if every core were its own. The zero value divides nothing. See journal/decisions/cores-of-their-own.md.
type Cores struct {
	keepers   []int // and the network between regions
	generator []int
	gates     [][]int // one set for all of them, one for each region, or one for each gate
}

// leastToDivide is the fewest cores that are divided without being asked.
const leastToDivide = 16

// Divide deals this process's cores by counts: the keepers', the generator's, and then the gates'.
// With no counts, and enough cores to divide, the keepers get 5 in 32 and the generator the share given.
func Divide(counts []int, generatorShare float64) (Cores, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return Cores{}, err
	}
	var all []int
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, core)
		}
	}
	return divide(all, counts, generatorShare)
}

func divide(all, counts []int, generatorShare float64) (Cores, error) {
	if len(counts) == 0 {
		if len(all) < leastToDivide {
			return Cores{}, nil
		}
		keepers, generator := (len(all)*5+16)/32, int(float64(len(all))*generatorShare)
		counts = []int{keepers, generator, len(all) - keepers - generator}
	}
	if len(counts) < 3 || slices.Min(counts) < 1 {
		return Cores{}, errors.New("give cores to the keepers, the generator and the gates, as in 5,8,19")
	}
	var sets [][]int
	rest := all
	for _, n := range counts {
		if n > len(rest) {
			return Cores{}, fmt.Errorf("the cores %v come to more than the %d that there are", counts, len(all))
		}
		sets, rest = append(sets, rest[:n]), rest[n:]
	}
	return Cores{sets[0], sets[1], sets[2:]}, nil
}

// fit checks that the gates' sets can be dealt to a cluster.
func (c Cores) fit(gates []Gate) error {
	if n := len(c.gates); n > 1 && n != len(wan.Regions) && n != len(gates) {
		return fmt.Errorf("the gates' cores are in %d sets: give one for all, %d for the regions, or %d for the gates", n, len(wan.Regions), len(gates))
	}
	return nil
}

// of returns a node's cores, or none if it may use any, and how many of them it may use at a time.
func (c Cores) of(name string, gates []Gate) (cores []int, procs int) {
	const mostProcs = 8 // with fewer, the busiest gate falls behind while it collects garbage
	nth := slices.IndexFunc(gates, func(g Gate) bool { return g.Name == name })
	switch {
	case len(c.gates) == 0:
		return nil, 0
	case nth < 0:
		return c.keepers, max(2, len(c.keepers)*2/3)
	case len(c.gates) == len(gates):
		cores = c.gates[nth]
	case len(c.gates) == 1:
		cores = c.gates[0]
	default:
		cores = c.gates[slices.Index(wan.Regions, pki.Region(name))]
	}
	return cores, min(len(cores), mostProcs)
}

// StartBesideGates starts a process on the last gate's cores, so that it meets what that gate does.
func (c Cores) StartBesideGates(start func() error) error {
	if len(c.gates) == 0 {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return inherit(c.gates[len(c.gates)-1], start)
}

// Confine keeps each node to its cores from now on, and this process until release.
func (l *Lab) Confine() (release func(), err error) {
	cores := l.opts.Cores
	if len(cores.gates) == 0 {
		return func() {}, nil
	}
	var before unix.CPUSet
	err = unix.SchedGetaffinity(os.Getpid(), &before)
	for _, p := range l.processes {
		p.acting.Lock()
		p.cores, _ = cores.of(p.Name, l.Gates())
		err = errors.Join(err, moveThreads(p.latest.Load().Process.Pid, cpuSet(p.cores)))
		p.acting.Unlock()
	}
	if apart, ok := l.network.(*wan.Apart); ok {
		err = errors.Join(err, moveThreads(apart.PID(), cpuSet(cores.keepers)))
	}
	procs := runtime.GOMAXPROCS(max(2, len(cores.generator)/2)) // and each client brings one
	return func() { moveThreads(os.Getpid(), &before); runtime.GOMAXPROCS(procs) }, errors.Join(err, moveThreads(os.Getpid(), cpuSet(cores.generator)))
}

func moveThreads(pid int, to *unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, t := range threads {
		if e := unix.SchedSetaffinity(t.PID, to); e != unix.ESRCH {
			err = errors.Join(err, e)
		}
	}
	return err
}

// inherit has the calling thread run start on some cores, which the process that it forks then keeps.
func inherit(cores []int, start func() error) error {
	if len(cores) == 0 {
		return start()
	}
	var before unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, cpuSet(cores))); err != nil {
		return err
	}
	defer unix.SchedSetaffinity(0, &before)
	return start()
}

func cpuSet(cores []int) *unix.CPUSet {
	set := new(unix.CPUSet)
	for _, core := range cores {
		set.Set(core)
	}
	return set
}
