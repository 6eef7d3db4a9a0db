package gate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A countedTenant has one key, which is its name, and a rule of that name which forbids that path.
type countedTenant struct {
	name    string
	limits  []string
	least   int64 // of its limits
	allowed atomic.Int64
}

// putCountedTenants puts a tenant with each number of limits up to some most.
func (c *cluster) putCountedTenants(most int) ([]countedTenant, []*tollgatev1.Limit) {
	u := &nodev1.Update{Keys: new(nodev1.Keys)}
	var limits []*tollgatev1.Limit
	tenants := make([]countedTenant, most+1)
	for i := range tenants {
		t, profile := &tenants[i], uint32(i+2)
		t.name = fmt.Sprint(strings.Repeat("t", 1+3*i), i)
		key := policy.HashKey([]byte(t.name))
		rule := &tollgatev1.Rule{Tenant: t.name, Id: t.name, Cedar: fmt.Sprintf(`forbid (principal, action, resource) when { resource.path == "/%s" };`, t.name)}
		u.Changes = append(u.Changes,
			&tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: t.name, AllowByDefault: true}}},
			&tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: rule}})
		u.Profiles = append(u.Profiles, &nodev1.Profile{Number: profile, Tenant: t.name})
		u.Keys.Ids, u.Keys.Profiles, u.Keys.Expiries = append(u.Keys.Ids, key[:]...), append(u.Keys.Profiles, profile), append(u.Keys.Expiries, 0)
		t.least = int64(100 + 10*i)
		for j := range i {
			units := t.least + int64((j+i/2)%i) // so the one that refuses is in the middle
			limit := &tollgatev1.Limit{Tenant: t.name, Name: fmt.Sprintf("%c-of-%d", 'a'+j, i), Limit: uint64(units), WindowSeconds: 10}
			t.limits, limits = append(t.limits, limit.Name), append(limits, limit)
		}
	}
	c.apply(u, func() {})
	c.put(limits...)
	return tenants, limits
}

// judge counts an answer to one of the tenant's calls, and reports whether it is a right one.
func (t *countedTenant) judge(c *Check) bool {
	a := &c.Answer
	var named []string
	for _, w := range a.Windows {
		named = append(named, string(w.Name))
	}
	switch {
	case a.Tenant != t.name:
		return false
	case string(c.Call.URI) == "/"+t.name:
		return a.Reason == policy.Rule && string(a.Rule) == t.name && named == nil
	case a.Reason == policy.Allowed:
		t.allowed.Add(1)
		return slices.Equal(named, t.limits)
	}
	return a.Reason == policy.LimitReached && len(named) == 1 && slices.Contains(t.limits, named[0]) && a.Windows[0].Limit == uint64(t.least)
}

// A check's lists lie inside it, or on the stack, until they outgrow that. So each check here is used again and again, for tenants of every size.
func TestBatchesThatAreReusedChargeEachTenantItsOwnLimitsExactly(t *testing.T) {
	inCluster(t, []string{"home/gate"}, func(c *cluster, gates []*member) {
		b := gates[0]
		tenants, limits := c.putCountedTenants(11)
		var readers sync.WaitGroup
		for seed := range uint64(4) {
			readers.Go(func() {
				r, checks, batch := rand.New(rand.NewPCG(seed, 0)), make([]Check, MaxBatch), new(Batch)
				for range 100 {
					var callers []*countedTenant
					batch.Checks = batch.Checks[:0]
					for i := range 1 + r.IntN(MaxBatch) {
						caller, c := &tenants[r.IntN(len(tenants))], callWith(0, 0)
						c.Key, c.URI = []byte(caller.name), []byte("/"+tenants[r.IntN(len(tenants))].name)
						checks[i].Call = *c
						callers, batch.Checks = append(callers, caller), append(batch.Checks, &checks[i])
					}
					b.CheckAll(batch, b.Now())
					for i, c := range batch.Checks {
						if !c.Done {
							b.Wait(&c.Call, &c.Answer)
						}
						if a := &c.Answer; !callers[i].judge(c) {
							t.Errorf("%s called %s, and got %q for %s, by the rule %q and the windows %+v", c.Call.Key, c.Call.URI, a.Reason, a.Tenant, a.Rule, a.Windows)
							return
						}
					}
				}
			})
		}
		readers.Wait()
		for i := range tenants {
			if tenant := &tenants[i]; i > 0 && tenant.allowed.Load() != tenant.least {
				t.Errorf("%s was allowed %d calls of %d", tenant.name, tenant.allowed.Load(), tenant.least)
			}
		}
		for i := range limits { // each has been charged for just those calls
			limits[i].Limit += 1000
		}
		c.put(limits...)
		time.Sleep(3 * time.Second)
		for i := range tenants {
			tenant := &tenants[i]
			own := func(c *Call) { c.Key = []byte(tenant.name) }
			a := b.call(own)
			if a.Reason == policy.ShareEmpty { // the raise is in the reserve
				time.Sleep(time.Second / 2)
				a = b.call(own)
			}
			if a.Reason != policy.Allowed {
				t.Errorf("after a raise %s got %q", tenant.name, a.Reason)
			}
			for _, w := range a.Windows {
				if charged := int64(w.Limit-w.Remaining) - 1; charged != tenant.least {
					t.Errorf("%s was allowed %d calls, and %s was charged %d", tenant.name, tenant.least, w.Name, charged)
				}
			}
		}
	})
}
