package e2e

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// allowAnonymous stands in for a gate that has an anonymous tenant, and takes no key or version token.
func allowAnonymous(rw http.ResponseWriter, r *http.Request) {
	isLook := r.URL.Path == "/nginx/empty-credential"
	switch {
	case isLook && slices.Contains(r.Header["Authorization"], ""):
		rw.WriteHeader(http.StatusConflict)
	case isLook:
		rw.WriteHeader(http.StatusNotFound)
	case r.Header["Authorization"] != nil || r.Header["Tollgate-Min-Version"] != nil:
		rw.Header().Set("Tollgate-Decision", "deny")
		rw.WriteHeader(http.StatusUnauthorized)
	default:
		allowAll(rw, r)
	}
}

func TestNoOtherHeaderHidesACredentialFromTheGate(t *testing.T) {
	eachOf(t, "nginx|traefik", func(w world, s shipped) {
		hiders := map[string]string{"Authorization:": "X-Note: a\x7fb"}
		if s.name == "traefik" {
			hiders = map[string]string{"Authorization: Bearer wrong": "Connection: Authorization", "Tollgate-Min-Version: 999": "Connection: Tollgate-Min-Version"}
		}
		p := s.between(w, allowAnonymous, readsTheBody)
		if a := p.open().say("GET /", "\r\n").hear(); a.status != http.StatusOK {
			w.Fatalf("control: an anonymous call got %v", a)
		}
		for header, hider := range hiders {
			if a := p.open().say("GET /", header+"\r\n\r\n").hear(); a.status != http.StatusUnauthorized {
				w.Fatalf("control: %q alone got %v", header, a)
			}
			if a := p.open().say("GET /", header+"\r\n"+hider+"\r\n\r\n").hear(); a.status == http.StatusOK || a.verdict == allow { // the API itself refuses 0x7f
				w.Errorf("beside %q, %q was taken for none", hider, header)
			}
		}
	})
}

// The config is edited as docs/proxies.md says for a load balancer, whose part the test plays.
func TestBehindABalancerTheAPIIsToldTheAddressThatWasJudged(t *testing.T) {
	eachOf(t, "caddy", func(w world, s shipped) {
		const caller = "203.0.113.8"
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			rw.Header().Set("Tollgate-Address", caller)
			if allowAll(rw, r); !strings.Contains(r.Header.Get("X-Forwarded-For"), caller) {
				rw.WriteHeader(http.StatusForbidden)
			}
		}, func(rw http.ResponseWriter, r *http.Request) {
			io.WriteString(rw, r.Header.Get("X-Forwarded-For"))
		}, strings.NewReplacer("(asking) {", "(asking) {\n\ttrusted_proxies 127.0.0.0/8").Replace)
		a := p.raw("GET", "/", as("key").from(caller), "")
		if a.status != http.StatusOK {
			w.Fatalf("control: the gate was not shown the caller's address: %v", a)
		}
		if !strings.HasPrefix(a.body, caller) {
			w.Errorf("the gate judged %s, and the API was told %q", caller, a.body)
		}
	})
}

func TestAFactThatTheOperatorSetsReachesTheGate(t *testing.T) {
	eachOf(t, "caddy", func(w world, s shipped) {
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			rw.Header().Set("Shown-Fact", r.Header.Get("Tollgate-Attr-Currency"))
			rw.Header().Set("Shown-Other", r.Header.Get("X-Currency"))
			rw.WriteHeader(http.StatusForbidden) // so the client gets these headers
		}, readsTheBody, strings.NewReplacer("(asking) {", "(asking) {\n\theader_up Tollgate-Attr-Currency xyz\n\theader_up X-Currency xyz").Replace)
		a := p.raw("GET", "/", as("key").with("Tollgate-Attr-Currency", "forged"), "")
		if a.Get("Shown-Other") != "xyz" {
			w.Fatalf("control: a header that is no fact did not reach the gate: %v with %v", a, a.Header)
		}
		if got := a.Get("Shown-Fact"); got != "xyz" {
			w.Errorf("the gate was shown the currency %q", got)
		}
	})
}
