package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
)

func TestRegionsComeAndGo(t *testing.T) {
	w := up(t, cluster.Options{Retiring: []string{"ap-east", "ap-south"}})
	w.stayWithinToday()
	_ = w.step("a region of weight 0 gets units only by asking", world.weightless) &&
		w.step("a region that is up loses nothing", world.retireALiveRegion) &&
		w.step("one that is paused is given up, and overspends nothing when it wakes", world.retireAPausedRegion) &&
		w.step("a restore does not wait for them, and a name can be used again", world.restoreAndReuse)
}

// without returns the world less some regions.
func (w world) without(regions ...string) world {
	rest := *w.Cluster
	rest.Regions = slices.DeleteFunc(slices.Clone(rest.Regions), func(r cluster.Region) bool { return slices.Contains(regions, r.Name) })
	return world{w.T, &rest}
}

func (w world) spendIn(region, key string, calls int) {
	w.Helper()
	for range calls {
		w.want(w.insist(w.gate(region), as(key)), allow)
	}
}

// billed returns the allowed calls on a tenant's bill, which must not be refused.
func (w world) billed(tenant string) (allowed int64) {
	w.Helper()
	for line := range strings.Lines(w.output(w.operator("us-east", "usage", tenant, "--json"))) {
		var period struct{ Allowed json.Number }
		w.must(json.Unmarshal([]byte(line), &period))
		calls, _ := period.Allowed.Int64()
		allowed += calls
	}
	return allowed
}

func (w world) awaitExit(g cluster.Gate) {
	w.eventually(func() error {
		if a := send("GET", g.HTTP+"/livez", nil, ""); a.status != 0 {
			return fmt.Errorf("%s still runs", g.Name)
		}
		return nil
	})
}

func (w world) weightless() {
	w.output(w.operator("eu-west", "region", "put", "us-east", "--weight", "7"))
	w.output(w.operator("us-west", "region", "put", "eu-west", "--weight", "0"))
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "daily", 100, aDay))
	w.ledgerShows(tenant, func(windows []*tollgatev1.QuotaWindow) bool {
		shares := map[string]int64{}
		for _, s := range windows[0].Shares {
			shares[s.Region] = s.Share
		}
		return shares["us-east"] == 70 && shares["us-west"] == 10 && shares["eu-west"] == 0
	})
	w.spendIn("eu-west", key, 5)
}

func (w world) retireALiveRegion() {
	const limit, spent, retired = 200, 7, "ap-east"
	short := 3599 // seconds: a window that gates hold, and that will not end meanwhile
	for int64(short)-time.Now().Unix()%int64(short) < 300 {
		short--
	}
	kept, keys := w.makeHistory(retired), map[string]string{}
	for _, seconds := range []int{short, aDay} {
		tenant, key := w.customer()
		w.publish(object{"putTenant": object{"id": tenant, "allowByDefault": true, "home": retired}}, putLimit(tenant, "api", limit, seconds))
		keys[tenant] = key
	}
	rest := w.without(retired)
	stopCalls := w.watch(as(kept.key), rest.besides()...)
	for _, key := range keys {
		w.spendIn(retired, key, spent)
	}

	// The first request stands for a command that is interrupted. The region's own keeper is asked both times.
	post(w.keeper(retired), w.AdminToken, "RetireRegion", []byte(`{"name": "`+retired+`"}`))
	if said := w.output(w.operator(retired, "region", "retire", retired, "--yes", "--json")); strings.Contains(said, "bills may lack") || !strings.Contains(said, `"forfeitedQuota":false`) {
		w.Errorf("it lost something: %s", said)
	}
	w.output(w.operator("us-east", "region", "retire", retired))
	w.awaitExit(w.gate(retired))
	w.undisturbed(stopCalls())
	if status := w.statusIn("us-east"); strings.Contains(status, retired+"/keeper") {
		w.Errorf("status still shows it:\n%s", status)
	}
	rest.remembers(kept)
	for tenant, key := range keys {
		w.eventually(func() error { // only this keeper's copy of the files can be behind
			if calls := w.billed(tenant); calls != spent {
				return fmt.Errorf("the bill has %d of %d calls", calls, spent)
			}
			return nil
		})
		if left := rest.drain(as(key)); left != limit-spent {
			w.Errorf("%d units were left, of %d", left, limit-spent)
		}
	}
}

func (w world) retireAPausedRegion() {
	const limit, spent, retired = 900, 7, "ap-south"
	rest := w.without("ap-east", retired)
	w = w.without("ap-east")
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", limit, aDay))
	w.spendIn(retired, key, spent)
	w.fault(cluster.Pause, retired)
	w.eventually(func() error { // it is not told --yes, so it changes nothing
		if said, _ := w.operator("us-east", "region", "retire", "us-west").CombinedOutput(); !strings.Contains(string(said), "bring back or retire ap-south") {
			return fmt.Errorf("a region that the majority needs may be retired: %s", said)
		}
		return nil
	})
	said := w.output(w.operator("us-east", "region", "retire", retired, "--yes", "--json"))
	if !strings.Contains(said, "bills may lack the counts of ap-south/gate-0 after") || !strings.Contains(said, `"forfeitedQuota":true`) {
		w.Errorf("it does not say what is missing: %s", said)
	}
	if bill, err := w.operator("us-east", "usage", "--all", "--csv").CombinedOutput(); fmt.Sprint(err) != "exit status 3" || !strings.Contains(string(bill), "warning: this may lack the counts of ap-south/gate-0 after") {
		w.Errorf("the bill does not say what it lacks: %v, %s", err, bill)
	}
	w.refused(w.operator("us-east", "region", "retire", "us-west", "--yes"), "fewer than three voters")
	allowed := spent + rest.drain(as(key))
	w.ledgerShows(tenant, func(windows []*tollgatev1.QuotaWindow) bool {
		return windows[0].Forfeited > 0 && windows[0].Unreachable == 0
	})

	stopCalls := w.watch(as(key), retired)
	w.fault(cluster.Resume, retired)
	w.awaitExit(w.gate(retired))
	for _, a := range stopCalls()[0].answers {
		if a.verdict == allow {
			allowed++
		}
	}
	if allowed += rest.drain(as(key)); allowed > limit {
		w.Errorf("%d calls were allowed, of %d", allowed, limit)
	}
	w.eventually(func() error {
		if bill, _ := w.operator("us-east", "usage", tenant).CombinedOutput(); strings.Contains(string(bill), "may lack") {
			return fmt.Errorf("the gate has handed over all, and the bill says: %s", bill)
		}
		if calls := w.billed(tenant); calls != int64(allowed) {
			return fmt.Errorf("the bill has %d of %d calls, though the gate has been back", calls, allowed)
		}
		return nil
	})
}

func (w world) restoreAndReuse() {
	rest, file := w.without("ap-east", "ap-south"), filepath.Join(w.TempDir(), "backup")
	kept := rest.makeHistory("us-east")
	w.output(w.operator("eu-west", "backup", file))
	w.fault(cluster.Wipe, cluster.AllKeepers)
	w.refused(w.command("tollgate", "restore", file, "--config", w.keeper("ap-east").Config), "was retired")
	w.output(w.command("tollgate", "restore", file, "--none-missing", "--config", w.keeper("us-west").Config)) // which still lists all five
	w.fault(cluster.Start, rest.besides()...)
	rest.whole()

	w.output(w.operator("us-east", "region", "put", "ap-east", "--reuse-name"))
	w.fault(cluster.Add, "ap-east/keeper-0")
	w.fault(cluster.Start, "ap-east") // its gate has its old disk
	w = w.without("ap-south")
	w.whole()
	w.fault(cluster.Promote, "ap-east/keeper-0")
	w.remembers(kept)
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", 100, 1))
	w.eventually(func() error { return w.check(w.gate("ap-east"), as(key)).unless(allow) })
}
