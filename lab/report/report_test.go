package report

import (
	"errors"
	"math"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/verify"
	"github.com/tollgate/tollgate/lab/wan"
)

const start = 1_800_000_000 * 1e9

// input is two seconds of 1,000 calls in each of two regions. Each is sent 3 ms
// late and answered in 1 ms more, but in us-west some are refused with a retry.
func input(t *testing.T, retries int, bars string) Input {
	s, err := scenario.Parse("test", []byte("duration: 2s\nbars: "+bars))
	dir := t.TempDir()
	err = errors.Join(err, record.WriteSetup(dir, &record.Setup{Gates: []string{"us-east/gate-0", "us-west/gate-0"}}))
	w, err2 := record.NewCallWriter(dir, "client")
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	for i := range 4000 {
		at := start + int64(i)*5e5
		c := record.Call{Scheduled: at, Sent: at + 3e6, Answered: at + 4e6, Gate: uint32(i % 2), Status: 200}
		if c.Gate == 1 && i/2 < retries {
			c.Status, c.Reason = 503, record.Overloaded
		}
		w.Write(&c)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	usage := func(at int64, used cluster.NodeUsage) Sample {
		return Sample{At: at, Usage: cluster.Usage{Nodes: []cluster.NodeUsage{used}, Traffic: []wan.Traffic{{From: "us-east"}}}}
	}
	return Input{
		Scenario: s, Data: data.New(s, 1), Record: dir,
		Processes: []Process{{Start: start, Usage: []Sample{
			usage(start, cluster.NodeUsage{Name: "us-east/gate-0", Use: host.Use{CPU: 7e9}}), usage(start+2e9, cluster.NodeUsage{Name: "us-east/gate-0", Use: host.Use{CPU: 11e9}}),
		}}},
		Verdict: &verify.Report{
			Decided: 1, Windows: []verify.WindowUse{{Tenant: "a", Name: "api", Start: start / 1e9, Seconds: 1, Limit: 5}},
			Revocation: verify.Revocation{Lags: []verify.RevocationLag{{Acknowledged: start}}},
		},
	}
}

func build(t *testing.T, in Input) *Report {
	r, err := Build(in)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestLatencyIsFromTheScheduleAndARetryIsLate(t *testing.T) {
	r := build(t, input(t, 4, "[]"))
	for name, want := range map[string]float64{
		"us-east.p99.9": 0.004, "us-west.p99": 0.004, "p99.9": Late, "late": 0.001, "rate": 1998, "per_cpu_second": 999,
	} {
		if got := r.Figures[name].Value; math.Abs(got-want) > want/100 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}

func TestWhatFailsARun(t *testing.T) {
	for name, c := range map[string]struct {
		bars   string
		edit   func(*Input)
		passes bool
	}{
		"a bar met":          {"[p99.9 < 5ms]", func(*Input) {}, true},
		"a bar missed":       {"[p99.9 < 3ms]", func(*Input) {}, false},
		"a bar waived":       {"[p99.9 < 3ms]", func(in *Input) { in.PromisesOnly = true }, true},
		"a bar not measured": {"[allows_after_100ms = 0]", func(*Input) {}, false},
		"a crash":            {"[]", func(in *Input) { in.Crashes = errors.New("panic") }, false},
		"a keeper lost":      {"[]", func(in *Input) { in.Processes[0].Silent = []string{"a/b"} }, false},
		"nothing decided":    {"[]", func(in *Input) { in.Verdict.Decided = 0 }, false},
		"a promise broken": {"[]", func(in *Input) {
			in.PromisesOnly, in.Verdict.Promises = true, []verify.Finding{{Promise: verify.Saved, Violations: 1}}
		}, false},
	} {
		in := input(t, 0, c.bars)
		c.edit(&in)
		if r := build(t, in); r.Passed != c.passes {
			t.Errorf("%s: passed is %v: %q", name, r.Passed, r.Failures)
		}
	}
	if CheckBars(input(t, 0, "[nobody.p99 < 1s]").Scenario) == nil {
		t.Error("a bar on no figure was accepted")
	}
}

func TestAnAllowThatNothingExplainsFailsARun(t *testing.T) {
	for unexplained, passes := range map[int64]bool{0: true, 1: false} {
		in := input(t, 0, "[]")
		in.Verdict.Unjudged, in.Verdict.UnexplainedAllows = 1, unexplained
		if r := build(t, in); r.Passed != passes {
			t.Errorf("with %d, passed is %v: %q", unexplained, r.Passed, r.Failures)
		}
	}
}

func TestARunOnAFaultyMachineIsVoidAndEndsWithWhy(t *testing.T) {
	in := input(t, 0, "[]")
	in.Machines = []host.Condition{{}, {ClockStep: -3 * time.Second}}
	r := build(t, in)
	var out strings.Builder
	r.Print(&out)
	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	last := strings.Join(lines[len(lines)-2:], " ")
	if r.Passed || !strings.Contains(last, "VOID") || !strings.Contains(last, "stepped by -3s") || strings.Contains(out.String(), "decisions/s") {
		t.Errorf("passed is %v, and it printed:\n%s", r.Passed, &out)
	}
}

func TestAStarvedMachineVoidsOnlyARunThatBrokeNothingButLocal(t *testing.T) {
	local, revoked := verify.Finding{Promise: verify.Local, Violations: 1}, verify.Finding{Promise: verify.Revoked, Violations: 1}
	for name, c := range map[string]struct {
		starved bool
		broken  []verify.Finding
		void    bool
	}{
		"stalls explain it":          {true, []verify.Finding{local}, true},
		"they do not":                {false, []verify.Finding{local}, false},
		"a wrong answer beside that": {true, []verify.Finding{revoked, local}, false},
		"nothing broken":             {false, nil, false},
	} {
		in := input(t, 0, "[]")
		in.Verdict.Starved, in.Verdict.Promises = c.starved, c.broken
		if r := build(t, in); (r.Voided() != nil) != c.void || r.Passed != (c.broken == nil) {
			t.Errorf("%s: passed is %v, and void is %q", name, r.Passed, r.Void)
		}
	}
}

func TestEitherWitnessCanShowAStall(t *testing.T) {
	in := input(t, 0, "[]")
	in.Floors = []string{t.TempDir()}
	in.Processes[0].Pauses = []load.Pause{{Ended: start + 1e9, Length: 3 * time.Millisecond}}
	w, err := record.NewCallWriter(in.Floors[0], "client")
	if err != nil {
		t.Fatal(err)
	}
	w.Write(&record.Call{Scheduled: start}) // never sent
	w.Write(&record.Call{Scheduled: start, Sent: start, Answered: start + 49e6, Status: 200})
	w.Write(&record.Call{Scheduled: start, Sent: start + 79e6, Answered: start + 80e6, Status: 200})
	w.Close()
	want := []verify.Stall{{From: start + 997e6, To: start + 1e9}, {From: start, To: start + 50e6}, {From: start, To: start + 80e6}}
	if got, err := in.Stalls(); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func TestOnlyTheProbesOfAGateThatIsDownAreLeftOut(t *testing.T) {
	in := input(t, 0, "[of_central = 50%, of_central_unprobed@0s..1s = 62.5%, lost_up@0s..1s = 2]")
	in.Verdict.Replays = map[verify.Moment]verify.Replay{{Second: start / 1e9}: {Central: 10, Allowed: 5, Refused: 1, Down: 3, DownProbes: 2}}
	if r := build(t, in); !r.Passed {
		t.Error(r.Failures)
	}
}

func TestABarOnASpanSeesOnlyThatSpan(t *testing.T) {
	in := input(t, 0, "[of_central = 75%, of_central@1s.. = 50%, crowd.refused@0s..1s = 0, of_central@0s..1s > of_central]")
	in.Verdict.Replays = map[verify.Moment]verify.Replay{
		{Second: start / 1e9}: {Central: 10, Allowed: 10}, {Second: start/1e9 + 1}: {Central: 10, Allowed: 5, Refused: 5},
	}
	if r := build(t, in); !r.Passed {
		t.Error(r.Failures)
	}
	if CheckBars(input(t, 0, "[p99@1s.. < 1s]").Scenario) == nil {
		t.Error("a span was accepted on a figure that ignores it")
	}
}

func TestTheBarOnTheTailGivesWayOnlyToASlowFloor(t *testing.T) {
	for floor, want := range map[float64]float64{0: 5e-3, 2.9e-3: 5e-3, 3.5e-3: 5.5e-3, 10e-3: 15e-3, Late: 5e-3} {
		if got := allowedTail(floor); math.Abs(got-want) > 1e-9 {
			t.Errorf("a floor of %v allows %v, want %v", floor, got, want)
		}
	}
	in := input(t, 0, "[]")
	in.Floors = []string{t.TempDir()}
	w, err := record.NewCallWriter(in.Floors[0], "client")
	if err != nil {
		t.Fatal(err)
	}
	w.Write(&record.Call{Scheduled: start, Sent: start, Answered: start + 1e9, Status: 200})
	w.Close()
	in.Processes[0].Pauses = []load.Pause{{Ended: start + 1e9, Length: time.Second}}
	r := build(t, in)
	if f := r.Figures; f["allowed_tail"].Value != 5e-3 || f["machine_paused"].Value != 0.5 || f["p99.9"].Value < 4e-3 {
		t.Errorf("one slow call to the floor and one pause gave %v", f)
	}
}

func TestTheCostOfQuotaLeavesOutTheWarmUp(t *testing.T) {
	in := input(t, 0, "[waited = 10%, region_records_per_second = 30]")
	in.Scenario.WarmUp = time.Second
	gate := map[string]float64{"tollgate_quota_waits_total": 100, `tollgate_quota_records_total{scope="region"}`: 15}
	in.Processes[0].Quota = cluster.Counters{"us-east/gate-0": gate, "us-east/gate-1": gate}
	if r := build(t, in); !r.Passed {
		t.Error(r.Failures)
	}
}

func TestThePageDrawsEveryChart(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this needs chromium")
	}
	dir := t.TempDir()
	if err := build(t, input(t, 4, "[p99 < 1s]")).Write(dir); err != nil {
		t.Fatal(err)
	}
	dom, err := exec.Command(chromium, "--headless", "--no-sandbox", "--disable-gpu", "--dump-dom", "file://"+filepath.Join(dir, HTML)).Output()
	const want = 3 + 2 + 1 + 1 + 6 // answers, latency, limits, revocation, nodes
	if got := strings.Count(string(dom), "<canvas"); err != nil || got != want {
		t.Errorf("%d charts, want %d (%v)", got, want, err)
	}
}

func TestTheWarmUpIsLeftOutOfWarmFiguresOnly(t *testing.T) {
	in := input(t, 4, "[first_time@0s..1s = 90%]") // the retries are all in the first second
	in.Scenario.WarmUp = time.Second
	cold, later := verify.Admission{Within: 100, Allowed: 90}, verify.Admission{Within: 100, Allowed: 100}
	in.Verdict.Admission = plus(cold, later, 1)
	in.Verdict.ByTime = map[verify.Period]verify.Admission{{Start: start / 1e9, End: start/1e9 + 1}: cold, {Start: start/1e9 + 1, End: start/1e9 + 2}: later}
	r := build(t, in)
	for name, want := range map[string]float64{
		"p99.9": Late, "warm.p99.9": 0.004, "first_time": 0.95, "warm.first_time": 1, "counts": 1, "warm.rate": 2000, "warm.per_cpu_second": 1000,
	} {
		if got := r.Figures[name].Value; math.Abs(got-want) > want/100 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
	if !r.Passed {
		t.Error(r.Failures)
	}
}

func TestTheFiguresOfOverloadTellDecisionsFromRefusals(t *testing.T) {
	// In its first second us-west sheds 600 calls of 1,000, so over both it decides 700 a second.
	in := input(t, 600, `[us-west.kept@0s..1s > 57%, us-west.kept@0s..1s < 58%, us-west.offered > 1.42, us-west.offered < 1.43, us-west.p99@1s.. < 5ms,
		us-west.decided_p99@0s..1s < 5ms, us-west.p99@0s..1s > 5s, us-west.shed_p99 > 3ms, us-west.shed_p99 < 5ms, us-east.shed_p99 = 0, us-west.unanswered = 0]`)
	if r := build(t, in); !r.Passed {
		t.Error(r.Failures)
	}
}
