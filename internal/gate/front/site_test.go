package front_test

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/cli/setup"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/port"
)

const key = "a key of acme's"

// A site is a real keeper and a real gate in this process. Its tenant, acme, may do anything but
// reach /admin, call from 198.51.100.0/24, or move more than 100.
type site struct {
	*testing.T
	keeper               config.Keeper
	gate                 config.Gate
	front                config.Gate // for a test to start, if it wants one
	admin                tollgatev1connect.AdminServiceClient
	token                string
	version              uint64 // of the last change
	stopKeeper, stopGate func()
	stalls               func() host.Stalls
	excuse               sync.Once // for the summary of `make test`
}

// newSite starts nothing.
func newSite(t *testing.T) *site {
	s, dir := &site{T: t, stalls: host.WatchStalls(t.Context())}, t.TempDir()
	written, err := setup.Plan{
		Keepers: []setup.Keeper{{Name: "here/keeper", Host: "127.0.0.1", Port: "1", AdminPort: "2"}},
		Gates: []setup.Gate{
			{Name: "here/gate", HTTP: freeAddress(t), GRPC: freeAddress(t)},
			{Name: "here/front", HTTP: freeAddress(t), GRPC: freeAddress(t), Front: true},
		},
	}.Write(dir)
	s.must(err)
	s.keeper, err = config.LoadKeeper(filepath.Join(dir, "here/keeper/keeper.yaml"))
	s.must(err)
	s.gate, err = config.LoadGate(filepath.Join(dir, "here/gate/gate.yaml"))
	s.must(err)
	s.front, err = config.LoadGate(filepath.Join(dir, "here/front/gate.yaml"))
	s.must(err)
	s.token, err = setup.Token(written.TokenFile)
	s.must(err)
	s.keeper.Listen, s.keeper.Admin, s.keeper.AdminTLS = freeAddress(t), freeAddress(t), nil
	s.keeper.Keepers[0].Address = s.keeper.Listen
	for _, g := range []*config.Gate{&s.gate, &s.front} {
		g.Keepers[0].Address, g.PublicTLS, g.Plaintext, g.TrustFacts = s.keeper.Listen, nil, false, true
	}
	s.admin = tollgatev1connect.NewAdminServiceClient(web, "http://"+s.keeper.Admin)
	return s
}

func up(t *testing.T, tune func(*config.Gate)) *site {
	s := newSite(t)
	if tune != nil {
		tune(&s.gate)
	}
	s.startKeeper()
	s.apply(`{"putTenant": {"id": "acme", "allowByDefault": true}}`,
		`{"putKey": {"tenant": "acme", "id": "`+policy.HashKey([]byte(key)).String()+`"}}`,
		forbid("admin", `resource.path like "/admin*"`),
		forbid("network", `context.ip.isInRange(ip("198.51.100.0/24"))`),
		forbid("amount", `context has amount && context.amount > 100`))
	s.stopGate = s.run(func(ctx context.Context, log *slog.Logger) error { return gate.Run(ctx, s.gate, log, front.Listen) })
	s.eventually("the gate is ready", func() bool { return s.get("/readyz").StatusCode == http.StatusOK })
	return s
}

func forbid(id, when string) string {
	rule := &tollgatev1.Rule{Tenant: "acme", Id: id, Cedar: "forbid (principal, action, resource) when { " + when + " };"}
	return `{"putRule": ` + protojson.Format(rule) + `}`
}

func (s *site) startKeeper() {
	cfg := s.keeper
	s.stopKeeper = s.run(func(ctx context.Context, log *slog.Logger) error { return keeper.Run(ctx, cfg, log, nil) })
}

func (s *site) run(node func(context.Context, *slog.Logger) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := node(ctx, slog.New(slog.NewTextHandler(s.Output(), nil))); err != nil {
			s.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	s.Cleanup(stop)
	return stop
}

func authorized[M any](s *site, m *M) *connect.Request[M] {
	r := connect.NewRequest(m)
	r.Header().Set("Authorization", "Bearer "+s.token)
	return r
}

func (s *site) apply(changes ...string) uint64 {
	s.Helper()
	request := new(tollgatev1.ApplyRequest)
	s.must(protojson.Unmarshal([]byte(`{"id": "`+rand.Text()+`", "changes": [`+strings.Join(changes, ",")+`]}`), request))
	s.eventually("a change is saved", func() bool {
		saved, err := s.admin.Apply(s.Context(), authorized(s, request))
		if connect.CodeOf(err) == connect.CodeUnavailable {
			return false
		}
		s.must(err)
		s.version = saved.Msg.Version
		return true
	})
	return s.version
}

// A response has been read to its end. Its status is zero if there was none.
type response struct {
	http.Response
	body string
}

var web = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (s *site) get(path string, headers ...string) response {
	if s.gate.PublicTLS != nil {
		return s.send(secure(s.T, s.gate.PublicTLS), "https://"+s.gate.HTTP+path, headers...)
	}
	return s.send(web, "http://"+s.gate.HTTP+path, headers...)
}

func (s *site) send(c *http.Client, url string, headers ...string) (got response) {
	s.repeatWhileForced(func() bool {
		got = sendOnce(c, url, headers...)
		return isStale(got.Header)
	})
	return got
}

func sendOnce(c *http.Client, url string, headers ...string) response {
	r, _ := http.NewRequest(http.MethodGet, url, nil)
	for _, h := range headers {
		name, value, _ := strings.Cut(h, ": ")
		r.Header.Add(name, value)
	}
	got, err := c.Do(r)
	if err != nil {
		return response{body: err.Error()}
	}
	defer got.Body.Close()
	body, _ := io.ReadAll(got.Body)
	return response{*got, string(body)}
}

const bearer = "Authorization: Bearer " + key

var allowedCall = []string{bearer, "X-Forwarded-Method: GET", "X-Forwarded-Uri: /", "X-Forwarded-For: 192.0.2.1"}

func (s *site) check(headers ...string) response {
	return s.get("/v1/check", append(headers, allowedCall...)...)
}

// checkOnce is for a gate that is stopping, which may not be there to ask again.
func (s *site) checkOnce(headers ...string) response {
	return sendOnce(web, "http://"+s.gate.HTTP+"/v1/check", append(headers, allowedCall...)...)
}

func (s *site) dial() *batch.Stream {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	stream, err := batch.Dial(ctx, s.gate.GRPC, nil)
	s.Cleanup(cancel)
	s.must(err)
	s.Cleanup(func() { stream.Close() })
	return stream
}

func call(id uint64, uri string) *batch.Call {
	return &batch.Call{ID: id, Key: []byte(key), Method: []byte("GET"), URI: []byte(uri), IP: netip.MustParseAddr("192.0.2.1")}
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

func freeAddress(t *testing.T) string {
	p, err := port.Reserve("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Release)
	return p.Address()
}
