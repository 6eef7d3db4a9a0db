package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

func TestAlone_NoEditsCostALeaseOrDelayARevocation(t *testing.T) {
	// Not parallel, and with one gate: what is measured is one node's work, and not five on the same cores.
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

	var serial int
	// They are written out beforehand, since this process also holds the stopwatch and the network.
	rules := func(n int, cedar string) (changes [][]byte) {
		for range n {
			serial++
			change, _ := json.Marshal(putRule("other", fmt.Sprint(serial), cedar))
			changes = append(changes, change)
		}
		return changes
	}
	// Each keeper is sent these at once. The first are the slowest to compile, and the rest to file.
	const head = "forbid(principal,action,resource)"
	wildcards := head + `when{resource.path like "\\` + strings.Repeat("a*", 8000) + `"};`
	var edits [][][]byte
	for range w.Keepers() {
		edits = append(edits, rules(100, wildcards), rules(12_000, head+";"))
	}
	stop := w.watch(as(key), region)
	var editors sync.WaitGroup
	for i, edit := range edits {
		editors.Go(func() { w.applyInParts(w.Keepers()[i/2], edit) })
	}
	edited := make(chan struct{})
	go func() { editors.Wait(); close(edited) }()

	var slowest time.Duration
	for i, editing := 0, true; editing; i++ {
		select {
		case <-edited:
			editing = false
		case <-time.After(100 * time.Millisecond):
		}
		began := time.Now()
		version := w.apply(region, revokeKey(stolen[i%len(stolen)]))
		acknowledged := time.Now()
		w.want(w.decide(w.gate(region), as(stolen[i%len(stolen)]).at(version)), "key_revoked")
		slowest = max(slowest, acknowledged.Sub(began), time.Since(acknowledged))
	}
	w.undisturbed(stop())
	if w.Logf("a revocation took at most %v to be acknowledged, or from then to reach the gate", slowest); slowest > time.Second {
		w.Fail()
	}
}

// applyInParts does as the keeper's errors say, until all of the changes are saved.
func (w world) applyInParts(k cluster.Keeper, changes [][]byte) {
	body := fmt.Appendf(nil, `{"id": %q, "changes": [%s]}`, rand.Text(), bytes.Join(changes, []byte(",")))
	o := post(k, w.AdminToken, "Apply", body)
	for deadline := time.Now().Add(patience); o.Code == "unavailable" && time.Now().Before(deadline); {
		o = post(k, w.AdminToken, "Apply", body)
	}
	if strings.Contains(o.Message, "in parts") && len(changes) > 1 {
		for half := range slices.Chunk(changes, (len(changes)+1)/2) {
			w.applyInParts(k, half)
		}
	} else if o.Status != http.StatusOK {
		w.Errorf("%s: %+v", k.Name, o)
	}
}
