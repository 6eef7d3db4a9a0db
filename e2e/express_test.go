package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// It is not parallel, since TestClients builds the same client.
func TestExpressServesOnlyWhatWasDecided(t *testing.T) {
	const setUp = `tollgate tenant put acme --allow-by-default
tollgate rule put acme no 'forbid (principal, action, resource) when { resource.path == "/admin" || resource.path == "/refunds" };'
export CHECKS KEY=$(tollgate key create acme)
`
	for id, call := range map[string]string{"CL4": "/refunds/", "CL9": "/admin websocket", "CL10": "/ADMIN"} {
		t.Run(id, func(t *testing.T) {
			w := world{T: t}
			w.output(exec.Command("make", "-C", "..", "client/typescript/dist"))
			app, err := filepath.Abs("../client/typescript/dist/test/one-call.js")
			w.must(err)
			if got := w.output(w.shell(w.dev() + setUp + fmt.Sprintf("node %q %s", app, call))); strings.Contains(got, "secret\n") {
				t.Errorf("a forbidden handler ran for %s", call)
			}
		})
	}
}
