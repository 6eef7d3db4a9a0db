package manifest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func BenchmarkReadATenantsFile(b *testing.B) {
	path, text := filepath.Join(b.TempDir(), "t.yaml"), "tenant: t7\nplan: pro\nallow_by_default: true\nrules:\n"
	for r := range 3 {
		text += fmt.Sprintf("  r%d: forbid (principal, action, resource) when { resource.path like \"/v1/r%[1]d/7/*\" };\n", r)
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := readFile(path); err != nil {
			b.Fatal(err)
		}
	}
}
