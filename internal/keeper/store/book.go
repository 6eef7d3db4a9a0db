package store

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// horizon is how far ahead time can be booked. Each keeper's queue keeps tenants far short of it.
const horizon = 12 * time.Second

// book gives a keeper the next free stretch of the cluster's time, and says how soon that begins.
// It is how keepers take turns at costly commands, with no word between them but the log.
func (t *txn) book(author *nodev1.Author, nanos int64) Result {
	// The log's time moves in steps. The author's is finer, and is believed if it is near.
	now := time.Duration(min(max(author.GetTime(), t.entry.Time), t.entry.Time+1000)) * time.Millisecond
	if asked := author.GetTime(); asked != 0 && asked < t.entry.Time-minute { // the log is ahead of the clocks, and stands still
		now = time.Duration(asked) * time.Millisecond
	}
	wait := max(time.Duration(t.head.Booked)-now, 0)
	if wait > 3*horizon { // nobody can book so far ahead, so the time has gone back
		wait = 0
	}
	if wait > horizon {
		return refuse(Busy, "the cluster has too many large changes waiting: send this one again in a moment, with the same id")
	}
	t.head.Booked = int64(now + wait + min(max(time.Duration(nanos), 0), horizon))
	return Result{Version: t.head.Version, Wait: wait}
}
