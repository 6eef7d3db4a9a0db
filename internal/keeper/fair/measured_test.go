package fair

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// underestimated sends edits that take far longer than their cost says, and adds up what they took.
func (c *cluster) underestimated(tenant string, took *atomic.Int64) {
	const real = 50 * ms
	for keeper := range c.queues {
		c.senders.Go(func() {
			for c.running.Err() == nil {
				if c.write(c.running, keeper, Write{Class: TenantEdit, Flow: tenant, Cost: ms / 10}) != nil {
					clock.Sleep(c.running, round)
					continue
				}
				took.Add(int64(real))
				for _, q := range c.queues {
					q.Applied(tenant, time.Now(), real)
				}
			}
		})
	}
}

func TestATenantPaysForAWrongEstimate(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		var took atomic.Int64
		began := time.Now()
		c.underestimated("greedy", &took)
		c.takesAtMost(t, 2*round, Write{Class: TenantEdit, Flow: "modest", Cost: ms})
		c.takesAtMost(t, 2*round, Write{Class: TenantRevocation, Flow: "greedy", Cost: ms})
		if share := float64(took.Load()) / float64(time.Since(began)); share > 0.1 {
			t.Errorf("the tenant took %.0f%% of every keeper's time", 100*share)
		}
	})
}

func TestAllTenantsTogetherTakeOnlyHalfOfAKeepersTime(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		var took atomic.Int64
		for i := range 20 {
			c.underestimated(fmt.Sprint(i), &took)
		}
		time.Sleep(time.Minute)
		if share := float64(took.Load()) / float64(time.Minute); share > 0.6 {
			t.Errorf("they took %.0f%% of every keeper's time", 100*share)
		}
	})
}

func TestReplayedCommandsHoldNobodyBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		for age := time.Hour; age > 0; age -= time.Second {
			c.queues[0].Applied("a", time.Now().Add(-age), tenantRate/2)
		}
		c.takesAtMost(t, 2*round, Write{Class: TenantEdit, Flow: "a", Cost: ms})
	})
}

func TestLargeRevocationsAreHeldBackByTheirOwnTimeAndNotByEdits(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		wait := func() time.Duration {
			began := time.Now()
			ticket, err := c.queues[0].Admit(c.running, Write{TenantLargeRevocation, "a", 50 * ms})
			if err != nil {
				t.Fatal(err)
			}
			ticket.Done()
			return time.Since(began)
		}
		edit, err := c.queues[0].Admit(c.running, Write{TenantEdit, "b", TenantBurst}) // which fills its window
		if err != nil {
			t.Fatal(err)
		}
		defer edit.Done()
		if c.queues[0].Applied("b", time.Now(), 2*time.Second); wait() > 0 {
			t.Error("a revocation waited for edits")
		}
		if c.queues[0].AppliedRevocation(time.Now(), 2*time.Second); wait() < 3*time.Second {
			t.Error("a revocation went at once, though others had just taken 2 s")
		}
	})
}
