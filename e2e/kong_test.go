package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestAfterTheRecipeForKongNoTenantMakesItselfAPartner(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	page, err := os.ReadFile("../docs/recipes.md")
	w.must(err)
	_, recipe, _ := strings.Cut(string(page), "\n## Moving from Kong")
	recipe, _, _ = strings.Cut(recipe, "\n## ")
	commands, _ := transcript(strings.Join(blocks(recipe, "console"), ""))
	commands = slices.DeleteFunc(commands, func(command string) bool { return strings.HasPrefix(command, "check ") })
	terminal := w.dev() + "set -e\n"
	w.output(w.shell(terminal + "cat > keys.csv <<END\n" + blocks(recipe, "csv")[0] + "END\n" + strings.Join(commands, "\n")))
	token := strings.TrimSpace(w.output(w.shell(terminal + "tollgate token create initech --role tenant --tenant initech")))
	create := terminal + "tollgate key create initech --token " + token
	isPartner := func(key string) bool {
		said, _ := w.shell(terminal + "tollgate explain " + strings.TrimSpace(key) + " GET /partner/orders").CombinedOutput()
		w.Logf("%s", said)
		return strings.Contains(string(said), "allow (200)")
	}
	if isPartner(w.output(w.shell(create))) {
		t.Fatal("control: a key with no scope passes the recipe's rule")
	}
	if key, err := w.shell(create + " --scope partners").Output(); err == nil && isPartner(string(key)) {
		t.Error("a tenant gave itself the scope, and passes the recipe's rule")
	}
}
