package store

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	compiler "github.com/tollgate/tollgate/internal/policy/rules"
)

// These say how long a keeper and then a gate take to apply each thing. journal/decisions/booking.md has the measurements.
const (
	byteCost     = 30 * time.Nanosecond   // on a slow link between regions
	keyReadCost  = 120 * time.Microsecond // one among tens of millions, so seldom in the cache
	rowCost      = 10 * time.Microsecond  // to read a row and write it
	pastByteCost = 5 * time.Nanosecond    // to read what an edit replaces, and save that
	scopeCost    = 300 * time.Nanosecond
	stampCost    = 2 * time.Microsecond // to write a row without reading it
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
	cost += times(len(c.GetBank().GetGrants().GetGrants()), 2*rowCost)
	cost += times(len(c.GetUsage().GetLost())+len(c.GetUsage().GetLostReporters()), rowCost)
	if c.GetStagePlan() != nil {
		cost += stageAccounts * accountCost
	}
	if c.GetFetchedKeys() != nil {
		cost += issuerCost
	}
	if e := c.GetEdit(); e != nil {
		eachSection := stampCost
		if e.IfUnchangedSince != nil {
			eachSection = rowCost
		}
		cost += times(len(sectionsOf(e.Changes)), eachSection)
	}
	if putsKeys(c) { // the search for voided revocations, of which there are seldom any
		cost += rowCost
	}
	tenants, issuersRead := map[string]bool{}, map[string]bool{}
	for i, change := range c.GetEdit().GetChanges() {
		if tenant, _ := Subject(change); change.GetPutTenant() == nil {
			tenants[tenant] = true
		}
		if readsKey(c.Author.GetTenant(), i, change) || change.GetPutKey() != nil && c.GetEdit().Undoes != 0 {
			cost += keyReadCost
		}
		if r := change.GetRevokeJwt(); r != nil {
			issuersRead[r.Issuer] = true
		}
		cost += changeCost(change)
	}
	return cost + times(len(tenants), rowCost) + times(len(issuersRead), keyReadCost)
}

func putsKeys(c *nodev1.Command) bool {
	return c.GetImport() != nil || slices.ContainsFunc(c.GetEdit().GetChanges(), func(c *tollgatev1.Change) bool {
		return c.GetPutKey() != nil || c.GetExpireKey() != nil
	})
}

func changeCost(c *tollgatev1.Change) time.Duration {
	switch {
	case c.GetRevokeKey() != nil:
		return revokedCost
	case c.GetRevokeJwt() != nil:
		return 2 * revokedCost
	case issuerIn(c) != "":
		return issuerCost + times(len(c.GetPutIssuer().GetTenants()), issuerTenantCost)
	case c.GetPutRule() != nil:
		return rowCost + compiler.Weight(c.GetPutRule().Weight).Time()
	case grantIn(c) != nil: // it reads the limit, and draws for every region
		return 6 * rowCost
	case c.GetPutLimit() != nil, c.GetDeleteLimit() != nil, c.GetPutTenant().GetParent() != "":
		return 2 * rowCost
	}
	return rowCost + times(len(c.GetPutKey().GetScopes()), scopeCost)
}

// StateCost is the part of a command's cost that only the state can tell. For example, an edit of plans makes and retires accounts, gates
// must take each rule that an edit deletes out of every place where it is filed, and keepers must search the rules for a rotation.
// It stops counting past most.
func (v *View) StateCost(command *nodev1.Command, most time.Duration) (cost time.Duration) {
	if p := command.GetStagePlan(); p != nil {
		return v.stageCost(p)
	}
	if f := command.GetFetchedKeys(); f != nil {
		return v.fetchedKeysCost(f)
	}
	e, tenant := command.GetEdit(), command.Author.GetTenant()
	if e == nil || v.receiptIn(v.Head, editReceipt(command.Author), e.Id) != nil {
		return 0 // a repeat must not be refused over the rules that it put itself
	}
	cost = v.rotationCost(tenant, e.Changes, most) + v.planCost(e.Changes, most) + v.mergeCost(tenant, e.Changes, most) + v.undoCost(command.Author, e)
	cost += v.issuersCost(e.Changes, most-cost)
	if cost += v.copyCost(e.Changes, most-cost); cost > most {
		return cost
	}
	return cost + v.removalCost(e.Changes, most-cost)
}

// removalCost estimates what it takes to be rid of the rules, limits and plans that some changes delete or replace.
func (v *View) removalCost(changes []*tollgatev1.Change, most time.Duration) (cost time.Duration) {
	seen := map[Thing]bool{}
	for _, c := range changes {
		if _, keyID := Subject(c); keyID != "" || cost > most {
			continue
		}
		thing := ThingOf(c)
		if seen[thing] || thing.table() != rules && thing.table() != limits && thing.table() != plans {
			continue
		}
		seen[thing] = true
		old := v.valueOf(thing)
		if thing.table() == rules { // whose weight counts its text
			cost += compiler.Weight(v.changeIn(old).GetPutRule().GetWeight()).Time() / 3
		} else {
			cost += times(len(old), pastByteCost)
		}
	}
	return cost
}

// undoCost finds out what the test of an undo costs, by making it. It may step over many rows of the past that have been dropped.
func (v *View) undoCost(author *nodev1.Author, e *nodev1.Edit) (cost time.Duration) {
	if e.Undoes != 0 {
		v.iterate(pastRows.row(), prefixEnd(pastRows.row()), func(it *pebble.Iterator) {
			v.untouchedSince(it, author, e)
			cost = times(int(it.Stats().InternalStats.PointCount), searchRowCost)
		})
	}
	return cost
}

// mergeCost is what gates take if an edit sets off a merge of the rules of each tenant whose rules it changes. Few edits do, but a
// keeper cannot tell which, and tenants could arrange for theirs to come together. An operator's edit is spared the
// charge for its largest, which is under 30 ms, or each small change of a large tenant's rules would have to take a turn.
func (v *View) mergeCost(onlyTenant string, changes []*tollgatev1.Change, most time.Duration) (cost time.Duration) {
	seen, spared := map[string]bool{}, time.Duration(0)
	for _, c := range changes {
		tenant, _ := Subject(c)
		if ruleKind.name(c) == "" || seen[tenant] || cost-spared > most {
			continue
		}
		seen[tenant] = true
		weight, count := v.readNumber(tenantCount{weightKind, tenant}.row()), v.readNumber(tenantCount{ruleKind, tenant}.row())
		merge := compiler.Weight(weight).MergeTime(int(count))
		if cost += merge; onlyTenant == "" {
			spared = max(spared, merge)
		}
	}
	return cost - spared
}

func times(n int, each time.Duration) time.Duration { return time.Duration(n) * each }
