package store

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// maxAdmissionWait is how far ahead a turn can be given. Each keeper's queue keeps tenants far short of it.
const maxAdmissionWait = 12 * time.Second

// admit is admission control for the whole cluster. A keeper that has a costly command first asks the log for a turn
// of that length. admit gives it the next free one, and says how soon that begins. So keepers take turns without
// talking to each other, and together they never send more work than every node can apply.
func (t *txn) admit(author *nodev1.Author, length time.Duration) Result {
	// The log's time moves in steps. The author's is finer, and is believed if it is near.
	const nearMillis = 1000
	now := time.Duration(min(max(author.GetTime(), t.entry.Time), t.entry.Time+nearMillis)) * time.Millisecond
	if asked := author.GetTime(); asked != 0 && asked < t.entry.Time-minute { // the log is ahead of the clocks, and stands still
		now = time.Duration(asked) * time.Millisecond
	}
	wait := max(time.Duration(t.head.AdmittedUntil)-now, 0)
	if wait > 3*maxAdmissionWait { // no turn is given so far ahead, so the time has gone back
		wait = 0
	}
	if wait > maxAdmissionWait {
		return refuse(Busy, "the cluster has too many large changes waiting: send this one again in a moment, with the same id")
	}
	t.head.AdmittedUntil = int64(now + wait + min(max(length, 0), maxAdmissionWait))
	return Result{Version: t.head.Version, Wait: wait}
}

// AdmittedAhead returns how far past some Unix time turns have been given, as of the last Apply.
func (s *Store) AdmittedAhead(now time.Duration) time.Duration {
	if ahead := time.Duration(s.head.Load().AdmittedUntil) - now; ahead <= 3*maxAdmissionWait { // as in admit
		return max(ahead, 0)
	}
	return 0
}
