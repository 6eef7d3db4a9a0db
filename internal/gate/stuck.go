package gate

import (
	"context"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/outbox"
)

// stuckAfter is how long one step of the feed or of quota may take before the gate asks to be restarted.
// The longest steps take about a second, and a restart at full size can take over a minute, so it is generous.
const stuckAfter = 30 * time.Second

// Stuck names a part of the gate that has stopped making progress, so that only a restart will help.
// It is empty if there is none. A gate that is waiting for a keeper is not stuck.
func (g *Gate) Stuck() (part string) {
	switch now := g.Now().Mono; {
	case g.feedStep.elapsed(now) > stuckAfter:
		return "feed"
	case g.quota.round.elapsed(now) > stuckAfter:
		return "quota loop"
	}
	return ""
}

// busyFor is how long quota's loop may be held up, before the gate lets itself be dropped from the roster.
const busyFor = 10 * time.Second

// keepHeard stands in for the heartbeat while quota's loop waits for the holder, until ctx ends. Any message tells a keeper
// that the gate is alive. Otherwise a busy gate is dropped from the roster, and every other gate is the busier for that change.
func (q *quota) keepHeard(ctx context.Context, out *outbox.Outbox) {
	for clock.AwaitBeat(ctx, helloEvery) {
		if held := q.round.elapsed(q.gate.Now().Mono); held > helloEvery/2 && held < busyFor && q.leased() {
			out.Put(new(nodev1.QuotaBatch))
		}
	}
}

// A stopwatch lets any goroutine see how long another has been at its present step.
type stopwatch struct {
	started atomic.Int64 // in monotonic time, plus one; zero between steps
}

func (s *stopwatch) start(now time.Duration) { s.started.Store(int64(now) + 1) }

func (s *stopwatch) stop() { s.started.Store(0) }

func (s *stopwatch) elapsed(now time.Duration) time.Duration {
	started := s.started.Load()
	if started == 0 {
		return 0
	}
	return now - time.Duration(started)
}
