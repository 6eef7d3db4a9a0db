package reporter

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const testKey = "a key of acme's"

// A bench is a reporter, and just enough of a gate to count calls.
type bench struct {
	testing.TB
	*fakeGate
}

type fakeGate struct {
	reporter *Reporter
	clock    *clock.Clock
	ca       *pki.Authority
	creds    *pki.Credentials
	log      *slog.Logger
	policy   *policy.Policy
	meters   usage.Meters
	meter    *usage.Meter
	allowed  atomic.Uint64
	keepers  []config.Peer
}

func (g *fakeGate) Policy() *policy.Policy { return g.policy }
func (g *fakeGate) Meters() *usage.Meters  { return &g.meters }

const otherHistory = 2

func (g *fakeGate) IsOtherCluster(history uint64, foundedEmpty bool) bool {
	return history == otherHistory && foundedEmpty
}

func (g *fakeGate) Totals() (t Totals) {
	t.ByReason[policy.Allowed] = g.allowed.Load()
	return t
}

func (g *fakeGate) Keepers() (all []Keeper) {
	for _, p := range g.keepers {
		all = append(all, Keeper{Peer: p})
	}
	return all
}

func newBench(t testing.TB, cfg config.Gate) bench {
	b := bench{t, &fakeGate{clock: clock.NewWary(cfg.WithDefaults().ClockTolerance), log: slog.New(slog.DiscardHandler), policy: policy.New(policy.Sizes{})}}
	t.Cleanup(func() { b.policy.Close() })
	var err error
	b.ca, err = pki.NewAuthority()
	b.must(err)
	b.creds, err = b.ca.Issue(pki.Identity{Name: "home/gate", Role: pki.Gate})
	b.must(err)
	b.reporter = b.newReporter(cfg.Data)
	return b
}

func (b bench) newReporter(dir string) *Reporter {
	return New(dir, Host{Gate: b.fakeGate, Clock: b.clock, Credentials: b.creds, Log: b.log})
}

func inVirtualTime(t *testing.T, test func(bench)) {
	synctest.Test(t, func(t *testing.T) { test(newLoadedBench(t)) })
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// load replaces the policy with one that has testKey, as a snapshot does.
func (b bench) load(version uint64) {
	b.policy.Close()
	b.policy, b.meter = policy.New(policy.Sizes{}), b.meters.New()
	id := policy.HashKey([]byte(testKey))
	b.must(b.policy.Apply(&nodev1.Update{
		Version:  version,
		Changes:  []*v1.Change{{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: "acme", AllowByDefault: true}}}},
		Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}},
		Keys:     &nodev1.Keys{Ids: id[:], Profiles: []uint32{1}, Expiries: []uint32{0}},
	}))
	b.meter.Prepare(b.policy.TenantNumbers())
}

// identify uses testKey, and counts no call.
func (b bench) identify() *policy.Verdict {
	v, now := new(policy.Verdict), b.clock.Now().Wall
	b.policy.Identify(&policy.Call{Key: []byte(testKey)}, now, v)
	b.policy.RecordUse(v, now)
	return v
}

// decide counts one allowed call.
func (b bench) decide() {
	b.meter.Count(b.identify(), b.clock.Now().Wall)
	b.allowed.Add(1)
}

func eventually(t testing.TB, what string, holds func() bool) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}
