package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

func TestBackupAndRestoreUnderTraffic(t *testing.T) {
	w := up(t, cluster.Options{})
	const limit = 200
	_, key := w.customer()
	metered, meteredKey := w.customer()
	w.publish(putLimit(metered, "api", limit, 3600), putLimit(metered, "burst", limit, 1))
	perKey, subject := w.customer()
	w.publish(putFor(perKey, object{"name": "each", "limit": 5, "windowSeconds": aDay, "per": "key", "scope": "region"}))
	kept := w.makeHistory("us-east")
	stopCalls := w.watch(as(key), w.besides()...)

	file := filepath.Join(t.TempDir(), "backup")
	w.output(w.operator("eu-west", "backup", file))
	w.undisturbed(stopCalls())

	// All of this is lost, the spending included.
	stopCalls = w.watch(as(key), w.besides()...)
	stopSpending := w.watch(as(meteredKey), w.besides()...)
	lost := w.makeHistory("ap-south")
	w.everywhere(as(lost.key).at(lost.version), allow)
	for _, k := range w.Keepers() {
		w.fault(cluster.Wipe, k.Name)
	}
	if said := w.output(w.command("tollgate", "restore", file, "--none-missing", "--config", w.keeper("ap-east").Config)); !strings.Contains(said, "is lost") {
		t.Errorf("a restore does not say what it loses:\n%s", said)
	}
	restored := time.Now()
	w.fault(cluster.Start, cluster.All) // the gates never stopped
	w.whole()

	next := w.publish(putTenant("afterwards", true))
	if next <= lost.version {
		t.Errorf("version %d follows %d", next, lost.version)
	}
	w.remembers(kept)
	w.everywhere(as(lost.key), "key_unknown")
	w.everywhere(as(key).at(lost.version), "version_lost")
	w.everywhere(as(lost.key).in(lost.live), "key_unknown")
	w.everywhere(as(key).in(lost.live), "version_lost")
	w.everywhere(as(key).at(kept.version), allow)

	calls := stopCalls()
	for i := range calls {
		var highest uint64
		w.every(calls[i:i+1], "a gate allows or is stale, and its version only rises", func(a answer) bool {
			highest = max(highest, a.version)
			return a.verdict == "stale" || a.verdict == allow && a.version == highest
		})
	}
	spent := map[string]int{}
	for _, r := range stopSpending() {
		for _, a := range r.answers {
			for window := range strings.SplitSeq(a.Get("Tollgate-Window"), ",") {
				if a.verdict == allow {
					spent[strings.TrimSpace(window)]++
				}
			}
		}
	}
	for window, units := range spent {
		if units > limit {
			t.Errorf("%d calls were allowed in the window %s, of %d", units, window, limit)
		}
	}
	if len(spent) == 0 {
		t.Error("nothing was spent, so this test proves nothing")
	}

	// The hour's window is forfeited, and later ones open as usual.
	if a := w.check(w.gate("us-west"), as(meteredKey)); a.status != 429 && time.Now().Hour() == restored.Hour() {
		t.Errorf("a window that was open at the restore answers %v", a)
	}
	w.publish(object{"deleteLimit": object{"tenant": metered, "name": "api"}})
	w.eventually(func() error { return w.check(w.gate("us-west"), as(meteredKey)).unless(allow) })

	// So is a window that each subject has for itself, until its tenant is reopened.
	if a := w.check(w.gate("us-west"), as(subject)); a.verdict == allow && time.Now().UTC().Day() == restored.UTC().Day() {
		t.Error("a subject's window that was open at the restore allows a call")
	}
	w.output(w.operator("us-west", "limit", "reopen", perKey, "--yes"))
	w.eventually(func() error { return w.check(w.gate("us-west"), as(subject)).unless(allow) })
}
