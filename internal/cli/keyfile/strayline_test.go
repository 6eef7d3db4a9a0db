package keyfile

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// An export ends with its checksum, which looks just like a key. See journal/bugs/import-guessable-keys.md.
func TestAStrayLineThatLooksRandomDoesNotBecomeAKey(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, looksRandom bool) {
		last := "(1 row)"
		if looksRandom {
			if last = "d41d8cd98f00b204e9800998ecf8427e"; knownbug.Shows(t, "import-guessable-keys", "has become a key") {
				return
			}
		}
		if keys, _ := readAll("$K\n"+last+"\n", Options{Tenant: "acme"}); len(keys) > 1 {
			t.Errorf("the line %s has become a key", last)
		}
	})
}
