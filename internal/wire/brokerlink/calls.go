package brokerlink

import (
	"sync"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// maxCalls is how many calls may queue to ask the spender.
const maxCalls = 16384

// A call lacks units of a long window.
type call struct {
	woken   chan struct{}
	account uint32
	window  account.Window
	cost    int64
}

// A callQueue holds the calls that the spender has yet to hear of. They share one turn at the node's lock.
// If each took its own, the broker's answer would wait behind thousands in a cold start, and its calls would time out.
type callQueue struct {
	mu    sync.Mutex // guards calls; no other lock is taken while it is held
	calls []call     // while it has any, a goroutine is on its way to take them
}

// Await asks a gate's spender for a call's units, and never waits for the node's lock. The channel is closed
// when the call should be charged again. It is nil if too many calls are queued.
func (d *Driver) Await(id uint32, w account.Window, cost int64) <-chan struct{} {
	woken, q := make(chan struct{}), &d.calls
	q.mu.Lock()
	defer q.mu.Unlock()
	switch len(q.calls) {
	case maxCalls:
		return nil
	case 0:
		go d.Do(q.passOn)
	}
	q.calls = append(q.calls, call{woken, id, w, cost})
	return woken
}

// passOn gives the spender all the calls that are queued.
func (q *callQueue) passOn(n *broker.Node, _ clock.Instant) {
	q.mu.Lock()
	calls := q.calls
	q.calls = nil
	q.mu.Unlock()
	for _, c := range calls {
		n.Spender().AwaitOn(c.woken, c.account, c.window, c.cost)
	}
}
