package gate

import (
	"cmp"
	"errors"
)

var errOtherCluster = errors.New("is of another cluster, which was founded on empty disks and so knows nothing of this gate's keys and revocations: " +
	"restore a backup, or, to join that cluster, stop this gate, delete the file `checkpoint` from its data folder, and start it again")

// isOtherCluster reports whether a keeper's history is not that of the gate, or of its copy on disk, and no operator asked for it.
// A restore and a migration are an operator's word. Keepers that all have empty disks found a cluster without any.
func (g *Gate) isOtherCluster(history uint64, foundedEmpty bool) bool {
	own, _, _ := g.mirror.place()
	own = cmp.Or(own, g.storedHistory.Load())
	return own != 0 && history != own && foundedEmpty
}
