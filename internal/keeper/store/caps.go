package store

import (
	"cmp"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// A capKind is something of which one tenant may have only so much, because every gate holds it all, and
// matches each call with every limit of its tenant. The rules for all tenants count as those of one more tenant.
type capKind struct {
	mark  byte   // begins the keys of its rows in counts
	table table  // that holds the things which are counted
	noun  string // for refusals
	most  uint64 // for one tenant
}

var (
	ruleKind   = capKind{byte(rules), rules, "rules", 100_000}
	textKind   = capKind{0, rules, "bytes of rules", 16 << 20}
	weightKind = capKind{1, rules, "units of weight in rules", 128_000_000}
	shadowKind = capKind{2, rules, "shadow rules", 100} // each runs for every call of its tenant
	limitKind  = capKind{byte(limits), limits, "limits", 256}
	envoyKind  = capKind{3, limits, "limits for Envoy's descriptors", descriptor.MaxLimits} // a call is matched with only one
	kinds      = []capKind{ruleKind, textKind, weightKind, shadowKind, limitKind, envoyKind}
)

// name returns the name of the rule or limit that c puts or deletes, or "" if c is about another table.
func (k capKind) name(c *tollgatev1.Change) string {
	if k.table == rules {
		return cmp.Or(c.GetPutRule().GetId(), c.GetDeleteRule().GetId())
	}
	return cmp.Or(c.GetPutLimit().GetName(), c.GetDeleteLimit().GetName())
}

// size returns how much the rule or limit counts once a change has been made, which is zero after a deletion.
func (k capKind) size(c *tollgatev1.Change) uint64 {
	switch {
	case k == textKind:
		return uint64(len(c.GetPutRule().GetCedar()))
	case k == shadowKind && !c.GetPutRule().GetShadow():
		return 0
	case k.table == limits && (k == envoyKind) != (c.GetPutLimit().GetEnvoy() != nil):
		return 0
	case k == weightKind:
		return uint64(c.GetPutRule().GetWeight())
	case c.GetPutRule() != nil, c.GetPutLimit() != nil:
		return 1
	}
	return 0
}

// A tenantCount names the count of what one tenant has of a kind.
type tenantCount struct {
	capKind
	tenant string
}

func (h tenantCount) row() []byte { return counts.row([]byte{h.mark}, []byte(h.tenant)) }

// recount writes the counts as they will be after some changes, or refuses the changes and writes
// nothing. Only the final counts are tested, so a tenant that is at a cap can swap one rule for another.
func (t *txn) recount(onlyTenant string, changes []*tollgatev1.Change) Result {
	sizes := t.countsAfter(changes)
	if r := vetCaps(onlyTenant, changes, sizes); r.Refusal != nil {
		return r
	}
	if r := t.vetAllWeight(onlyTenant, sizes); r.Refusal != nil {
		return r
	}
	for h, size := range sizes {
		if h.capKind == weightKind {
			t.allWeight += size - t.readNumber(h.row())
		}
		t.set(h.row(), number(size))
	}
	return Result{}
}

// countsAfter returns the counts that some changes bear on, as they will be afterwards.
func (r *reader) countsAfter(changes []*tollgatev1.Change) map[tenantCount]uint64 {
	sizes := map[tenantCount]uint64{}
	latest := map[string]*tollgatev1.Change{}
	for _, c := range changes {
		tenant, _ := Subject(c)
		var row []byte
		for _, k := range kinds {
			h, name := tenantCount{k, tenant}, k.name(c)
			if name == "" {
				continue
			}
			if _, ok := sizes[h]; !ok {
				sizes[h] = r.readNumber(h.row())
			}
			row = k.table.named(tenant, name)
			if _, ok := latest[string(row)]; !ok {
				value, _ := r.get(row)
				latest[string(row)] = r.changeIn(value)
			}
			sizes[h] += k.size(c) - min(k.size(latest[string(row)]), sizes[h])
		}
		latest[string(row)] = c
	}
	return sizes
}

// Every gate holds every tenant's rules, so their weight is bounded in all. Only tenants' tokens are held to that, so
// an operator's changes always go through. These decide what entries do, so they can change only with the format.
const (
	// allWeightForLarge is about 500 MiB at each gate. Past it, only the rules of small tenants may grow.
	// So a few tenants cannot take all the room from the rest.
	allWeightForLarge = 1_200_000_000
	allWeightForSmall = 2_000_000_000
	// smallWeight is that of some 700 ordinary rules.
	smallWeight = 1_000_000
)

// vetAllWeight refuses a tenant's token more weight, if all tenants' rules have too much.
func (t *txn) vetAllWeight(onlyTenant string, sizes map[tenantCount]uint64) Result {
	own := tenantCount{weightKind, onlyTenant}
	after, changed := sizes[own]
	if onlyTenant == "" || !changed {
		return Result{}
	}
	before, most := t.readNumber(own.row()), uint64(allWeightForLarge)
	if after <= smallWeight {
		most = allWeightForSmall
	}
	if after > before && t.allWeight+after-before > most {
		return refuse(Precondition, "the cluster has no room for more rules of tenant %q: delete as much weight in the same request, or ask an operator to put them", onlyTenant)
	}
	return Result{}
}

// loadAllWeight adds up the weights of all tenants' rules.
func (v *View) loadAllWeight() (all uint64) {
	for _, value := range v.under(tenantCount{capKind: weightKind}.row()) {
		all += numberIn(value)
	}
	return all
}

// RuleWeight returns the weight of all tenants' rules together, as of the last Apply.
func (s *Store) RuleWeight() uint64 { return s.allWeight.Load() }

// vetCaps refuses counts that are over their caps, and names the last change that adds to one.
func vetCaps(onlyTenant string, changes []*tollgatev1.Change, sizes map[tenantCount]uint64) Result {
	for i, c := range slices.Backward(changes) {
		tenant, _ := Subject(c)
		for _, k := range kinds {
			most := k.most
			if onlyTenant != "" {
				most -= most / 10 // or a tenant could leave no room for an operator's forbid
			}
			if size := sizes[tenantCount{k, tenant}]; size > most && k.name(c) != "" && k.size(c) > 0 {
				return refuse(Invalid, "changes[%d]: tenant %q would have %d %s, and may have %d: delete or merge some",
					i, cmp.Or(tenant, "*"), size, k.noun, most)
			}
		}
	}
	return Result{}
}
