package e2e

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/flood"
)

// That a revocation takes under a second meanwhile is a speed, and a bar of scenarios/faults/flood-edits.yaml.
func TestAlone_NoEditsCostALeaseOrDelayARevocation(t *testing.T) {
	// With one gate, what is measured is one node's work, and not five on the same cores.
	w := upAlone(t, cluster.Options{Binary: clustertest.Plain(t), Env: []string{"GOMAXPROCS=2"}})
	const region = "us-east"
	tenant, key := w.customer()
	stolen := make([]string, 1000)
	var puts []object
	for i := range stolen {
		stolen[i] = newKey()
		puts = append(puts, putKey(tenant, stolen[i]))
	}
	w.publish(append(puts, putTenant("other", false))...)
	for _, other := range w.besides(region) {
		w.fault(cluster.Kill, w.gate(other).Name)
	}

	edits := flood.New(flood.CostlyEdits, flood.Target{Cluster: w.Cluster, Tenant: "other"})
	stop := w.watch(as(key), region)
	edited := edits.Start(t.Context())

	var slowest time.Duration
	for i, editing := 0, true; editing; i++ {
		select {
		case err := <-edited:
			w.must(err)
			editing = false
		case <-time.After(100 * time.Millisecond):
		}
		version := w.apply(region, revokeKey(stolen[i%len(stolen)]))
		acknowledged := time.Now()
		w.want(w.decide(w.gate(region), as(stolen[i%len(stolen)]).at(version)), "key_revoked")
		slowest = max(slowest, time.Since(acknowledged))
	}
	w.undisturbed(stop())
	if w.Logf("a revocation took at most %v from its acknowledgement to the gate", slowest); slowest > bound {
		w.Fail()
	}
}
