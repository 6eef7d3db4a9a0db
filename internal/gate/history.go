package gate

import (
	"errors"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

var errOtherCluster = errors.New("is of another cluster, which was founded on empty disks and so knows nothing of this gate's keys and revocations: " +
	"restore a backup, or, to join that cluster, stop this gate, delete the file `checkpoint` from its data folder, and start it again")

// isOfOtherCluster reports whether a snapshot would take the gate, or its copy on disk, to a history that no operator asked for.
// A restore and a migration are an operator's word. Keepers that all have empty disks found a cluster without any.
func (f *follower) isOfOtherCluster(s *nodev1.SnapshotStart) bool {
	own, _, _ := f.mirror.place()
	if f.stored != nil {
		own = f.stored.Start.History
	}
	return own != 0 && s.History != own && s.FoundedEmpty
}
