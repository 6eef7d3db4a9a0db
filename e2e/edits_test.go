package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/flood"
)

// No revocation waits a second behind edits, to be saved or to reach the gate.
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

// A request of under 2 KiB can name a long rule 190 times, and a keeper must read the rule to know what deleting it costs.
//
// The flood comes from a second process of this test. On four cores, the goroutines
// of the first waited for over a second behind the flood's 5,000.
func TestAlone_EditsThatAreSlowToEstimateCostNoLease(t *testing.T) {
	deletion := &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteRule{DeleteRule: &tollgatev1.RuleRef{Tenant: "a", Id: "r"}}}
	edit := &tollgatev1.ApplyRequest{Changes: slices.Repeat([]*tollgatev1.Change{deletion}, 190)}
	const floodEnv = "FLOOD_TOKEN_AND_KEEPERS"
	if words := strings.Fields(os.Getenv(floodEnv)); len(words) > 0 {
		floodWith(t, edit, words[0], words[1:])
		return
	}

	w := upAlone(t, cluster.Options{Binary: clustertest.Plain(t), Env: []string{"GOMAXPROCS=2"}})
	_, key := w.customer()
	w.publish(putTenant("a", false), putRule("a", "r", "permit (principal, action, resource); //"+strings.Repeat("a", 16_000)))
	token, err := w.Admin(w.Keepers()[0]).CreateToken(t.Context(), connect.NewRequest(&tollgatev1.CreateTokenRequest{
		Token: &tollgatev1.Token{Name: "a", Role: tollgatev1.Role_ROLE_TENANT, Tenant: "a"},
	}))
	w.must(err)
	tenant := cluster.Cluster{AdminToken: token.Msg.Secret}

	// The rule is an operator's, so the edit is refused in the end, and the rule stays.
	if _, err := tenant.Admin(w.Keepers()[0]).Apply(t.Context(), connect.NewRequest(edit)); err == nil || !strings.Contains(err.Error(), "an operator wrote") {
		t.Fatalf("the edit must get past its estimate and as far as the log, or the flood shows nothing: %v", err)
	}
	words := []string{tenant.AdminToken}
	for _, k := range w.Keepers() {
		words = append(words, k.Admin)
	}
	flooder := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	flooder.Env = append(os.Environ(), floodEnv+"="+strings.Join(words, " "))
	stop := w.watch(as(key), w.besides()...)
	output, err := flooder.CombinedOutput()
	w.undisturbed(stop())
	if err != nil || !strings.Contains(string(output), "--- PASS") {
		t.Errorf("the flood did not run: %v\n%s", err, output)
	}
}

// floodWith has 1,000 senders at each keeper send an edit again and again, until three times the bound after the first answer.
// On a busy machine, starting the senders can take that long by itself.
func floodWith(t *testing.T, edit *tollgatev1.ApplyRequest, token string, keepers []string) {
	tenant := cluster.Cluster{AdminToken: token}
	flooding, cancel := context.WithTimeout(t.Context(), patience+3*bound)
	defer cancel()
	var senders sync.WaitGroup
	var refused atomic.Int64
	for _, address := range keepers {
		admin := tenant.Admin(cluster.Keeper{Admin: address})
		for range 1000 {
			senders.Go(func() {
				for flooding.Err() == nil {
					if _, err := admin.Apply(flooding, connect.NewRequest(edit)); connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnauthenticated {
						if refused.Add(1) == 1 {
							time.AfterFunc(3*bound, cancel)
						}
					}
				}
			})
		}
	}
	senders.Wait()
	if refused.Load() == 0 {
		t.Error("no keeper answered the flood")
	}
}

// Each of these rules has 2 KB of text and 2,400 index entries. They were once charged by their text, and looked
// each entry up in every segment of the tenant's rules, so within half a minute no gate could keep its lease.
func TestAlone_ATenantThatFillsItsRoomForRulesCostsNoLease(t *testing.T) {
	w := upAlone(t, cluster.Options{Binary: clustertest.Plain(t), Env: []string{"GOMAXPROCS=2"}})
	_, key := w.customer()
	w.publish(putTenant("a", false))
	token, err := w.Admin(w.Keepers()[0]).CreateToken(t.Context(), connect.NewRequest(&tollgatev1.CreateTokenRequest{
		Token: &tollgatev1.Token{Name: "a", Role: tollgatev1.Role_ROLE_TENANT, Tenant: "a"},
	}))
	w.must(err)
	tenant := cluster.Cluster{AdminToken: token.Msg.Secret}

	var guards, tags, values []string
	for i := range 10 {
		guards, tags = append(guards, fmt.Sprintf(`resource.hasTag("%d")`, i)), append(tags, fmt.Sprintf(`resource.getTag("%d")`, i))
	}
	for i := range 240 {
		values = append(values, fmt.Sprintf(`"%d"`, i))
	}
	cedar := fmt.Sprintf("forbid (principal, action, resource) when { %s && [%s].containsAny([%s]) };",
		strings.Join(guards, " && "), strings.Join(tags, ","), strings.Join(values, ","))

	stop := w.watch(as(key), w.besides()...)
	flooding, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var senders sync.WaitGroup
	for _, k := range slices.Repeat(w.Keepers(), 4) {
		senders.Go(func() {
			for admin := tenant.Admin(k); flooding.Err() == nil; {
				edit := new(tollgatev1.ApplyRequest)
				for range 4 {
					rule := &tollgatev1.Rule{Tenant: "a", Id: rand.Text(), Cedar: cedar}
					edit.Changes = append(edit.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: rule}})
				}
				if _, err := admin.Apply(flooding, connect.NewRequest(edit)); err != nil && strings.Contains(err.Error(), "units of weight") {
					cancel()
				}
			}
		})
	}
	senders.Wait()
	w.undisturbed(stop())
	if flooding.Err() != context.Canceled {
		t.Error("the tenant never reached its cap")
	}
}
