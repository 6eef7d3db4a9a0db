package ledger

import (
	"cmp"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Newcomers is what one keeper remembers of the gates that have decided calls, and that the log has yet to hear of. The zero value is ready for use.
//
// Such a gate needs no units to count a shadow's calls. If it died unlisted, as it can while the log has no leader, nobody would know that a count
// is lacking. So the keeper goes on naming it until the log has it, and it is then missed like any other gate.
type Newcomers struct {
	unlisted map[string]*nodev1.GateRow // one for each name, which bounds what a stolen key can add
}

// Presence returns the gates that a keeper should tell the log of, in order of incarnation. heard are those that it hears now.
func (n *Newcomers) Presence(s *Summary, keeper string, heard []*nodev1.GateRow) []*nodev1.GateRow {
	if n.unlisted == nil {
		n.unlisted = map[string]*nodev1.GateRow{}
	}
	isLogged := func(g *nodev1.GateRow) bool {
		isSame := func(other *nodev1.GateRow) bool { return other.Incarnation == g.Incarnation }
		return s.Deal.Known(g.Incarnation) != nil || slices.ContainsFunc(s.Heard[keeper], isSame)
	}
	all := slices.Clone(heard)
	for name, g := range n.unlisted {
		if isLogged(g) {
			delete(n.unlisted, name)
		} else {
			all = append(all, g)
		}
	}
	for _, g := range heard {
		if !g.Loading && n.unlisted[g.Name] == nil && !isLogged(g) {
			n.unlisted[g.Name] = g
		}
	}
	slices.SortStableFunc(all, func(a, b *nodev1.GateRow) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	return slices.CompactFunc(all, func(a, b *nodev1.GateRow) bool { return a.Incarnation == b.Incarnation })
}

// Stopped forgets a gate that is stopping cleanly, and so reports its own counts.
func (n *Newcomers) Stopped(name string, incarnation uint64) {
	if n.unlisted[name].GetIncarnation() == incarnation {
		delete(n.unlisted, name)
	}
}
