package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

// A daily limit of this size is dealt to every region, and has a reserve too. So for one region to spend most of it,
// banks' mail and their commands must both get through.
const bankedLimit = 2000

func TestBanksCarryOnThroughFaults(t *testing.T) {
	w := up(t, cluster.Options{Gates: 2})
	w.stayWithinToday()
	limited := func(w world) call {
		tenant, key := w.customer()
		w.publish(putLimit(tenant, "api", bankedLimit, aDay))
		return as(key)
	}

	w.step("a region whose keeper is dead borrows and draws through another", func(w world) {
		c, keeper := limited(w), w.keeper("eu-west").Name
		w.fault(cluster.Kill, keeper)
		w.spendAll(w.gate("eu-west"), c, 0, bankedLimit*6/10) // more than its share and the reserve together
		w.fault(cluster.Start, keeper)
		w.whole()
	})

	w.step("what was spent stays spent when each gate is killed in turn", func(w world) {
		c, gates, spent := limited(w), w.region("us-west").Gates, 0
		for _, g := range gates { // one of them is the bank
			for range 100 {
				w.eventually(func() error { return w.allows(g, c) })
				spent++
			}
			w.fault(cluster.Kill, g.Name)
			w.fault(cluster.Start, g.Name)
			w.whole()
		}
		w.spendAll(gates[0], c, spent, spent+100)
	})
}

func (w world) allows(g cluster.Gate, c call) error {
	if a := w.check(g, c); a.verdict != allow {
		return fmt.Errorf("%s answers %v", g.Name, a)
	}
	return nil
}

// spendAll insists at one gate until at least so much is spent, and then tries to pass the limit.
func (w world) spendAll(g cluster.Gate, c call, spent, least int) {
	for ; spent < least; spent++ {
		w.eventually(func() error { return w.allows(g, c) })
	}
	for refused := 0; refused < 100 && spent <= bankedLimit; {
		if w.allows(g, c) == nil {
			spent++
		} else {
			refused++
			time.Sleep(20 * time.Millisecond)
		}
	}
	if w.Logf("%d of %d were allowed", spent, bankedLimit); spent > bankedLimit {
		w.Error("that is over the limit")
	}
}
