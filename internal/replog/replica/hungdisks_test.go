package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// Gates allow a key for as long as they get proofs that lack its revocation.
func TestARevocationIsSavedOrProofsEndThoughDisksHang(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, mostHang bool) {
		w := startChangingWorld(t, "a b c d e")
		leader, others := w.leaderAndOthers()
		followers := strings.Fields(others)
		if w.do("stall", followers[:2]); mostHang {
			w.do("stall", followers[2:3])
		}
		w.play("propose "+leader+" revocation", "run 20s")
		for _, n := range w.nodes {
			if w.proves(n.name) && !slices.Contains(n.disk.payloads, "revocation") {
				t.Errorf("after 20 s, %s gives proofs without the revocation", n.name)
			}
		}
	}
	t.Run("two disks", func(t *testing.T) { play(t, false) })
	t.Run("three disks", func(t *testing.T) {
		if knownbug.Shows(t, "hung-disks", "gives proofs without the revocation") {
			return
		}
		play(t, true)
	})
}
