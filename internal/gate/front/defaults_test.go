package front_test

import (
	"net/http"
	"net/netip"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestTheAPIGetsNoKeyThatWasNotChecked(t *testing.T) {
	s := before(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Got", r.Header.Get("Authorization"))
	}, func(g *config.Gate) { g.KeyHeader = "apikey" })
	id := policy.HashKey([]byte("stolen")).String()
	s.apply(`{"putKey": {"tenant": "acme", "id": "` + id + `"}}`)
	s.apply(`{"revokeKey": {"id": "` + id + `"}}`)
	for _, scheme := range []string{"Bearer", "Token"} { // the first is the control
		if got := s.visit("GET /", "Apikey: "+key, "Authorization: "+scheme+" stolen").answer.Header.Get("Got"); got != "" {
			t.Fatalf("beside a good key, the API got %q", got)
		}
	}
}

// The test plays the balancer, and 127.0.0.0/8 is the private network.
func TestABalancerDoesNotMakeEveryCallerPrivateInSilence(t *testing.T) {
	passesInSilence := func(trusted ...netip.Prefix) bool {
		s := proxied(t, func(g *config.Gate) { g.TrustedProxies = trusted })
		edit := new(tollgatev1.ApplyRequest)
		s.must(protojson.Unmarshal([]byte(`{"changes": [`+forbid("private", `!context.ip.isInRange(ip("127.0.0.0/8"))`)+`]}`), edit))
		var warnings []string
		s.eventually("the rule is saved", func() bool {
			saved, err := s.admin.Apply(t.Context(), authorized(s, edit))
			if err == nil {
				s.version, warnings = saved.Msg.Version, saved.Msg.Warnings
			}
			return err == nil
		})
		return len(warnings) == 0 && s.visit("GET /", bearer, "X-Forwarded-For: 203.0.113.7").answer.StatusCode == http.StatusOK
	}
	if passesInSilence(netip.MustParsePrefix("127.0.0.0/8")) {
		t.Fatal("control: trusted_proxies did nothing")
	}
	if passesInSilence() {
		t.Error("a caller from the internet passed a rule for the private network, and nothing warned of that")
	}
}

// The Go middleware of 0.1.0 sends an empty bearer, or another scheme, as a call with no key and no other mark.
func TestAnOldClientsBadCredentialIsNotAnonymous(t *testing.T) {
	if knownbug.Shows(t, "CL11", "with an anonymous tenant, it got 200") {
		return
	}
	s := up(t, nil)
	ask := func() (reason batch.Reason) {
		s.eventually("the gate decides a call", func() bool {
			old, stream := call(1, "/docs/start"), s.dial()
			old.Key, old.MinVersion = nil, s.version
			s.must(stream.Send(messageOf(old)))
			reason = s.reasons(stream, 1)[old.ID]
			return reason.Status() != http.StatusServiceUnavailable
		})
		return reason
	}
	if reason := ask(); reason != batch.KeyUnknown {
		t.Fatalf("control: got %q", reason)
	}
	s.apply(publicDocs...)
	if reason := ask(); reason != batch.KeyUnknown {
		t.Errorf("with an anonymous tenant, it got %d", reason.Status())
	}
}
