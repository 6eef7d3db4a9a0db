package status

import (
	"errors"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const otherClusterAdvice = "stop the keepers of the cluster that you do not want, and empty their data folders"

// ErrOtherCluster is why nothing can be called enforced while a member gives leases on another log.
var ErrOtherCluster = errors.New("serves another cluster, whose gates will never have this version: " + otherClusterAdvice)

// servesOtherCluster reports whether a keeper is of another history than this one, and can give leases in it.
// One that a restore has left behind cannot, since it has no majority.
func (c *Tracker) servesOtherCluster(a *nodev1.KeeperView) bool {
	ours, _ := c.Tail.Latest()
	isForeign := ours != 0 && a.History != 0 && a.History != ours
	proofAge := time.Duration(a.Keeper.GetProofAgeMs()) * time.Millisecond
	return isForeign && 0 <= proofAge && proofAge < leaseBound
}
