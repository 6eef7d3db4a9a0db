package link

import (
	"context"
	"errors"
	"os"
	"sync"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Nodes that are short of processor time lose their links, and then spend what time they have on handshakes that end too late.
// So the lanes to one peer stop trying side by side once that has gone on for a while. One of them scouts, and the others follow it in.

// scoutAfter is how many of a lane's handshakes may time out before that. It outlasts a short cut, which following would prolong by a handshake.
const scoutAfter = 8

// scoutAtStartAfter takes its place for a lane that has never been up. After a full stop, every lane of every node dials at once.
const scoutAtStartAfter = 1

// A trail is what the lanes from one node to one address have in common.
type trail struct {
	scout chan struct{} // has a value while a lane is scouting

	// The lock of trails guards these.
	lanes  int
	opened chan struct{} // closed, and replaced, when any lane opens
}

type trailKey struct {
	from    *pki.Credentials
	address string
}

var trails = struct {
	sync.Mutex
	inUse map[trailKey]*trail
}{inUse: map[trailKey]*trail{}}

func joinTrail(key trailKey) (t *trail, leave func()) {
	trails.Lock()
	defer trails.Unlock()
	if t = trails.inUse[key]; t == nil {
		t = &trail{scout: make(chan struct{}, 1), opened: make(chan struct{})}
		trails.inUse[key] = t
	}
	t.lanes++
	return t, func() {
		trails.Lock()
		defer trails.Unlock()
		if t.lanes--; t.lanes == 0 {
			delete(trails.inUse, key)
		}
	}
}

// awaitTurn returns when it is the lane's turn to scout, another lane has opened, or ctx ends. Call done after the attempt.
func (t *trail) awaitTurn(ctx context.Context) (done func()) {
	trails.Lock()
	opened := t.opened
	trails.Unlock()
	select {
	case t.scout <- struct{}{}:
		return func() { <-t.scout }
	case <-opened:
	case <-ctx.Done():
	}
	return func() {}
}

func (t *trail) noteOpened() {
	trails.Lock()
	defer trails.Unlock()
	close(t.opened)
	t.opened = make(chan struct{})
}

func timedOut(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}
