package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestProxiesGiveAllGatesOneWaitBetweenThem(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if isAmong(s.name, "nginx|traefik") && knownbug.Shows(w.T, "TG2", "gates were given") {
			return
		}
		w.wantOneWait(s, "version_ahead", time.Sleep)
	})
}

// A proxy's clock can lose time when it is starved, so a gate that has waited in full can seem to have answered at once.
func TestProxiesTellASpentWaitByItsReason(t *testing.T) {
	eachOf(t, "haproxy|caddy", func(w world, s shipped) {
		for _, reason := range []string{"version_ahead", "session_ahead"} {
			w.wantOneWait(s, reason, func(time.Duration) {})
		}
	})
}

// wantOneWait puts a proxy before two gates that each wait as they are told, and then give 503 for that reason.
func (w world) wantOneWait(s shipped, reason string, wait func(time.Duration)) {
	var given, asked atomic.Int64
	lagging := func(rw http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Tollgate-Min-Version") != "99" {
			allowAll(rw, r)
			return
		}
		ms, _ := strconv.ParseInt(r.Header.Get("Tollgate-Max-Wait"), 10, 64)
		given.Add(ms)
		asked.Add(1)
		wait(time.Duration(ms) * time.Millisecond)
		rw.Header().Set("Tollgate-Decision", "retry")
		rw.Header().Set("Tollgate-Reason", reason)
		rw.WriteHeader(http.StatusServiceUnavailable)
	}
	p := s.start(w, []string{w.standIn(lagging), w.standIn(lagging)}, withoutFailover)
	for _, call := range []string{"GET /", "POST /tollgate/sessions"} {
		given.Store(0)
		asked.Store(0)
		a := p.open().say(call, "Authorization: Bearer key\r\nTollgate-Min-Version: 99\r\nTollgate-Max-Wait: 200\r\nContent-Length: 0\r\n\r\n").hear()
		if a.status != http.StatusServiceUnavailable || asked.Load() < 2 {
			w.Fatalf("%s got %v, after %d tries", call, a, asked.Load())
		} else if given.Load() != 200 {
			w.Errorf("for %s and %s, gates were given %d ms of a wait of 200", call, reason, given.Load())
		}
	}
}

func TestHAProxysScriptPassesOnAWaitThatItCannotRead(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	gate := w.standIn(func(rw http.ResponseWriter, r *http.Request) {
		allowAll(rw, r)
		rw.Header().Set("Tollgate-Tenant", fmt.Sprintf("%q", r.Header["Tollgate-Max-Wait"]))
	})
	p := w.startProxy("haproxy/haproxy.cfg", haproxyWith{spoe: w.unusedAddress()}.run, []string{gate}) // so that the script takes every call
	for want, waits := range map[string][]string{
		`["soon"]`: {"soon"}, `["100" "200"]`: {"100", "200"}, `["0"]`: {"0"}, `[""]`: {""}, `["2000"]`: {"99999999999999999999999"},
	} {
		a := p.raw("GET", "/", as("key").with("Tollgate-Max-Wait", waits...), "")
		if e, _ := reached(a); e.Header.Get("Tollgate-Tenant") != want {
			t.Errorf("for %q, got %v", waits, a)
		}
	}
}

// One gate is ready over HTTP, though its spoe listener is down. The other declines each call once, which sends it to the script.
func TestHAProxysScriptAsksLastAGateThatSPOEFoundDown(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	var suspectAsked, healthyAsked atomic.Int32
	suspect := w.standIn(func(rw http.ResponseWriter, r *http.Request) {
		if allowAll(rw, r); r.Header.Get("Authorization") != "" {
			suspectAsked.Add(1)
		}
	})
	healthy := w.standIn(func(rw http.ResponseWriter, r *http.Request) {
		if allowAll(rw, r); r.Header.Get("Authorization") != "" && healthyAsked.Add(1)%2 == 1 {
			rw.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	spoeListeners.Store(suspect, w.unusedAddress())
	defer spoeListeners.Delete(suspect)
	p := w.startProxy("haproxy/haproxy.cfg", haproxy, []string{suspect, healthy})
	w.eventually(func() error { // once the health checks have run
		suspectAsked.Store(0)
		healthyAsked.Store(0)
		for range 30 {
			w.want(p.raw("GET", "/", as("key"), ""), allow)
		}
		if n := suspectAsked.Load(); n > 0 {
			return fmt.Errorf("it was asked about %d calls of 30", n)
		}
		return nil
	})
}

func TestTraefikNeverShowsAClientAnOlderVersion(t *testing.T) {
	eachOf(t, "traefik", func(w world, s shipped) {
		var presented atomic.Value
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			if _, version, ok := strings.Cut(r.Header.Get("X-Forwarded-Uri"), "?"); ok {
				presented.Store(r.Header.Get("Tollgate-Min-Version"))
				rw.Header().Set("Tollgate-Version", version)
			}
			allowAcme(rw, r)
		}, func(rw http.ResponseWriter, _ *http.Request) {
			rw.Header().Set("Tollgate-Version", "999")
		}, strings.NewReplacer("limit: 5s", "limit: 1h").Replace) // so that a stall cannot end it
		for _, c := range []struct {
			call           call
			answered, want string
		}{{as("key"), "7", ""}, {as("revoked"), "8", "7"}, {as("key").at(3), "3", "3"}, {as("key"), "8", "8"}} {
			if p.raw("GET", "/?"+c.answered, c.call, ""); presented.Load() != c.want {
				w.Errorf("the gate was asked for version %q, want %q", presented.Load(), c.want)
			}
		}
	})
}
