package next

import (
	"path/filepath"
	"testing"
)

// The next release is made of text that the compiler does not see, so a rename in the product can break it.
func TestTheNextReleaseBuilds(t *testing.T) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	if err := Build(t.Context(), root, filepath.Join(t.TempDir(), "tollgate")); err != nil {
		t.Fatal(err)
	}
}
