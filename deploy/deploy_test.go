// Package deploy tests the release, and the files for Prometheus, Grafana, systemd and Helm. The proxies' are tested in e2e.
package deploy

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/port"
)

func TestAlertsFireWhenTheyShould(t *testing.T) {
	run(t, "promtool", "check", "config", "--syntax-only", "prometheus/prometheus.yml")
	run(t, "promtool", "check", "rules", "prometheus/alerts.yml")
	run(t, "promtool", "test", "rules", "prometheus/alerts_test.yml")

	alerts, tests := read(t, "prometheus/alerts.yml"), read(t, "prometheus/alerts_test.yml")
	for _, name := range find(`alert: (\w+)`, alerts) {
		if !strings.Contains(tests, `"`+name+`"`) {
			t.Errorf("no test makes %s fire", name)
		}
	}
	runbook := strings.ToLower(read(t, "../docs/runbook.md"))
	for _, anchor := range find(`runbook.md#(\S+)`, alerts) {
		if !strings.Contains(runbook, "## "+strings.ReplaceAll(anchor, "-", " ")+"\n") {
			t.Errorf("the runbook has no section %s", anchor)
		}
	}
}

func TestAGatesTemporaryFolderOutlastsItUnderSystemd(t *testing.T) {
	unit := read(t, "systemd/tollgate-gate.service")
	for _, setting := range []string{"RuntimeDirectory=tollgate", "RuntimeDirectoryPreserve=yes", "Environment=TMPDIR=%t/tollgate"} {
		if !strings.Contains(unit, "\n"+setting+"\n") {
			t.Errorf("without %s, the counts that a gate leaves as it stops are lost", setting)
		}
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	for _, role := range []string{"keeper", "gate"} {
		name := "tollgate-" + role + ".service"
		unit := strings.Replace(read(t, "systemd/"+name), "/usr/bin/tollgate", clustertest.Binary(t, "tollgate"), 1)
		// A misspelt setting is only a warning.
		if out := run(t, "systemd-analyze", "verify", write(t, name, unit)); strings.Contains(out, name) {
			t.Error(out)
		}
	}
}

// TestPrometheusWatchesFiveRegions has the real server scrape real nodes.
func TestPrometheusWatchesFiveRegions(t *testing.T) {
	logDecisions := func(g *config.Gate) { g.DecisionLog = &config.DecisionLog{Path: "decisions", Sample: 1} }
	lab := clustertest.Up(t, cluster.Options{Tune: cluster.Tuning{Gate: logDecisions}})
	p := startPrometheus(t, lab)
	_, err := lab.Admin(lab.Keepers()[0]).Apply(t.Context(), connect.NewRequest(new(tollgatev1.ApplyRequest)))
	must(t, err)

	for _, metric := range find(`\b(tollgate_\w+)`, read(t, "prometheus/alerts.yml")) {
		p.finds(metric)
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal([]byte(read(t, "grafana/tollgate.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		p.finds(strings.ReplaceAll(panel.Targets[0].Expr, "$__rate_interval", "1m"))
	}
	p.finds(`absent(ALERTS{severity="page"})`)

	for _, f := range []cluster.Fault{{Verb: cluster.Cut, Target: "eu-west"}, {Verb: cluster.Kill, Target: "ap-east"}} {
		_, err := lab.Inject(t.Context(), f)
		must(t, err)
		p.finds(fmt.Sprintf(`ALERTS{alertname="TollgateRegionRefuses", region=%q}`, f.Target))
	}
	p.finds(`ALERTS{alertname="TollgateNoVoterToSpare"}`)
}

type prometheus struct {
	*testing.T
	address string
}

func startPrometheus(t *testing.T, lab *cluster.Lab) prometheus {
	target := func(name, url string) string {
		return fmt.Sprintf(`{targets: [%q], labels: {region: %s}},`, strings.TrimPrefix(url, "http://"), pki.Region(name))
	}
	var keepers, gates string
	for _, r := range lab.Regions {
		keepers, gates = keepers+target(r.Keepers[0].Name, r.Keepers[0].Admin), gates+target(r.Gates[0].Name, r.Gates[0].HTTP)
	}
	file := write(t, "prometheus.yml", fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - {job_name: tollgate-keeper, honor_labels: true, static_configs: [%s]}
  - {job_name: tollgate-gate, static_configs: [%s]}`, write(t, "alerts.yml", read(t, "prometheus/alerts.yml")), keepers, gates))

	listen, err := port.Reserve("")
	must(t, err)
	t.Cleanup(listen.Release)
	server := exec.Command("prometheus", "--config.file", file, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", listen.Address())
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, server.Start())
	t.Cleanup(func() { server.Process.Kill(); server.Wait() })
	return prometheus{t, listen.Address()}
}

// finds waits until a query has a result.
func (p prometheus) finds(query string) {
	p.Helper()
	var answer struct {
		Error string
		Data  struct{ Result []any }
	}
	for end := time.Now().Add(time.Minute); len(answer.Data.Result) == 0; {
		response, err := http.PostForm("http://"+p.address+"/api/v1/query", url.Values{"query": {query}})
		if err == nil {
			err = json.NewDecoder(response.Body).Decode(&answer)
			response.Body.Close()
		}
		if time.Now().After(end) {
			p.Fatalf("%s finds nothing: %v %s", query, err, answer.Error)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func find(pattern, text string) (all []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		all = append(all, match[1])
	}
	return all
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Errorf("%s %s: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func read(t *testing.T, path string) string {
	b, err := os.ReadFile(path)
	must(t, err)
	return string(b)
}

func write(t *testing.T, name, text string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	must(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
