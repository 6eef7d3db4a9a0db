package overload

import (
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/sys/procs"
)

// A listener is swamped once its waits have grown by swampingGrowth, while it made swampingDecisions on all of the gate's cores.
// That is more than a merchant's burst has, and the wait after a stall only shrinks.
// It shows sooner than standing does, by when a heavy overload has made a great many calls late.
const swampingGrowth, swampingDecisions = 30 * time.Millisecond, 10_000

// A workClock runs while any of a listener's queues is taking turns under pressure. So it leaves out a stall,
// but not the time that one connection waits while hundreds of others have their turns.
type workClock struct {
	mu       sync.Mutex // guards the rest
	lastTurn time.Duration
	worked   time.Duration

	// Of the present spell of work, which a stall or a silence ends.
	began     time.Duration // on this clock
	decided   int
	inherited time.Duration // the most of any wait that is older than the spell
}

// advance notes a turn whose calls have waited so long, and the decisions of its queue's last turn.
func (c *workClock) advance(waited, now time.Duration, decided int) (worked time.Duration, isSwamped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	gap := max(now-c.lastTurn, 0)
	c.lastTurn += gap
	c.worked += min(gap, longestStep)
	if c.decided += decided; gap > longestStep || !procs.HasAll() {
		c.began, c.decided, c.inherited = c.worked, 0, 0
	}
	c.inherited = max(c.inherited, waited-(c.worked-c.began))
	return c.worked, waited-c.inherited >= swampingGrowth && c.decided >= swampingDecisions
}
