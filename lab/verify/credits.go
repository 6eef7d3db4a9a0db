package verify

import (
	"math"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file has prepaid balances. One is judged as a window that never ends, and whose limit is the sum of the grants that stand.

// forever is the length of that window, in seconds.
const forever = math.MaxUint32

// A grant is one id of one balance, however many changes have repeated it.
type grant struct {
	units           int64
	made, cancelled tries
}

// tries are when the first of some changes was sent, and when the first was acknowledged. Either may be never.
type tries struct{ sent, acked int64 }

func (t *tries) add(by *change) {
	if by == nil { // the initial data
		*t = tries{}
	} else if t.sent = min(t.sent, by.sent); by.doubt == nil {
		t.acked = min(t.acked, by.acked)
	}
}

func (m *model) editCredits(by *change, e *tollgatev1.Change) bool {
	switch made, cancelled := e.GetGrantUnits(), e.GetCancelGrant(); {
	case made != nil && !made.Withheld:
		g := m.tenant(made.Tenant).limit(made.Limit).grant(made.Id)
		g.units = int64(made.Units)
		g.made.add(by)
	case cancelled != nil:
		m.tenant(cancelled.Tenant).limit(cancelled.Limit).grant(cancelled.Id).cancelled.add(by)
	default:
		return false
	}
	return true
}

func (n *namedLimit) grant(id string) *grant {
	if n.grants == nil {
		n.grants = map[string]*grant{}
	}
	if n.grants[id] == nil {
		n.grants[id] = &grant{made: tries{never, never}, cancelled: tries{never, never}}
	}
	return n.grants[id]
}

// granted returns the least and the most that a balance's grants may come to at some time from one to another.
func (v *verifier) granted(n *namedLimit, from, to int64) (least, most int64) {
	must := func(t tries) bool { return t.acked <= from-int64(v.setup.ClockError)-grace }
	may := func(t tries) bool { return t.sent <= to+v.slack }
	for _, g := range n.grants {
		if must(g.made) && !may(g.cancelled) {
			least += g.units
		}
		if may(g.made) && !must(g.cancelled) {
			most += g.units
		}
	}
	return least, most
}

// withGrants returns each definition of a balance with the least units that it may have had, and again with the most if they differ.
func (v *verifier) withGrants(n *namedLimit, definitions []write[*limit], from, to int64) (all []write[*limit]) {
	least, most := v.granted(n, from, to)
	for _, w := range definitions {
		if all = append(all, write[*limit]{w.value.with(least), w.version, w.by}); most > least {
			all = append(all, write[*limit]{w.value.with(most), w.version, w.by})
		}
	}
	return all
}

// fund gives each balance that a call pays the units that it surely had.
func (v *verifier) fund(d *demand) {
	for i, c := range d.charges {
		if c.Forever {
			least, _ := v.granted(c.of, d.sent, max(d.sent, d.answered))
			d.charges[i].limit = c.with(least)
		}
	}
}

func (l limit) with(units int64) *limit {
	l.units = units
	return &l
}
