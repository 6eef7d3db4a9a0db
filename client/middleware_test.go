package client

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
)

// This client has no gate, so it answers 400 only if it has found the fault itself.
func TestMiddlewareRefusesATunnelAndABracketedNameByItself(t *testing.T) {
	handler := new(Client).Middleware(http.NotFoundHandler(), nil)
	for _, c := range []struct {
		method, host string
		want         int
	}{{"CONNECT", "api.example", 400}, {"GET", "[api.example]:80", 400}, {"GET", "[::1]:80", 503}} {
		r, w := httptest.NewRequest(c.method, "/", nil), httptest.NewRecorder()
		r.Host = c.host
		if handler.ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%s at %s got %d, want %d", c.method, c.host, w.Code, c.want)
		}
	}
}

// passed returns a request as the handler behind Middleware gets it, once a gate has allowed it.
func passed(t *testing.T, r *http.Request) *http.Request { return passedWith(t, r, nil) }

func passedWith(t *testing.T, r *http.Request, describe func(*http.Request, *Call)) (got *http.Request) {
	c := &Client{gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
		if !call.IP.IsValid() || call.IP.Zone() != "" {
			return batch.Answer{Reason: batch.BadRequest}
		}
		return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme")}
	})}}
	c.cfg = Config{Timeout: time.Minute, KeyHeader: "X-Api-Key"}
	c.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { got = r }), describe).ServeHTTP(httptest.NewRecorder(), r)
	if got == nil {
		t.Fatal("it was refused")
	}
	return got
}

func TestMiddlewareServesALinkLocalCaller(t *testing.T) {
	r := httptest.NewRequest("GET", "/", nil)
	r.RemoteAddr = "[fe80::1%eth0]:1"
	if got := passed(t, r).Header.Get("Tollgate-Tenant"); got != "acme" {
		t.Errorf("the tenant is %q", got)
	}
}

func TestMiddlewareWithholdsAnAuthorizationThatNoGateChecked(t *testing.T) {
	r := httptest.NewRequest("GET", "/", nil)
	r.Header = http.Header{"X-Api-Key": {"good"}, "Authorization": {"Token revoked"}}
	if got := passed(t, r).Header.Get("Authorization"); got != "" {
		t.Errorf("the handler got %q", got)
	}
}

func TestMiddlewarePassesOnAProxysWordOnlyFromBehindOne(t *testing.T) {
	r := httptest.NewRequest("GET", "/", nil)
	r.Header = http.Header{"X-Forwarded-Proto": {"https"}, "X-Forwarded-Prefix": {"/admin"}, "X_forwarded_uri": {"/admin"}}
	if got := passed(t, r).Header; len(got) != 1 {
		t.Errorf("from a stranger, the handler got %v", got)
	}
	behind := func(_ *http.Request, call *Call) { call.IP = netip.MustParseAddr("203.0.113.7") }
	if got := passedWith(t, r, behind).Header; len(got) != 2 || got.Get("X-Forwarded-Proto") != "https" {
		t.Errorf("behind a proxy, the handler got %v", got)
	}
}

// This client has no gate, so it serves only what it takes for a preflight.
func TestMiddlewareTakesNoCallWithABodyOrAnUpgradeForAPreflight(t *testing.T) {
	handler := (&Client{cfg: Config{AllowPreflights: true}}).Middleware(http.NotFoundHandler(), nil)
	for _, c := range []struct {
		length  int64
		upgrade []string
		want    int
	}{{0, nil, 404}, {1, nil, 503}, {-1, nil, 503}, {0, []string{"websocket"}, 503}} {
		r, w := httptest.NewRequest(http.MethodOptions, "/", nil), httptest.NewRecorder()
		r.ContentLength = c.length
		r.Header = http.Header{"Origin": {"https://shop.example"}, "Access-Control-Request-Method": {"POST"}, "Upgrade": c.upgrade}
		handler.ServeHTTP(w, r)
		if readable := w.Header().Get("Access-Control-Allow-Origin") == "*"; w.Code != c.want || readable != (c.want == 503) {
			t.Errorf("%v got %d with %v", c, w.Code, w.Header())
		}
	}
}

func TestMiddlewarePassesOnNoUpgradeButToWebSocket(t *testing.T) {
	for _, upgrade := range [][]string{{"WebSocket"}, {"h2c"}, {"websocket", "h2c"}, {"websocket, h2c"}} {
		r := httptest.NewRequest("GET", "/", nil)
		r.Header["Upgrade"] = upgrade
		if got := passed(t, r).Header["Upgrade"]; (got != nil) != (upgrade[0] == "WebSocket") {
			t.Errorf("of %q, the handler got %q", upgrade, got)
		}
	}
}

func TestMiddlewarePassesOnNoTrailers(t *testing.T) {
	r := httptest.NewRequest("GET", "/", nil)
	r.Trailer = http.Header{"Tollgate-Tenant": {"victim"}}
	if got := passed(t, r).Trailer; got != nil {
		t.Errorf("the handler got %v", got)
	}
}

func TestMiddlewarePassesOnNoKeyThatItHasNotChecked(t *testing.T) {
	c := &Client{cfg: Config{AllowPreflights: true, KeyHeader: "X-Api-Key"}}
	for _, h := range [][2]string{{"X_api_key", "STOLEN"}, {"X-Api.key", "STOLEN"}, {"X-Api-Keys", "honest"}} {
		r := httptest.NewRequest(http.MethodOptions, "/", nil)
		r.Header = http.Header{"Origin": {"https://shop.example"}, "Access-Control-Request-Method": {"POST"}, h[0]: {h[1]}}
		var got http.Header
		c.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { got = r.Header }), nil).ServeHTTP(httptest.NewRecorder(), r)
		if got == nil || (got[h[0]] != nil) != (h[1] == "honest") {
			t.Errorf("of %q, the handler got %v", h, got)
		}
	}
}

func TestMiddlewareTakesNoCallWithACredentialForAPreflight(t *testing.T) {
	handler := (&Client{cfg: Config{AllowPreflights: true}}).Middleware(http.NotFoundHandler(), nil)
	for _, credential := range []string{"Bearer\tSTOLEN", "Token STOLEN"} {
		r, w := httptest.NewRequest(http.MethodOptions, "/", nil), httptest.NewRecorder()
		r.Header = http.Header{"Origin": {"https://shop.example"}, "Access-Control-Request-Method": {"POST"}, "Authorization": {credential}}
		if handler.ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable { // this client has no gate
			t.Errorf("%q got %d", credential, w.Code)
		}
	}
}

func TestMiddlewareLeavesNothingThatMisleadsAServerBehindIt(t *testing.T) {
	r := httptest.NewRequest("GET", "/", nil)
	r.Header = http.Header{"Connection": {"Upgrade, tollgate-tenant"}, "Script_name": {"/docs"}, "Authorization": {"Bearer\tSTOLEN"}}
	if got := passed(t, r).Header; len(got) != 2 || got.Get("Connection") != "Upgrade" {
		t.Errorf("the handler got %v", got)
	}
}
