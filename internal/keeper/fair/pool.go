package fair

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Pool has a number of places, of which one caller may hold or ask for only a few. A caller's other
// requests wait in a line of its own. So callers are served in rotation, however much each one sends.
type Pool struct {
	places    *semaphore.Weighted
	perCaller int64

	mu      sync.Mutex
	callers map[string]*callerLine // only those with a request
}

type callerLine struct {
	places   *semaphore.Weighted
	requests int
}

// NewPool returns a pool with so many places in all, and so many for each caller.
func NewPool(places, perCaller int) *Pool {
	return &Pool{places: semaphore.NewWeighted(int64(places)), perCaller: int64(perCaller), callers: map[string]*callerLine{}}
}

// Acquire waits for a place until ctx ends. Calling release more than once does no harm.
func (p *Pool) Acquire(ctx context.Context, caller string) (release func(), _ error) {
	own := p.count(caller, 1)
	if err := own.Acquire(ctx, 1); err != nil {
		p.count(caller, -1)
		return nil, err
	}
	leave := func() {
		own.Release(1)
		p.count(caller, -1)
	}
	if err := p.places.Acquire(ctx, 1); err != nil {
		leave()
		return nil, err
	}
	return sync.OnceFunc(func() {
		p.places.Release(1)
		leave()
	}), nil
}

// count changes the number of a caller's requests, and returns its own places.
func (p *Pool) count(caller string, more int) *semaphore.Weighted {
	p.mu.Lock()
	defer p.mu.Unlock()
	line := p.callers[caller]
	if line == nil {
		line = &callerLine{places: semaphore.NewWeighted(p.perCaller)}
		p.callers[caller] = line
	}
	if line.requests += more; line.requests == 0 {
		delete(p.callers, caller)
	}
	return line.places
}
