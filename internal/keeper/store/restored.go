package store

import (
	"math"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A backup has keys that were revoked after it. So gates get no lease from a restored cluster until those revocations are back.

// AwaitingReplay is a Head's ServesFrom from a restore until it is finished.
const AwaitingReplay = math.MaxUint64

// ServesFrom returns the lowest version at which a gate may decide, as of the last Apply.
func (s *Store) ServesFrom() uint64 { return s.head.Load().ServesFrom }

// finishRestore lets gates decide from the present entry on. replayed is as in a FinishRestoreRequest.
func (t *txn) finishRestore(author *nodev1.Author, replayed uint64) Result {
	if t.head.ServesFrom != AwaitingReplay {
		return Result{Version: t.head.Version}
	}
	summary := "finish the restore, saying that no revocation is missing"
	if replayed != 0 {
		if backup := t.head.Lost[len(t.head.Lost)-1].After; replayed <= backup || !isAmong(replayed, t.lostBy(t.head)) {
			return refuse(Precondition, "the trail ends at version %d, which is not among those that the old cluster made after its backup at version %d", replayed, backup)
		}
		summary = "finish the restore, after a replay"
	}
	t.head.ServesFrom = t.entry.Index
	return t.addToAudit(author, "", summary)
}
