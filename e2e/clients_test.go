package e2e

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/api/route"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

// TestClients holds what users build clients from to a running cluster.
func TestClients(t *testing.T) {
	dir := t.TempDir()
	w := up(t, cluster.Options{Dir: dir, Tune: cluster.Tuning{Gate: func(g *config.Gate) { g.TellKey = true }}})
	w.step("TypeScript", func(w world) { w.typeScript(dir) })
	w.whole()
	w.step("OpenAPI", world.openAPI)
}

// typeScript runs the tests in client/typescript/test.
func (w world) typeScript(dir string) {
	for _, args := range [][]string{{"make", "-C", "..", "client/typescript/dist"}, {"node", "--test-reporter=spec", "../client/typescript/dist/test/cluster.test.js"}, {"node", "--test-reporter=spec", "../client/typescript/dist/test/alone.test.js"}, {"node", "--test-reporter=spec", "../client/typescript/dist/test/sockets.test.js"}, {"node", "--test-reporter=spec", "../client/typescript/dist/test/revoked.test.js"}, {"node", "--test-reporter=spec", "../client/typescript/dist/test/settle.test.js"}} {
		cmd := exec.CommandContext(w.Context(), args[0], args[1:]...)
		cmd.Env = append(os.Environ(), "LAB_DIR="+dir, "LAB="+clustertest.Binary(w, "tollgate-lab"))
		out, err := cmd.CombinedOutput()
		w.Logf("%s", out)
		w.must(err)
	}

	var keys struct {
		Registered string
		ByTenant   map[string]string
	}
	text, err := os.ReadFile(filepath.Join(dir, "typescript-keys.json"))
	w.must(err)
	w.must(json.Unmarshal(text, &keys))
	for tenant, key := range keys.ByTenant {
		if !apikey.IsGenerated(key) || !strings.HasPrefix(key, route.TagOf(tenant).KeyPrefix()) || len(key) != len(apikey.New(tenant)) {
			w.Errorf("the key %s for %s is not like %s", key, tenant, apikey.New(tenant))
		}
	}
	for _, k := range w.Keepers() {
		filepath.WalkDir(k.Data, func(path string, _ fs.DirEntry, _ error) error {
			if saved, _ := os.ReadFile(path); bytes.Contains(saved, []byte(keys.Registered)) {
				w.Errorf("a key has reached %s", path)
			}
			return nil
		})
	}
}
