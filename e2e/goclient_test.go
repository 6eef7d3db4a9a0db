package e2e

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/lab/cluster"
)

func (w world) client(cfg client.Config, gates ...cluster.Gate) *client.Client {
	for _, g := range gates {
		cfg.Gates = append(cfg.Gates, client.Gate{GRPC: g.GRPC})
	}
	c, err := client.New(cfg)
	w.must(err)
	w.Cleanup(c.Close)
	return c
}

func callWith(key string) client.Call {
	return client.Call{Key: key, Method: "GET", URI: "/", IP: netip.MustParseAddr("192.0.2.1")}
}

// A new tenant's region opens with a fifth of its limit, so most of a larger burst is first told share_empty.
// It runs alone because it allows no quota_unavailable, which is the right answer if the bank is starved for 100 ms.
func TestAlone_TheClientRetriesShareEmpty(t *testing.T) {
	const limit, burst = 100, 60
	w := upAlone(t, cluster.Options{})
	w.stayWithinToday()
	burstThrough := func(cfg client.Config, calls int) map[batch.Reason]int {
		tenant, key := w.customer()
		w.publish(putLimit(tenant, "api", limit, aDay))
		c, answers := w.client(cfg, w.gate(proxiedRegion)), make(chan batch.Reason)
		for range calls {
			go func() {
				a, _ := c.Check(w.Context(), callWith(key))
				answers <- a.Reason
			}()
		}
		got := map[batch.Reason]int{}
		for range calls {
			got[<-answers]++
		}
		return got
	}
	if got := burstThrough(client.Config{}, burst); got[batch.ShareEmpty] == 0 {
		t.Errorf("without retries the burst got %v, so it tests nothing", got)
	}
	if got := burstThrough(client.Config{RetryEmptyFor: patience}, burst); got[batch.Allowed] != burst {
		t.Errorf("with retries the burst got %v", got)
	}
	if got := burstThrough(client.Config{RetryEmptyFor: patience}, limit+20); got[batch.Allowed] != limit || got[batch.LimitReached] != 20 {
		t.Errorf("with retries a burst over the limit got %v", got)
	}
}

// A client with affinity, as the docs of 0.3.0 advised for a large region, must go on getting decisions.
func TestAClientWithAffinityOutlivesAnyGate(t *testing.T) {
	w := up(t, cluster.Options{Gates: 3, Large: 1})
	gates := w.region("us-east").Gates
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", 1000, 1))
	c := w.client(client.Config{Affinity: true}, gates...)
	for _, g := range gates {
		w.fault(cluster.Kill, g.Name)
		w.eventually(func() error {
			if a, err := c.Check(w.Context(), callWith(key)); !a.Allowed() {
				return fmt.Errorf("with %s dead, got %v and %v", g.Name, a.Reason, err)
			}
			return nil
		})
		w.fault(cluster.Start, g.Name)
		w.whole()
	}
}
