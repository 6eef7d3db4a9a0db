package front_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
)

func (s *site) why(id string) *tollgatev1.WhyResponse {
	s.Helper()
	answer, err := s.admin.Why(s.Context(), authorized(s, &tollgatev1.WhyRequest{Id: id}))
	s.must(err)
	return answer.Msg
}

func TestEveryFrontGivesARefusalAnIDThatExplainsIt(t *testing.T) {
	upstream := httptest.NewServer(http.NotFoundHandler())
	defer upstream.Close()
	s := up(t, func(g *config.Gate) {
		g.Proxy, g.SessionsPerSecond = &config.Proxy{Listen: freeAddress(t), Upstream: upstream.URL}, 1
	})
	s.apply(forbid("host", `resource.host == "internal.example"`))
	s.eventually("the rule has arrived", func() bool { return s.check("X-Forwarded-Host: internal.example").StatusCode == http.StatusForbidden })

	const header = "Tollgate-Decision-Id"
	request := envoyCheck("/", "192.0.2.1", bearer)
	request.Attributes.Request.Http.Host = "Internal.Example:8443"
	fromEnvoy, err := authv3.NewAuthorizationClient(s.generated()).Check(t.Context(), request)
	s.must(err)
	onStream := call(1, "/")
	onStream.Host = []byte("internal.example.")
	for front, c := range map[string][2]string{
		"forward": {s.check("X-Forwarded-Host: internal.example").Header.Get(header), "host"},
		"envoy":   {headerIn(fromEnvoy.GetDeniedResponse().GetHeaders(), strings.ToLower(header)), "host"},
		"stream":  {string(s.answerTo(onStream).DecisionID), "host"},
		"proxy":   {s.send(web, "http://"+s.gate.Proxy.Listen+"/admin", bearer).Header.Get(header), "admin"},
	} {
		if got := s.why(c[0]); got.Rule.GetId() != c[1] || got.Key.GetTenant() != "acme" {
			t.Errorf("%s: %v", front, got)
		}
	}

	var refused *batch.Answer
	s.eventually("a session is refused", func() bool {
		refused = s.answerTo(&batch.Call{Key: []byte(key), Action: batch.StartSession, TTLSeconds: 60})
		return refused.Reason == batch.LimitReached
	})
	if got := s.why(string(refused.DecisionID)); !strings.Contains(got.Summary, "sessions_per_second") {
		t.Errorf("a session over the allowance: %v", got)
	}
}

func (s *site) answerTo(c *batch.Call) *batch.Answer {
	s.Helper()
	stream, a := s.dial(), new(batch.Answer)
	defer stream.Close()
	s.must(stream.Send(batch.AppendCall(nil, c)))
	msg, err := stream.Recv()
	s.must(err)
	_, err = batch.NextAnswer(msg, a)
	s.must(err)
	return a
}

func TestWhyNamesAPlansLimitAndUndoPutsThePlanBack(t *testing.T) {
	s := up(t, nil)
	plan := func(api, other int) string {
		return fmt.Sprintf(`{"putPlan": {"id": "free", "limits": [{"name": "api", "limit": %d, "windowSeconds": 60},
			{"name": "other", "limit": %d, "windowSeconds": 60, "pathPrefix": "/other"}]}}`, api, other)
	}
	awaitStatus := func(status int) (got response) {
		s.eventually(fmt.Sprint("a call gets ", status), func() bool {
			got = s.check(fmt.Sprint("Tollgate-Min-Version: ", s.version))
			return got.StatusCode == status
		})
		return got
	}
	undo := func(version uint64) {
		saved, err := s.admin.Undo(t.Context(), authorized(s, &tollgatev1.UndoRequest{Version: version}))
		s.must(err)
		s.version = saved.Msg.Version
	}
	s.apply(plan(1000, 1))
	joined := s.apply(`{"putTenant": {"id": "acme", "allowByDefault": true, "plan": "free"}}`)
	lowered := s.apply(plan(0, 1))
	unrelated := s.apply(plan(0, 2))
	id := awaitStatus(http.StatusTooManyRequests).Header.Get("Tollgate-Decision-Id")

	raised := s.apply(plan(1000, 2))
	awaitStatus(http.StatusOK)
	undo(raised)
	awaitStatus(http.StatusTooManyRequests)
	undo(joined)
	awaitStatus(http.StatusOK)
	s.apply(`{"deletePlan": {"id": "free"}}`, `{"putLimit": {"tenant": "acme", "name": "api", "limit": 7, "windowSeconds": 60}}`)

	got := s.why(id)
	if len(got.Limits) != 1 || got.Limits[0].Plan != "free" || got.Limits[0].Limit.Name != "api" || got.Limits[0].Limit.Limit != 0 || got.Version != unrelated {
		t.Errorf("got %v", got)
	}
	if len(got.Causes) != 2 || got.Causes[0].Version != lowered || got.Causes[1].Version != joined {
		t.Errorf("the limit was lowered at %d and the tenant joined at %d, and the causes are %v", lowered, joined, got.Causes)
	}
}
