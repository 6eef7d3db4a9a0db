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
	now := t.timeOfAsking(author)
	wait := waitFor(t.head.AdmittedUntil, now)
	if wait > maxAdmissionWait {
		return refuseTurn()
	}
	t.head.AdmittedUntil = int64(now + wait + min(max(length, 0), maxAdmissionWait))
	return Result{Version: t.head.Version, Wait: wait}
}

// admitRevocation gives a tenant's large revocation a turn that waits only for others of its kind. It may
// overlap turns that edits were given earlier, and later edits wait that much longer, so the work over time is no more.
// While edits have turns, the next revocation leaves them as much time as this one took. So neither kind can starve the other.
func (t *txn) admitRevocation(author *nodev1.Author, length time.Duration) Result {
	now := t.timeOfAsking(author)
	wait := waitFor(t.head.RevocationsAdmittedUntil, now)
	if wait > maxAdmissionWait {
		return refuseTurn()
	}
	length = min(max(length, 0), maxAdmissionWait/2)
	edits := max(waitFor(t.head.AdmittedUntil, now)-wait, 0) // what is left of their turns when this one begins
	t.head.RevocationsAdmittedUntil = int64(now + wait + length + min(length, edits))
	t.head.AdmittedUntil = int64(now + wait + length + edits)
	return Result{Version: t.head.Version, Wait: wait}
}

// timeOfAsking returns the Unix time from which a wait for a turn is counted.
func (t *txn) timeOfAsking(author *nodev1.Author) time.Duration {
	if asked := author.GetTime(); asked != 0 && asked < t.entry.Time-minute { // the log is ahead of the clocks, and stands still
		return time.Duration(asked) * time.Millisecond
	}
	// The log's time moves in steps. The author's is finer, and is believed if it is near.
	const nearMillis = 1000
	return time.Duration(min(max(author.GetTime(), t.entry.Time), t.entry.Time+nearMillis)) * time.Millisecond
}

// waitFor returns how long it is until the turns that have been given end.
func waitFor(until int64, now time.Duration) time.Duration {
	if wait := time.Duration(until) - now; wait <= 3*maxAdmissionWait { // no turn is given further ahead, unless the time has gone back
		return max(wait, 0)
	}
	return 0
}

func refuseTurn() Result {
	return refuse(Busy, "the cluster has too many large changes waiting: send this one again in a moment, with the same id")
}

// AdmittedAhead returns how far past some Unix time turns have been given, as of the last Apply.
func (s *Store) AdmittedAhead(now time.Duration) time.Duration {
	return waitFor(s.head.Load().AdmittedUntil, now)
}
