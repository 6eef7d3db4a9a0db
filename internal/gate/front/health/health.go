// Package health says whether a gate should be sent calls. /readyz and grpc.health.v1 both ask it,
// so that they always agree.
package health

import (
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/gate"
)

// notice is how long before its lease runs out a gate says that it is not ready. A proxy that cannot
// retry a stale answer, such as Envoy, needs the time to move its calls. A gate that is only changing
// keepers has 800 ms left at worst (journal/decisions/gate-failover.md), so it stays ready.
const notice = 300 * time.Millisecond

// Readiness is the health of one gate.
type Readiness struct {
	gate     *gate.Gate
	draining atomic.Bool
}

// New returns the readiness of a gate.
func New(g *gate.Gate) *Readiness { return &Readiness{gate: g} }

// Drain makes the gate not ready for good.
func (r *Readiness) Drain() { r.draining.Store(true) }

// Obstacle says why the gate is not ready. It is empty if the gate is.
func (r *Readiness) Obstacle() string {
	switch left := r.gate.LeaseLeft(); {
	case r.draining.Load():
		return "draining"
	case left == 0:
		return "no lease"
	case left < notice:
		return "its lease is running out"
	}
	return ""
}
