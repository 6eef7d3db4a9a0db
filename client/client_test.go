package client_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

const key = "a key of acme's"

var call = client.Call{Key: key, Method: "GET", URI: "/", IP: netip.MustParseAddr("192.0.2.1")}

type world struct {
	*testing.T
	*cluster.Cluster
}

// up starts a cluster that has the tenant acme, as of the version that it returns.
func up(t *testing.T, opts cluster.Options) (w world, version uint64) {
	w = world{t, clustertest.Up(t, opts).Cluster}
	return w, w.apply("first", `{"putTenant": {"id": "acme", "allowByDefault": true}},
		{"putKey": {"tenant": "acme", "id": "`+policy.HashKey([]byte(key)).String()+`"}},
		{"putRule": {"tenant": "acme", "id": "r", "cedar": "forbid (principal, action, resource) when { context has amount && context.amount > 100 };"}}`)
}

func TestClient(t *testing.T) {
	lab, version := up(t, cluster.Options{})
	for _, step := range []struct {
		name string
		test func(world, *client.Client)
	}{{"sessions", sessions}, {"middleware", middleware}, {"open calls", openCalls}, {"keys", keys}, {"restore", restore}, {"failover", failover}, {"no gate", noGate}} {
		t.Run(step.name, func(t *testing.T) {
			w := world{t, lab.Cluster}
			c := w.client(0, 1)
			c.Observe(version)
			step.test(w, c)
		})
	}
}

func sessions(w world, c *client.Client) {
	s, err := c.StartSession(w.Context(), key, time.Minute)
	w.must(err)
	within := call
	within.Session = s.Token
	if a := w.want(w.client(4), within, batch.Allowed); a.SessionID != s.ID || a.Tenant != "acme" || c.Version() != s.Version {
		w.Errorf("got %+v for %+v; the token is %d", a, s, c.Version())
	}
	w.must(c.EndSession(w.Context(), key, s.Token))
	w.want(c, within, batch.SessionInvalid)
	_, err = c.StartSession(w.Context(), "no such key", time.Minute)
	if r, ok := errors.AsType[*client.Refusal](err); !ok || r.Reason != batch.KeyUnknown {
		w.Errorf("an unknown key got %v", err)
	}
	_, err = c.StartSession(w.Context(), key, time.Millisecond)
	if r, ok := errors.AsType[*client.Refusal](err); !ok || r.Reason != batch.BadRequest || r.Detail == "" {
		w.Errorf("a session of no seconds got %v", err)
	}

	// Another region can end a session that has not reached it yet.
	s, err = c.StartSession(w.Context(), key, time.Minute)
	w.must(err)
	if left := time.Until(s.Expires); left < 0 || left > time.Minute {
		w.Errorf("a session of a minute has %v left", left)
	}
	w.must(w.client(4).EndSession(w.Context(), key, s.Token))
}

func keys(w world, c *client.Client) {
	keeper := w.Keepers()[0].Admin
	portal, err := client.NewKeys(client.KeysConfig{Keepers: []string{"http://127.0.0.1:1", keeper}, Token: w.AdminToken}) // the first is down
	w.must(err)
	made, err := portal.Create(w.Context(), client.KeySpec{Tenant: "acme", Name: "billing job", Scopes: []string{"read"}})
	w.must(err)
	c.Observe(made.Version)
	withIt := call
	withIt.Key = made.Secret
	w.want(c, withIt, batch.Allowed)
	found := 0
	for info, err := range portal.List(w.Context(), "acme") {
		if w.must(err); info.Key.Id == made.ID && info.Key.Name == "billing job" && strings.HasSuffix(made.Secret, info.Key.Hint) && info.CreatedAt != nil {
			found++
		}
	}
	if found != 1 || len(made.Hint) != 4 {
		w.Errorf("%+v is listed %d times", made, found)
	}

	var preflights int
	api := w.clientWith(client.Config{KeyHeader: "X-Api-Key", AllowPreflights: true}, 0)
	api.Observe(made.Version)
	handler := api.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, decided := client.FromContext(r.Context()); !decided && r.Header["Tollgate-Tenant"] == nil {
			preflights++
		}
	}), nil)
	send := func(method string, status int, h http.Header) http.Header {
		r, out := httptest.NewRequest(method, "/", nil), httptest.NewRecorder()
		r.Header = h
		if handler.ServeHTTP(out, r); out.Code != status {
			w.Errorf("%s with %v got %d %s", method, h, out.Code, out.Body)
		}
		return out.Header()
	}
	basic := []string{"Basic " + base64.StdEncoding.EncodeToString([]byte(made.Secret+":"))}
	preflight := http.Header{"Origin": {"https://shop.example"}, "Access-Control-Request-Method": {"POST"}, "Tollgate-Tenant": {"forged"}}
	send("GET", 200, http.Header{"Authorization": basic})
	send("GET", 200, http.Header{"X-Api-Key": {made.Secret}})
	send("GET", 400, http.Header{"X-Api-Key": {made.Secret}, "Authorization": basic})
	send("OPTIONS", 200, preflight)
	if refusal := send("POST", 401, preflight); preflights != 1 || refusal.Get("Tollgate-Decision-Id") == "" {
		w.Errorf("%d calls passed as preflights, and a refusal had %v", preflights, refusal)
	}

	version, err := portal.Revoke(w.Context(), made.ID)
	w.must(err)
	c.Observe(version)
	w.want(c, withIt, batch.KeyRevoked)
	test, err := portal.Create(w.Context(), client.KeySpec{Tenant: "acme", Prefix: "sk_test_"})
	w.must(err)
	if _, err := portal.Create(w.Context(), client.KeySpec{Tenant: "acme", Prefix: "sk test"}); err == nil || test.Hint != test.Secret[:8]+test.Secret[len(test.Secret)-4:] {
		w.Errorf("a bad prefix got %v, and a good one the hint %q", err, test.Hint)
	}
	c.Observe(test.Version)
	withIt.Key = test.Secret
	w.want(c, withIt, batch.Allowed)
	if _, err := portal.Create(w.Context(), client.KeySpec{Tenant: "nobody"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		w.Errorf("a key of an unknown tenant got %v", err)
	}
}

func middleware(w world, c *client.Client) {
	handler := c.Middleware(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		a, _ := client.FromContext(r.Context())
		fmt.Fprint(out, a.Tenant, r.Header["Tollgate-Tenant"], r.Header["Tollgate-Session-Id"])
	}), func(r *http.Request, call *client.Call) {
		if r.URL.Path == "/large" {
			call.Amount = new(int64(101))
		}
	})
	for _, c := range []struct{ path, header, want string }{
		{"/", "Tollgate-Tenant: root", "200 acme[acme] []"},
		{"/", "Tollgate-Session-Id: forged", "200 acme[acme] []"},
		{"/", "Tollgate-Min-Version: 99999999", `503 .*"version_ahead"`},
		{"/", "Tollgate-Amount: 101", "200 acme[acme] []"}, // and the forged token has not stuck
		{"/large", "Tollgate-Amount: 1", `403 .*"rule"`},
		{"/", "Authorization: Bearer another", `400 .*"bad_request"`},
		{"/" + strings.Repeat("x", 2<<20), "A: b", `400 .*"bad_request"`},
	} {
		r, out := httptest.NewRequest("GET", c.path, nil), httptest.NewRecorder()
		name, value, _ := strings.Cut(c.header, ": ")
		r.Header.Add("Authorization", "Bearer "+key)
		r.Header.Add(name, value)
		handler.ServeHTTP(out, r)
		got := fmt.Sprint(out.Code, " ", out.Body)
		if start, within, _ := strings.Cut(c.want, ".*"); !strings.HasPrefix(got, start) || !strings.Contains(got, within) {
			w.Errorf("%s: got %s, want %s", c.header, got, c.want)
		}
		if out.Code == 200 && out.Header().Get("Tollgate-Version") == "" {
			w.Error("the caller is not told the version")
		}
	}
}

// One tenant's calls wait their turn until some are shed. The stream stays, and carries the other tenant's calls.
func TestAlone_ACostlyNeighbourDoesNotEndTheStream(t *testing.T) {
	// A gate gives costly calls a share of its cores, and with 32 could keep up with the loop below.
	w, _ := up(t, cluster.Options{Env: []string{"GOMAXPROCS=2"}})
	costly := client.Call{Key: "costly", Method: "GET", URI: "/" + strings.Repeat("a", 8000), IP: call.IP}
	changes := `{"putTenant": {"id": "costly"}}, {"putKey": {"tenant": "costly", "id": "` + policy.HashKey([]byte(costly.Key)).String() + `"}}`
	for i := range 60 {
		rule := "permit (principal, action, resource) unless { !(" + strings.Repeat(`resource.path like "*aab*" || `, 500) + "false) };" // which no index covers
		changes += fmt.Sprintf(`, {"putRule": {"tenant": "costly", "id": "%d", "cedar": %q}}`, i, rule)
	}
	c, err := client.New(client.Config{Gates: []client.Gate{{GRPC: w.Gates()[0].GRPC}}, MaxWait: 200 * time.Millisecond, Timeout: 600 * time.Millisecond})
	w.must(err)
	defer c.Close()
	c.Observe(w.apply("costly", changes))
	for a, _ := c.Check(w.Context(), call); !a.Allowed(); a, _ = c.Check(w.Context(), call) {
		w.must(w.Context().Err())
	}
	var callers sync.WaitGroup
	defer callers.Wait()
	const enough = 200
	var shed atomic.Int32
	for deadline := time.Now().Add(20 * time.Second); shed.Load() < enough && !w.Failed(); time.Sleep(time.Millisecond) {
		callers.Go(func() {
			if a, err := c.Check(w.Context(), costly); err != nil {
				w.Error("a costly call was lost:", err)
			} else if a.Reason == batch.Overloaded {
				shed.Add(1)
			}
		})
		if w.want(c, call, batch.Allowed); time.Now().After(deadline) {
			w.Errorf("only %d costly calls were shed", shed.Load())
		}
	}
	for range 100 { // while the last of them wait
		w.want(c, call, batch.Allowed)
		time.Sleep(10 * time.Millisecond)
	}
}

// A restore loses the version that a client holds. That is no fault of its callers.
func restore(w world, c *client.Client) {
	file, keeper := filepath.Join(w.TempDir(), "backup"), w.Keepers()[0]
	run := func(args ...string) {
		if said, err := exec.Command(clustertest.Binary(w, "tollgate"), args...).CombinedOutput(); err != nil {
			w.Fatalf("%v: %s", err, said)
		}
	}
	run("backup", file, "--admin", keeper.Admin, "--token", w.AdminToken)
	lost := w.apply("lost", "")
	for _, k := range w.Keepers() {
		w.fault(cluster.Wipe, k.Name)
	}
	run("restore", file, "--none-missing", "--config", keeper.Config)
	w.fault(cluster.Start, cluster.All)
	w.must(w.WaitCurrent(w.Context()))
	for restored := w.apply("restored", ""); c.Version() < restored; time.Sleep(50 * time.Millisecond) {
		c.Check(w.Context(), call)
	}
	w.must(w.WaitReady(w.Context()))

	checker, starter := w.client(0), w.client(0)
	checker.Observe(lost)
	starter.Observe(lost)
	w.want(checker, call, batch.Allowed)
	_, err := starter.StartSession(w.Context(), key, time.Minute)
	w.must(err)

	// A caller who holds a lost version must hear so, though the client's own token is higher,
	// whether or not the gate has shown the client that version yet.
	holder, fresh := call, w.client(0)
	holder.MinVersion = lost
	fresh.Observe(checker.Version())
	w.want(checker, holder, batch.VersionLost)
	w.want(fresh, holder, batch.VersionLost)
	holder.MinVersion = 1
	latest := w.apply("latest", "")
	fresh.Observe(latest)
	if a := w.want(fresh, holder, batch.Allowed); a.Version < latest {
		w.Errorf("a caller's old token took the client back from version %d to %d", latest, a.Version)
	}
}

// Whatever befalls the first gate, every call is allowed, at a version no lower than any before it.
func failover(w world, c *client.Client) {
	var callers sync.WaitGroup
	var done atomic.Bool
	defer callers.Wait()
	defer done.Store(true)
	for range 8 {
		callers.Go(func() {
			for !done.Load() && !w.Failed() {
				if before := c.Version(); w.want(c, call, batch.Allowed).Version < before {
					w.Error("the version went backward")
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	first := w.Regions[0]
	for _, f := range []struct {
		do, undo cluster.Verb
		target   string
		lasts    time.Duration
	}{
		{cluster.Kill, cluster.Start, first.Gates[0].Name, 0},
		{cluster.Stop, cluster.Start, first.Gates[0].Name, 0},
		{cluster.Pause, cluster.Resume, first.Gates[0].Name, 2 * time.Second},
		{cluster.Cut, cluster.Heal, first.Name, 2 * time.Second},
	} {
		w.fault(f.do, f.target)
		c.Observe(w.apply(string(f.do), ""))
		time.Sleep(f.lasts)
		w.fault(f.undo, f.target)
		w.must(w.WaitReady(w.Context()))
		time.Sleep(500 * time.Millisecond) // for the client to go back to it
	}
}

func noGate(w world, c *client.Client) {
	w.fault(cluster.Kill, w.Gates()[0].Name)
	w.fault(cluster.Kill, w.Gates()[1].Name)
	if a, err := c.Check(w.Context(), call); a.Allowed() || !errors.Is(err, client.ErrUnreachable) {
		w.Errorf("got %+v, %v", a, err)
	}
	out := httptest.NewRecorder()
	if c.Middleware(http.NotFoundHandler(), nil).ServeHTTP(out, httptest.NewRequest("GET", "/", nil)); out.Code != 503 {
		w.Errorf("the middleware answered %d", out.Code)
	}
}

func (w world) client(gates ...int) *client.Client { return w.clientWith(client.Config{}, gates...) }

func (w world) clientWith(cfg client.Config, gates ...int) *client.Client {
	for _, i := range gates {
		cfg.Gates = append(cfg.Gates, client.Gate{GRPC: w.Gates()[i].GRPC})
	}
	c, err := client.New(cfg)
	w.must(err)
	w.Cleanup(c.Close)
	return c
}

func (w world) want(c *client.Client, call client.Call, reason batch.Reason) client.Answer {
	w.Helper()
	a, err := c.Check(w.Context(), call)
	if err != nil || a.Reason != reason {
		w.Errorf("got %q, %v; want %q", a.Reason, err, reason)
	}
	return a
}

// apply saves changes by way of the second region, which no fault here touches.
func (w world) apply(id, changes string) uint64 {
	request := new(tollgatev1.ApplyRequest)
	w.must(protojson.Unmarshal(fmt.Appendf(nil, `{"id": %q, "changes": [%s]}`, id, changes), request))
	for attempt := 0; ; attempt++ {
		saved, err := w.Admin(w.Keepers()[1]).Apply(w.Context(), connect.NewRequest(request))
		if connect.CodeOf(err) != connect.CodeUnavailable || attempt == 100 {
			w.must(err)
			return saved.Msg.Version
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (w world) fault(verb cluster.Verb, target string) {
	_, err := w.Inject(w.Context(), cluster.Fault{Verb: verb, Target: target})
	w.must(err)
}

func (w world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}
