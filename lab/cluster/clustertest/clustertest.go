// Package clustertest starts real clusters from tests. It builds the programs,
// and lets only as many clusters run at once as the machine has cores for, over
// all the packages under test.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/skew"
)

// Up starts a cluster that lasts as long as the test. The test fails if a node
// crashes, which a data race makes it do, and then shows how each log ends.
// To save a second at each stop, its gates have no drain_delay unless opts.Tune sets one.
func Up(t testing.TB, opts cluster.Options) *cluster.Lab {
	t.Helper()
	tune := opts.Tune.Gate
	opts.Tune.Gate = func(g *config.Gate) {
		g.DrainDelay = 0
		if tune != nil {
			tune(g)
		}
	}
	if opts.Binary == "" && opts.Clocks {
		opts.Binary = skewed(t)
	} else if opts.Binary == "" {
		opts.Binary = Binary(t, "tollgate")
	}
	opts.Carrier = []string{carrier(t)}
	opts.Env = append(opts.Env, "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	if opts.Dir == "" {
		opts.Dir = t.TempDir()
	}
	Reserve(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	lab, err := cluster.Up(ctx, opts)
	t.Cleanup(func() { ShowLogs(t, opts.Dir) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		lab.Close()
		if err := lab.Crashes(); err != nil {
			t.Error(err)
		}
	})
	return lab
}

// Reserve waits for room for one cluster, and holds it until the test ends. Up
// calls it; a test that starts its cluster some other way must.
func Reserve(t testing.TB) {
	t.Helper()
	reserve(t, quiet)
}

// ReserveForLoad is Reserve for a test that keeps its cluster busy, as a scenario does.
func ReserveForLoad(t testing.TB) {
	t.Helper()
	reserve(t, loaded)
}

// ReserveForLong is Reserve for a test that takes minutes. It has room of its own, so that it
// starts at once and the others do not wait for it at the end. Call it before Up.
func ReserveForLong(t testing.TB) {
	t.Helper()
	reserve(t, long)
}

var (
	reserved sync.Map // of the tests that have their room
	lines    sync.Map // by the kind of room, a mutex on which tests wait for it
)

// limitPrograms gives each program that the tests start four processors, unless its own environment says otherwise.
// By default each of 150 nodes would take all the machine's cores, and wake a thread for every one at each collection.
var limitPrograms = sync.OnceFunc(func() { os.Setenv("GOMAXPROCS", fmt.Sprint(min(4, runtime.GOMAXPROCS(0)))) })

func reserve(t testing.TB, kind kind) {
	t.Helper()
	if _, has := reserved.LoadOrStore(t, true); has {
		return
	}
	dir := built(t)
	limitPrograms()
	if err := witness.start(); err != nil {
		t.Fatal(err)
	}
	kind = kind.here()
	wanting, err := lockAs(kind.wanted(dir), syscall.LOCK_SH)
	if err != nil {
		t.Fatal(err)
	}
	defer wanting.Close()
	// Only the first in line looks for room. Dozens that all did would take time from the tests that have it.
	line, _ := lines.LoadOrStore(kind, new(sync.Mutex))
	line.(*sync.Mutex).Lock()
	defer line.(*sync.Mutex).Unlock()
	rooms := kind.rooms(dir)
	if kind == quiet {
		rooms = slices.Concat(rooms, loaded.rooms(dir), long.rooms(dir))
	}
	for i := 0; ; i++ {
		if f := rooms[i%len(rooms)].enter(t, dir, kind); f != nil {
			began := time.Now()
			t.Cleanup(func() {
				t.Logf("held room for a cluster for %.0f s", time.Since(began).Seconds()) // the test's own time includes its wait
				f.Close()
			})
			return
		}
		time.Sleep(200 * time.Millisecond / time.Duration(len(rooms)))
	}
}

// hasSpareCores reports whether the cores for one more cluster are idle. Tests look one at a time, so that each sees the last one's cluster.
func hasSpareCores(t testing.TB, dir string) bool {
	t.Helper()
	turn, err := lock(filepath.Join(dir, "spare.lock"), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer turn.Close()
	idle, err := host.IdleCores(time.Second)
	if err != nil {
		t.Fatal(err)
	}
	return idle >= coresPerCluster
}

// Binary returns the path of "tollgate" or "tollgate-lab", built from this tree.
func Binary(t testing.TB, name string) string {
	t.Helper()
	return filepath.Join(built(t), name)
}

func built(t testing.TB) string {
	t.Helper()
	dir, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// Plain returns the path of a "tollgate" without the race detector, for a test that measures memory.
func Plain(t testing.TB) string {
	t.Helper()
	dir, err := compile(false, "./cmd/...")
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "tollgate")
}

// carrier returns the path of the program that carries a cluster's network. It never has the race detector.
func carrier(t testing.TB) string {
	t.Helper()
	program, err := buildCarrier()
	if err != nil {
		t.Fatal(err)
	}
	return program
}

var buildCarrier = sync.OnceValues(func() (string, error) {
	dir, err := compile(false, "./lab/wan/carrier")
	return filepath.Join(dir, "carrier"), err
})

// skewed returns the path of a "tollgate" whose clock the lab can step.
func skewed(t testing.TB) string {
	t.Helper()
	program, err := buildSkewed()
	if err != nil {
		t.Fatal(err)
	}
	return program
}

var buildSkewed = sync.OnceValues(func() (string, error) {
	dir, err := build()
	if err != nil {
		return "", err
	}
	f, err := lock(filepath.Join(dir, "build.lock"), 0)
	if err != nil {
		return "", err
	}
	defer f.Close()
	program := filepath.Join(dir, "tollgate-skewed")
	return program, skew.Build(context.Background(), program, fmt.Sprint("-race=", raceNodes()))
})

var build = sync.OnceValues(func() (string, error) { return compile(raceNodes(), "./cmd/...") })

var moduleRoot = sync.OnceValues(func() (string, error) {
	gomod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	return filepath.Dir(string(gomod)), nil
})

func compile(race bool, packages string) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(root, "bin", "test")
	if race {
		dir += "-race"
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	f, err := lock(filepath.Join(dir, "build.lock"), 0)
	if err != nil {
		return "", err
	}
	defer f.Close()
	cmd := exec.Command("go", "build", "-C", root, fmt.Sprint("-race=", race), "-o", dir+"/", packages)
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return dir, nil
}

// raceNodes says whether nodes get the race detector: when the test has it,
// and the machine can afford it in ten more processes.
func raceNodes() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && runtime.NumCPU() >= 8 && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func lock(path string, flags int) (*os.File, error) { return lockAs(path, syscall.LOCK_EX|flags) }

func lockAs(path string, how int) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_RDONLY, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), how); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
