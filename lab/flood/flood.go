// Package flood sends a cluster hostile traffic as fast as it can, and times revocations meanwhile.
//
// Tests use a flood to show that the promises hold under it. Scenarios use Measure, and set bars on the times.
package flood

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/lab/cluster"
)

// A Kind is what a flood consists of.
type Kind string

// The kinds. The first four go to the first region. All but CostlyEdits last until they are stopped.
const (
	RandomKeys        Kind = "random-keys"        // checks of keys that nobody has ever sent
	ForgedTokens      Kind = "forged-tokens"      // checks of JWTs with wrong signatures
	Sessions          Kind = "sessions"           // new sessions that last a second
	SilentConnections Kind = "silent-connections" // to every port of a gate and a keeper
	CostlyEdits       Kind = "costly-edits"       // 60,000 rules, sent to every keeper at once
	AdminRequests     Kind = "admin-requests"     // with a tenant's token, to every keeper
)

// Kinds lists every kind.
var Kinds = []Kind{RandomKeys, ForgedTokens, Sessions, SilentConnections, CostlyEdits, AdminRequests}

// A Target is a cluster, with a tenant that the flood may fill with rules and a key for which it may create sessions.
type Target struct {
	Cluster     *cluster.Cluster
	Tenant, Key string
}

// A Flood is a number of workers, each of which sends as fast as it can.
type Flood struct {
	Target
	workers []func(context.Context) error
	done    atomic.Int64
}

// New prepares a flood. It writes out large requests now, so that doing so delays no stopwatch later.
func New(kind Kind, t Target) *Flood {
	f := &Flood{Target: t}
	region := t.Cluster.Regions[0]
	gate, keeper := region.Gates[0], region.Keepers[0]
	switch kind {
	case RandomKeys:
		f.repeat(8, func(ctx context.Context) {
			f.checkMany(ctx, gate, func(c *batch.Call) { c.Key = []byte("key-" + rand.Text()) })
		})
	case ForgedTokens:
		f.prepareForgeries(gate)
	case Sessions:
		f.repeat(1000, func(ctx context.Context) { f.createSession(ctx, gate) })
	case SilentConnections:
		for _, address := range []string{gate.HTTP, gate.GRPC, keeper.Admin, keeper.Listen} {
			f.repeat(1500, func(ctx context.Context) { f.sayNothing(ctx, strings.TrimPrefix(address, "http://")) })
		}
	case CostlyEdits:
		f.prepareEdits()
	case AdminRequests:
		f.prepareAdminRequests()
	}
	return f
}

// Workers returns the number of workers. A flood that has Done fewer things never got going.
func (f *Flood) Workers() int { return len(f.workers) }

// Done counts the checks, sessions, connections, edits or requests so far.
func (f *Flood) Done() int { return int(f.done.Load()) }

// Start starts every worker. The channel says how they fared, once they have finished or have seen ctx end.
func (f *Flood) Start(ctx context.Context) <-chan error {
	errs, ended := make([]error, len(f.workers)), make(chan error, 1)
	var all sync.WaitGroup
	for i, work := range f.workers {
		all.Go(func() { errs[i] = work(ctx) })
	}
	go func() {
		all.Wait()
		ended <- errors.Join(errs...)
	}()
	return ended
}

func (f *Flood) repeat(workers int, work func(context.Context)) {
	for range workers {
		f.workers = append(f.workers, func(ctx context.Context) error {
			for ctx.Err() == nil {
				work(ctx)
			}
			return nil
		})
	}
}

// checkMany sends 100,000 checks on one batch stream, a thousand at a time. vary gives each its credential.
func (f *Flood) checkMany(ctx context.Context, g cluster.Gate, vary func(*batch.Call)) {
	stream, err := batch.Dial(ctx, g.GRPC, nil)
	if err != nil {
		return
	}
	defer stream.Close()
	c := batch.Call{Method: []byte("GET"), URI: []byte("/"), IP: netip.MustParseAddr("192.0.2.1")}
	for range 100 {
		var msg []byte
		for range 1000 {
			vary(&c)
			msg = batch.AppendCall(msg, &c)
		}
		if stream.Send(msg) != nil {
			break
		}
		for owed := 1000; owed > 0; {
			answers, err := stream.Recv()
			for a := new(batch.Answer); err == nil && len(answers) > 0; owed-- {
				answers, err = batch.NextAnswer(answers, a)
			}
			if err != nil {
				return
			}
		}
		f.done.Add(1000)
	}
}

func (f *Flood) createSession(ctx context.Context, g cluster.Gate) {
	if status, _ := post(ctx, g.HTTP+"/v1/sessions", f.Key, []byte(`{"ttl_seconds": 1}`)); status == http.StatusCreated {
		f.done.Add(1)
	}
}

// sayNothing connects, and stays a while unless it is sent away. It takes a second at least.
func (f *Flood) sayNothing(ctx context.Context, address string) {
	defer func(pace <-chan time.Time) { <-pace }(time.After(time.Second))
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	io.Copy(io.Discard, conn)
	f.done.Add(1)
}

// prepareEdits gives each keeper two workers. One has the rules that are slowest to compile, and the other
// those that are slowest to store.
func (f *Flood) prepareEdits() {
	const head = "forbid(principal,action,resource)"
	wildcards := head + `when{resource.path like "\\` + strings.Repeat("a*", 8000) + `"};`
	serial := 0
	for _, k := range f.Cluster.Keepers() {
		for cedar, rules := range map[string]int{wildcards: 100, head + ";": 12_000} {
			changes := make([][]byte, rules)
			for i := range changes {
				serial++
				changes[i], _ = json.Marshal(map[string]any{"putRule": map[string]string{"tenant": f.Tenant, "id": fmt.Sprint(serial), "cedar": cedar}})
			}
			f.workers = append(f.workers, func(ctx context.Context) error { return f.applyInParts(ctx, k, changes) })
		}
	}
}

// applyInParts does as the keeper's errors say, until all of the changes are saved.
func (f *Flood) applyInParts(ctx context.Context, k cluster.Keeper, changes [][]byte) error {
	status, answer := f.apply(ctx, k, bytes.Join(changes, []byte(",")))
	switch {
	case status == http.StatusOK:
		f.done.Add(1)
		return nil
	case !strings.Contains(answer, "in parts") || len(changes) == 1:
		return fmt.Errorf("%s did not save an edit: %d %s", k.Name, status, answer)
	}
	for half := range slices.Chunk(changes, (len(changes)+1)/2) {
		if err := f.applyInParts(ctx, k, half); err != nil {
			return err
		}
	}
	return nil
}

// retryFor is how long a request is repeated while its outcome is unknown.
const retryFor = time.Minute

// apply sends changes, written as JSON, until their outcome is known.
func (t Target) apply(ctx context.Context, k cluster.Keeper, changes []byte) (status int, answer string) {
	body := fmt.Appendf(nil, `{"id": %q, "changes": [%s]}`, rand.Text(), changes)
	for deadline := time.Now().Add(retryFor); ; {
		status, answer = post(ctx, k.Admin+"/tollgate.v1.AdminService/Apply", t.Cluster.AdminToken, body)
		if !unanswered(status) || ctx.Err() != nil || time.Now().After(deadline) {
			return status, answer
		}
	}
}

func unanswered(status int) bool { return status == 0 || status == http.StatusServiceUnavailable }

var web = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 32, IdleConnTimeout: 2 * time.Second}}

func post(ctx context.Context, url, bearer string, body []byte) (status int, answer string) {
	return send(ctx, url, http.Header{"Authorization": {"Bearer " + bearer}, "Content-Type": {"application/json"}}, body)
}

// send returns status zero, and the error as the answer, if no response came.
func send(ctx context.Context, url string, header http.Header, body []byte) (status int, answer string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header = header
	response, err := web.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}
