package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

func TestThreeRegionsReturnFromAPowerCutOnceVouchedFor(t *testing.T) {
	w := up(t, cluster.Options{})
	h := w.makeHistory("ap-east")
	back := w.besides("ap-south", "ap-east")
	w.fault(cluster.Kill, cluster.All)
	stop := w.watch(as(h.stolen), back...)
	w.fault(cluster.Start, back...)
	vouch := func(region string) { w.output(w.operator(region, "vouch", "--disk-is-intact")) }

	// The word for two disks makes no majority, and the third keeper says what it needs.
	vouch(back[0])
	vouch(back[1])
	time.Sleep(2 * bound)
	w.every(stop(), "nobody decides before a majority is vouched for", func(a answer) bool { return a.status == 0 || a.verdict == "stale" })
	if status := w.statusIn(back[2]); !strings.Contains(status, "tollgate vouch") {
		t.Errorf("status does not say what to do:\n%s", status)
	}

	vouch(back[2])
	if version := w.apply(back[0], putTenant("newcomer", true)); version <= h.version {
		t.Errorf("version %d follows %d", version, h.version)
	}
	for _, region := range back {
		if a := w.decide(w.gate(region), as(h.stolen)); a.verdict != "key_revoked" {
			t.Errorf("%s answered %v", region, a)
		}
	}
	w.neverBehind(h, w.besides(back...)...)
	w.remembers(h)
}

func TestTheLossOfThreeDisksWaitsForAnOperator(t *testing.T) {
	w := up(t, cluster.Options{})
	h := w.makeHistory("us-east")
	kept, lost := w.besides()[:2], w.besides()[2:]
	w.fault(cluster.Kill, cluster.All)
	w.fault(cluster.Wipe, lost...)
	stop := w.watch(as(h.stolen), w.besides()...)
	w.fault(cluster.Start, cluster.All)
	w.eventually(func() error {
		if w.timesLogged(w.keeper(kept[0]).Node, "a majority of disks is lost") == 0 {
			return errors.New("a keeper's log does not tell of the loss")
		}
		return nil
	})
	time.Sleep(3 * bound)
	w.every(stop(), "nobody decides before an operator has vouched", func(a answer) bool { return a.status == 0 || a.verdict == "stale" })
	for _, region := range []string{kept[0], lost[0]} {
		if status := w.statusIn(region); !strings.Contains(status, "have lost their disks") {
			t.Errorf("status does not say what has happened:\n%s", status)
		}
	}

	if said := w.output(w.operator(kept[1], "vouch", "--disk-is-intact")); !strings.Contains(said, "tollgate limit reopen --all") {
		t.Errorf("the command does not say that the open windows are closed:\n%s", said)
	}
	w.whole()
	w.remembers(h)
}
