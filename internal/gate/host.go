package gate

import (
	"slices"
	"time"
)

// A host shows the gate to its limiter.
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
