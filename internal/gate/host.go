package gate

import (
	"time"

	"github.com/tollgate/tollgate/internal/gate/reporter"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
)

// A host shows the gate to its bank's node and its reporter.
type host struct{ g *Gate }

func (h host) LeaseLeft() time.Duration { return h.g.LeaseLeft() }

func (h host) Chosen() string {
	if k, _ := h.g.keepers.choice(); k != nil {
		return k.Name
	}
	return ""
}

func (h host) Policy() *policy.Policy { return h.g.mirror.view.Load().Policy }

func (h host) Meters() *usage.Meters { return &h.g.mirror.meters }

func (h host) Totals() reporter.Totals { return h.g.Totals() }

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
