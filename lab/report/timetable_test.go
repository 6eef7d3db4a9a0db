package report

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/verify"
)

// Each gate is on a machine of its own. us-west has some 503s, and its host withholds a core.
func TestTheTableSaysWhereTheTimeWent(t *testing.T) {
	in := input(t, 4, "[]")
	in.Scenario.Duration, in.Processes = 5*time.Second, nil
	for name, stolen := range map[string]time.Duration{"us-east/gate-0": 0, "us-west/gate-0": 5e9} {
		sample := func(at int64, u host.Use) Sample {
			return Sample{At: at, Usage: cluster.Usage{Nodes: []cluster.NodeUsage{{Name: name, Ready: 2e9 + stolen, Use: u}}}}
		}
		in.Processes = append(in.Processes, Process{Start: start, Usage: []Sample{
			sample(start, host.Use{CPU: 1e9, Cores: 4}),
			sample(start+5e9, host.Use{CPU: 6e9, Kernel: 1e9, Queued: 2e9, Cores: 4, Idle: 10e9, Disk: 5e8, Stolen: stolen}),
		}})
	}
	in.Verdict.Served = map[verify.GateSecond]verify.Service{
		{Gate: 0, Second: start/1e9 + 1}: {Due: 1000, Failed: 9},
		{Gate: 1, Second: start/1e9 + 1}: {Due: 1000, Failed: 11},
	}
	r := build(t, in)
	text := string(r.Time.Markdown())
	for _, want := range []string{
		"799 decisions a second took 2.00 cores, or 11.7 times the limit of 0.17",
		"| A gate is ready | 2 s | 7 s | 7 s | us-west/gate-0 |",
		"| A gate refuses under 1% for 3 s | 0 s | 2 s | 2 s | us-west/gate-0: its host withheld 1.00 cores, against 0.00 |",
		"| The generator was late by | 3.01 ms |",
		"| From socket to socket | 1 ms | 1 ms |",
		"| a 503 or no answer | 0.100% |",
		"| A gate of us-west (1) | 400 | 0.80 | 0.20 | 0.40 | 0.10 | 1.00 | 2.0 of 4 |",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("it lacks %q:\n%s", want, text)
		}
	}
	if got := r.Text("warm.socket.p99"); got != "1 ms" {
		t.Errorf("from socket to socket, p99 is %s", got)
	}
}
