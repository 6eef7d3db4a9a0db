package admin

import (
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// A caller may send repeatsAtOnce revocations that change nothing, and then repeatsPerSecond. That is room
// to send the largest request again several times, and then about a hundredth of a core.
const (
	repeatsAtOnce    = 100_000
	repeatsPerSecond = 1000
)

// A repeatLimiter holds each caller to a rate of revocations that change nothing: those of ids that are revoked
// already, and those in a request that is refused. Revocations go ahead of all other writes, and the bounds
// on the state never stop these. They are known only after they have been looked up, so a caller
// runs into debt, and its next large request waits until that is paid. The zero value is ready to use.
type repeatLimiter struct {
	mu        sync.Mutex           // guards paidUntil
	paidUntil map[string]time.Time // by caller; only those that have sent any lately
}

func timeToEarn(count int) time.Duration {
	return time.Duration(count) * time.Second / repeatsPerSecond
}

// charge counts revocations that changed nothing.
func (r *repeatLimiter) charge(caller string, count int) {
	if count == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.paidUntil == nil {
		r.paidUntil = map[string]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(r.paidUntil, func(_ string, until time.Time) bool { return until.Before(now) })
	r.paidUntil[caller] = now.Add(max(r.paidUntil[caller].Sub(now), 0) + timeToEarn(count))
}

// owed returns how long it will be until a caller is within its rate again.
func (r *repeatLimiter) owed(caller string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	until, sent := r.paidUntil[caller]
	if !sent {
		return 0
	}
	return max(time.Until(until)-timeToEarn(repeatsAtOnce), 0)
}

func errRepeats(caller string) error {
	return failure(connect.CodeUnavailable, "%s has sent too many ids that are revoked already: send this again in half a minute, "+
		"or a few ids at a time, or with another token", caller)
}
