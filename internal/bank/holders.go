package bank

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A gate's units of a long window outlast its lease, since nobody else is dealt them. While the gate may come back, no window is
// said to be spent without its word. Then they are written off, and if it does come back it is told to drop them.

// writeOffAfter is how long a gate may be silent and keep its units.
const writeOffAfter = 30 * time.Second

func (b *bank) holds(id book.NodeID) bool {
	return slices.ContainsFunc(b.holders, func(h holder) bool { return h.gate == id })
}

func (b *bank) addHolder(gate book.Node, heirOf book.NodeID) {
	hash := fnv.New64a()
	hash.Write([]byte(gate.Name))
	name := hash.Sum64()
	for i := range b.holders {
		if h := &b.holders[i]; h.gate == heirOf && h.name == name && h.heir == 0 {
			h.heir, h.heardAt = gate.ID, b.awake
		}
	}
	b.release(gate.ID)
	b.writeOff(func(h holder) bool { return h.name == name && h.heir != gate.ID })
	b.holders = append(b.holders[max(len(b.holders)+1-mostSeats, 0):], holder{gate: gate.ID, name: name, heardAt: b.awake})
}

// release forgets a holder.
func (b *bank) release(id book.NodeID) {
	b.holders = slices.DeleteFunc(b.holders, func(h holder) bool { return h.gate == id })
}

func (b *bank) tendHolders() {
	for i := range b.holders {
		if g := b.guest(b.holders[i].gate); g != nil {
			b.holders[i].heardAt = g.heardAt
		}
	}
	b.writeOff(func(h holder) bool { return b.awake-h.heardAt > writeOffAfter })
}

// writeOff forgets those of some holders that have no session.
func (b *bank) writeOff(isDead func(holder) bool) {
	had := len(b.holders)
	if b.holders = slices.DeleteFunc(b.holders, func(h holder) bool { return isDead(h) && b.guest(h.gate) == nil }); len(b.holders) < had {
		b.lostGateAt = b.time
	}
}
