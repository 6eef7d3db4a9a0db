package e2e

import (
	"os"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/saved"
)

// The disks are real ones. The lab runs `tollgate migrate` on them as the docs say to. Package saved checks their content whole.
func TestDisksOfOldFormatsComeAcross(t *testing.T) {
	for _, format := range []string{"4", "5", "7", "10-keepers-first"} {
		t.Run("format "+format, func(t *testing.T) {
			t.Parallel()
			w, dir := world{T: t}, t.TempDir()
			_, err := saved.Unpack(format, dir)
			w.must(err)
			w.Cluster = clustertest.Up(t, cluster.Options{Dir: dir}).Cluster
			w.whole()
			w.everywhere(as("revoked-key"), "key_revoked")
			w.everywhere(as("large-key").to("DELETE", "/"), "rule")
			if format == "5" { // on the day on which the disks were made, their windows are closed
				w.output(w.operator("us-west", "limit", "reopen", "--all", "--yes"))
			}
			for _, g := range w.Gates() {
				w.eventually(func() error { return w.check(g, as("large-key")).unless(allow) })
			}

			k := w.keeper("ap-east")
			w.fault(cluster.Wipe, k.Name)
			old, err := saved.Unpack(format, t.TempDir())
			w.must(err)
			w.must(os.CopyFS(k.Data, os.DirFS(old.Data(k.Name))))
			w.refused(w.command("tollgate", "keeper", "--config", k.Config), "tollgate migrate --help")
			advice := "migrate this one instead"
			if format == "10-keepers-first" {
				advice = "leave out --follow"
			}
			w.refused(w.command("tollgate", "migrate", "--follow", "7", "--config", k.Config), advice)
		})
	}
}
