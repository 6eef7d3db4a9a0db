package gate

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/gate/reporter"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A host shows the gate to its limiter and its reporter.
type host struct{ g *Gate }

func (h host) Place() (history, chapter, index uint64) { return h.g.mirror.place() }

func (h host) Lacks(history, chapter, index uint64) (lost, known bool) {
	return h.g.mirror.lacks(history, chapter, index)
}

func (h host) Withhold(withheld bool) { h.g.mirror.withhold(withheld) }

func (h host) LeaseLeft() time.Duration { return h.g.LeaseLeft() }

func (h host) Ranked() (names []string) {
	for _, k := range h.g.keepers.all {
		names = append(names, k.Name)
	}
	return names
}

func (h host) Chosen() string {
	if k, _ := h.g.keepers.choice(); k != nil {
		return k.Name
	}
	return ""
}

func (h host) Proving(name string) bool {
	now := h.g.clock.Awake()
	return slices.ContainsFunc(h.g.keepers.all, func(k *keeper) bool { return k.Name == name && k.seen().proving(now) })
}

func (h host) Policy() *policy.Policy { return h.g.mirror.view.Load().policy }

func (h host) Meters() *usage.Meters { return &h.g.mirror.meters }

func (h host) Totals() reporter.Totals { return h.g.tallies.totals() }

func (h host) IsOtherCluster(history uint64, foundedEmpty bool) bool {
	return h.g.isOtherCluster(history, foundedEmpty)
}

func (h host) Keepers() (all []reporter.Keeper) {
	chosen, _ := h.g.keepers.choice()
	for _, k := range h.g.keepers.all {
		all = append(all, reporter.Keeper{Peer: k.Peer, Chosen: k == chosen, Connected: k.seen().feed})
	}
	return all
}

// ServeCharges greets a front only once this gate is ready itself, since the front says that it is ready as soon as it has a lane.
func (h host) ServeCharges(ctx context.Context, conn *link.Conn) {
	const lookEvery = 20 * time.Millisecond
	for conn.Peer().Front && h.g.quota.Joining() {
		if !clock.Sleep(ctx, lookEvery) {
			return
		}
	}
	h.g.courier.Serve(conn, h.g.newReception())
}

func (h host) Reaches(incarnation uint64) bool { return h.g.courier.Reaches(incarnation) }
