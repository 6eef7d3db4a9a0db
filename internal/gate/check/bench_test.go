package check

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/watermark"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/refusal"
)

const testKey = "a key of acme's"

// A bench is a checker with no bank in reach. The test says what its view is. Limits are tested in package gate, which has the feed.
type bench struct {
	testing.TB
	*Checker
}

// newBench returns one that has testKey at version 10, and a lease for so long.
func newBench(t testing.TB, cfg config.Gate, leased time.Duration) bench {
	cfg.Name = "home/gate"
	cfg, log := cfg.WithDefaults(), slog.New(slog.DiscardHandler)
	c := clock.NewWary(cfg.ClockTolerance)
	k, err := New(cfg, Host{View: new(atomic.Pointer[View]), Versions: new(watermark.Waiters), Bank: banklink.NewDriver(bank.Config{}, nil, c, log), Clock: c, Log: log})
	b, p, id := bench{t, k}, policy.New(policy.Sizes{}), policy.HashKey([]byte(testKey))
	b.must(err)
	t.Cleanup(p.Close)
	k.view.Store(&View{Policy: p, Meter: new(usage.Meters).New(), IDKey: refusal.NewKey(1)})
	b.must(b.update(&nodev1.Update{
		Version:  10,
		Changes:  []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: "acme", AllowByDefault: true}}}},
		Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}},
		Keys:     &nodev1.Keys{Ids: id[:], Profiles: []uint32{1}, Expiries: []uint32{0}},
	}))
	b.lease(leased)
	return b
}

func inVirtualTime(t *testing.T, test func(bench)) {
	synctest.Test(t, func(t *testing.T) { test(newBench(t, config.Gate{}, lease.Length)) })
}

func (b bench) Now() clock.Instant { return b.clock.Now() }

func (b bench) update(u *nodev1.Update) error {
	v := b.view.Load()
	err := v.Policy.Apply(u)
	v.Meter.Prepare(v.Policy.TenantNumbers())
	b.versions.Reach(u.Version)
	return err
}

func (b bench) lease(length time.Duration) {
	v := *b.view.Load()
	v.Until = b.Now().Mono + length
	b.view.Store(&v)
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func callWith(token uint64, wait time.Duration) *Call {
	return &Call{MaxWait: wait, Call: policy.Call{
		Key: []byte(testKey), Method: []byte("GET"), URI: []byte("/a?secret"), IP: []byte("192.0.2.1"), MinVersion: token,
	}}
}

// want checks a call alone and, if that took no waiting, in a batch.
func (b bench) want(c *Call, reason batch.Reason, version uint64) {
	b.Helper()
	began, a := time.Now(), new(Answer)
	done := b.Check(c, b.Now(), a)
	if !done {
		b.Wait(c, a)
	}
	if b.wantAnswer(a, reason, version); time.Since(began) == 0 {
		both := Batch{Checks: []*Check{{Call: *c}, {Call: *c}}}
		b.CheckAll(&both, b.Now())
		for _, check := range both.Checks {
			if check.Done != done {
				b.Errorf("done at once: %v in a batch, and %v alone", check.Done, done)
			}
			if !check.Done {
				b.Wait(&check.Call, &check.Answer)
			}
			b.wantAnswer(&check.Answer, reason, version)
		}
	}
}

func (b bench) wantAnswer(a *Answer, reason batch.Reason, version uint64) {
	b.Helper()
	var got batch.Answer
	if a.Public(&got); got.Reason != reason || got.Version != version || (got.RetryAfter > 0) != (reason.Status() == 503) {
		b.Errorf("got %q at version %d, retry after %d; want %q at %d", got.Reason, got.Version, got.RetryAfter, reason, version)
	}
}
