package tollgate

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"
)

var (
	mu      sync.Mutex // guards the next two
	highest uint64
	heard   time.Time
)

type contextKey string

const allowedKey contextKey = "tollgate-allowed"

// presentVersion presents the highest version that a gate has answered at, unless the client
// has one of its own. So no client sees a change undone because its next check went to another gate.
func (s *step) presentVersion(w http.ResponseWriter, r *http.Request) {
	mu.Lock()
	if time.Since(heard) >= s.limit {
		highest = 0
	}
	version := highest
	mu.Unlock()
	if version > 0 && len(r.Header.Values("Tollgate-Min-Version")) == 0 {
		r.Header.Set("Tollgate-Min-Version", strconv.FormatUint(version, 10))
		if len(r.Header.Values("Tollgate-Max-Wait")) == 0 {
			r.Header.Set("Tollgate-Max-Wait", "250") // the ten tries of next-gate then outlast a lease
		}
	}
	allowed := make(chan bool, 1)
	s.next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), allowedKey, allowed)))
	if len(allowed) == 0 { // so the answer is a gate's and not the API's. It is short, and has not been sent yet.
		noteVersion(w.Header())
	}
}

// wasAllowed is for the steps after presentVersion.
func wasAllowed(r *http.Request) bool {
	allowed, ok := r.Context().Value(allowedKey).(chan bool)
	return ok && len(allowed) > 0
}

func noteAllow(r *http.Request) {
	if allowed, ok := r.Context().Value(allowedKey).(chan bool); ok && len(allowed) == 0 {
		allowed <- true
	}
	noteVersion(r.Header)
}

func noteVersion(fromGate http.Header) {
	version, err := strconv.ParseUint(fromGate.Get("Tollgate-Version"), 10, 64)
	mu.Lock()
	defer mu.Unlock()
	if err == nil && version >= highest {
		highest = version
		heard = time.Now()
	}
}
