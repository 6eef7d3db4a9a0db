package clustertest

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster"
)

// ShowLogs does nothing unless the test has failed. It then shows how the log of each node in a cluster's folder ends,
// and keeps the whole logs in out/test/logs, since the folder goes with the test.
func ShowLogs(t testing.TB, dir string) {
	if !t.Failed() {
		return
	}
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	kept := filepath.Join(root, "out", "test", "logs", url.PathEscape(t.Name()))
	logs, _ := filepath.Glob(filepath.Join(dir, "*", "*", "log"))
	t.Logf("the nodes' whole logs are in %s", kept)
	for _, log := range logs {
		name := strings.TrimPrefix(log, dir+"/")
		t.Logf("%s ends:\n%s", name, cluster.Node{Log: log}.Tail(15))
		if err := copyFile(log, filepath.Join(kept, name)); err != nil {
			t.Log(err)
		}
	}
}

func copyFile(from, to string) error {
	text, err := os.ReadFile(from)
	return errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o755), os.WriteFile(to, text, 0o644))
}
