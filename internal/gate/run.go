package gate

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Front is the set of listeners through which a gate takes calls. Package front has the real one.
// That package imports this one, so Run is handed the function that opens it.
type Front interface {
	// Serve serves every listener, and returns once all have stopped. It calls stopped as each one does.
	Serve(stopped func(why error))
	// Drain makes the health checks fail. Calls are still answered.
	Drain()
	// Shutdown stops listening, and waits for the calls in flight until ctx ends.
	Shutdown(ctx context.Context)
}

// shutdownTimeout outlasts the longest wait of a check. The gate's own stalls do not count, since it can answer nothing in them.
const shutdownTimeout = LongestWait + time.Second

// Run runs a gate until ctx ends or a listener fails, and then shuts it down in order. Pass front.Listen as listen.
//
// A gate whose past the keepers have lost is replaced by a new one, as if it had crashed and its copy of the policy were gone.
// Its policy, its version, and all that it knows of quota came of that past, and so nothing is carried over.
func Run(ctx context.Context, cfg config.Gate, log *slog.Logger, listen func(*Gate, config.Gate, *slog.Logger) (Front, error)) error {
	for {
		if err := runOnce(ctx, cfg.WithDefaults(), log, listen); !errors.Is(err, errPastLost) {
			return err
		} else if ctx.Err() != nil {
			return nil
		}
	}
}

// runOnce runs one incarnation of a gate.
func runOnce(ctx context.Context, cfg config.Gate, log *slog.Logger, listen func(*Gate, config.Gate, *slog.Logger) (Front, error)) error {
	g, err := New(cfg, log)
	if err != nil {
		return err
	}
	front, err := listen(g, cfg, log)
	if err != nil {
		return err
	}
	// closeFront stops listening, and answers the calls in flight.
	closeFront := func() {
		inFlight, cancel := clock.WithTimeoutAwake(context.Background(), shutdownTimeout)
		defer cancel()
		front.Shutdown(inFlight)
	}

	// The gate keeps its lease and its lanes to the keepers until Run returns, which is after ctx ends.
	var running sync.WaitGroup
	defer running.Wait()
	alive, stopGate := context.WithCancel(context.WithoutCancel(ctx))
	defer stopGate()
	stopped := make(chan struct{})
	running.Go(func() { g.Run(alive); close(stopped) })
	serving, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	running.Go(func() { front.Serve(fail) })
	select {
	case <-serving.Done():
		err = context.Cause(serving)
	case <-ctx.Done():
	case <-g.retired:
		log.Warn("this region is retired, so the gate hands over its units and its usage, and stops")
	case <-g.mirror.disowned:
		log.Error("the keepers have lost changes that this gate had applied, so it drops all that it holds and starts afresh", "version", g.mirror.version())
		g.copy.Disown()
		stopGate()
		<-stopped // meanwhile calls are told that the gate is stale
		closeFront()
		return errPastLost
	}

	// 1. Fail the health checks, and go on deciding while proxies notice.
	front.Drain()
	log.Info("draining", "delay", cfg.DrainDelay)
	g.AnnounceStop()
	time.Sleep(cfg.DrainDelay)

	// 2. Stop listening, and answer the calls in flight.
	closeFront()

	// 3. No call can spend quota any more, so hand over what is left.
	if !g.mirror.isDisowned() && !cfg.Front {
		g.HandOver()
	}
	return err
}

// retire has the gate stop as it would on SIGTERM. One that has just started first loads the policy, so that it can hand over what its disk holds.
func (g *Gate) retire() {
	if g.mirror.view.Load().Until > g.clock.Now().Mono {
		select {
		case g.retired <- struct{}{}:
		default:
		}
	}
}
