package verify

import (
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// plan is the history of one plan: its limits by name, or nil while it does not exist.
type plan struct {
	id string
	cell[map[string]*tollgatev1.Limit]
}

// plan returns the history of a plan, or nil for the empty id.
func (m *model) plan(id string) *plan {
	if id != "" && m.plans[id] == nil {
		m.plans[id] = &plan{id: id}
	}
	return m.plans[id]
}

func (p *plan) define(by *change, def *tollgatev1.Plan) {
	limits := map[string]*tollgatev1.Limit{}
	for _, l := range def.Limits {
		limits[l.Name] = l
	}
	p.put(by, limits)
}

func (c *cell[T]) writes() []write[T] { return slices.Concat(c.saved, c.doubtful) }

// adoptPlans gives a tenant its own copy of every limit of every plan that it was ever on. The copy counts in
// the same ledger as any other limit of that name and window, so a change of plan that resets spending is caught.
func (t *tenant) adoptPlans() {
	for _, on := range t.plan.writes() {
		if on.value == nil {
			continue
		}
		for _, version := range on.value.writes() {
			for name, def := range version.value {
				named := t.limit(name)
				if named.planned == nil {
					named.planned = map[*tollgatev1.Limit]*limit{}
				}
				named.planned[def] = named.define(def)
			}
		}
	}
}

// limitIn returns the definition that binds a tenant in a world: its own, or else its plan's. It may return nil.
func (t *tenant) limitIn(w *world, n *namedLimit) *limit {
	if own := n.at(w); own != nil || n.planned == nil {
		return own
	}
	if p := t.plan.at(w); p != nil {
		return n.planned[p.at(w)[n.name]]
	}
	return nil
}

// inForce returns the writes of a cell that may hold at some time from one to another: any that was sent before
// the end, unless a later one had been acknowledged 2 s before the start. A zero write stands for none yet.
func inForce[T any](v *verifier, c *cell[T], from, to int64) (writes []write[T]) {
	first := -1
	for i, w := range c.saved {
		if w.by == nil || w.by.acked+int64(v.setup.ClockError)+grace <= from {
			first = i
		}
	}
	if first < 0 {
		writes = append(writes, write[T]{})
	}
	for _, w := range slices.Concat(c.saved[max(first, 0):], c.doubtful) {
		switch {
		case w.by != nil && w.by.sent > to+v.slack:
		case w.by != nil && w.by.doubt != nil && len(c.saved) > 0 && w.by.doubt.upTo.version < c.saved[max(first, 0)].version:
		default:
			writes = append(writes, w)
		}
	}
	return writes
}

// definitions returns those that may count in a ledger at some time from one to another.
func (v *verifier) definitions(t *tenant, n *namedLimit, l *ledger, from, to int64) []write[*limit] {
	all := inForce(v, &n.cell, from, to)
	if n.planned != nil && slices.ContainsFunc(all, func(own write[*limit]) bool { return own.value == nil }) {
		for _, on := range inForce(v, &t.plan, from, to) {
			if on.value == nil {
				continue
			}
			for _, version := range inForce(v, &on.value.cell, from, to) {
				all = append(all, write[*limit]{n.planned[version.value[n.name]], version.version, version.by})
			}
		}
	}
	all = slices.DeleteFunc(all, func(w write[*limit]) bool { return w.value == nil || w.value.ledger != l })
	if l.seconds == forever {
		return v.withGrants(n, all, from, to)
	}
	return all
}
