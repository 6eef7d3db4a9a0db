package limiter

import (
	"context"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A keeper of the gate's own region is its usual broker, and nominates itself in every vote that it passes on. If only
// the lane for marks is dead, it would be appointed again and again. So a gate that has voted against two tenures
// of one keeper takes that keeper to be deaf. It votes through another, and as the broker does not make way for it.
const (
	// deafFor is how long that lasts at least. It doubles each time, and ends only once the lane can be dialled.
	deafFor = 10 * time.Second
	// It doubles mostDoublings times at most, and starts afresh once the keeper has been heard for forgiveAfter.
	mostDoublings, forgiveAfter = 5, time.Minute
	// votesWithin is how close together two votes must be to have the same cause.
	votesWithin = 5 * time.Second
)

// A homeBroker is what the gate knows of the keeper that should be its broker.
type homeBroker struct {
	changed chan struct{} // has a value if tendBroker is to look again

	mu       sync.Mutex // guards the rest; no other lock is taken while it is held
	followed string     // the keeper that the gate follows, if that is steady and at home

	against *nodev1.Broker // as of the last vote
	tenure  uint64
	votedAt time.Duration

	deaf      *nodev1.Broker // or nil
	deafUntil time.Duration
	repeats   int
}

func (h *homeBroker) signal() {
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

// follow notes the keeper that the gate follows at home, if any. It never waits for quota.
func (h *homeBroker) follow(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if name != h.followed {
		h.followed = name
		h.signal()
	}
}

// vote notes a vote against a broker's tenure, and returns the name of a keeper that should not pass it on, if any.
func (h *homeBroker) vote(against *nodev1.Broker, tenure uint64, now time.Duration) (deaf string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	again := against.GetKeeper() && against.Incarnation == h.against.GetIncarnation() && tenure != h.tenure && now-h.votedAt < votesWithin
	if again && h.deaf.GetName() != against.Name {
		if now > h.deafUntil+forgiveAfter {
			h.repeats = 0
		}
		h.deaf, h.deafUntil = against, now+deafFor<<min(h.repeats, mostDoublings)
		h.repeats++
		h.signal()
	}
	h.against, h.tenure, h.votedAt = against, tenure, now
	return h.deaf.GetName()
}

// state returns whether the gate follows a keeper that would make a good broker, and which keeper is deaf.
func (h *homeBroker) state() (atHome bool, deaf *nodev1.Broker, until time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.followed != "" && h.followed != h.deaf.GetName(), h.deaf, h.deafUntil
}

func (h *homeBroker) forgive(deaf *nodev1.Broker, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.deaf == deaf {
		h.deaf, h.deafUntil = nil, now
	}
	h.signal()
}

// tendBroker tells the node whether the gate has a good keeper in its own region, and tries a deaf one again, until ctx ends.
func (q *Limiter) tendBroker(ctx context.Context) {
	h := &q.homeBroker
	for {
		atHome, deaf, until := h.state()
		q.long.Do(func(n *broker.Node, _ clock.Instant) { n.SetKeeperAtHome(atHome) })
		var due <-chan time.Time
		if deaf != nil {
			due = time.After(max(until-q.clock.Now().Mono, time.Second))
		}
		select {
		case <-ctx.Done():
			return
		case <-h.changed:
		case <-due:
			dialling, cancel := clock.WithTimeoutAwake(ctx, time.Second)
			if conn, err := q.dialBroker(dialling, deaf); err == nil {
				conn.Close()
				h.forgive(deaf, q.clock.Now().Mono)
			}
			cancel()
		}
	}
}

// deafTo notes the vote in a command, if it has one, and returns the name of a keeper that should not pass that command on.
func (q *Limiter) deafTo(c *nodev1.QuotaCommand) (deaf string) {
	if len(c.Votes) == 0 {
		return ""
	}
	var against *nodev1.Broker
	var tenure uint64
	q.long.Read(func(n *broker.Node) { against, tenure = n.Spender().Broker(), n.Spender().Tenure() })
	if tenure != c.Votes[0].Tenure {
		return "" // the log will ignore it
	}
	return q.homeBroker.vote(against, tenure, q.clock.Now().Mono)
}
