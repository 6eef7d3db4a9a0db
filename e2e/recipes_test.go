package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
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

// The recipe's price list, in five regions: a burst within a merchant's plan passes at its home, and floods get no more than was sold.
func TestTheRecipesPriceListHoldsUnderBursts(t *testing.T) {
	w := up(t, cluster.Options{Gates: 2})
	page, err := os.ReadFile("../docs/recipes.md")
	w.must(err)
	file := filepath.Join(t.TempDir(), "plans.yaml")
	w.must(os.WriteFile(file, []byte(blocks(string(page), "yaml")[0]), 0o600))
	tollgate := func(args ...string) string {
		return strings.TrimSpace(w.output(w.command("tollgate", append(args, "--admin", w.keeper("us-east").Admin, "--token", w.AdminToken)...)))
	}
	tollgate("apply", "-f", file)
	type merchant struct {
		key         string
		rate, burst float64
	}
	sign := func(tenant, plan, prefix string, rate, burst float64) merchant {
		tollgate("tenant", "put", tenant, "--plan", plan, "--home", "eu-west", "--allow-by-default")
		return merchant{tollgate("key", "create", tenant, "--prefix", prefix), rate, burst}
	}
	sandbox := sign("shop-test", "sandbox", "sk_test_", 25, 75)
	live := []merchant{sign("shop", "starter", "sk_live_", 100, 300), sign("mall", "growth", "sk_live_", 500, 1500)}
	w.publish(putTenant("later", false))

	send := func(m merchant, calls int, gates []cluster.Gate) (allowed, limited float64) {
		const callers = 20
		var statuses [600]atomic.Int64
		var all sync.WaitGroup
		for caller := range callers {
			all.Go(func() {
				for range calls / callers {
					statuses[w.check(gates[caller%len(gates)], as(m.key)).status].Add(1)
				}
			})
		}
		all.Wait()
		return float64(statuses[http.StatusOK].Load()), float64(statuses[http.StatusTooManyRequests].Load())
	}
	flood := func(m merchant, began time.Time, allowed float64) {
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
			more, _ := send(m, 200, w.Gates())
			allowed += more
		}
		sold := m.burst + m.rate*time.Since(began).Seconds()
		if t.Logf("%.8s got %v calls, of the %.0f that it was sold", m.key, allowed, sold); allowed == 0 || allowed > sold {
			t.Error("that is none, or too many")
		}
	}
	flood(sandbox, time.Now(), 0)
	for _, m := range live {
		began := time.Now()
		allowed, limited := send(m, int(m.burst*2/3), w.region("eu-west").Gates)
		if limited > 0 || allowed == 0 {
			t.Errorf("of a burst within %v, %v calls were allowed and %v were limited", m.burst, allowed, limited)
		}
		flood(m, began, allowed)
	}
}
