package e2e

import (
	"bytes"
	"os/exec"
	"testing"
)

// It runs client/typescript/test/admin.test.ts. It is not parallel, since TestClients builds the same client.
func TestTheTypeScriptAdminClient(t *testing.T) {
	run := func(t *testing.T, name string) {
		world{T: t}.output(exec.Command("make", "-C", "..", "client/typescript/dist"))
		node := exec.CommandContext(t.Context(), "node", "--test-reporter=tap", "--test-name-pattern="+name, "../client/typescript/dist/test/admin.test.js")
		if out, err := node.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("# pass 1\n")) {
			t.Errorf("%v\n%s", err, out)
		}
	}
	t.Run("ends a backup that is left", func(t *testing.T) {
		run(t, "a backup")
		run(t, "a program exits")
		run(t, "a signal outlasts")
	})
	t.Run("gives a stream's reader all that came", func(t *testing.T) {
		run(t, "a failure waits")
		run(t, "an import that is not read")
		run(t, "a slip follows")
		run(t, "an input's error follows")
	})
	t.Run("takes zero for no timeout", func(t *testing.T) {
		run(t, "a timeout of zero")
	})
	t.Run("leaves a silent connection", func(t *testing.T) {
		run(t, "a silent connection")
		run(t, "calls that time out")
	})
}
