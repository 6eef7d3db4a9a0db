package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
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

// passed returns a request as the handler behind Middleware gets it. A preflight needs no gate.
func passed(t *testing.T, r *http.Request) (got *http.Request) {
	r.Method = http.MethodOptions
	r.Header.Set("Origin", "https://shop.example")
	r.Header.Set("Access-Control-Request-Method", "POST")
	c := &Client{cfg: Config{AllowPreflights: true}}
	c.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { got = r }), nil).ServeHTTP(httptest.NewRecorder(), r)
	if got == nil {
		t.Fatal("it was refused")
	}
	return got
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
	for _, h := range [][2]string{{"Authorization", "Bearer\tSTOLEN"}, {"X_api_key", "STOLEN"}, {"X-Api.key", "STOLEN"}, {"X-Api-Keys", "honest"}} {
		r := httptest.NewRequest(http.MethodOptions, "/", nil)
		r.Header = http.Header{"Origin": {"https://shop.example"}, "Access-Control-Request-Method": {"POST"}, h[0]: {h[1]}}
		var got http.Header
		c.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { got = r.Header }), nil).ServeHTTP(httptest.NewRecorder(), r)
		if got == nil || (got[h[0]] != nil) != (h[1] == "honest") {
			t.Errorf("of %q, the handler got %v", h, got)
		}
	}
}
