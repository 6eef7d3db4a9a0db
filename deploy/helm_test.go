package deploy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

const helm = "../bin/helm"

// everything turns on each part of the chart that is off by default, and off each that is on.
const everything = `
region: eu-west
keepers: [{name: us-east/keeper-0, address: "a:7400"}, {name: eu-west/keeper-0}, {name: eu-west/keeper-1}]
image: {tag: 1, pullSecrets: [{name: registry}]}
separateMachines: false
keeper:
  config: {log_retain_bytes: 268435456}
  migrate: true
  env: [{name: GOMEMLIMIT, value: 1GiB}]
  storage: {className: fast}
  service:
    type: LoadBalancer
    annotations: {a: b}
    annotationsByKeeper: {keeper-1: {c: d}}
    loadBalancerIPByKeeper: {eu-west/keeper-0: 10.3.0.10, keeper-1: 10.3.0.11}
    loadBalancerSourceRanges: [10.0.0.0/8]
  podLabels: {team: payments}
  extraVolumes: [{name: roots, configMap: {name: roots}}]
  extraVolumeMounts: [{name: roots, mountPath: /etc/ssl/certs}]
  podAnnotations: {e: f}
  nodeSelector: {pool: keepers}
  tolerations: [{key: keepers, operator: Exists}]
  priorityClassName: high
gate:
  env: [{name: GOGC, value: "100"}]
  autoscaling: {enabled: true}
  storage: {enabled: false}
  publicTLSSecret: public
  service: {annotations: {g: h}}
  config: {proxy: {listen: ":8080", upstream: "http://api:3000"}}
  proxyService: {type: LoadBalancer, port: 443, externalTrafficPolicy: Local}
front: {enabled: true}
serviceAccount: {create: true}
networkPolicy: {clients: [], callers: [], operators: [], otherRegions: []}
`

// render returns the objects that the chart makes of some values, as a JSON list.
func render(t *testing.T, chart, namespace, values string) []byte {
	text, err := exec.Command(helm, "template", "tollgate", chart, "--namespace", namespace, "--values", write(t, "values.yaml", values)).CombinedOutput()
	if err != nil {
		t.Fatalf("helm template: %v\n%s", err, text)
	}
	var objects []any
	for document := range strings.SplitSeq(string(text), "\n---\n") {
		var object any
		must(t, yaml.Unmarshal([]byte(document), &object))
		objects = append(objects, object)
	}
	list, err := json.Marshal(objects)
	must(t, err)
	return list
}

func checkChart(t *testing.T, chart string) {
	validate := func(objects []byte) ([]byte, error) {
		cmd := exec.Command("node", "../tools/kubernetes/validate.js")
		cmd.Stdin = bytes.NewReader(objects)
		return cmd.CombinedOutput()
	}
	const gatesOnly = `{region: edge, gatesOnly: true, keepers: [{name: us-east/keeper-0, address: "a:7400"}]}`
	if objects := string(render(t, chart, "default", gatesOnly)); strings.Contains(objects, "tollgate-keeper") || !strings.Contains(objects, "address: a:7400") {
		t.Errorf("a place with only gates has %s", objects)
	}
	if !bytes.Contains(render(t, chart, "default", ""), []byte(`{"from":[{"podSelector":{"matchLabels":{"tollgate/client":"true"}}}],"ports":[{"port":7480}`)) {
		t.Error("by default, more than the labelled pods may ask a gate")
	}
	for _, values := range []string{"", everything, gatesOnly} {
		run(t, helm, "lint", "--strict", chart, "--values", write(t, "values.yaml", values))
		objects := render(t, chart, "default", values)
		if out, err := validate(objects); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
		if bytes.Contains(objects, []byte(`"from":[]`)) || bytes.Contains(objects, []byte(`"from":null`)) {
			t.Error("a network policy has an empty list, which admits everybody")
		}
		if _, err := validate(bytes.Replace(objects, []byte("readinessProbe"), []byte("readynessProbe"), 1)); err == nil {
			t.Error("a misspelt field passes for valid")
		}
	}
	for values, advice := range map[string]string{
		"keepers: []":                         "list us-east/keeper-0",
		"keepers: [{name: us-east/keeper-1}]": "must be called us-east/keeper-0",
		"keepers: [{name: eu-west/keeper-0}]": "needs an address",
		"gatesOnly: true":                     "none of us-east",
		"gate: {replica: 3}":                  "replica",
	} {
		out, err := exec.Command(helm, "template", chart, "--values", write(t, "values.yaml", values)).CombinedOutput()
		if err == nil || !strings.Contains(string(out), advice) {
			t.Errorf("%q gave %.300s", values, out)
		}
	}
}

// runChart follows docs/kubernetes.md for three regions. The first has a standby keeper and three gates.
func runChart(t *testing.T, chart string, image image) {
	const home, keepers = "us-east", `
keepers:
  - {name: us-east/keeper-0, address: "tollgate-keeper-0.us-east.svc:7400"}
  - {name: us-east/keeper-1, address: "tollgate-keeper-1.us-east.svc:7400"}
  - {name: us-west/keeper-0, address: "tollgate-keeper-0.us-west.svc:7400"}
  - {name: eu-west/keeper-0, address: "tollgate-keeper-0.eu-west.svc:7400"}`
	regions, k, dir := []string{home, "us-west", "eu-west"}, newKubelet(t, image), t.TempDir()
	first := k.address("tollgate-keeper-0." + home + ".svc")
	tollgate := func(args ...string) (string, error) {
		cmd := exec.Command(clustertest.Binary(t, "tollgate"), args...)
		cmd.Env = []string{"TOLLGATE_ADMIN=https://" + first + ":7401", "TOLLGATE_CA=" + dir + "/ca.pem"}
		if args[0] != "init" {
			cmd.Env = append(cmd.Env, "TOLLGATE_TOKEN="+strings.TrimSpace(read(t, dir+"/token")))
		}
		out, err := cmd.Output()
		if exit, ok := err.(*exec.ExitError); ok {
			err = fmt.Errorf("tollgate %s: %s", args, exit.Stderr)
		}
		return strings.TrimSpace(string(out)), err
	}
	do := func(args ...string) string { t.Helper(); out, err := tollgate(args...); must(t, err); return out }
	do("init", dir, "--keeper", "us-east/keeper-0="+first, "--keeper", "us-east/keeper-1=b", "--keeper", "us-west/keeper-0=c", "--keeper", "eu-west/keeper-0=d",
		"--gate", "us-east/*", "--gate", "us-west/*", "--gate", "eu-west/*")

	pods := map[string][]*pod{} // by region: its gates, and then its keepers
	for _, region := range regions {
		secrets := map[string]string{
			"tollgate-admin": filepath.Dir(write(t, "token-sha256", config.HashToken(strings.TrimSpace(read(t, dir+"/token"))))),
			"tollgate-gates": filepath.Join(dir, region, "gates"), "tollgate-keeper-0": filepath.Join(dir, region, "keeper-0"), "tollgate-keeper-1": filepath.Join(dir, region, "keeper-1"),
		}
		values := fmt.Sprintf("region: %s\ngate: {replicas: %d, config: {drain_delay: 1s}}%s", region, map[bool]int{true: 3, false: 1}[region == home], keepers)
		pods[region] = k.apply(region, render(t, chart, region, values), secrets)
	}
	gates, keeper := pods[home][:3], pods[home][3]

	// Alone, a keeper is alive and not ready.
	keeper.start()
	keeper.await(keeper.spec.StartupProbe, true)
	if !keeper.passes(keeper.spec.LivenessProbe) || keeper.passes(keeper.spec.ReadinessProbe) {
		t.Error("a keeper that waits for the others is ready, or is not alive")
	}
	for _, p := range k.pods {
		if p != keeper {
			p.start()
		}
	}
	for _, p := range k.pods {
		p.await(p.spec.ReadinessProbe, true)
	}

	var status struct{ Gates []struct{ Name string } }
	must(t, json.Unmarshal([]byte(do("status", "--json")), &status))
	if got := fmt.Sprint(status.Gates); got != "[{eu-west/gate-0} {us-east/gate-0} {us-east/gate-1} {us-east/gate-2} {us-west/gate-0}]" {
		t.Errorf("the status lists the gates %s", got)
	}
	const limit = 300
	do("tenant", "put", "open", "--allow-by-default")
	do("apply", "-f", write(t, "policy.yaml", fmt.Sprintf("{tenant: limited, allow_by_default: true, limits: {api: {limit: %d, window: 24h}}}", limit)))
	do("tenant", "put", "billed", "--allow-by-default")
	open, limited, billed := do("key", "create", "open"), do("key", "create", "limited"), do("key", "create", "billed")
	do("key", "revoke", "--wait", strings.Repeat("0", 32)) // which returns once every gate has the keys too

	// Each of the region's pods is replaced in turn, as in an upgrade, while a client calls its gates.
	var cfg client.Config
	for _, g := range gates {
		cfg.Gates = append(cfg.Gates, client.Gate{GRPC: g.ip + ":7481"})
	}
	c, err := client.New(cfg)
	must(t, err)
	defer c.Close()
	calling, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	callers.Go(func() {
		for ; calling.Err() == nil; time.Sleep(5 * time.Millisecond) {
			if a, err := c.Check(t.Context(), client.Call{Key: open, Method: "GET", URI: "/", IP: netip.IPv6Loopback()}); err != nil || a.Reason != batch.Allowed {
				t.Errorf("during the update, a call got %v, %v", a.Reason, err)
				return
			}
		}
	})
	for _, p := range slices.Backward(pods[home]) {
		p.stop()
		p.start()
		p.await(p.spec.ReadinessProbe, true)
	}
	stop()
	callers.Wait()

	// One gate gets more than its whole region was dealt, so units pass between gates that share a certificate.
	allowed := map[string]int{} // by window
	check := func(g *pod, key string) *http.Response {
		request, _ := http.NewRequest("GET", "http://"+g.ip+":7480/v1/check", nil)
		request.Header = http.Header{"Authorization": {"Bearer " + key}, "X-Forwarded-Method": {"GET"}, "X-Forwarded-Uri": {"/"}, "X-Forwarded-For": {"192.0.2.1"}}
		answer, err := probes.Do(request)
		must(t, err)
		io.Copy(io.Discard, answer.Body)
		answer.Body.Close()
		return answer
	}
	spend := func(g *pod) int {
		answer := check(g, limited)
		window := answer.Header.Get("Tollgate-Window")
		if answer.StatusCode != http.StatusOK {
			return 0
		} else if allowed[window]++; allowed[window] > limit {
			t.Fatalf("%d calls were allowed in the window %s", allowed[window], window)
		}
		return allowed[window]
	}
	eventually(t, "one gate gets two thirds of the limit", func() bool { return spend(gates[0]) > limit*2/3 })
	for i := range 2 * limit {
		spend(gates[i%len(gates)])
	}

	// A gate's data volume turns read-only, and it stops with no keeper in reach. Its last calls must still be billed.
	mend := gates[0].makeReadOnly("/var/lib/tollgate")
	allKeepers := slices.DeleteFunc(slices.Clone(k.pods), func(p *pod) bool { return p.spec.Args[0] != "keeper" })
	for _, p := range allKeepers {
		p.kill()
	}
	calls := 0
	for range 20 {
		if check(gates[0], billed).StatusCode == http.StatusOK { // until its lease ends
			calls++
		}
	}
	gates[0].stop()
	mend()
	for _, p := range append(allKeepers, gates[0]) {
		p.start()
	}
	for _, p := range k.pods {
		p.await(p.spec.ReadinessProbe, true)
	}
	eventually(t, fmt.Sprint(" the bill has ", calls, " calls"), func() bool {
		rows, err := tollgate("usage", "billed", "--by", "month", "--json")
		unbilled := int64(calls)
		for row := range strings.Lines(rows) {
			var bill struct{ Allowed json.Number }
			must(t, json.Unmarshal([]byte(row), &bill))
			n, _ := bill.Allowed.Int64()
			unbilled -= n
		}
		return err == nil && unbilled == 0
	})

	// A keeper that has lost the majority is no longer ready, and must not be restarted for it.
	for _, region := range regions[1:] {
		pods[region][1].kill()
	}
	keeper.await(keeper.spec.ReadinessProbe, false)
	gates[0].await(gates[0].spec.ReadinessProbe, false)
	if !keeper.passes(keeper.spec.LivenessProbe) || !gates[0].passes(gates[0].spec.LivenessProbe) {
		t.Error("a node that is cut off fails its liveness probe")
	}
}
