package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
)

// An event is one line of `tollgate events --json`, or the data of a webhook's body.
type event struct {
	Cursor, Kind, Tenant, Limit, Actor string
	Percent                            int
	WindowEnd                          time.Time
	Version                            uint64 `json:",string"`
	Used, Lost, Calls                  int    `json:",string"`
}

func (w world) events(region string, flags ...string) (all []event) {
	w.Helper()
	for line := range strings.Lines(w.output(w.operator(region, append([]string{"events", "--json"}, flags...)...))) {
		var e event
		w.must(json.Unmarshal([]byte(line), &e))
		all = append(all, e)
	}
	return all
}

// awaitEvents returns a tenant's events of one kind, once there are so many.
func (w world) awaitEvents(tenant, kind string, n int) (all []event) {
	w.Helper()
	w.eventually(func() error {
		if all = w.events("us-east", "--tenant", tenant, "--kind", kind); len(all) < n {
			return fmt.Errorf("want %d events of the kind %s, and there are %+v", n, kind, all)
		}
		return nil
	})
	return all
}

func notifying(limit object, percents ...int) object {
	limit["putLimit"].(object)["notify"] = percents
	return limit
}

// spendEvenly has so many calls allowed, at each gate in turn.
func (w world) spendEvenly(c call, calls int) {
	for i, gates := 0, w.Gates(); i < calls; i++ {
		w.eventually(func() error { return w.check(gates[i%len(gates)], c).unless(allow) })
	}
}

func withLocalWebhooks() cluster.Options {
	return cluster.Options{Tune: cluster.Tuning{Keeper: func(k *config.Keeper) {
		k.Webhooks.AllowPrivate = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	}}}
}

func TestEventsTellOfLimits(t *testing.T) {
	w := up(t, cluster.Options{Gates: 2})
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 5*patience {
		time.Sleep(left + time.Second)
	}
	w.together(map[string]func(world){
		"the call that passes a percentage is noticed, though no region has spent a hundredth": func(w world) {
			tenant, key := w.customer()
			w.publish(notifying(putLimit(tenant, "api", 30_000, aDay), 1))
			w.spendEvenly(as(key), 299)
			time.Sleep(5 * time.Second)
			if early := w.events("eu-west", "--tenant", tenant, "--kind", "limit_used"); len(early) > 0 {
				w.Fatalf("after 299 calls: %+v", early)
			}
			w.spendEvenly(as(key), 1)
			began := time.Now()
			if e := w.awaitEvents(tenant, "limit_used", 1)[0]; e.Limit != "api" || e.Percent != 1 || e.Used != 300 {
				w.Errorf("after 300 calls: %+v", e)
			}
			w.Logf("it took %v", time.Since(began))
		},
		"a limit has run out once no call fits": func(w world) {
			tenant, key := w.customer()
			dear := notifying(putLimit(tenant, "api", 100, aDay), 80, 100)
			dear["putLimit"].(object)["cost"] = 7
			w.publish(dear)
			w.spendEvenly(as(key), 14)
			if got := w.awaitEvents(tenant, "limit_used", 2); len(got) != 2 || got[0].Percent != 80 || got[1].Percent != 100 || got[1].Used != 98 {
				w.Errorf("%+v", got)
			}
		},
		"a plan that is given a percentage tells of the tenants that have passed it": func(w world) {
			plan := func(notify ...int) object {
				return object{"putPlan": object{"id": "pro", "limits": []object{{"name": "api", "limit": 50, "windowSeconds": aDay, "notify": notify}}}}
			}
			w.publish(plan())
			var tenants []string
			for range 5 {
				tenant, key := w.customer()
				w.publish(object{"putTenant": object{"id": tenant, "allowByDefault": true, "plan": "pro"}})
				w.spendEvenly(as(key), 2)
				tenants = append(tenants, tenant)
			}
			time.Sleep(5 * time.Second) // so that the banks have nothing left to report
			w.publish(plan(4, 6))
			for _, tenant := range tenants {
				if got := w.awaitEvents(tenant, "limit_used", 1); len(got) != 1 || got[0].Percent != 4 {
					w.Errorf("%+v", got)
				}
			}
		},
		"each window has one notice": func(w world) {
			tenant, key := w.customer()
			w.publish(notifying(putLimit(tenant, "api", 10_000, 10), 1))
			var got []event
			for deadline := time.Now().Add(2 * patience); len(got) < 3 && time.Now().Before(deadline); {
				w.spendEvenly(as(key), 100)
				got = w.events("us-west", "--tenant", tenant, "--kind", "limit_used")
			}
			ends := map[time.Time]bool{}
			for _, e := range got {
				ends[e.WindowEnd] = true
			}
			if len(got) < 3 || len(ends) != len(got) {
				w.Errorf("%+v", got)
			}
		},
	})

	w.step("a region that loses its disks forfeits, and the limit runs out early", func(w world) {
		tenant, key := w.customer()
		w.publish(notifying(putLimit(tenant, "api", 200, aDay), 5, 100))
		w.spendEvenly(as(key), 10)
		w.awaitEvents(tenant, "limit_used", 1)
		region := w.region("ap-south")
		w.fault(cluster.Kill, region.Name)
		w.fault(cluster.Wipe, region.Keepers[0].Name, region.Gates[0].Name, region.Gates[1].Name)
		w.fault(cluster.Start, region.Name)
		w.whole()
		lost := w.awaitEvents(tenant, "forfeit", 1)[0].Lost
		allowed := 10 + w.drain(as(key))
		got := w.awaitEvents(tenant, "limit_used", 2)
		if len(got) != 2 || got[1].Percent != 100 || allowed >= 200 || max(allowed+lost-200, 200-allowed-lost) > 4 {
			w.Errorf("%d allowed and %d lost, with %+v", allowed, lost, got)
		}
		if again := w.awaitEvents(tenant, "forfeit", 1); len(again) > 1 {
			w.Errorf("%+v", again)
		}
	})
}

// A receiver is a server for a webhook. It takes only what is rightly signed.
type receiver struct {
	*httptest.Server
	secret  atomic.Value
	failing atomic.Bool

	mu    sync.Mutex
	taken map[string]event // by id
	tries int
}

func (w world) receiver(name string, flags ...string) *receiver {
	r := &receiver{taken: map[string]event{}}
	r.secret.Store("")
	r.Server = httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		body, err := io.ReadAll(in.Body)
		secret := r.secret.Load().(string)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.tries++; err != nil || secret == "" || r.failing.Load() {
			out.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		var payload struct {
			Type string
			Data event
		}
		signer, _ := standardwebhooks.NewWebhook(secret)
		if err := errors.Join(signer.Verify(body, in.Header), json.Unmarshal(body, &payload)); err != nil || payload.Type != payload.Data.Kind {
			w.Errorf("%v: %s", err, body)
		}
		r.taken[in.Header.Get("Webhook-Id")] = payload.Data
	}))
	w.Cleanup(r.Close)
	r.secret.Store(strings.TrimSpace(w.output(w.operator("us-east", append([]string{"webhook", "create", name, r.URL + "/private-path"}, flags...)...))))
	return r
}

func (r *receiver) events() (all []event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.taken {
		all = append(all, e)
	}
	slices.SortFunc(all, func(a, b event) int { return strings.Compare(a.Cursor, b.Cursor) })
	return all
}

// reader runs `tollgate events --follow` against every keeper, and returns a function that gives what it has printed.
func (w world) reader(first string) func() []event {
	addresses := []string{w.keeper(first).Admin}
	for _, region := range w.besides(first) {
		addresses = append(addresses, w.keeper(region).Admin)
	}
	cmd := w.operator(first, "events", "--follow", "--json", "--admin", strings.Join(addresses, ","))
	out, err := cmd.StdoutPipe()
	w.must(err)
	w.background(cmd)
	var mu sync.Mutex
	var all []event
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var e event
			_ = json.Unmarshal(lines.Bytes(), &e) // an empty event matches none
			mu.Lock()
			all = append(all, e)
			mu.Unlock()
		}
	}()
	return func() []event {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

func TestEventsReachReadersAndWebhooksThroughFaults(t *testing.T) {
	w := up(t, withLocalWebhooks())
	leader := w.leaderRegion()
	other := w.besides(leader)[0]
	followed := w.reader(leader)
	tenant, key := w.customer()
	first := w.events(other)[0].Cursor

	hung := make(chan struct{})
	var hanging atomic.Int64
	dead := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { hanging.Add(1); <-hung }))
	defer dead.Close()
	defer close(hung)
	w.output(w.operator(other, "webhook", "create", "dead", dead.URL))
	all, own := w.receiver("all", "--after", first), w.receiver("own", "--after", first, "--tenant", tenant)
	complete := func() error {
		want := w.events(other)
		for name, pair := range map[string][2][]event{
			"the reader": {followed(), want}, "the webhook": {all.events(), want[1:]},
			"the tenant's webhook": {own.events(), w.events(other, "--after", first, "--tenant", tenant)},
		} {
			if !slices.Equal(pair[0], pair[1]) {
				return fmt.Errorf("%s has\n%+v, and the stream\n%+v", name, pair[0], pair[1])
			}
		}
		return nil
	}

	// A receiver fails, and the leader dies before it recovers.
	all.failing.Store(true)
	var versions []uint64
	for i := range 20 {
		if i == 10 {
			w.eventually(func() error {
				if list := w.output(w.operator(other, "webhook", "list")); !strings.Contains(list, "the answer is 503") || hanging.Load() == 0 {
					return errors.New(list)
				}
				return nil
			})
			w.fault(cluster.Kill, w.keeper(leader).Name)
		}
		versions = append(versions, w.apply(other, putLimit(tenant, "api", 100+i, 1)))
	}
	w.everywhere(as(key).at(w.publish(revokeKey(key))), "key_revoked")
	all.failing.Store(false)
	w.eventually(complete)
	for _, version := range versions {
		if !slices.ContainsFunc(own.events(), func(e event) bool { return e.Version == version && e.Actor == "operator" }) {
			t.Errorf("version %d has no event", version)
		}
	}
	w.fault(cluster.Start, w.keeper(leader).Name)
	w.whole()
	stream := w.events(other)
	for i, region := range w.besides() {
		if got := w.events(region); !slices.Equal(got, stream) {
			t.Fatalf("%s has\n%+v, and %s\n%+v", region, got, other, stream)
		}
		if got := w.events(region, "--after", stream[3*i].Cursor); !slices.Equal(got, stream[3*i+1:]) {
			t.Errorf("%s goes on with %+v", region, got)
		}
	}

	// A flood of strangers makes a few events, and does not hide the token that tries too much.
	reader := strings.TrimSpace(w.output(w.operator(other, "token", "create", "viewer", "--role", "read")))
	const flood = 2000
	for i := range flood {
		if o := post(w.keeper(other), "", "Apply", nil); o.Status != http.StatusUnauthorized {
			t.Fatalf("%+v", o)
		} else if i == flood/2 {
			w.refused(w.operator(other, "webhook", "create", "mine", all.URL, "--token", reader), "may not do this")
		}
	}
	w.eventually(func() error {
		refusals, calls := w.events(leader, "--kind", "admin_refused"), map[string]int{}
		for _, e := range refusals {
			calls[e.Actor] += e.Calls
		}
		if len(refusals) > 10 || calls["unknown"] != flood || calls["token:viewer"] != 1 {
			return fmt.Errorf("%+v", refusals)
		}
		return nil
	})

	// No secret is shown again, and only an admin sees an address's path.
	shown := w.output(w.operator(other, "webhook", "list", "--json", "--token", reader))
	shown += w.output(w.operator(other, "events", "--json")) + w.output(w.operator(other, "audit", "--json"))
	for _, k := range w.Keepers() {
		log, err := os.ReadFile(k.Log)
		w.must(err)
		shown += string(log)
	}
	if list := w.output(w.operator(other, "webhook", "list", "--json")); strings.Contains(shown+list, "whsec_") || strings.Contains(shown, "private-path") || !strings.Contains(list, "private-path") {
		t.Error(shown, list)
	}

	// After a restore, readers and webhooks are told of the gap, and windows of their forfeit.
	w.publish(putLimit(tenant, "daily", 100, aDay))
	w.eventually(complete)
	file := filepath.Join(t.TempDir(), "backup")
	w.output(w.operator(other, "backup", file))
	w.output(w.operator(other, "webhook", "delete", "dead"))
	trail := filepath.Join(t.TempDir(), "trail")
	w.must(os.WriteFile(trail, []byte(w.output(w.operator(other, "audit", "--json", "-n", "1"))), 0o600))
	for _, k := range w.Keepers() {
		w.fault(cluster.Wipe, k.Name)
	}
	w.output(w.command("tollgate", "restore", file, "--none-missing", "--config", w.keeper(other).Config))
	w.fault(cluster.Start, cluster.All)
	w.whole()
	w.refused(w.operator(leader, "events", "--after", first), "before a restore")
	w.output(w.operator(other, "replay", trail))
	if list := w.output(w.operator(other, "webhook", "list")); strings.Contains(list, "dead") || !strings.Contains(list, "own") {
		t.Errorf("after the replay:\n%s", list)
	}
	restored := time.Now()
	next := w.apply(other, putTenant("afterwards", true))
	w.eventually(func() error {
		got := all.events()
		if !slices.ContainsFunc(got, func(e event) bool { return e.Kind == "gap" }) || !slices.ContainsFunc(got, func(e event) bool { return e.Version == next }) {
			return fmt.Errorf("the webhook has %+v", got)
		}
		return nil
	})
	if time.Until(restored.Truncate(24*time.Hour).Add(24*time.Hour)) > patience {
		if e := w.awaitEvents(tenant, "forfeit", 1)[0]; e.Limit != "daily" || e.Lost != 100 {
			t.Errorf("%+v", e)
		}
	}
}
