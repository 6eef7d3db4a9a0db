package gate

import (
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
)

// hotPath is a call for each answer that a gate gives without waiting.
type hotPath struct {
	bench
	batch  Batch
	want   []policy.Reason
	public batch.Answer
}

func newHotPath(b bench) *hotPath {
	rule := func(id, when string) *tollgatev1.Change {
		r := &tollgatev1.Rule{Tenant: "acme", Id: id, Cedar: "forbid (principal, action, resource) when { " + when + " };"}
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: r}}
	}
	limit := func(name string, units uint64) *tollgatev1.Change {
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: &tollgatev1.Limit{Tenant: "acme", Name: name, Limit: units, PathPrefix: "/" + name}}}
	}
	secret := policy.NewSessionSecret()
	session, key := secret.ID(), policy.HashKey([]byte(testKey))
	b.must(b.update(&nodev1.Update{
		Version: 11, LimitAccounts: []uint32{1, 2, 3, 4},
		Changes: []*tollgatev1.Change{
			rule("admin", `resource.path like "/admin/*"`), rule("large", `context has amount && context.amount * 2 > 100`),
			limit("ample", 1<<40), limit("spent", 0), limit("unknown", 0), limit("hourly", 1<<40),
		},
		Started: &nodev1.Sessions{Ids: session[:], Keys: key[:], Expiries: []int64{1 << 50}},
	}))
	now, table := b.Now(), b.quota.Table()
	table.Apply(&nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Accounts: []*nodev1.AccountRow{
		{Id: 1, Epoch: 1, Seconds: 1800, Limit: 1 << 40, Cost: 1, Grain: 1}, {Id: 2, Epoch: 1, Seconds: 1800, Cost: 1, Grain: 1},
		{Id: 4, Epoch: 1, Seconds: 3600, Limit: 1 << 40, Cost: 1, Grain: 1},
	}})
	at := account.TimeOf(now.Wall)
	table.SetHorizon(grant.Horizon{Epoch: 1, Deal: at.Add(time.Hour), Lease: at.Add(time.Hour)})
	table.Receive(1, table.Account(1).Period.At(at), 1<<30, 0, now)
	table.SetLongUntil(at)
	table.Grant(4, table.Account(4).Period.At(at), grant.Answer{Epoch: 1, Limit: 1 << 40, Units: 1 << 30})

	b.spans = &spanQueue{backlog: make(chan *decision, 1000)}
	h := &hotPath{bench: b}
	add := func(want policy.Reason, change func(c *Call)) {
		c := callWith(10, -1)
		change(c)
		h.batch.Checks, h.want = append(h.batch.Checks, &Check{Call: *c}), append(h.want, want)
	}
	add(policy.Allowed, func(c *Call) {})
	add(policy.Allowed, func(c *Call) { c.URI = []byte("/%61mple") })
	add(policy.Allowed, func(c *Call) { c.Session = []byte(secret.Token(11)) })
	add(policy.Allowed, func(c *Call) { c.Attrs = []policy.Attr{{Name: []byte("Currency"), Value: []byte("€")}} })
	add(policy.Allowed, func(c *Call) { c.Host = []byte("API.example.com:443") })
	add(policy.Allowed, func(c *Call) {
		c.Traceparent = Sampled([]byte("00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-00"))
	})
	add(policy.Allowed, func(c *Call) { c.URI = []byte("/hourly") })
	add(policy.LimitReached, func(c *Call) { c.URI = []byte("/spent") })
	add(policy.QuotaUnavailable, func(c *Call) { c.URI = []byte("/unknown") })
	add(policy.Rule, func(c *Call) { c.URI = []byte("/admin/x") })
	add(policy.Rule, func(c *Call) { c.Amount = []byte("51") })
	add(policy.KeyUnknown, func(c *Call) { c.Key = []byte("nobody's") })
	add(policy.SessionInvalid, func(c *Call) { c.Session = []byte("forged") })
	add(policy.VersionAhead, func(c *Call) { c.MinVersion = 12 })
	add(policy.BadRequest, func(c *Call) { c.URI = []byte("/a/../b") })
	return h
}

// run checks each call by itself, and then all of them together.
func (h *hotPath) run() {
	for _, c := range h.batch.Checks {
		c.Done = h.Check(&c.Call, h.Now(), &c.Answer)
	}
	h.verify()
	h.CheckAll(&h.batch, h.Now())
	h.verify()
}

func (h *hotPath) verify() {
	for i, c := range h.batch.Checks {
		if !c.Done || c.Answer.Reason != h.want[i] {
			h.Errorf("call %d: got %q, done: %v; want %q", i, c.Answer.Reason, c.Done, h.want[i])
		}
		c.Answer.Public(&h.public)
		if status := c.Answer.Reason.Status(); (len(h.public.DecisionID) > 0) != (status == 401 || status == 403 || status == 429) {
			h.Errorf("call %d: a %d has the id %q", i, status, h.public.DecisionID)
		}
	}
}

// inHotPath runs a test in the middle of a window, where a limit needs the units of only that one.
func inHotPath(t *testing.T, test func(*hotPath)) {
	inVirtualTime(t, func(b bench) {
		time.Sleep(time.Second)
		test(newHotPath(b))
	})
}

func TestACheckThatDoesNotWaitAllocatesNothing(t *testing.T) {
	inHotPath(t, func(h *hotPath) {
		if n := testing.AllocsPerRun(10, h.run); n != 0 {
			t.Errorf("%v allocations", n)
		}
	})
}

// A check that took one of these would never return.
func TestACheckThatDoesNotWaitTakesNoLockOfTheGates(t *testing.T) {
	inHotPath(t, func(h *hotPath) {
		for _, mu := range []sync.Locker{&h.mirror.mu, &h.places.mu, &h.waiters, &h.keepers.mu, &h.sessions.mu, &h.allowance.mu} {
			mu.Lock()
			defer mu.Unlock()
		}
		h.quota.WithHolder(func(*holder.Holder) { h.run() })
	})
}
