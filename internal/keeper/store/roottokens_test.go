package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestWhenARootTokenCountsAsReplaced(t *testing.T) {
	// The keepers a, b and c have the token 1, and so had x and y, which are no longer members. "a2" is a starting with the token 2.
	for starts, want := range map[string]bool{
		"":                     false,
		"a2":                   false,
		"a2 a1 d1":             false,
		"a2 b2":                true,
		"a2 b2 c2 d1 e1 f1 g1": true,
		"a2 b2 c2 a3 b3 c3 a1": true,
		"a2 b2 c2 a1 b1 c1":    false,
	} {
		r := open(t, vfs.NewMem())
		for start := range strings.FieldsSeq("a1 b1 c1 x1 y1 " + starts) {
			entry := r.entry(&nodev1.Command{Kind: &nodev1.Command_RootToken{RootToken: hash(start[1:])}})
			entry.Member = start[:1]
			r.apply(entry)
		}
		r.view(func(v *View) {
			if got := v.IsReplacedRootToken(hash("1"), func(keeper string) bool { return keeper < "x" }); got != want {
				t.Errorf("after %q, whether it is replaced is %v", starts, got)
			}
		})
	}
}
