package store

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	compiler "github.com/tollgate/tollgate/internal/policy/rules"
)

// These say how long a keeper and then a gate take to apply each thing. journal/booking.md has the measurements.
const (
	byteCost     = 30 * time.Nanosecond   // on a slow link between regions
	keyReadCost  = 120 * time.Microsecond // one among tens of millions, so seldom in the cache
	rowCost      = 10 * time.Microsecond  // to read a row and write it
	scopeCost    = 300 * time.Nanosecond
	revokedCost  = 2 * time.Microsecond
	importedCost = 1500 * time.Nanosecond // for its row, and its row in the index
)

// Cost estimates for how long a command keeps every keeper, and then every gate, from the next one.
// Revocations and proofs wait behind it, so proposers must bound it. Rules must have their weights.
func Cost(c *nodev1.Command) time.Duration {
	cost := keyReadCost + times(proto.Size(c), byteCost) + times(len(c.GetImport().GetKeys().GetProfiles()), importedCost)
	for _, p := range c.GetImport().GetFresh() {
		cost += 2*rowCost + times(len(p.Scopes), scopeCost)
	}
	cost += times(len(c.GetQuota().GetReopen()), 2*rowCost)
	if c.GetStagePlan() != nil {
		cost += stageAccounts * accountCost
	}
	tenants := map[string]bool{}
	for i, change := range c.GetEdit().GetChanges() {
		if tenant, _ := Subject(change); change.GetPutTenant() == nil {
			tenants[tenant] = true
		}
		if readsKey(c.Author.GetTenant(), i, change) || change.GetPutKey() != nil && c.GetEdit().Undoes != 0 {
			cost += keyReadCost
		}
		cost += changeCost(change)
	}
	return cost + times(len(tenants), rowCost)
}

func changeCost(c *tollgatev1.Change) time.Duration {
	switch {
	case c.GetRevokeKey() != nil:
		return revokedCost
	case c.GetPutRule() != nil:
		return rowCost + compiler.Weight(c.GetPutRule().Weight).Time()
	case c.GetPutLimit() != nil, c.GetDeleteLimit() != nil:
		return 2 * rowCost
	}
	return rowCost + times(len(c.GetPutKey().GetScopes()), scopeCost)
}

// StateCost is the part of an edit's cost that only the state can tell: gates must take each rule
// that it deletes or replaces out of every place where it is filed and may have to merge the tenant's
// other rules, and keepers must search the rules for a rotation. It stops counting past most.
func (v *View) StateCost(command *nodev1.Command, most time.Duration) (cost time.Duration) {
	e := command.GetEdit()
	if v.receiptIn(v.Head, editReceipt(command.Author), e.Id) != nil {
		return 0 // it is a repeat, and must not be refused over the rules that it put itself
	}
	cost = v.rotationCost(command.Author.GetTenant(), e.Changes, most) + v.planCost(e.Changes) + v.mergeCost(command.Author.GetTenant(), e.Changes)
	var absent absentRows
	for _, c := range e.Changes {
		if name := ruleKind.name(c); name != "" && cost <= most {
			tenant, _ := Subject(c)
			row := rules.named(tenant, name)
			if absent.has(row) {
				continue
			}
			if old := v.Rule(tenant, name); old != nil {
				cost += compiler.Weight(old.Weight).Time() / 3
			} else {
				absent.add(row)
			}
		}
	}
	return cost
}

// mergeCost is what gates take if a tenant's edit sets off a merge of its rules. Few edits do, but a keeper cannot
// tell which, and tenants could arrange for theirs to come together. An operator's edits are spared the charge.
func (v *View) mergeCost(tenant string, changes []*tollgatev1.Change) time.Duration {
	if tenant == "" || !slices.ContainsFunc(changes, func(c *tollgatev1.Change) bool { return ruleKind.name(c) != "" }) {
		return 0
	}
	weight, _ := v.get(tenantCount{weightKind, tenant}.row())
	count, _ := v.get(tenantCount{ruleKind, tenant}.row())
	return compiler.Weight(numberIn(weight)).MergeTime(int(numberIn(count)))
}

func times(n int, each time.Duration) time.Duration { return time.Duration(n) * each }
