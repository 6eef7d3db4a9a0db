package scenarios

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/report"
	"github.com/tollgate/tollgate/lab/verify"
)

func lab(t *testing.T, args ...string) {
	t.Helper()
	runLab(t, clustertest.Binary(t, "tollgate-lab"), args...)
}

// runLab runs a build of tollgate-lab, and fails the test unless it exits 0. It then shows how the log of each node ends.
// A void run never passes. One that found nothing wrong with the cluster is played once more, and that second run must pass.
func runLab(t *testing.T, program string, args ...string) {
	t.Helper()
	run := func() ([]byte, error) {
		cmd := exec.Command(program, args...)
		cmd.Env = append(os.Environ(), "GORACE=halt_on_error=1 atexit_sleep_ms=0")
		return cmd.CombinedOutput()
	}
	out, err := run()
	if dir := args[slices.Index(args, "--out")+1]; err != nil && args[0] == "run" {
		if r, unread := readReport(dir); unread == nil && blamesOnlyTheMachine(r) {
			clustertest.Excuse(t, "%v, so it was played again", r.Voided())
			if err = os.RemoveAll(dir); err == nil {
				out, err = run()
			}
		}
	}
	if err != nil {
		t.Errorf("tollgate-lab %v: %v\n%s", args, err, out)
		if i := slices.Index(args, "--out"); i >= 0 {
			clustertest.ShowLogs(t, filepath.Join(args[i+1], "nodes"))
		}
	}
}

// blamesOnlyTheMachine reports whether a run is void, and has no failure but slow answers that measured stalls explain.
func blamesOnlyTheMachine(r report.Report) bool {
	return len(r.Void) > 0 && (len(r.Failures) == 0 || len(r.Failures) == 1 && r.Verdict.Starved)
}

func TestASteppedClockExcusesNoFailure(t *testing.T) {
	for text, want := range map[string]bool{
		`{"void": ["a step"]}`: true,
		`{"void": ["a step"], "failures": ["bounded"], "verdict": {}}`:                         false,
		`{"void": ["starved"], "failures": ["local"], "verdict": {"starved": true}}`:           true,
		`{"void": ["a step"], "failures": ["bounded", "local"], "verdict": {"starved": true}}`: false,
		`{}`: false,
	} {
		var r report.Report
		if err := json.Unmarshal([]byte(text), &r); err != nil || blamesOnlyTheMachine(r) != want {
			t.Errorf("%s: want %v; %v", text, want, err)
		}
	}
}

func readReport(out string) (r report.Report, err error) {
	text, err := os.ReadFile(filepath.Join(out, report.JSON))
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	return r, err
}

func read(t *testing.T, out string) report.Report {
	t.Helper()
	r, err := readReport(out)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// tested reads a report, and fails the test if the run gave a promise no chance to break.
func tested(t *testing.T, out string, except ...verify.Promise) report.Report {
	t.Helper()
	r := read(t, out)
	for _, f := range r.Verdict.Promises {
		if f.Checked == 0 && !slices.Contains(except, f.Promise) {
			t.Errorf("the promise %q was not tested", f.Promise)
		}
	}
	return r
}

func TestEveryScenarioKeepsThePromises(t *testing.T) {
	t.Parallel()
	// What shows that each did what it is there for.
	reached := map[string]func(report.Report) bool{
		"revocation-storm": func(r report.Report) bool { return r.Verdict.Revocation.Calls > 200 },
		"hot-tenant":       func(r report.Report) bool { return r.Figures["hot.over_share"].Value > 0 },
		"region-dies":      func(r report.Report) bool { return len(r.Verdict.Recoveries) > 0 },
	}
	for i, name := range slices.DeleteFunc(Names(), func(name string) bool { return name == "merchants" }) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clustertest.ReserveForLoad(t)
			out, protocol := t.TempDir(), []string{"stream", "http"}[i%2]
			// Several of these run at once, and each would keep its keepers to the same quarter of the cores.
			lab(t, "run", name, "--scale", "0.001", "--duration", "15s", "--protocol", protocol, "--promises-only", "--share-cores", "--out", out)
			if r := tested(t, out, verify.CaughtUp); reached[name] != nil && !reached[name](r) {
				t.Errorf("the run missed its point: %v", r.Figures)
			}
		})
	}
}

// A gate's 429s all come from the tails of a burst or two. Those queue under the race detector or beside other tests, and
// would be taken for waits on another region.
func TestAlone_MerchantsKeepThePromises(t *testing.T) {
	out, plain := t.TempDir(), filepath.Join(filepath.Dir(clustertest.Plain(t)), "tollgate-lab")
	runLab(t, plain, "run", "merchants", "--scale", "0.001", "--duration", "15s", "--promises-only", "--share-cores", "--out", out)
	if r := tested(t, out, verify.CaughtUp, verify.Sessions); r.Figures["declared/day.of_central"].Value == 0 {
		t.Errorf("no burst reached a declared home: %v", r.Figures)
	}
}

func TestAShortMixOfFaults(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{{"--wan", "normal"}, {"--wan", "harsh", "--keepers", "2"}} {
		t.Run(flags[1], func(t *testing.T) {
			t.Parallel()
			clustertest.ReserveForLoad(t)
			out := t.TempDir()
			lab(t, append([]string{"run", "faults/mix.yaml", "--seed", "1", "--scale", "0.2", "--duration", "60s", "--out", out}, flags...)...)
			if r := tested(t, out, verify.CaughtUp); len(r.Faults) < 4 {
				t.Errorf("it had only these faults: %v", r.Faults)
			}
		})
	}
}

// The steps that must be refused, and the one that must work, fail the run by themselves. Its bars are left to
// `make faults`, since on a busy machine a node may still be starting when the next one is stopped.
func TestAnUpgradeKeepsThePromises(t *testing.T) {
	t.Parallel()
	clustertest.ReserveForLong(t)
	out := t.TempDir()
	lab(t, "run", "faults/upgrade.yaml", "--scale", "0.1", "--promises-only", "--out", out)
	if r := tested(t, out); r.Figures["library_calls"].Value == 0 {
		t.Errorf("no call went through the library: %v", r.Figures)
	}
}

func TestAlone_AFloodGivesItsBarsTheirFigures(t *testing.T) {
	out := t.TempDir()
	lab(t, "run", "faults/flood-keys.yaml", "--duration", "4s", "--promises-only", "--out", out)
	figures := read(t, out).Figures
	saved, applied, enforced := figures["revocation_saved"].Value, figures["revocation_applied"].Value, figures["revocation_enforced"].Value
	if saved == 0 || applied == 0 || enforced <= max(saved, applied) {
		t.Errorf("revocations took %g s to be saved, %g s to be applied, and %g s in all", saved, applied, enforced)
	}
}

func TestEveryScenarioInAFolderCanBeRun(t *testing.T) {
	paths, _ := filepath.Glob("*/*.yaml")
	for _, path := range paths {
		s, err := Load(path)
		if err == nil {
			err = report.CheckBars(s)
		}
		if err != nil {
			t.Error(err)
		}
	}
}

var small = []string{"steady", "--scale", "0.0005", "--duration", "4s"}

func TestSavedDataServesAnotherRun(t *testing.T) {
	t.Parallel()
	clustertest.ReserveForLoad(t)
	out, data := t.TempDir(), t.TempDir()
	for _, seed := range []string{"1", "2"} {
		lab(t, slices.Concat([]string{"run"}, small, []string{"--seed", seed, "--data", data, "--promises-only", "--out", out})...)
	}
	if r := tested(t, out, verify.CaughtUp); r.Seed != 2 || r.DataSeed != 1 {
		t.Errorf("seed %d on the data of seed %d", r.Seed, r.DataSeed)
	}
}

func TestSeveralProcessesMakeOneRun(t *testing.T) {
	t.Parallel()
	nodes, out := t.TempDir(), t.TempDir()
	clustertest.Up(t, cluster.Options{Dir: nodes})
	lab(t, slices.Concat([]string{"seed"}, small, []string{"--cluster", nodes, "--out", out})...)
	start := fmt.Sprint(time.Now().Add(4 * time.Second).Unix())
	var all sync.WaitGroup
	for _, part := range []string{"us-east,us-west/gate-0", "eu-west,ap-south,ap-east"} {
		all.Go(func() { lab(t, "drive", "--cluster", nodes, "--out", out, "--for", part, "--start", start) })
	}
	all.Wait()
	lab(t, "report", out, "--promises-only")
	for _, region := range tested(t, out, verify.CaughtUp).Regions {
		if slices.Max(region.Allow) == 0 {
			t.Errorf("%s allowed nothing", region.Name)
		}
	}
}
