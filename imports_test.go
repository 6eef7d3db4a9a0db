// The house rules: who may import what. internal/README.md gives the reasons.
package tollgate_test

import (
	"go/parser"
	"go/printer"
	"go/token"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tollgate/tollgate/"

// A name stands for a package and all below it; "=name" for that package alone.
var (
	cores   = []string{"internal/policy", "internal/bank", "internal/lease", "internal/usage"}
	product = []string{"api", "client", "internal", "cmd/tollgate"}

	// layers lists the product from the top down.
	layers = [][]string{
		{"cmd"},
		{"internal/keeper", "internal/gate"},
		{"internal/replog"},
		cores,
	}
)

func TestCoresTouchNoNetworkDiskOrClock(t *testing.T) {
	pure := append(slices.Clone(cores), "internal/replog/replica")
	forbid(t, imports(t, ".Imports"), pure,
		"=net", "net/http", "os", "io/fs", "crypto/tls", "internal/wire/link", "internal/config", "github.com/cockroachdb/pebble")

	// They may count in durations and instants, but must be told the time.
	reads := []string{"time.Now(", "time.Since(", "time.Until(", "time.Sleep(", "time.After", "time.NewTi", "time.Tick(", "clock.New", "clock.Clock", "clock.Sleep(", "clock.Nap("}
	for _, core := range pure {
		for path, code := range sources(t, core) {
			for _, read := range reads {
				if strings.Contains(code, read) {
					t.Errorf("%s uses %s: pass the time in", path, strings.TrimSuffix(read, "("))
				}
			}
		}
	}
}

func TestImportsPointDown(t *testing.T) {
	deps := imports(t, ".Deps")
	for i := 1; i < len(layers); i++ {
		forbid(t, deps, layers[i], slices.Concat(layers[:i]...)...)
	}
}

// Whoever tunes quota must be unable to break its bound. Package tuning sees only a view of an account, and the book knows nothing of banks.
func TestTuningAndTheBookLieBelowTheBank(t *testing.T) {
	deps := imports(t, ".Deps")
	forbid(t, deps, []string{"internal/bank/tuning"}, "=internal/bank")
	forbid(t, deps, []string{"internal/bank/book"}, "=internal/bank", "internal/bank/tuning")
}

func TestGateKnowsNeitherRaftNorPebble(t *testing.T) {
	forbid(t, imports(t, ".Deps"), []string{"internal/gate"},
		"go.etcd.io/raft", "github.com/cockroachdb/pebble", "internal/replog", "internal/keeper")
}

func TestTheReporterTouchesNoQuotaOrLease(t *testing.T) {
	forbid(t, imports(t, ".Imports"), []string{"internal/gate/reporter"}, "internal/gate", "internal/bank", "internal/lease")
}

// Running nodes know nothing of the formats in which they do not run.
func TestOnlyTheCommandImportsMigration(t *testing.T) {
	deps := imports(t, ".Deps")
	delete(deps, "internal/keeper/migrate")
	delete(deps, "internal/keeper/migrate/format4")
	forbid(t, deps, []string{"internal"}, "internal/keeper/migrate")
}

func TestClientAndNodesShareOnlyTheAPI(t *testing.T) {
	deps := imports(t, ".Deps")
	forbid(t, deps, []string{"client", "api"}, "internal")
	forbid(t, deps, []string{"internal"}, "client")
}

func TestProductNeverImportsTheLab(t *testing.T) {
	forbid(t, imports(t, ".Deps"), product, "lab")
}

// cedar-go judges the product's answers in tests. Its time on a tenant's rule has no bound.
func TestProductNeverRunsCedarGo(t *testing.T) {
	forbid(t, imports(t, ".Deps"), product, "github.com/cedar-policy")
}

func TestVerifierSharesNoCodeWithTheProduct(t *testing.T) {
	forbid(t, imports(t, ".Deps"), []string{"lab/verify"}, "internal")
}

func forbid(t *testing.T, graph map[string][]string, importers []string, forbidden ...string) {
	t.Helper()
	for _, name := range importers {
		if graph[name] == nil && !slices.Contains([]string{"api", "cmd", "client", "internal"}, name) {
			t.Errorf("a rule names %s, which is not a package", name)
		}
	}
	for pkg, imported := range graph {
		for _, dep := range imported {
			if within(pkg, importers) && within(dep, forbidden) {
				t.Errorf("%s must not depend on %s", pkg, dep)
			}
		}
	}
}

func within(pkg string, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return "="+pkg == name || strings.HasPrefix(pkg+"/", name+"/")
	})
}

// imports maps each of our packages to a list from `go list`, without tests.
func imports(t *testing.T, list string) map[string][]string {
	t.Helper()
	for _, dir := range []string{"api", "client", "cmd", "internal", "lab"} {
		err := filepath.Walk(dir, func(_ string, _ fs.FileInfo, err error) error { return err }) // so that an edit there spoils the cached result
		if err != nil {
			t.Fatal(err)
		}
	}
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join `+list+` " "}}`, "./...").Output()
	if err != nil {
		t.Fatal("go list:", err)
	}
	graph := map[string][]string{}
	short := strings.NewReplacer(module, "", " internal/", " std/internal/")
	for line := range strings.Lines(short.Replace(string(out))) {
		names := strings.Fields(line)
		graph[names[0]] = names[1:]
	}
	return graph
}

// sources returns the code of the files under dir, without tests or comments.
func sources(t *testing.T, dir string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		set := token.NewFileSet()
		file, err := parser.ParseFile(set, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		var code strings.Builder
		err = printer.Fprint(&code, set, file)
		files[path] = code.String()
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}
