package manifest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func tenantsFile() string {
	text := "tenant: t7\nplan: pro\nallow_by_default: true\nrules:\n"
	for r := range 3 {
		text += fmt.Sprintf("  r%d: forbid (principal, action, resource) when { resource.path like \"/v1/r%[1]d/7/*\" };\n", r)
	}
	return text
}

func BenchmarkReadATenantsFile(b *testing.B) {
	path := filepath.Join(b.TempDir(), "t.yaml")
	if err := os.WriteFile(path, []byte(tenantsFile()), 0o600); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := readFile(path); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDiffAnUnchangedTenant(b *testing.B) {
	m, err := parse([]byte(tenantsFile()))
	if err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		if steps := Diff(m.Tenants[0], m.Tenants[0]); len(steps) > 0 {
			b.Fatal(steps)
		}
	}
}
