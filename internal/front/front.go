// Package front opens a gate to its users. Each dialect is a subpackage, and has a listener or a
// gRPC service to itself. None falls back on another: that is how a caller's headers come to be
// taken for a proxy's.
package front

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/socket"
)

// stopWithin outlasts the longest wait of a check.
const stopWithin = gate.LongestWait + time.Second

// Run runs a gate and its listeners until ctx ends, and then drains: /readyz fails, the listeners
// close after the configured delay, and calls in flight are answered. The gate keeps its lease
// until the last of them is.
func Run(ctx context.Context, cfg config.Gate, log *slog.Logger) error {
	cfg = cfg.WithDefaults()
	g, err := gate.New(cfg, log)
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	alive, kill := context.WithCancel(context.WithoutCancel(ctx))
	defer kill()
	running.Go(func() { g.Run(alive) })
	defer g.Surrender()

	socket.Reserve(cfg.MaxConnections)
	f := &front{gate: g, cfg: cfg, log: log, draining: ctx.Done()}
	doors, err := f.open()
	if err != nil {
		return err
	}
	defer f.close(doors)
	failed := make(chan error, len(doors))
	for _, d := range doors {
		log.Info("listening", "for", d.setting, "address", d.listener.Addr().String())
		running.Go(func() { failed <- fmt.Errorf("%s stopped serving: %w", d.setting, d.serve(d.listener)) })
	}
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		log.Info("draining", "delay", cfg.DrainDelay)
		g.Shed()
		time.Sleep(cfg.DrainDelay)
		return nil
	}
}

type front struct {
	gate     *gate.Gate
	cfg      config.Gate
	log      *slog.Logger
	draining <-chan struct{}
}

func (f *front) close(doors []door) {
	ctx, cancel := context.WithTimeout(context.Background(), stopWithin)
	defer cancel()
	var closing sync.WaitGroup
	for _, d := range doors {
		closing.Go(func() {
			d.stop(ctx)
			d.listener.Close() // in case it had not begun to serve
		})
	}
	closing.Wait()
}
