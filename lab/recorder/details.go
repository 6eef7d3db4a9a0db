package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/config"
)

// playDetails measures the figures that the documents give, one at a time, on a cluster that does little else.
func playDetails(c *cluster) {
	p := &player{cluster: c}
	p.apply(c.Token, nil, putTenant("doors"), putKey(steadyKey), putKey(sessionKey))
	time.Sleep(3 * time.Second)
	p.sendBursts()
	p.undoPlansAndScopes()
	p.testRules()
	p.fillSinks()
	p.listenBeyondLoopback()
	p.timeRecoveries()
	p.loseARegion()
	p.breakGatesDisks()
	c.settle()
}

// newLimited puts a tenant with one limit, and returns its key. Every gate has that 2 s later.
func (p *player) newLimited(limit, window int) string {
	tenant := fmt.Sprint("new", p.ids.Add(1))
	p.apply(p.Token, nil, putTenant(tenant), putKey(tenant+":k"), object{"putLimit": object{"tenant": tenant, "name": "api", "limit": limit, "windowSeconds": window}})
	return tenant + ":k"
}

// atOnce sends calls side by side to some gates, and returns how many were allowed, and how many were told to retry in a second.
func atOnce(key string, n int, gates ...node) (allowed, told int) {
	calls := make([]*Event, n)
	var all sync.WaitGroup
	for i := range calls {
		all.Go(func() { calls[i] = check(&Event{Key: key}, gates[i%len(gates)], "", 2*time.Second) })
	}
	all.Wait()
	return len(where(calls, func(e *Event) bool { return e.Status == 200 })), len(where(calls, func(e *Event) bool { return e.Reason == "share_empty" && e.RetryAfter == 1 }))
}

// spendAll obeys Retry-After at one gate until it is told limit_reached, or has had nothing for some time.
func spendAll(key string, g node, patience time.Duration) (allowed int, last *Event) {
	for since := time.Now(); ; {
		if last = check(&Event{Key: key}, g, "", 2*time.Second); last.Status == 200 {
			allowed, since = allowed+1, time.Now()
		} else if last.Reason == "limit_reached" || time.Since(since) > patience {
			return allowed, last
		} else {
			time.Sleep(time.Second)
		}
	}
}

// clearOfEdges waits, if it must, so that no window of some length begins within the time that is needed.
func clearOfEdges(window, needed time.Duration) {
	if left := time.Until(time.Now().Truncate(window).Add(window)); left < needed {
		time.Sleep(left + time.Second)
	}
}

func (p *player) sendBursts() {
	clearOfEdges(30*time.Minute, time.Minute)
	var all sync.WaitGroup
	defer all.Wait()
	for _, region := range p.Regions {
		for _, window := range []int{1800, 86400} {
			fresh, usual, exact := p.newLimited(100, window), p.newLimited(100, window), p.newLimited(100, window)
			all.Go(func() {
				time.Sleep(4 * time.Second)
				allowed, told := atOnce(fresh, 60, region.Gates...)
				e := &Event{Key: fresh, Node: region.Name, Window: int64(window), Text: fmt.Sprint(allowed, " were allowed, and ", told, " told to retry")}
				expect("D29 a burst gets a fifth of a small limit, and the rest is told to retry in a second", allowed >= 20 && allowed+told == 60, e)
				time.Sleep(time.Second)
				again, _ := atOnce(fresh, told, region.Gates...)
				e.Text += fmt.Sprint("; then ", again)
				expect("D29 the rest of a burst passes a second later", again == told, e)

				for n := 0; n < 100; {
					if e := check(&Event{Key: exact}, region.Gates[0], "", 2*time.Second); e.Status == 200 {
						n++
						expect("D31 what remains is exact for a client that stays with one gate", e.Left == int64(100-n), e)
					} else if time.Sleep(time.Second); e.Reason != "share_empty" {
						expect("D31 what remains is exact for a client that stays with one gate", false, e)
						break
					}
				}
				_, last := spendAll(exact, region.Gates[1], 20*time.Second)
				expect("D25 a tenant with nothing left is told so within 20 s", last.Reason == "limit_reached", last)

				for range 10 {
					atOnce(usual, 1, pick(region.Gates))
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(16 * time.Second)
				allowed, _ = atOnce(usual, 45, region.Gates...)
				expect("D29 a burst in the usual region gets half of what is left", allowed == 45, &Event{Key: usual, Node: region.Name, Window: int64(window), Limit: int64(allowed)})
			})
		}
	}
}

func (p *player) undoPlansAndScopes() {
	state := func() (text string) {
		for _, method := range []string{"ListPlans", "ListReservedScopes", "ListTenants"} {
			var got map[string]json.RawMessage
			p.admin(new(Event), pick(p.keepers), p.Token, method, object{}, &got, 5*time.Second)
			for _, field := range []string{"plans", "scopes", "tenants"} {
				var list []any
				json.Unmarshal(got[field], &list)
				for _, item := range list {
					if fields, ok := item.(object); ok {
						delete(fields, "version")
					}
				}
				text += fmt.Sprint(list)
			}
		}
		return text
	}
	plan := func(id string, limits ...object) object { return object{"putPlan": object{"id": id, "limits": limits}} }
	a, b := object{"name": "a", "limit": 5, "windowSeconds": 60, "cost": 2, "pathPrefix": "/a"}, object{"name": "b", "limit": 9, "windowSeconds": 1, "burst": 50, "shadow": true}
	p.apply(p.Token, nil, plan("used", a, b), plan("spare", b), object{"putTenant": object{"id": "planned", "plan": "used"}}, object{"reserveScope": object{"scope": "held"}})
	for _, change := range []object{plan("used", a), plan("used"), plan("new", a), {"deletePlan": object{"id": "spare"}}, {"putTenant": object{"id": "planned", "plan": "spare"}},
		{"putTenant": object{"id": "planned", "plan": ""}}, {"reserveScope": object{"scope": "other"}}, {"releaseScope": object{"scope": "held"}}} {
		before := state()
		version, e := p.apply(p.Token, nil, change), &Event{ID: fmt.Sprint(change)}
		changed := state()
		p.admin(e, pick(p.keepers), p.Token, "Undo", object{"version": version}, nil, 5*time.Second)
		expect("D49 an undo puts a plan or a scope back exactly", e.Status == 200 && changed != before && state() == before, e)
		p.admin(e, pick(p.keepers), p.Token, "Undo", object{"version": version}, nil, 5*time.Second)
		expect("D49 an undo of a plan or a scope that has been touched since is refused", e.Status == 400 && state() == before, e)
	}
}

// testRules asks a gate about some calls, over TCP and over its socket, and gives those answers to `rule test` as what it should expect.
func (p *player) testRules() {
	dir := filepath.Join(p.dir, "tested")
	must(os.MkdirAll(dir, 0o700))
	policy := `tenant: tested
rules:
  a: permit (principal, action, resource) when { resource.path like "/a*" };
  b: forbid (principal, action, resource) when { resource.path like "*/b" };
  c: forbid (principal, action, resource) when { resource.path == "/ac" && context has amount && context.amount > 5 };
  d: forbid (principal, action, resource) when { resource.path == "/ad" && resource.depth + 9223372036854775807 < 0 };
`
	write := func(tests string) { must(os.WriteFile(dir+"/tested.yaml", []byte(policy+tests), 0o600)) }
	write("")
	if e := p.cli(program, "apply", "-f", dir); e.Limit != 0 {
		panic(e.Text)
	}
	p.apply(p.Token, nil, putKey("tested:k"))
	time.Sleep(2 * time.Second)
	for _, path := range []string{"/", "/a", "/%61", "/a/b", "/a/%62", "/ac", "/ad", "/a?/b", "/A", "/a/b/", "/a%2Fb", "/a/../b"} {
		e := check(&Event{Key: "tested:k", Path: path}, p.gates[0], "", time.Second)
		if path == "/ad" {
			expect("D42 a forbid that errors denies", e.Status == 403, e)
		}
		conn, err := net.Dial("unix", filepath.Join(filepath.Dir(p.gates[0].Config), socket))
		must(err)
		fmt.Fprintf(conn, "POST /v1/check HTTP/1.1\r\nHost: gate\r\nAuthorization: Bearer tested:k\r\nX-Forwarded-Method: POST\r\nX-Forwarded-Uri: %s\r\nX-Forwarded-For: 203.0.113.7\r\n\r\n", path)
		res, err := http.ReadResponse(bufio.NewReader(conn), nil)
		expect("D37 a gate answers alike over its Unix socket", err == nil && res.StatusCode == e.Status && res.Header.Get("Tollgate-Reason") == e.Reason, e)
		conn.Close()
		for _, want := range []string{"allow", "deny"} {
			write(fmt.Sprintf("tests:\n  - {call: \"POST %s\", expect: %s}\n", path, want))
			ran := p.cli(program, "rule", "test", dir)
			expect("D46 rule test decides as a gate does", e.Status == 400 && (want == "deny" || ran.Limit != 0) || (ran.Limit == 0) == (want == "allow" == (e.Status == 200)), ran)
		}
	}
}

const socket = "http.sock"

// tuneForDetails gives every gate a socket and a collector. For the gates of one region, neither that nor the decision log takes anything.
func tuneForDetails(g *config.Gate) {
	g.HTTPSocket, g.DecisionLog.OTLP, g.OTLP = socket, true, &config.OTLP{Endpoint: *apiURL + "/collector"}
	if regionOf(g.Name) == stuckRegion {
		g.OTLP.Endpoint += "/stuck"
	}
}

const stuckRegion = "ap-south"

func collect(r *http.Request) {
	if strings.Contains(r.URL.Path, "stuck") {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		return
	}
	body, _ := io.ReadAll(r.Body)
	if bytes.Contains(body, []byte("/traced")) {
		record(&Event{Kind: "collected", Path: r.URL.Path, Sent: now(), Got: now()})
	}
	expect("D65 no secret is in a span, or in a log for the collector", !wholeToken.Match(body) && !bytes.Contains(body, []byte("doors:")), &Event{Path: r.URL.Path})
}

// fillSinks turns a gate's decision log into a pipe that nobody reads, and sends it more traced calls than its queues hold.
func (p *player) fillSinks() {
	stuck := p.gates[slices.IndexFunc(p.gates, func(g node) bool { return regionOf(g.Name) == stuckRegion })]
	file := filepath.Join(filepath.Dir(stuck.Config), "decisions")
	must(os.Remove(file))
	must(exec.Command("mkfifo", file).Run())
	pipe, err := os.OpenFile(file, os.O_RDWR, 0)
	must(err)
	must(exec.Command("kill", "-HUP", fmt.Sprint(stuck.Pid)).Run())
	time.Sleep(time.Second)
	session, _ := startSession("traced", stuck, 900)
	const calls = 60_000
	for _, g := range []node{p.gates[0], stuck} {
		slowest := new(Event)
		for range calls {
			e := &Event{Node: g.Name}
			exchange(e, "POST", g.HTTP+"/v1/check", map[string]string{"Authorization": "Bearer " + sessionKey, "Tollgate-Session": session.Token, "X-Forwarded-Method": "POST",
				"X-Forwarded-Uri": "/traced?key=" + steadyKey, "X-Forwarded-For": "203.0.113.7", "Traceparent": "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"}, nil, time.Second)
			if e.Got-e.Sent > slowest.Got-slowest.Sent {
				slowest = e
			}
			if e.Status == 0 {
				break
			}
		}
		expect("D78 no check waits for a decision log or a collector that is stuck", slowest.Got-slowest.Sent < 500e3, slowest)
	}
	pipe.SetDeadline(time.Now().Add(8 * time.Second))
	lines, _ := io.ReadAll(pipe)
	_, metrics := exchange(new(Event), "GET", stuck.HTTP+"/metrics", nil, nil, 5*time.Second)
	_, figure, _ := bytes.Cut(metrics, []byte("\ntollgate_gate_decision_log_dropped_total "))
	var dropped float64
	fmt.Sscan(string(figure), &dropped)
	written := bytes.Count(lines, []byte("/traced"))
	note("D78 a decision log that is stuck counts every line that it drops", written+int(dropped) == calls && dropped > 0, fmt.Sprint(written, " were written, and ", dropped, " dropped"))
	must(os.Remove(file))
	must(exec.Command("kill", "-HUP", fmt.Sprint(stuck.Pid)).Run())
	eventsMu.Lock()
	kinds := group(where(events, func(e *Event) bool { return e.Kind == "collected" }), func(e *Event) string { return e.Path })
	eventsMu.Unlock()
	expect("the collector got both spans and logs", len(kinds) == 2, &Event{Limit: int64(len(kinds))})
}

// listenBeyondLoopback starts a node whose config names every interface for one listener. It ends one that does not refuse.
func (p *player) listenBeyondLoopback() {
	g, k := p.gates[0], p.keepers[0]
	p.fault("stop", g.Name, k.Name)
	for _, l := range []struct{ role, config, address string }{{"gate", g.Config, g.HTTP}, {"gate", g.Config, g.GRPC}, {"keeper", k.Config, k.Admin}} {
		text, err := os.ReadFile(l.config)
		must(err)
		changed := strings.NewReplacer("plaintext: true", "", strings.TrimPrefix(l.address, "http://"), "0.0.0.0:0").Replace(string(text))
		must(os.WriteFile(l.config+".open", []byte(changed), 0o600))
		e := p.cli("timeout", "3", program, l.role, "--config", l.config+".open")
		expect("D66 no listener goes beyond loopback without TLS or plaintext", e.Limit == 1 && strings.Contains(e.Text, "plaintext"), e)
	}
	p.fault("start", g.Name, k.Name)
	p.settle()
}

// lastFailure tries something every 50 ms for some time, and returns how long after now the last try that failed was sent.
func lastFailure(span time.Duration, try func() bool) (last time.Duration) {
	var mu sync.Mutex
	began := time.Now()
	ctx, stop := context.WithTimeout(context.Background(), span)
	defer stop()
	every(ctx, 50*time.Millisecond, func() {
		if sent := time.Since(began); !try() {
			mu.Lock()
			defer mu.Unlock()
			last = max(last, sent)
		}
	})
	return last
}

// timeRecoveries allows each figure half a second more, for the machine.
func (p *player) timeRecoveries() {
	within := func(name string, most, span time.Duration, try func() bool) func() {
		return func() {
			took := lastFailure(span, try)
			note(name, took <= most+500*time.Millisecond, took.Round(time.Millisecond).String())
		}
	}
	together := func(fs ...func()) {
		var all sync.WaitGroup
		for _, f := range fs {
			all.Go(f)
		}
		all.Wait()
	}
	for round := range 4 {
		region, other, key := p.Regions[0], p.Regions[0], p.newLimited(1000, 86400)
		aim := func() { // at the leader's region in every second round
			leader := regionOf(p.leader())
			n := slices.IndexFunc(p.keepers, func(k node) bool { return regionOf(k.Name) == leader }) / *keeperCount
			region, other = p.Regions[(n+round%2)%len(p.Regions)], p.Regions[(n+3)%len(p.Regions)]
		}
		allows := func() bool { return check(&Event{Key: steadyKey}, pick(region.Gates), "", time.Second).Status == 200 }
		saves := func() bool {
			return p.admin(new(Event), other.Keepers[0], p.Token, "Apply", object{"changes": []object{putTenant("doors")}}, nil, time.Second)
		}
		time.Sleep(4 * time.Second)
		aim()
		p.fault("kill", region.Keepers[0].Name)
		together(within("D26 a dead keeper costs at most 3 s of quota_unavailable", 3*time.Second, 7*time.Second, func() bool {
			return check(&Event{Key: key}, pick(region.Gates), "", time.Second).Reason != "quota_unavailable"
		}), within("D73 after a keeper's death, sessions are refused for 3 s at most", 3*time.Second, 7*time.Second, func() bool {
			_, ok := startSession("timed", pick(region.Gates), 60)
			return ok
		}), within("D70 gates go on deciding through a keeper's death", 0, 7*time.Second, allows))
		p.fault("start", region.Keepers[0].Name)
		p.settle()
		aim()
		p.fault("cut", region.Name)
		within("D70 changes resume within 2 s of one region's loss", 2*time.Second, 6*time.Second, saves)()
		p.fault("heal", region.Name)
		within("D71 a healed region decides again in about a second", 1500*time.Millisecond, 6*time.Second, allows)()
		p.settle()
	}
}

// loseARegion kills a region 95 s after its tenants' last calls.
func (p *player) loseARegion() {
	clearOfEdges(time.Hour, 4*time.Minute)
	dead, alive := p.Regions[1], p.Regions[2].Gates[0]
	idle, usual, reopened, large, short := p.newLimited(100, 3600), p.newLimited(100, 3600), p.newLimited(100, 3600), p.newLimited(20_000, 3600), p.newLimited(100, 20)
	time.Sleep(4 * time.Second)
	spent := map[string]int{}
	for range 15 {
		for _, key := range []string{usual, reopened, large} {
			allowed, _ := atOnce(key, 1, pick(dead.Gates))
			spent[key] += allowed
		}
		time.Sleep(200 * time.Millisecond)
	}
	time.Sleep(95 * time.Second)
	p.fault("kill", dead.Name)
	time.Sleep(time.Until(time.Now().Add(6 * time.Second).Truncate(20 * time.Second).Add(20*time.Second + 200*time.Millisecond)))
	allowed, last := spendAll(short, alive, 8*time.Second)
	expect("B14 D28 a window that begins after a region's death is whole", allowed == 100, &Event{Limit: int64(allowed), Reason: last.Reason})
	p.fault("start", dead.Name)
	p.settle()
	time.Sleep(5 * time.Second)
	e := p.cli(program, "limit", "reopen", tenantOf(reopened), "--yes")
	time.Sleep(3 * time.Second)
	var all sync.WaitGroup
	defer all.Wait()
	for key, bound := range map[string]struct{ limit, least int }{idle: {100, 80}, usual: {100, 100 - 85*57/100 - 1}, large: {20_000, 19_400}, reopened: {100, 100}} {
		all.Go(func() {
			allowed, _ := spendAll(key, alive, 8*time.Second)
			name, total := "D27 a region that loses power forfeits at most its share", spent[key]+allowed
			if key == reopened {
				name = "D32 reopen gives back all that was forfeited, and no call of over 90 s before the crash"
			}
			note(name, e.Limit == 0 && bound.least <= total && total <= bound.limit, fmt.Sprint(total, " were allowed, of ", bound))
		})
	}
}

// breakGatesDisks lets one gate write no more to any file, and takes another's folder away, while the policy changes.
func (p *player) breakGatesDisks() {
	gates := open(p.dir).Regions[3].Gates
	must(exec.Command("prlimit", "--fsize=0", fmt.Sprint("--pid=", gates[0].Pid)).Run())
	must(os.RemoveAll(filepath.Join(filepath.Dir(gates[1].Config), "data")))
	must(os.WriteFile(filepath.Join(filepath.Dir(gates[1].Config), "data"), nil, 0o600))
	for round := range 2 {
		for range 40 {
			key := fmt.Sprint("doors:", p.ids.Add(1))
			p.apply(p.Token, nil, putKey(key))
			time.Sleep(300 * time.Millisecond)
			for _, g := range gates {
				e := check(&Event{Key: steadyKey}, g, "", time.Second)
				expect("D41 a full or missing disk does not stop a gate", e.Status == 200, e)
			}
		}
		for _, g := range gates[:len(gates)*(1-round)] {
			began := now()
			p.fault("stop", g.Name)
			expect("D72 a gate with a broken disk stops within 60 s", now()-began < 60*second, &Event{Node: g.Name})
			p.fault("start", g.Name)
			awaitReady(g)
		}
	}
}
