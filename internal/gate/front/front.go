// Package front opens a gate to its users. Each dialect is a subpackage, and has a listener or a
// gRPC service to itself. None falls back on another: that is how a caller's headers come to be
// taken for a proxy's.
package front

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/health"
	"github.com/tollgate/tollgate/internal/gate/front/settle"
	"github.com/tollgate/tollgate/internal/sys/socket"
)

type front struct {
	gate      *gate.Gate
	cfg       config.Gate
	log       *slog.Logger
	readiness *health.Readiness
	courier   *settle.Courier // for Envoy's access log
	endpoints []endpoint
}

// Listen binds every address in cfg, or none if one fails. It is for gate.Run.
func Listen(g *gate.Gate, cfg config.Gate, log *slog.Logger) (_ gate.Front, err error) {
	socket.Reserve(cfg.MaxConnections)
	f := &front{gate: g, cfg: cfg, log: log, readiness: health.New(g), courier: settle.NewCourier(g, log)}
	if f.endpoints, err = f.open(); err != nil {
		return nil, err
	}
	return f, nil
}

func (f *front) Serve(stopped func(error)) {
	var serving sync.WaitGroup
	for _, e := range f.endpoints {
		f.log.Info("listening", "for", e.setting, "address", e.listener.Addr().String())
		serving.Go(func() { stopped(fmt.Errorf("%s stopped serving: %w", e.setting, e.serve(e.listener))) })
	}
	serving.Wait()
}

func (f *front) Drain() { f.readiness.Drain() }

func (f *front) Shutdown(ctx context.Context) {
	var closing sync.WaitGroup
	for _, e := range f.endpoints {
		closing.Go(func() {
			e.stop(ctx)
			e.listener.Close() // in case it had not begun to serve
		})
	}
	closing.Wait()
	f.courier.Flush()
}
