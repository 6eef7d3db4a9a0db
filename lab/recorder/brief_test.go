package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

// These checks forbid wrong answers and demand no timely ones, so no stall of the machine can break them.
var briefChecks = []string{
	"B1 D50 each keeper's audit trail has each acknowledged edit once",
	"B3 D8 no decision is below its token",
	"B4 D12 no decision lacks a change that was acknowledged 2 s before",
	"B4 a region that has been cut off for 2 s decides nothing",
	"B6 D33 a live session is honoured",
	"B8 D41 a gate that returns has every change",
	"B13 D37 a decision is what the policy says",
	"D4 an edit's version is above all",
	"D5 every success under one id has one version",
	"D9 a running gate's version only rises",
	"D15 D21 a window allows at most the highest limit",
	"D47 an answer has the headers",
	"D71 every node is ready within a minute of a repair, and none exits or panics",
}

func TestABriefRecordKeepsThePromises(t *testing.T) {
	t.Parallel()
	recordAndCheck(t, clustertest.Reserve, briefChecks, "-faults", "brief", "-gates", "1")
}

// recordAndCheck runs the recorder, and wants each of some checks to have a case, and no failure but of a known issue.
func recordAndCheck(t *testing.T, reserve func(testing.TB), checks []string, flags ...string) {
	t.Helper()
	out, bin := filepath.Join(t.TempDir(), "record.jsonl"), filepath.Dir(clustertest.Plain(t))
	recorder := filepath.Join(t.TempDir(), "recorder")
	if text, err := exec.Command("go", "build", "-o", recorder, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	reserve(t)
	cmd := exec.Command(recorder, append(flags, "-bin", bin, "-out", out)...)
	cmd.Dir = "../.." // where the shipped proxies' configs are
	verdict, ended := cmd.CombinedOutput()
	if _, err := os.Stat(out); err != nil {
		t.Fatalf("the recorder wrote no record: %v\n%s", ended, verdict)
	}
	tallies := examine(load(out)).tallies
	for _, check := range checks {
		cases := 0
		for name, tally := range tallies {
			if !strings.HasPrefix(name, check) {
				continue
			}
			if cases += tally.cases; len(tally.bad) > 0 && !knownIssues.MatchString(name) {
				t.Errorf("%s: broken in %d of %d cases: %s", name, len(tally.bad), tally.cases, tally.bad[0].text)
			}
		}
		if cases == 0 {
			t.Errorf("%s: the record has no case of it", check)
		}
	}
}
