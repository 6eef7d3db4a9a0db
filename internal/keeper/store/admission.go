package store

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	// maxAdmissionWait is how far ahead a turn can be given. Each keeper's queue keeps tenants far short of it.
	maxAdmissionWait = 12 * time.Second

	// maxHeld is how much of a line one tenant may hold, through all keepers together. It is the turn of its largest write.
	maxHeld = 320 * time.Millisecond
	// revocationsLinger is how long after their last turn revocations are still taken to compete with edits.
	revocationsLinger = 2 * time.Second
	// maxHolders bounds the head. When more tenants have turns, those with the least are forgotten.
	maxHolders = 16
)

// admit is admission control for the whole cluster. A keeper that has a costly command first asks the log for a turn
// of that length. admit gives it the next free one, and says how soon that begins. So keepers take turns without
// talking to each other, and together they never send more work than every node can apply.
func (t *txn) admit(author *nodev1.Author, length time.Duration) Result {
	now := t.timeOfAsking(author)
	wait := waitFor(t.head.AdmittedUntil, now)
	if wait > maxAdmissionWait {
		return refuseTurn()
	}
	length = min(max(length, 0), maxAdmissionWait)
	// Revocations can take half of the time, which would double every edit's wait. Otherwise the keepers' windows are bound enough.
	if waitFor(t.head.RevocationsAdmittedUntil+int64(revocationsLinger), now) > 0 {
		if later := t.hold(author, false, length, wait+length); later > 0 {
			return Result{Version: t.head.Version, Wait: later, AskAgain: true}
		}
	}
	t.head.AdmittedUntil = int64(now + wait + length)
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
	end := wait + length + min(length, edits)
	if later := t.hold(author, true, length, end); later > 0 {
		return Result{Version: t.head.Version, Wait: later, AskAgain: true}
	}
	t.head.RevocationsAdmittedUntil = int64(now + end)
	t.head.AdmittedUntil = int64(now + wait + length + edits)
	return Result{Version: t.head.Version, Wait: wait}
}

// hold adds a turn, which ends in some time, to those that its tenant holds. If that would be too much, it returns how long those last instead.
// A line is served in order, so everybody would wait for all that one tenant had taken through every keeper.
func (t *txn) hold(author *nodev1.Author, revocations bool, length, end time.Duration) (later time.Duration) {
	// The log's time stands still while it is ahead of the clocks, and a hold must end all the same.
	now := min(t.timeOfAsking(author), time.Duration(cmp.Or(author.GetTime(), t.entry.Time))*time.Millisecond)
	turn := &nodev1.HeldTurns{Tenant: author.GetTenant(), Revocations: revocations, Length: int64(length), Until: int64(now + end)}
	held := slices.DeleteFunc(t.head.HeldTurns, func(h *nodev1.HeldTurns) bool { return waitFor(h.Until, now) == 0 })
	i := slices.IndexFunc(held, func(h *nodev1.HeldTurns) bool { return h.Tenant == turn.Tenant && h.Revocations == turn.Revocations })
	switch {
	case turn.Tenant == "":
	case i < 0:
		held = append(held, turn)
	case time.Duration(held[i].Length+turn.Length) > maxHeld:
		later = waitFor(held[i].Until, now)
	default:
		held[i].Length, held[i].Until = held[i].Length+turn.Length, turn.Until
	}
	slices.SortStableFunc(held, func(a, b *nodev1.HeldTurns) int { return cmp.Compare(b.Length, a.Length) })
	t.head.HeldTurns = held[:min(len(held), maxHolders)]
	return later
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
