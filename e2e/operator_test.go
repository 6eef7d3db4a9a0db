package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster"
)

// operator is the tollgate command, pointed at a region.
func (w world) operator(region string, args ...string) *exec.Cmd {
	cmd := w.command("tollgate", args...)
	cmd.Env = append(os.Environ(), "TOLLGATE_ADMIN="+w.keeper(region).Admin, "TOLLGATE_TOKEN="+w.AdminToken)
	return cmd
}

// statusIn returns what `tollgate status` prints. The command must fail if, and only if, there is no leader.
func (w world) statusIn(region string) string {
	w.Helper()
	out, err := w.operator(region, "status").CombinedOutput()
	if (err != nil) != strings.Contains(string(out), "led by nobody") {
		w.Fatalf("tollgate status: %v\n%s", err, out)
	}
	return string(out)
}

func TestAnOperatorWorksInAnyRegion(t *testing.T) {
	w := up(t, cluster.Options{})
	do := func(region string, args ...string) string {
		t.Helper()
		defer w.publish(putTenant("bystander", true))
		return strings.TrimSpace(w.output(w.operator(region, args...)))
	}
	do("us-east", "tenant", "put", "acme")
	key := do("us-west", "key", "create", "acme", "--scope", "read")
	w.everywhere(as(key), "no_rule")
	do("eu-west", "rule", "put", "acme", "readers", `permit (principal, action, resource) when { principal.scopes.contains("read") };`)
	w.everywhere(as(key), allow)
	do("ap-south", "rule", "put", "*", "shut", `forbid (principal, action, resource);`)
	w.everywhere(as(key), "rule")
	do("ap-east", "rule", "delete", "*", "shut")
	w.refused(w.operator("ap-east", "rule", "put", "acme", "typo", "permit (\nprincipal action, resource);"), "line 2, column")

	const keys = 50_000
	var list strings.Builder
	for i := range keys {
		fmt.Fprintln(&list, "old-key", i)
	}
	file := filepath.Join(t.TempDir(), "keys")
	w.must(os.WriteFile(file, []byte(list.String()), 0o600))
	do("ap-south", "key", "import", file, "--allow-weak-keys", "--tenant", "acme", "--scope", "read")
	for i := keys - 1; i >= 0; i -= 997 {
		w.everywhere(as(fmt.Sprint("old-key ", i)), allow)
	}
	do("eu-west", "key", "expire", "--raw", "old-key 0", "now")
	w.everywhere(as("old-key 0"), "key_expired")

	status, leader := do("us-west", "status"), w.keeper(w.leaderRegion()).Name
	lines := []string{"led by " + leader, leader + ` +leader`}
	for _, r := range w.Regions {
		lines = append(lines, r.Keepers[0].Name+` +\w+ +\S+ +\d+ +\d+ ms +\d+ ms +current`, r.Gates[0].Name+` +\S+ +\S+ +\d+ +\d+ ms +\d+ ms`)
	}
	for _, line := range lines {
		if !regexp.MustCompile(line).MatchString(status) {
			t.Errorf("status lacks %q:\n%s", line, status)
		}
	}

	// Even with a region that cannot be told, no call is allowed once --wait returns.
	w.fault(cluster.Cut, "ap-east")
	w.output(w.operator("us-east", "key", "revoke", "--wait", key))
	for _, g := range w.Gates() {
		if a := w.check(g, as(key)); a.verdict != "key_revoked" && a.verdict != "stale" {
			t.Errorf("after --wait, %s answered %v", g.Name, a)
		}
	}
	unknown := w.operator("ap-east", "key", "revoke", "--raw", "old-key 1", "--timeout", "1s")
	if w.refused(unknown, "unknown"); unknown.ProcessState.ExitCode() != 2 {
		t.Errorf("a change in a cut region ended with %v", unknown.ProcessState)
	}
}
