package scenarios

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/verify"
)

// Four loopback addresses stand in for machines: one has the keepers, two have gates, and the lead has no node.
func TestSeveralMachinesPlayOneRunAndSaveItsData(t *testing.T) {
	t.Parallel()
	clustertest.ReserveForLoad(t)
	root, subnet := t.TempDir(), fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	keepers, near, far, lead := subnet+"1", subnet+"2", subnet+"3", subnet+"4"
	hosts, configured := []string{keepers, near, far, lead}, filepath.Join(root, "configured")
	lab(t, "configure", "--dir", configured, keepers+"+"+near, keepers+"+"+near, keepers+"+"+far, keepers+"+"+far, keepers+"+"+far)
	for _, host := range hosts {
		if err := os.CopyFS(filepath.Join(root, host, "nodes"), os.DirFS(configured)); err != nil {
			t.Fatal(err)
		}
	}
	for _, seed := range []string{"1", "2"} {
		var all sync.WaitGroup
		for _, host := range hosts {
			own := func(name string) string { return filepath.Join(root, host, name) }
			all.Go(func() {
				lab(t, slices.Concat([]string{"play"}, small, []string{
					"--seed", seed, "--warm-up", "1s", "--promises-only", "--host", host, "--lead", lead + ":7399",
					"--cluster", own("nodes"), "--data", own("saved"), "--out", own("run"),
				})...)
			})
		}
		if all.Wait(); t.Failed() {
			return
		}
	}
	r := tested(t, filepath.Join(root, lead, "run"), verify.CaughtUp)
	if r.Seed != 2 || r.DataSeed != 1 || len(r.Usage.Memory) != 10 || r.Verdict.Calls < r.Generator.Calls {
		t.Errorf("seed %d on the data of seed %d measured %d nodes, and judged %d of %d calls", r.Seed, r.DataSeed, len(r.Usage.Memory), r.Verdict.Calls, r.Generator.Calls)
	}
	for _, region := range r.Regions {
		if slices.Max(region.Allow) == 0 {
			t.Errorf("%s allowed nothing", region.Name)
		}
	}
}
