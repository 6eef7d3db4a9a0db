package banklink

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/wire/link"
)

// An outbox keeps a node's messages until it has let go of its lock. A write takes as long as twenty hops do.
type outbox struct {
	count atomic.Int32 // of lanes, so that an empty one takes no lock
	mu    sync.Mutex
	lanes []*link.Conn // that have messages queued, in order
}

func (o *outbox) add(lane *link.Conn, head, body []byte) {
	if lane.Queue(head, body) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.lanes = append(o.lanes, lane)
		o.count.Add(1)
	}
}

// send writes to each lane once. Several goroutines may share that work.
func (o *outbox) send() {
	for left := o.count.Load(); left > 0; left-- {
		if lane := o.next(); lane != nil {
			_ = lane.Flush() // a failure closes the lane
		}
	}
}

func (o *outbox) next() (lane *link.Conn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.lanes) > 0 {
		lane = o.lanes[0]
		o.lanes = slices.Delete(o.lanes, 0, 1)
		o.count.Add(-1)
	}
	return lane
}
