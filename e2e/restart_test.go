package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

func copyOf(g cluster.Gate) string { return filepath.Join(filepath.Dir(g.Config), "data") }

func (w world) gauge(g cluster.Gate, name string) (value float64) {
	_, rest, _ := strings.Cut(send("GET", g.HTTP+"/metrics", call{}, "").body, "\ntollgate_gate_"+name+" ")
	fmt.Sscan(rest, &value)
	return value
}

// awaitCopies waits until every gate has a copy of the policy on its disk.
func (w world) awaitCopies() {
	w.Helper()
	for _, g := range w.Gates() {
		w.eventually(func() error {
			if w.gauge(g, "copy_current") != 1 {
				return fmt.Errorf("%s has no copy of the policy", g.Name)
			}
			return nil
		})
	}
}

func (w world) startedFromCopy(want bool, regions ...string) {
	w.Helper()
	for _, region := range regions {
		g := w.gate(region)
		if used, snapshots := w.gauge(g, "copy_used") == 1, w.gauge(g, "snapshots_total"); used != want || want && snapshots != 0 {
			w.Errorf("%s used its copy: %v, want %v; it loaded %v snapshots, and logged:\n%s", g.Name, used, want, snapshots, g.Tail(10))
		}
	}
}

func TestAGateRestartsFromItsCopy(t *testing.T) {
	w := up(t, cluster.Options{})
	old := w.makeHistory("us-east")
	metered, meteredKey := w.customer()
	w.publish(putLimit(metered, "api", 1000, 1))
	w.awaitCopies()

	w.step("after a crash or a clean stop, and catches up before it answers", func(w world) {
		w.fault(cluster.Kill, w.gate("us-west").Name)
		w.fault(cluster.Stop, w.gate("eu-west").Name)
		missed := w.makeHistory("us-east")
		w.neverBehind(missed, "us-west", "eu-west")
		w.startedFromCopy(true, "us-west", "eu-west")
		w.remembers(old)
		w.remembers(missed)
		w.eventually(func() error { return w.check(w.gate("us-west"), as(meteredKey)).unless(allow) })
	})
	w.step("never without a lease, and after every keeper has stopped too", func(w world) {
		for _, g := range w.Gates() {
			w.fault(cluster.Kill, g.Name)
		}
		w.apply("us-east", putTenant("missed", true))
		time.Sleep(bound) // for every keeper to apply it
		w.fault(cluster.Stop, cluster.All)
		stop := w.watch(as(old.key), w.besides()...)
		for _, g := range w.Gates() {
			w.fault(cluster.Start, g.Name)
		}
		time.Sleep(bound)
		w.every(stop(), "a copy gives no right to decide", func(a answer) bool { return a.status == 0 || a.verdict == "stale" })
		w.fault(cluster.Start, cluster.All)
		w.whole()
		w.startedFromCopy(true, w.besides()...)
		w.remembers(old)
	})
	w.step("unless it is damaged, or there is no disk", func(w world) {
		w.fault(cluster.Kill, w.gate("us-west").Name, w.gate("eu-west").Name)
		w.rot(filepath.Join(copyOf(w.gate("us-west")), "checkpoint"))
		w.must(errors.Join(os.RemoveAll(copyOf(w.gate("eu-west"))), os.WriteFile(copyOf(w.gate("eu-west")), nil, 0o600)))
		w.neverBehind(old, "us-west", "eu-west")
		w.startedFromCopy(false, "us-west", "eu-west")
		w.remembers(old)
	})
}

// joinNewCluster checks that every gate refuses keepers that began empty, and then does as their logs say.
func (w world) joinNewCluster(key string) {
	w.Helper()
	for _, g := range w.Gates() {
		w.eventually(func() error {
			if w.timesLogged(g.Node, "founded on empty disks") == 0 {
				return fmt.Errorf("%s has not refused the new cluster", g.Name)
			}
			return nil
		})
		if a := w.check(g, as(key)); a.verdict != "stale" {
			w.Errorf("%s answered %v beside a new cluster, want stale", g.Name, a)
		}
		w.fault(cluster.Kill, g.Name)
		w.must(os.Remove(filepath.Join(copyOf(g), "checkpoint")))
		w.fault(cluster.Start, g.Name)
	}
}

// In each case the gates' copies hold a key that the keepers have never heard of.
func TestACopyOfAnotherPastIsThrownAway(t *testing.T) {
	t.Parallel()
	const newCluster = "a new cluster"
	for name, replaceKeepers := range map[string]func(w world, backup string){
		"a restore": func(w world, backup string) {
			w.fault(cluster.Wipe, cluster.All)
			w.output(w.command("tollgate", "restore", backup, "--none-missing", "--config", w.keeper("ap-east").Config))
		},
		newCluster:              func(w world, _ string) { w.fault(cluster.Wipe, cluster.All) },
		"all disks rolled back": func(w world, _ string) { w.fault(cluster.Restore, cluster.All) }, // the history is the same
	} {
		t.Run(name, func(t *testing.T) {
			w := up(t, cluster.Options{})
			backup := filepath.Join(t.TempDir(), "backup")
			w.output(w.operator("eu-west", "backup", backup))
			w.fault(cluster.Save, cluster.All)
			_, lost := w.customer()
			w.awaitCopies()
			time.Sleep(time.Second) // for the journals to be written
			w.fault(cluster.Kill, cluster.All)
			replaceKeepers(w, backup)

			// One gate finds the keepers behind its copy. The others find them past it, with other entries at the same indexes.
			stop := w.watch(as(lost), w.besides()...)
			for _, k := range w.Keepers() {
				w.fault(cluster.Start, k.Name)
			}
			w.fault(cluster.Start, "us-east")
			for range 50 {
				w.apply("us-east", putTenant("afterwards", true))
			}
			w.fault(cluster.Start, cluster.All)
			if name == newCluster {
				w.joinNewCluster(lost)
			}
			w.whole()
			w.every(stop(), "a gate decides only on what its keepers hold", func(a answer) bool {
				return a.status == 0 || a.verdict == "stale" || a.verdict == "key_unknown"
			})
			w.everywhere(as(lost), "key_unknown")
			w.startedFromCopy(false, w.besides()...)

			w.awaitCopies()
			w.fault(cluster.Kill, w.gate("ap-south").Name)
			w.fault(cluster.Start, "ap-south")
			w.whole()
			w.startedFromCopy(true, "ap-south")
			w.everywhere(as(lost), "key_unknown")
		})
	}
}

func TestAFullDiskCostsAGateOnlyItsCopy(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	data := filepath.Join(dir, "us-east", "gate-0", "data")
	if err := errors.Join(os.MkdirAll(data, 0o700), syscall.Mount("tmpfs", data, "tmpfs", 0, "size=512m")); err != nil {
		t.Skipf("this needs the right to mount a small file system: %v", err)
	}
	t.Cleanup(func() { syscall.Unmount(data, syscall.MNT_DETACH) })
	w := world{t, clustertest.Up(t, cluster.Options{Dir: dir}).Cluster}
	w.whole()
	tenant, key := w.customer()
	w.awaitCopies()
	stop := w.watch(as(key), "us-east")

	w.must(syscall.Mount("", data, "", syscall.MS_REMOUNT, "size=1m"))
	if err := os.WriteFile(filepath.Join(data, "ballast"), make([]byte, 1<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	w.eventually(func() error {
		var changes []object
		for range 200 {
			changes = append(changes, putKey(tenant, newKey()))
		}
		if w.publish(changes...); w.gauge(w.gate("us-east"), "copy_current") != 0 {
			return errors.New("the gate has not noticed that its disk is full")
		}
		return nil
	})
	h := w.makeHistory("us-east")
	w.undisturbed(stop())
	w.fault(cluster.Kill, w.gate("us-east").Name)
	w.neverBehind(h, "us-east")
	w.remembers(h)

	w.must(syscall.Mount("", data, "", syscall.MS_REMOUNT, "size=512m"))
	w.awaitCopies()
}
