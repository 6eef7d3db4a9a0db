package front_test

import (
	"context"
	"log/slog"
	"os/exec"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
)

// A freezingFront has no listeners. It stops its whole process, for longer than the calls in flight are given.
type freezingFront struct{ t *testing.T }

func (freezingFront) Serve(func(error)) {}
func (freezingFront) Drain()            {}

func (f freezingFront) Shutdown(inFlight context.Context) {
	if err := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 3.2; kill -CONT $PPID").Run(); err != nil {
		f.t.Error(err)
	}
	select {
	case <-inFlight.Done():
		f.t.Error("the calls in flight had no time left in which to be answered")
	case <-time.After(100 * time.Millisecond):
	}
}

func TestAFreezeDuringAStopDoesNotUseUpTheTimeForCallsInFlight(t *testing.T) {
	s := newSite(t)
	listen := func(*gate.Gate, config.Gate, *slog.Logger) (gate.Front, error) { return freezingFront{t}, nil }
	stop := s.run(func(ctx context.Context, log *slog.Logger) error { return gate.Run(ctx, s.gate, log, listen) })
	stop()
}
