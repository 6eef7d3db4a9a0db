package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/port"
)

// dev starts `tollgate dev`, and returns a script that sets a terminal up as the recipes say.
func (w world) dev(variables ...string) (script string) {
	for lines := w.terminal(strings.Join(variables, " ") + " tollgate dev --any-ports"); !strings.Contains(script, "export") && lines.Scan(); {
		if line := strings.TrimSpace(lines.Text()); strings.HasPrefix(line, "export") {
			script += line + "\n"
		} else if address, ok := strings.CutPrefix(line, "checks   "); ok {
			script += "CHECKS=" + address + "\n"
		}
	}
	return script
}

// recipes saves the files of docs/recipes.md, and starts a gate with these variables and the Python app.
func (w world) recipes(variables string) (script, text, app string) {
	clustertest.Reserve(w.T)
	dir := w.TempDir()
	page, err := os.ReadFile("../docs/recipes.md")
	w.must(err)
	api, err := port.Reserve("")
	w.must(err)
	w.Cleanup(func() { api.Release() })
	_, number, _ := strings.Cut(api.Address(), ":")
	text = strings.ReplaceAll(string(page), "9000", number)

	for _, file := range regexp.MustCompile("(?s) as `([\\w.]+)`:\n\n```\\w+\n(.*?)```").FindAllStringSubmatch(text, -1) {
		w.must(os.WriteFile(filepath.Join(dir, file[1]), []byte(file[2]), 0o600))
	}
	script = w.dev(variables) + fmt.Sprintf("cd %q\n", dir)
	w.terminal(script + blocks(text, "sh")[0])
	w.eventually(func() error { return exec.Command("curl", "-s", "--noproxy", "*", api.Address()).Run() })
	return script, text, api.Address()
}

// TestRecipes does as docs/recipes.md says, in the manner of TestTutorial.
func TestRecipes(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	script, text, _ := w.recipes("")
	w.follow(script, text)
}

func TestThePythonRecipeShowsTheGateEveryCredentialAndNoForgedFact(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	script, _, app := w.recipes("TOLLGATE_GATE_KEY_HEADER=X-Api-Key")
	calls, err := os.ReadFile("testdata/python-recipe.md")
	w.must(err)
	w.follow(script+"APP="+app+"\n", string(calls))
}
