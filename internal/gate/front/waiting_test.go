package front_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front"
	"github.com/tollgate/tollgate/internal/gate/front/released"
)

// Every test of this package runs with read buffers overwritten as they are released.
func init() { released.Overwrite() }

// withEveryListener adds the listeners that a site's gate lacks.
func withEveryListener(t *testing.T, g *config.Gate) {
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(upstream.Close)
	g.SPOE, g.Proxy = freeAddress(t), &config.Proxy{Listen: freeAddress(t), Upstream: upstream.URL}
}

// listeners has a way to send a call of acme's to each listener. Each returns the answer's status.
func (s *site) listeners() map[string]func(*batch.Call) int {
	return map[string]func(*batch.Call) int{
		"http": func(c *batch.Call) int {
			described := []string{bearer, "X-Forwarded-Method: GET", "X-Forwarded-Uri: " + string(c.URI), "X-Forwarded-For: 192.0.2.1"}
			return s.get("/v1/check", append(described, headersOf(c)...)...).StatusCode
		},
		"proxy": func(c *batch.Call) int {
			return s.send(web, "http://"+s.gate.Proxy.Listen+string(c.URI), append(headersOf(c), bearer)...).StatusCode
		},
		"stream": func(c *batch.Call) int {
			stream := s.dial()
			s.must(stream.Send(messageOf(c)))
			defer stream.Close()
			return s.reasons(stream, 1)[c.ID].Status()
		},
		"envoy": func(c *batch.Call) int {
			conn := s.generated()
			defer conn.Close()
			got, err := authv3.NewAuthorizationClient(conn).Check(s.Context(), envoyCheck(string(c.URI), "192.0.2.1", append(headersOf(c), bearer)...))
			s.must(err)
			return max(int(got.GetDeniedResponse().GetStatus().GetCode()), http.StatusOK)
		},
		"spoe": func(c *batch.Call) (status int) {
			var pairs []string
			for _, h := range headersOf(c) {
				pairs = append(pairs, strings.SplitN(h, ": ", 2)...)
			}
			e, _ := s.engine(framesOf(16 << 10))
			defer e.Close()
			e.Write(notify(nil, 1, spoeCheck(string(c.URI), pairs...)))
			_, outcome := e.ack()
			status = map[string]int{"allow": http.StatusOK, "": http.StatusServiceUnavailable}[outcome]
			fmt.Sscan(outcome, &status)
			return status
		},
	}
}

// headersOf returns the headers that stand for a call's optional fields.
func headersOf(c *batch.Call) (headers []string) {
	for _, a := range c.Attrs {
		headers = append(headers, fmt.Sprintf("Tollgate-Attr-%s: %s", a.Name, a.Value))
	}
	if c.HasAmount {
		headers = append(headers, fmt.Sprint("Tollgate-Amount: ", c.Amount))
	}
	if c.HasCost {
		headers = append(headers, fmt.Sprint("Tollgate-Cost: ", c.Cost))
	}
	if c.Traceparent != nil {
		headers = append(headers, "Traceparent: "+string(c.Traceparent))
	}
	return headers
}

// decided sends a call until its answer is no retry.
func (s *site) decided(send func(*batch.Call) int, c *batch.Call) (status int) {
	s.Helper()
	s.eventually("a call is decided", func() bool {
		status = send(c)
		return status != http.StatusServiceUnavailable && status != http.StatusTooManyRequests
	})
	return status
}

// At a front, every call with a limit waits for another gate, and its listener reads on meanwhile.
func TestACallThatWaitsIsRecordedAsItCame(t *testing.T) {
	const trace = "4bf92f3577b34da6a3ce929d0e0e4736"
	s, logged := up(t, nil), filepath.Join(t.TempDir(), "decisions")
	s.gate = s.front
	withEveryListener(t, &s.gate)
	s.gate.DecisionLog = &config.DecisionLog{Path: logged, Sample: 1}
	changes := []string{`{"putLimit": {"tenant": "acme", "name": "api", "limit": 1000000, "windowSeconds": 1}}`}
	for name := range s.listeners() {
		when := fmt.Sprintf(`resource.path == "/%s" && resource.hasTag("via") && resource.getTag("via") == "%[1]s"`, name)
		if name == "proxy" { // which takes no attributes
			when = `resource.path == "/proxy"`
		}
		changes = append(changes, fmt.Sprintf(`{"putRule": {"tenant": "acme", "id": %q, "shadow": true, "cedar": %q}}`, name, "forbid (principal, action, resource) when { "+when+" };"))
	}
	s.apply(changes...)
	s.run(func(ctx context.Context, log *slog.Logger) error { return gate.Run(ctx, s.gate, log, front.Listen) })
	s.eventually("the front is ready", func() bool { return s.get("/readyz").StatusCode == http.StatusOK })

	for name, send := range s.listeners() {
		c := call(1, "/"+name)
		c.Attrs, c.Traceparent = []batch.Attr{{Name: []byte("via"), Value: []byte(name)}}, []byte("00-"+trace+"-00f067aa0ba902b7-01")
		if status := s.decided(send, c); status != http.StatusOK {
			t.Fatalf("%s: got %d", name, status)
		}
	}

	var lines []byte
	s.eventually("the calls are logged", func() bool {
		lines, _ = os.ReadFile(logged)
		return strings.Count(string(lines), `"allow"`) == len(s.listeners()) && strings.HasSuffix(string(lines), "\n")
	})
	for line := range strings.Lines(string(lines)) {
		var d map[string]string
		if s.must(json.Unmarshal([]byte(line), &d)); d["method"] != "GET" || d["trace_id"] != trace || s.listeners()[strings.TrimPrefix(d["path"], "/")] == nil {
			t.Errorf("the log has %s", line)
		}
	}
	var rules []*tollgatev1.ShadowRule
	s.eventually("every shadow rule has counted its call", func() bool {
		report, err := s.admin.ShadowRules(t.Context(), authorized(s, &tollgatev1.ShadowRulesRequest{Tenant: "acme"}))
		if err != nil {
			return false
		}
		rules = report.Msg.Rules
		return !slices.ContainsFunc(rules, func(r *tollgatev1.ShadowRule) bool { return r.WouldRefuse == 0 })
	})
	for _, r := range rules {
		if len(r.Samples) == 0 || r.Samples[0].Path != "/"+r.Rule.Id {
			t.Errorf("%s has the samples %v", r.Rule.Id, r.Samples)
		}
	}
}
