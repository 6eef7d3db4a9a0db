package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/cluster"
)

// Each proxy is given the two gates of one region and then a gate of another, since only a whole
// region can be cut off. One of the three is always healthy, so no call may fail.
func TestProxiesFailOver(t *testing.T) { failOver(t, world.startProxies) }

func TestCurrentProxiesFailOver(t *testing.T) {
	needCurrentProxies(t)
	failOver(t, world.startCurrentProxies)
}

func failOver(t *testing.T, start func(world, ...cluster.Gate) map[string]proxy) {
	w := up(t, cluster.Options{Gates: 2, Tune: withSockets(t)})
	first, second, distant := w.region(proxiedRegion).Gates[0], w.region(proxiedRegion).Gates[1], w.gate("us-east")
	proxies := start(w, first, second, distant)
	_, key := w.customer()
	tenant, limitedKey := w.customer()
	w.publish(putLimit(tenant, "api", 1_000_000_000, aDay))

	underLoad := func(name string, faults func(world)) {
		w.step(name, func(w world) {
			defer w.callThrough(proxies, key, limitedKey)()
			time.Sleep(bound / 4)
			faults(w)
			w.whole()
		})
	}
	underLoad("two gates are stale", func(w world) {
		w.fault(cluster.Cut, proxiedRegion)
		time.Sleep(2 * bound)
		w.want(w.check(first, as(key)), "stale")
		w.fault(cluster.Heal, proxiedRegion)
	})
	// The shorter pause ends before a proxy gives up on a call, and the gate wakes up without a lease.
	for _, pause := range []time.Duration{bound + bound/8, 3 * bound} {
		underLoad(fmt.Sprint("a gate is paused for ", pause), func(w world) {
			w.fault(cluster.Pause, first.Name)
			time.Sleep(pause)
			w.fault(cluster.Resume, first.Name)
		})
	}
	underLoad("two gates are killed", func(w world) {
		w.fault(cluster.Kill, first.Name, distant.Name)
		time.Sleep(bound)
		w.fault(cluster.Start, first.Name, distant.Name)
	})
	underLoad("a client makes every gate answer 503", func(w world) {
		for _, p := range proxies {
			for range 10 {
				w.want(p.raw("GET", "/", as(key).at(1<<50), ""), "version_ahead")
			}
		}
		time.Sleep(bound / 4)
	})
	underLoad("a rolling upgrade", func(w world) {
		w.fault(cluster.Stop, distant.Name)
		for _, g := range []cluster.Gate{first, second, first, second} {
			w.fault(cluster.Stop, g.Name)
			w.fault(cluster.Start, g.Name)
			w.eventually(func() error {
				if a := send("GET", g.HTTP+"/readyz", call{}, ""); a.status != http.StatusOK {
					return fmt.Errorf("%s is not ready: %v", g.Name, a)
				}
				return nil
			})
		}
		w.fault(cluster.Start, distant.Name)
		w.whole()
		w.fault(cluster.Stop, w.keeper(proxiedRegion).Name)
		w.fault(cluster.Start, w.keeper(proxiedRegion).Name)
	})
}

// callThrough keeps calls of several kinds going through each proxy until stop is called. It fails
// the test unless every one of them succeeded. Callers keep their connections, or they would use up the
// ports of the machine.
func (w world) callThrough(proxies map[string]proxy, key, limitedKey string) (stop func()) {
	const callers, gap = 3, 5 * time.Millisecond
	passes := func(a answer, body string) bool {
		e, ok := reached(a)
		return ok && a.status == http.StatusOK && a.verdict == allow && e.Body == body && a.Get("Retry-After") == ""
	}
	kinds := map[string]func(proxy) (answer, bool){
		"GET": func(p proxy) (answer, bool) {
			a := send("GET", "http://"+p.address+"/", as(key), "")
			return a, passes(a, "")
		},
		"POST with a limit": func(p proxy) (answer, bool) {
			a := send("POST", "http://"+p.address+"/", as(limitedKey), "payload")
			return a, passes(a, "payload")
		},
		"a new session": func(p proxy) (answer, bool) {
			var s struct {
				ExpiresAt time.Time `json:"expires_at"`
			}
			a := send("POST", "http://"+p.address+"/tollgate/sessions", as(key), "{\n\"ttl_seconds\": 86400\n}")
			return a, a.status == http.StatusCreated && json.Unmarshal([]byte(a.body), &s) == nil && time.Until(s.ExpiresAt) > time.Hour
		},
	}
	done := make(chan struct{})
	var all sync.WaitGroup
	for server, p := range proxies {
		for kind, try := range kinds {
			for range callers {
				all.Go(func() {
					var failed []answer
					for calls := 1; ; calls++ {
						if a, ok := try(p); !ok {
							failed = append(failed, a)
						}
						select {
						case <-time.After(gap):
						case <-done:
							if len(failed) > 0 {
								w.Errorf("%s, %s: %d of %d failed, the first with %v", server, kind, len(failed), calls, failed[0])
							}
							return
						}
					}
				})
			}
		}
	}
	return func() { close(done); all.Wait() }
}

// A gate whose keeper saves nothing holds a session for 5 s before it answers 503. Two such must leave time to ask a third.
func TestNginxTakesASessionPastTwoGatesThatCannotSaveIt(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	var asked atomic.Int32
	var gates []string
	for range 3 {
		gate := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/sessions" && asked.Add(1) == 3 {
				rw.WriteHeader(http.StatusCreated)
				return
			} else if r.URL.Path == "/v1/sessions" {
				time.Sleep(link.SessionTimeout)
			}
			rw.WriteHeader(http.StatusServiceUnavailable)
		}))
		t.Cleanup(gate.Close)
		gates = append(gates, gate.Listener.Addr().String())
	}
	p := w.startProxy("nginx/tollgate.conf", nginx, gates)
	if a := p.raw("POST", "/tollgate/sessions", as(newKey()), "{}"); a.status != http.StatusCreated {
		t.Errorf("nginx asked %d gates, and answered %v", asked.Load(), a)
	}
}

// Whatever answers at a gate's address, only a gate's allow may let a call through Caddy.
func TestCaddyTakesNoOtherServersAnswerForAnAllow(t *testing.T) {
	w := up(t, cluster.Options{})
	stranger := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer stranger.Close()
	caddy := w.startProxy("caddy/Caddyfile", caddy, []string{stranger.Listener.Addr().String(), strings.TrimPrefix(w.gate(proxiedRegion).HTTP, "http://")})
	tenant, key := w.customer()
	w.want(caddy.raw("GET", "/", as(newKey()), ""), "key_unknown")
	if e, _ := reached(w.want(caddy.raw("GET", "/", as(key), ""), allow)); e.Header.Get("Tollgate-Tenant") != tenant {
		t.Errorf("the API got %v", e)
	}
}

// Caddy's race sends one check to the API. That must not cost the call, even if no other gate is left to ask.
func TestCaddyAsksAgainAfterAnotherServersAnswer(t *testing.T) {
	w := up(t, cluster.Options{})
	gate, err := url.Parse(w.gate(proxiedRegion).HTTP)
	w.must(err)
	var misdirect atomic.Bool
	sometimes := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/check" || !misdirect.Swap(false) {
			httputil.NewSingleHostReverseProxy(gate).ServeHTTP(rw, r)
		}
	}))
	defer sometimes.Close()
	caddy := w.startProxy("caddy/Caddyfile", caddy, []string{sometimes.Listener.Addr().String()})
	_, key := w.customer()
	for key, want := range map[string]string{key: allow, newKey(): "key_unknown"} {
		misdirect.Store(true)
		w.want(caddy.raw("GET", "/", as(key), ""), want)
	}
}
