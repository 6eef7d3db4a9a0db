package front_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"github.com/tollgate/tollgate/internal/config"
)

// A forward-auth that is pointed at the wrong port takes any 2xx for an allow.
func TestTheGRPCPortSays415ToWhatIsNotGRPC(t *testing.T) {
	s := up(t, nil)
	h2 := &http.Transport{Protocols: new(http.Protocols)}
	h2.Protocols.SetUnencryptedHTTP2(true)
	defer h2.CloseIdleConnections()
	for _, path := range []string{"/v1/check", "/grpc.health.v1.Health/Check"} {
		for _, c := range [][2]string{{"GET", ""}, {"HEAD", ""}, {"POST", "application/json"}, {"GET", "application/grpc"}, {"POST", "application/grpc-web"}} {
			r, _ := http.NewRequest(c[0], "http://"+s.gate.GRPC+path, nil)
			r.Header.Set("Content-Type", c[1])
			got, err := h2.RoundTrip(r)
			s.must(err)
			if got.Body.Close(); got.StatusCode != http.StatusUnsupportedMediaType {
				t.Errorf("%q at %s got %s", c, path, got.Status)
			}
		}
	}
	// A forward-auth may copy the method and the content type of a caller that has chosen them for this.
	r, _ := http.NewRequest("POST", "http://"+s.gate.GRPC+"/v1/check", nil)
	r.Header.Set("Content-Type", "application/grpc")
	got, err := h2.RoundTrip(r)
	s.must(err)
	if got.Body.Close(); got.StatusCode != http.StatusNotFound {
		t.Errorf("an unknown method got %s", got.Status)
	}
}

func TestAPreflightCarriesNothingThroughTheProxy(t *testing.T) {
	s := proxied(t, func(g *config.Gate) { g.AllowPreflights = true })
	const preflight = "OPTIONS / HTTP/1.1\r\nHost: g\r\nOrigin: https://shop.example\r\nAccess-Control-Request-Method: POST\r\n"
	for rest, want := range map[string]int{
		"\r\n": 200, "Content-Length: 0\r\n\r\n": 200, bearer + "\r\nContent-Length: 1\r\n\r\nx": 200,
		"Content-Length: 1\r\n\r\nx": 401, "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n": 401,
		"Connection: upgrade\r\nUpgrade: websocket\r\n\r\n": 401,
	} {
		if got := s.dialProxy().send(preflight + rest); got.StatusCode != want {
			t.Errorf("%q got %d, want %d", rest, got.StatusCode, want)
		}
	}
}

func TestAPageCanReadARefusalOnlyWherePreflightsAreAllowed(t *testing.T) {
	for allowed, want := range map[bool]string{true: "**", false: ""} {
		s := proxied(t, func(g *config.Gate) { g.AllowPreflights = allowed })
		cors := func(h http.Header) string {
			return h.Get("Access-Control-Allow-Origin") + h.Get("Access-Control-Expose-Headers")
		}
		checked, err := authv3.NewAuthorizationClient(s.generated()).Check(t.Context(), envoyCheck("/", "192.0.2.1"))
		s.must(err)
		denied := checked.GetDeniedResponse().GetHeaders()
		for front, got := range map[string]string{
			"the proxy": cors(s.send(web, "http://"+s.gate.Proxy.Listen).Header),
			"a check":   cors(s.get("/v1/check").Header),
			"Envoy":     headerIn(denied, "access-control-allow-origin") + headerIn(denied, "access-control-expose-headers"),
		} {
			if got != want {
				t.Errorf("with allow_preflights %v, %s said %q", allowed, front, got)
			}
		}
		if got := cors(s.send(web, "http://"+s.gate.Proxy.Listen, bearer).Header); got != "" {
			t.Errorf("an allow said %q, which is for the API to say", got)
		}
		s.stopGate()
		s.stopKeeper()
	}
}

func TestTheProxyTakesOnlyATrustedProxysWordOnTheScheme(t *testing.T) {
	for trusted, want := range map[string]string{"127.0.0.1/32": "https", "10.0.0.0/8": "http"} {
		s := proxied(t, func(g *config.Gate) { g.TrustedProxies = []netip.Prefix{netip.MustParsePrefix(trusted)} })
		got := s.dialProxy().send(start + bearer + "\r\nX-Forwarded-Proto: forged, https\r\nX-Forwarded-For: 192.0.2.1\r\nX-Forwarded-For: 192.0.2.2\r\n\r\n")
		if got.StatusCode != http.StatusOK || got.Header.Get("Scheme") != want {
			t.Errorf("trusting %s, got %d %v", trusted, got.StatusCode, got.Header)
		}
		s.stopGate()
		s.stopKeeper()
	}
}

func TestACallerIsToldOfTheAPIsOwnLimitsToo(t *testing.T) {
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Header().Set("RateLimit", `"exports";r=0;t=30`)
		w.Header().Set("RateLimit-Policy", `"exports";q=1;w=30`)
	}))
	defer upstream.Close()
	s := up(t, func(g *config.Gate) { g.Proxy = &config.Proxy{Listen: freeAddress(t), Upstream: upstream.URL} })
	s.apply(`{"putLimit": {"tenant": "acme", "name": "api", "limit": 1000000, "windowSeconds": 86400}}`)
	s.eventually("both limits are named", func() bool {
		h := s.send(web, "http://"+s.gate.Proxy.Listen, bearer).Header
		both := fmt.Sprint(h.Values("RateLimit"), h.Values("RateLimit-Policy"))
		return strings.Count(both, `"api"`) == 2 && strings.Count(both, `"exports"`) == 2
	})
	s.eventually("Envoy is told to append", func() bool {
		got, err := authv3.NewAuthorizationClient(s.generated()).Check(t.Context(), envoyCheck("/", "192.0.2.1", bearer))
		s.must(err)
		appended := 0
		for _, o := range got.GetOkResponse().GetResponseHeadersToAdd() {
			//lint:ignore SA1019 it is the field that ext_authz reads
			if strings.HasPrefix(o.Header.Key, "ratelimit") && o.GetAppend().GetValue() {
				appended++
			}
		}
		return appended == 2
	})
}

func TestAProxyBehindABalancerIsToldTheAddressThatWasJudged(t *testing.T) {
	s := up(t, func(g *config.Gate) { g.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")} })
	for list, want := range map[string]string{"192.0.2.9, 203.0.113.8, 10.0.0.1": "203.0.113.8", "203.0.113.8": ""} {
		got := s.get("/v1/check", bearer, "X-Forwarded-Method: GET", "X-Forwarded-Uri: /", "X-Forwarded-For: "+list)
		if got.StatusCode != http.StatusOK || got.Header.Get("Tollgate-Address") != want {
			t.Errorf("for %s, got %d %v", list, got.StatusCode, got.Header)
		}
	}
}
