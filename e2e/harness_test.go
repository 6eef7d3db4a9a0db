// Package e2e tests Tollgate as its users meet it: five regions of real
// processes, reached only by HTTP, JSON and the command line.
package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/route"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

const (
	// bound is the promise: this long after a revocation, or a cut, nothing is allowed.
	bound = 2 * time.Second
	// patience is how long a test waits for what is promised only in the end.
	patience = time.Minute
)

var web = &http.Client{
	Timeout:       30 * time.Second,
	Transport:     &http.Transport{MaxIdleConnsPerHost: 32, IdleConnTimeout: 2 * time.Second},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// A world is a test and the cluster that it runs on.
type world struct {
	*testing.T
	*cluster.Cluster
}

func up(t *testing.T, opts cluster.Options) world {
	t.Parallel()
	return upAlone(t, opts)
}

func upAlone(t *testing.T, opts cluster.Options) world {
	w := world{t, clustertest.Up(t, opts).Cluster}
	w.whole()
	return w
}

// together runs subtests at once on one cluster. t.Parallel will not do: they
// would queue behind tests that wait for this cluster's room.
func (w world) together(tests map[string]func(world)) {
	var all sync.WaitGroup
	for name, test := range tests {
		all.Go(func() { w.step(name, test) })
	}
	all.Wait()
}

func (w world) step(name string, test func(world)) bool {
	return w.Run(name, func(t *testing.T) { test(world{t, w.Cluster}) })
}

func (w world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// eventually waits until try has nothing to complain of.
func (w world) eventually(try func() error) {
	w.Helper()
	deadline := time.Now().Add(patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			w.Fatalf("after %v: %v", patience, err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

func (w world) region(name string) cluster.Region {
	name, _, _ = strings.Cut(name, "/")
	return w.Regions[slices.IndexFunc(w.Regions, func(r cluster.Region) bool { return r.Name == name })]
}

func (w world) keeper(region string) cluster.Keeper { return w.region(region).Keepers[0] }
func (w world) gate(region string) cluster.Gate     { return w.region(region).Gates[0] }

// besides names every region but those given.
func (w world) besides(regions ...string) (others []string) {
	for _, r := range w.Regions {
		if !slices.Contains(regions, r.Name) {
			others = append(others, r.Name)
		}
	}
	return others
}

func (w world) leaderRegion() string {
	w.Helper()
	leader, err := w.Leader(w.Context())
	w.must(err)
	return w.region(leader).Name
}

func (w world) fault(verb cluster.Verb, targets ...string) {
	w.Helper()
	for _, target := range targets {
		_, err := w.Inject(w.Context(), cluster.Fault{Verb: verb, Target: target})
		w.must(err)
	}
}

// whole waits until the cluster has all its strength.
func (w world) whole() {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	w.must(w.WaitCurrent(ctx))
	w.must(w.WaitReady(ctx))
}

// An object is a JSON object, such as one change.
type object = map[string]any

func keyID(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:16])
}

// newKey returns a key with the tag of some tenant or other, as generated keys have.
func newKey() string { return route.TagOf(rand.Text()).KeyPrefix() + rand.Text() }

func putTenant(id string, allowByDefault bool) object {
	return object{"putTenant": object{"id": id, "allowByDefault": allowByDefault}}
}

func putKey(tenant, key string, scopes ...string) object {
	return object{"putKey": object{"id": keyID(key), "tenant": tenant, "scopes": scopes}}
}

func revokeKey(key string) object { return object{"revokeKey": object{"id": keyID(key)}} }

func putRule(tenant, id, cedar string) object {
	return object{"putRule": object{"tenant": tenant, "id": id, "cedar": cedar}}
}

func putLimit(tenant, name string, limit, windowSeconds int) object {
	return object{"putLimit": object{"tenant": tenant, "name": name, "limit": limit, "windowSeconds": windowSeconds}}
}

// An outcome is a keeper's answer to a change.
type outcome struct {
	Status        int
	Version       uint64 `json:"version,string"`
	Code, Message string
	Warnings      [4]string // the first few
}

// post sends one request to the admin API. No answer is an unknown outcome.
func post(k cluster.Keeper, token, method string, body []byte) outcome {
	req, _ := http.NewRequest(http.MethodPost, k.Admin+"/tollgate.v1.AdminService/"+method, bytes.NewReader(body))
	req.Header.Set("Content-Type", "application/json")
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := web.Do(req)
	if err != nil {
		return outcome{Code: "unavailable", Message: err.Error()}
	}
	defer resp.Body.Close()
	o := outcome{Status: resp.StatusCode}
	if b, _ := io.ReadAll(resp.Body); json.Unmarshal(b, &o) != nil {
		o.Message = string(b)
	}
	return o
}

func (w world) try(k cluster.Keeper, id string, changes ...object) outcome {
	body, _ := json.Marshal(object{"id": id, "changes": changes})
	return post(k, w.AdminToken, "Apply", body)
}

// settle sends changes again for as long as their outcome is unknown, as a client should.
func (w world) settle(region, id string, changes ...object) (o outcome) {
	w.Helper()
	w.eventually(func() error {
		if o = w.try(w.keeper(region), id, changes...); o.Code == "unavailable" {
			return fmt.Errorf("%s saves nothing: %s", region, o.Message)
		}
		return nil
	})
	return o
}

// apply saves changes by way of a region's keeper, and returns their version.
func (w world) apply(region string, changes ...object) uint64 {
	w.Helper()
	o := w.settle(region, rand.Text(), changes...)
	if o.Status != http.StatusOK || o.Version == 0 {
		w.Fatalf("apply in %s: %+v", region, o)
	}
	return o.Version
}

// publish is apply, and then waits until every gate has the changes.
func (w world) publish(changes ...object) uint64 {
	w.Helper()
	version := w.apply("us-east", changes...)
	for _, g := range w.Gates() {
		w.decide(g, call{}.at(version))
	}
	return version
}

// customer publishes a new tenant that allows by default, with one key.
func (w world) customer() (tenant, key string) {
	w.Helper()
	tenant, key = "tenant-"+strings.ToLower(rand.Text()[:8]), newKey()
	w.publish(putTenant(tenant, true), putKey(tenant, key))
	return tenant, key
}

// stayWithinToday waits for tomorrow if a day's window, or a month's, might end during the test.
func (w world) stayWithinToday() {
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 5*patience {
		time.Sleep(left + time.Second)
	}
}
