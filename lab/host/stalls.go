package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Span is a time in Unix nanoseconds.
type Span struct{ From, To int64 }

// Stalls are the times, in order, at which a process was due to run and did not.
type Stalls []Span

// Within returns how much of a span was stalled.
func (stalls Stalls) Within(span Span) (stalled time.Duration) {
	for _, s := range stalls {
		stalled += time.Duration(max(0, min(s.To, span.To)-max(s.From, span.From)))
	}
	return stalled
}

// Worst returns the most that was stalled of any span of some length which had ended by `at`, and since whose end the
// machine had run for at most `recovery`.
func (stalls Stalls) Worst(length time.Duration, at int64, recovery time.Duration) (worst time.Duration) {
	for _, s := range stalls {
		end := min(s.To, at) // a worst span ends where a stall does
		if ran := time.Duration(at-end) - stalls.Within(Span{end, at}); ran <= recovery {
			worst = max(worst, stalls.Within(Span{end - int64(length), end}))
		}
	}
	return worst
}

const (
	// lease is how long a gate may decide after it has asked for a proof.
	lease = 1900 * time.Millisecond
	// renewal is the running time in which a gate asks for a proof and gets it, on the lab's normal network.
	renewal = 400 * time.Millisecond
	// recovery is the running time that a gate gets to hold a lease again.
	recovery = 2 * time.Second

	// LeaseSlack is how much of a lease must be stalled to leave a gate no time to renew it.
	LeaseSlack = lease - renewal
	// LongestExcuse is for how long a test may repeat a call whose refusals stalls have forced. It then judges the refusal.
	LongestExcuse = 2 * time.Minute
)

// CostALease reports whether the stalls can have left a sound gate without a lease at that time.
func (stalls Stalls) CostALease(at time.Time) bool {
	return stalls.Worst(lease, at.UnixNano(), recovery) >= LeaseSlack
}

// WatchStalls notes this process's stalls until ctx ends. Until then, the function that it returns gives those so far.
func WatchStalls(ctx context.Context) (soFar func() Stalls) {
	const (
		wakeEvery = 10 * time.Millisecond
		// leastStall is the least oversleeping that counts. Less is an ordinary wait for a core.
		leastStall = 20 * time.Millisecond
	)
	var mu sync.Mutex // guards stalls and woke
	stalls, woke := Stalls{}, time.Now()
	wake := func() Stalls {
		mu.Lock()
		defer mu.Unlock()
		now := time.Now()
		if late := now.Sub(woke) - wakeEvery; late >= leastStall && ctx.Err() == nil {
			stalls = append(stalls, Span{From: now.UnixNano() - int64(late), To: now.UnixNano()})
		}
		woke = now
		return slices.Clip(stalls)
	}
	go func() {
		for tick := time.Tick(wakeEvery); ctx.Err() == nil; <-tick {
			wake()
		}
	}()
	return wake
}

// CountStalls measures for how long this process is stalled, until the function that it returns is called.
// It is for a test that starts no cluster, and that must keep to a schedule on the real clock.
func CountStalls() (stop func() time.Duration) {
	const period = 10 * time.Millisecond
	stopping, total := make(chan struct{}), make(chan time.Duration)
	var awake clock.Awake
	began := time.Now()
	awake.Read(0, period)
	go func() {
		tick := time.NewTicker(period)
		defer tick.Stop()
		for {
			select {
			case <-tick.C:
				awake.Read(time.Since(began), period)
			case <-stopping:
				passed := time.Since(began)
				total <- passed - awake.Read(passed, period)
				return
			}
		}
	}()
	return func() time.Duration { close(stopping); return <-total }
}
