package escrow

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The package comment says that these files do not bear on the bound.
func TestFilesAboutDemandWriteNoBalance(t *testing.T) {
	writes := regexp.MustCompile(`\.(reserve|granted|returned|out|opened|strict)( [-+]?= |\+\+|--)|\.units\.(Add|Store|Swap|CompareAndSwap)\(`)
	files, _ := filepath.Glob("*demand*.go")
	if len(files) < 2 {
		t.Fatal("found only", files)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if found := writes.Find(text); found != nil && !strings.HasSuffix(file, "_test.go") {
			t.Errorf("%s has %q: move units through the functions that the package comment names", file, found)
		}
	}
}
