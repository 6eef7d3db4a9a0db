package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

// One gate runs throughout, and meets a log that is shorter than its own. The others meet a longer one: after a pause,
// after a crash and after a clean stop. A vouch for a disk that is behind leaves the keepers as this rollback does.
func TestGatesDropAPastThatTheKeepersHaveLost(t *testing.T) {
	w := up(t, cluster.Options{})
	regions := w.besides()
	gate := func(i int) string { return w.gate(regions[i]).Name }
	_, stolen := w.customer()
	lostKey, newcomersKey, limitedKey, today := newKey(), newKey(), newKey(), time.Now().UTC().Day()
	w.publish(putTenant("limited", true), putKey("limited", limitedKey), putLimit("limited", "daily", 1000, 86400))
	probe := newKey()
	w.publish(putTenant("probe", true), putKey("probe", probe), putLimit("probe", "second", 1000, 1))
	w.fault(cluster.Save, cluster.All)

	w.apply(regions[0], putTenant("bank", true), putKey("bank", lostKey, "admin"), putLimit("bank", "daily", 1000, 86400))
	for range 30 {
		w.apply(regions[0], putTenant("bank", true))
	}
	reached := w.publish(putTenant("bank", true))
	w.everywhere(as(lostKey), allow)
	w.fault(cluster.Pause, gate(1), gate(2))
	w.fault(cluster.Kill, gate(3))
	w.fault(cluster.Stop, gate(4))
	for _, region := range regions {
		w.fault(cluster.Restore, w.keeper(region).Name)
	}
	for _, region := range regions {
		w.fault(cluster.Start, w.keeper(region).Name)
	}

	w.output(w.operator(regions[0], "key", "revoke", "--wait", keyID(stolen)))
	stop := w.watch(as(stolen), regions[0])
	version := w.apply(regions[0], putTenant("newcomer", false), putKey("newcomer", newcomersKey))
	for version <= reached {
		version = w.apply(regions[0], putTenant("newcomer", false))
	}
	w.fault(cluster.Resume, gate(1), gate(2))
	w.fault(cluster.Start, gate(3), gate(4))
	stopOthers := w.watch(as(stolen), regions[1:]...)

	for _, g := range w.Gates() {
		w.want(w.decide(g, as(stolen).at(version)), "key_revoked")
		w.want(w.decide(g, as(lostKey)), "key_unknown")
		w.want(w.decide(g, as(newcomersKey).at(reached)), "version_lost")
		if a := w.decide(g, as(newcomersKey)); a.status != http.StatusForbidden {
			t.Errorf("%s answered the key of a tenant that allows nothing with %v", g.Name, a)
		}
	}
	w.every(append(stop(), stopOthers()...), "the revoked key is refused", func(a answer) bool { return a.verdict != allow })

	// The regions are dealt again one by one, and a limit that is made meanwhile gives the later ones no share.
	for _, g := range w.Gates() {
		w.eventually(func() error { return w.check(g, as(probe)).unless(allow) })
	}

	// The new past gives the lost limit's account to another, and that is spent from its own units.
	fresh := newKey()
	w.publish(putTenant("fresh", true), putKey("fresh", fresh), putLimit("fresh", "daily", 1000, 86400))
	w.everywhere(as(fresh), allow)

	// The gates have told the keepers of the loss, and nobody knows what the lost past dealt of an older limit.
	for _, g := range w.Gates() {
		if a := w.decide(g, as(limitedKey)); a.verdict == allow && time.Now().UTC().Day() == today {
			t.Errorf("%s allows a call in a window that the lost past may have dealt", g.Name)
		}
	}
}
