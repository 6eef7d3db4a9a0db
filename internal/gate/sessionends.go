package gate

import (
	"slices"
	"sync"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// An endWatch finds the version at which a session ends, for each end that is on its way. If one is sent twice, the second
// may change nothing. Its version would then say that the session was live at versions at which calls were refused.
// The zero value is ready to use.
type endWatch struct {
	mu      sync.Mutex // guards watched
	watched map[policy.SessionID]watchedEnd
}

type watchedEnd struct {
	callers int
	version uint64 // zero until the feed has shown the end, which it never does if a snapshot passes over that
}

func (w *endWatch) watch(id policy.SessionID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watched == nil {
		w.watched = map[policy.SessionID]watchedEnd{}
	}
	end := w.watched[id]
	end.callers++
	w.watched[id] = end
}

// observe takes an update from the feed, which names only the sessions that were live before it.
func (w *endWatch) observe(u *nodev1.Update) {
	if len(u.GetEnded()) == 0 || len(u.Ended)%policy.IDSize != 0 { // the policy refuses the second kind
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for id := range slices.Chunk(u.Ended, policy.IDSize) {
		if end, ok := w.watched[policy.SessionID(id)]; ok {
			end.version = u.Version
			w.watched[policy.SessionID(id)] = end
		}
	}
}

// release undoes one watch, and returns the version that ended the session, or zero if that is not known.
func (w *endWatch) release(id policy.SessionID) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	end := w.watched[id]
	if end.callers--; end.callers == 0 {
		delete(w.watched, id)
	} else {
		w.watched[id] = end
	}
	return end.version
}
