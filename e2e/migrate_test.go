package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/saved"
	"github.com/tollgate/tollgate/lab/wan"
)

// The disks are real ones. The lab runs `tollgate migrate` on them as the docs say to, and sets the nodes' clocks
// to a minute after the stop, so that its windows are open. Package saved checks the rest of their content.
func TestDisksOfOldFormatsComeAcross(t *testing.T) {
	for _, c := range saved.Cases {
		t.Run("format "+c.Name, func(t *testing.T) {
			t.Parallel()
			w, dir := world{T: t}, t.TempDir()
			old, err := saved.Unpack(c.Name, dir)
			w.must(err)
			for _, region := range wan.Regions {
				if c.GatesRan() {
					_, err := migrate.Disk(config.Keeper{Data: old.Data(region + "/keeper-0")}, true)
					w.must(err)
				}
			}
			opts := cluster.Options{Dir: dir, Clocks: true, ClocksAt: old.Stopped.Add(time.Minute)}
			if _, err := os.Stat(old.Data("us-east/gate-1")); err == nil {
				opts.Gates = 2
			}
			w.Cluster = clustertest.Up(t, opts).Cluster
			w.everywhere(as("revoked-key"), "key_revoked")
			w.everywhere(as("large-key").to("DELETE", "/"), "rule")
			w.spendsWhatWasLeft(c, old.Amounts)
			if c.IsClosed() {
				w.output(w.operator("us-west", "limit", "reopen", "--all", "--yes"))
			}
			for _, g := range w.Gates() {
				w.eventually(func() error { return w.check(g, as("large-key")).unless(allow) })
			}
			w.refusesAnOldDisk(c)
		})
	}
}

// spendsWhatWasLeft leaves the largest limits to package saved, which makes its calls with no sockets.
func (w world) spendsWhatWasLeft(c saved.Case, amounts []saved.Amount) {
	amounts = slices.DeleteFunc(amounts, func(a saved.Amount) bool { return a.Size > 1000 })
	for _, a := range amounts {
		if change := a.Enforcement(); change != nil {
			w.publish(change)
		}
	}
	var gates []saved.Gate
	for _, g := range w.Gates() {
		gates = append(gates, saved.Gate{Name: g.Name, Allows: func(a saved.Amount) bool {
			call := as(a.Key).to("GET", "/").from(a.IP)
			if a.Account != "" {
				call = call.with("Tollgate-Attr-Account", a.Account)
			}
			return w.check(g, call).verdict == allow
		}})
	}
	for i, allowed := range saved.Spend(amounts, gates, 5*time.Second) {
		if err := c.Judge(amounts[i], allowed); err != nil {
			w.Error(err)
		}
	}
}

func (w world) refusesAnOldDisk(c saved.Case) {
	k := w.keeper("ap-east")
	w.fault(cluster.Wipe, k.Name)
	old, err := saved.Unpack(c.Name, w.TempDir())
	w.must(err)
	w.must(os.CopyFS(k.Data, os.DirFS(old.Data(k.Name))))
	w.refused(w.command("tollgate", "keeper", "--config", k.Config), "tollgate migrate --help")
	advice := "leave out --follow"
	if c.IsEarly() {
		advice = "migrate this one instead"
	}
	w.refused(w.command("tollgate", "migrate", "--follow", "7", "--config", k.Config), advice)
	if c.GatesRan() {
		w.refused(w.command("tollgate", "migrate", "--config", k.Config), "stop the gates first")
		if said := w.output(w.command("tollgate", "migrate", "--forfeit", "--config", k.Config)); !strings.Contains(said, "they stay closed") {
			w.Errorf("a migration that forfeits says %q", said)
		}
	}
}
