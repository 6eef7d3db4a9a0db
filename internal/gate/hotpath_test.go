package gate

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
)

// hotPath is a call for each answer that a gate gives without waiting.
type hotPath struct {
	bench
	batch  Batch
	want   []policy.Reason
	public batch.Answer
}

func newHotPath(g *member) *hotPath {
	rule := func(id, when string) *tollgatev1.Change {
		r := &tollgatev1.Rule{Tenant: "acme", Id: id, Cedar: "forbid (principal, action, resource) when { " + when + " };"}
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: r}}
	}
	limit := func(name string, units uint64, seconds uint32) *tollgatev1.Limit {
		return &tollgatev1.Limit{Name: name, Limit: units, WindowSeconds: seconds, PathPrefix: "/" + name}
	}
	g.cluster.put(limit("ample", 1<<40, 1800), limit("spent", 0, 1800), limit("hourly", 1<<40, 3600))
	unknown := limit("unknown", 0, 1)
	unknown.Tenant = "acme"
	secret := policy.NewSessionSecret()
	session, key := secret.ID(), policy.HashKey([]byte(testKey))
	version := g.cluster.apply(&nodev1.Update{
		LimitAccounts: []uint32{99},
		Changes: []*tollgatev1.Change{
			rule("admin", `resource.path like "/admin/*"`), rule("large", `context has amount && context.amount * 2 > 100`),
			{Kind: &tollgatev1.Change_PutLimit{PutLimit: unknown}},
		},
		Started: &nodev1.Sessions{Ids: session[:], Keys: key[:], Expiries: []int64{1 << 50}},
	}, func() {})
	g.drain(to("/spent"))

	h := &hotPath{bench: g.bench}
	add := func(want policy.Reason, change func(c *Call)) {
		c := callWith(10, -1)
		change(c)
		h.batch.Checks, h.want = append(h.batch.Checks, &Check{Call: *c}), append(h.want, want)
	}
	add(policy.Allowed, func(c *Call) {})
	add(policy.Allowed, func(c *Call) { c.URI = []byte("/%61mple") })
	add(policy.Allowed, func(c *Call) { c.Session = []byte(secret.Token(version)) })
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
	add(policy.VersionAhead, func(c *Call) { c.MinVersion = version + 1 })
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

// inHotPath runs a test at a gate that is not the bank.
func inHotPath(t *testing.T, test func(*hotPath)) {
	inCluster(t, []string{"home/bank", "home/gate"}, func(_ *cluster, gates []*member) {
		h := newHotPath(gates[1])
		synctest.Wait()
		test(h)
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
		for _, mu := range []sync.Locker{&h.mirror.mu, &h.waiters, &h.keepers.mu, &h.sessions.mu, &h.allowance.mu} {
			mu.Lock()
			defer mu.Unlock()
		}
		h.bank.Node.ReadBook(func(*book.Book) { h.run() })
	})
}
