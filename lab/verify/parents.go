package verify

import "github.com/tollgate/tollgate/lab/record"

// This file has parents. A child's call is entered in its parent's own ledgers, so every bound holds for the whole family.

func (m *model) setParent(by *change, child *tenant, id string) {
	if id == "" {
		child.parent.put(by, nil)
		return
	}
	parent := m.tenant(id)
	child.parent.put(by, parent)
	// One counter must take the calls of all who ever share a ledger.
	if joins := child.number; joins != parent.number {
		for _, t := range m.tenants {
			if t.number == joins {
				t.number = parent.number
			}
		}
	}
}

// forChildren returns a copy of a definition, under the name by which answers to a child give it.
func (l limit) forChildren() *limit {
	l.digest = record.DigestOf("parent:" + l.Name)
	return &l
}

// appendLimits appends the definitions that a tenant's calls meet in a world: its own, and then its parent's.
func (t *tenant) appendLimits(all []*limit, w *world) []*limit {
	for _, named := range t.limits {
		if l := t.limitIn(w, named); l != nil {
			all = append(all, l)
		}
	}
	if parent := t.parent.at(w); parent != nil {
		for _, named := range parent.limits {
			if l := parent.limitIn(w, named); l != nil {
				all = append(all, l.forChildren())
			}
		}
	}
	return all
}
