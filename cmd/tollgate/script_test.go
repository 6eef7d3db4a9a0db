package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"github.com/tollgate/tollgate/lab/host"
	labport "github.com/tollgate/tollgate/lab/port"
)

func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"tollgate": main}) }

// floodingScripts import or revoke tens of thousands of keys, and want the gate to keep its lease meanwhile.
var floodingScripts = []string{"testdata/keys.txtar", "testdata/revoke-list.txtar"}

// TestScripts runs the transcripts in testdata, against real processes.
func TestScripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txtar")
	files = slices.DeleteFunc(files, func(file string) bool { return slices.Contains(floodingScripts, file) })
	runScripts(t, files, host.WatchStalls(t.Context()))
}

// No stall excuses these, since their own flood may be its cause.
func TestAlone_Scripts(t *testing.T) {
	runScripts(t, floodingScripts, func() host.Stalls { return nil })
}

func runScripts(t *testing.T, files []string, stalls func() host.Stalls) {
	check := func(ts *testscript.TestScript, _ bool, args []string) { check(ts, args, stalls) }
	testscript.Run(t, testscript.Params{
		Files:               files,
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("GORACE", "atexit_sleep_ms=0") // or every command takes a second
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"dev": startDev, "check": check, "keep": keep, "await": await, "exits": exits, "lossy": lossy, "port": port, "keys": keys,
			"manifests": manifests, "meanwhile": meanwhile, "runbook": runbook, "refusing": refusing, "settle": settle,
		},
	})
}

func TestEveryCommandHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if !strings.Contains(cmd.Example, cmd.CommandPath()) || cmd.Short == "" {
			t.Errorf("%s lacks an example or a summary", cmd.CommandPath())
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(new(cli).root())
}

// dev [FLAG...] starts `tollgate dev` and points the environment at it. The next one stops it first.
func startDev(ts *testscript.TestScript, _ bool, args []string) {
	if pid, err := strconv.Atoi(ts.Getenv("DEV_PID")); err == nil {
		stopDev(ts, pid)
	}
	cmd := exec.Command("tollgate", append([]string{"dev", "--any-ports", "--json"}, args...)...)
	cmd.Dir, cmd.Stderr = ts.MkAbs("."), os.Stderr
	out, err := cmd.StdoutPipe()
	ts.Check(err)
	ts.Check(cmd.Start())
	ts.Setenv("DEV_PID", fmt.Sprint(cmd.Process.Pid))
	ts.Defer(func() { stopDev(ts, cmd.Process.Pid) })
	defer time.AfterFunc(time.Minute, func() { cmd.Process.Kill() }).Stop()
	var dev struct{ Admin, Token, HTTP string }
	ts.Check(json.NewDecoder(out).Decode(&dev))
	ts.Setenv("TOLLGATE_ADMIN", dev.Admin)
	ts.Setenv("TOLLGATE_TOKEN", dev.Token)
	ts.Setenv("GATE", dev.HTTP)
}

func stopDev(ts *testscript.TestScript, pid int) {
	if ts.Getenv("DEV_PID") != fmt.Sprint(pid) {
		return
	}
	ts.Setenv("DEV_PID", "")
	p, _ := os.FindProcess(pid)
	p.Signal(os.Interrupt)
	if state, err := p.Wait(); err != nil || !state.Success() {
		ts.Fatalf("tollgate dev did not stop cleanly: %v, %v", state, err)
	}
}

// check KEY METHOD URI WANT asks the gate, at the last version that a command reported. With -await-lease first,
// it asks again for as long as the gate answers that it is stale. Without it, it does so only if the machine has just
// stalled for long enough to cost the gate its lease. It sets DECISION and TICKET to the answer's decision id and ticket.
func check(ts *testscript.TestScript, args []string, stalls func() host.Stalls) {
	end := time.Now()
	if args[0] == "-await-lease" {
		args, end = args[1:], end.Add(10*time.Second)
	}
	var cost []string
	if args[0] == "-cost" {
		args, cost = args[2:], args[1:2]
	}
	said := regexp.MustCompile(`(?:saved at version |"version":")(\d+)`)
	var latest uint64 // an undo's JSON names the version that it undid before its own
	for _, m := range said.FindAllStringSubmatch(ts.ReadFile("stdout")+ts.ReadFile("stderr"), -1) {
		version, err := strconv.ParseUint(m[1], 10, 64)
		ts.Check(err)
		latest = max(latest, version)
		ts.Setenv("VERSION", fmt.Sprint(latest))
	}
	request, err := http.NewRequest(http.MethodGet, ts.Getenv("GATE")+"/v1/check", nil)
	ts.Check(err)
	request.Header = http.Header{
		"Authorization": {"Bearer " + args[0]}, "X-Forwarded-Method": {args[1]}, "X-Forwarded-Uri": {args[2]}, "X-Forwarded-For": {"10.0.0.1"},
		"Tollgate-Min-Version": {ts.Getenv("VERSION")}, "Tollgate-Max-Wait": {"2000"}, "Tollgate-Cost": cost,
	}
	excuse := sync.OnceFunc(func() { ts.Logf("EXCUSED: a stall cost the gate its lease") })
	for ; ; time.Sleep(10 * time.Millisecond) {
		response, err := http.DefaultClient.Do(request)
		ts.Check(err)
		response.Body.Close()
		ts.Setenv("DECISION", response.Header.Get("Tollgate-Decision-Id"))
		ts.Setenv("TICKET", response.Header.Get("Tollgate-Ticket"))
		got := strings.TrimSpace(response.Header.Get("Tollgate-Decision") + " " + response.Header.Get("Tollgate-Reason"))
		switch stale := got == "retry stale"; {
		case got == strings.Join(args[3:], " "):
			return
		case stale && time.Now().Before(end): // the script awaits a lease
		case stale && time.Since(end) < host.LongestExcuse && stalls().CostALease(time.Now()):
			excuse()
		default:
			ts.Fatalf("the gate says %q", got)
		}
	}
}

// settle TICKET WANT [HEADER=VALUE...] settles a ticket at the gate, and expects a status.
func settle(ts *testscript.TestScript, _ bool, args []string) {
	request, err := http.NewRequest(http.MethodPost, ts.Getenv("GATE")+"/v1/settle", nil)
	ts.Check(err)
	request.Header.Set("Tollgate-Ticket", args[0])
	for _, header := range args[2:] {
		name, value, _ := strings.Cut(header, "=")
		request.Header.Set("Tollgate-"+name, value)
	}
	for end := time.Now().Add(host.LongestExcuse); ; time.Sleep(10 * time.Millisecond) {
		response, err := http.DefaultClient.Do(request)
		ts.Check(err)
		if response.Body.Close(); fmt.Sprint(response.StatusCode) == args[1] {
			return
		} else if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(end) {
			ts.Fatalf("the gate says %s", response.Status)
		}
	}
}

// keep NAME FILE PATTERN sets a variable to the first group of a match.
func keep(ts *testscript.TestScript, _ bool, args []string) {
	m := regexp.MustCompile(args[2]).FindStringSubmatch(ts.ReadFile(args[1]))
	if m == nil {
		ts.Fatalf("no match in %s", args[1])
	}
	ts.Setenv(args[0], m[1])
}

// await PATTERN COMMAND... repeats a command until it succeeds, or with ! until it fails, and its output matches.
func await(ts *testscript.TestScript, fails bool, args []string) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if (ts.Exec(args[1], args[2:]...) != nil) == fails && regexp.MustCompile(args[0]).MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("no match for a minute")
}

// exits CODE COMMAND... runs a command that must fail so.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	if err := ts.Exec(args[1], args[2:]...); fmt.Sprint(err) != "exit status "+args[0] {
		ts.Fatalf("it ended with %v", err)
	}
}

// lossy N sets $LOSSY to a proxy that passes everything to the keeper, but loses its answers to
// the first N changes, and breaks the first N imports after two answers.
func lossy(ts *testscript.TestScript, _ bool, args []string) {
	n, _ := strconv.ParseInt(args[0], 10, 64)
	target, _ := url.Parse(ts.Getenv("TOLLGATE_ADMIN"))
	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	var seen atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{Protocols: h2c}
	proxy.ModifyResponse = func(r *http.Response) error {
		if path := r.Request.URL.Path; strings.HasSuffix(path, "/Apply") && seen.Add(1) <= n {
			panic(http.ErrAbortHandler)
		} else if strings.HasSuffix(path, "/Import") && seen.Add(1) <= n {
			r.Body = &breaking{r.Body, 2}
		}
		r.Body = endingRequest{r.Body, r.Request.Context().Value(requestBody{}).(io.Closer)}
		return nil
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		proxy.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), requestBody{}, r.Body)))
	}))
	server.Config.Protocols = h2c
	server.Start()
	ts.Defer(server.Close)
	ts.Setenv("LOSSY", server.URL)
}

// meanwhile ARG... sets $RACED to a proxy that runs `tollgate ARG...` just before it passes on its first change.
// Until that has ended it calls itself busy, and the same change is sent again. One that it held could outlast its try, and so be of unknown outcome.
func meanwhile(ts *testscript.TestScript, _ bool, args []string) {
	target, _ := url.Parse(ts.Getenv("TOLLGATE_ADMIN"))
	other := exec.Command("tollgate", append(args, "--admin", target.String(), "--token", ts.Getenv("TOLLGATE_TOKEN"))...)
	other.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	var failure error
	ended := make(chan struct{})
	race := sync.OnceFunc(func() {
		go func() {
			defer close(ended)
			failure = other.Run()
		}()
	})
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/Apply") {
			race()
			select {
			case <-ended:
			default:
				refuse(w, r, "resource_exhausted")
				return
			}
			if failure != nil {
				http.Error(w, "the other command failed", http.StatusForbidden)
				return
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	ts.Defer(server.Close)
	ts.Setenv("RACED", server.URL)
}

// refusing METHOD CODE sets $REFUSING to a proxy that refuses one method with that code, as a keeper would.
func refusing(ts *testscript.TestScript, _ bool, args []string) {
	target, _ := url.Parse(ts.Getenv("TOLLGATE_ADMIN"))
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/"+args[0]) {
			proxy.ServeHTTP(w, r)
			return
		}
		refuse(w, r, args[1])
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	ts.Defer(server.Close)
	ts.Setenv("REFUSING", server.URL)
}

func refuse(w http.ResponseWriter, r *http.Request, code string) {
	io.Copy(io.Discard, r.Body)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusBadRequest)
	fmt.Fprintf(w, `{"code":%q,"message":"the keeper says no"}`, code)
}

// runbook STEP [OLD NEW]... runs the commands that the runbook gives for one step of a restore, or under one of its headings, with each OLD replaced.
func runbook(ts *testscript.TestScript, _ bool, args []string) {
	page, err := os.ReadFile("../../docs/runbook.md")
	ts.Check(err)
	_, section, _ := strings.Cut(string(page), "## Restoring a backup")
	step := regexp.MustCompile(`\n` + args[0] + `\. .*(\n   .*)*`).FindString(section)
	if _, rest, ok := strings.Cut(section, "\n### "+args[0]+"\n"); ok {
		step, _, _ = strings.Cut(rest, "\n#")
	}
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(step, -1)
	if len(blocks) == 0 {
		ts.Fatalf("step %s gives no commands", args[0])
	}
	for _, block := range blocks {
		ts.Check(ts.Exec("sh", "-ec", strings.NewReplacer(args[1:]...).Replace(block[1])))
	}
}

// requestBody finds a request's own body in its context.
type requestBody struct{}

// An endingRequest is an answer that ends its request when it is closed. Otherwise Go's proxy would not
// finish an answer that the keeper has ended until the client had ended its stream, and each would wait for the other.
type endingRequest struct {
	io.ReadCloser
	request io.Closer
}

func (e endingRequest) Close() error {
	e.request.Close()
	return e.ReadCloser.Close()
}

type breaking struct {
	io.ReadCloser
	reads int
}

func (b *breaking) Read(p []byte) (int, error) {
	if b.reads--; b.reads < 0 {
		panic(http.ErrAbortHandler)
	}
	return b.ReadCloser.Read(p)
}

// port NAME... sets each variable to a free port with a free one after it. Both are reserved until the script ends.
func port(ts *testscript.TestScript, _ bool, names []string) {
	reserve := func(preferred string) netip.AddrPort {
		p, err := labport.Reserve(preferred)
		ts.Check(err)
		ts.Defer(p.Release)
		return netip.MustParseAddrPort(p.Address())
	}
	for len(names) > 0 {
		if n := reserve("").Port(); reserve(fmt.Sprint("127.0.0.1:", n+1)).Port() == n+1 {
			ts.Setenv(names[0], fmt.Sprint(n))
			ts.Setenv(names[0]+"_NEXT", fmt.Sprint(n+1))
			names = names[1:]
		}
	}
}

// keys FILE N writes the keys key-1 to key-N.
func keys(ts *testscript.TestScript, _ bool, args []string) {
	n, _ := strconv.Atoi(args[1])
	var text []byte
	for i := range n {
		text = fmt.Appendf(text, "key-%d\n", i+1)
	}
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), text, 0o600))
}
