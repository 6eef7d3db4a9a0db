package store

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	compiler "github.com/tollgate/tollgate/internal/policy/rules"
)

// A key that replaces another inherits the rules and limits that name it. They are not rewritten, so a
// limit keeps what it has spent, and files that still name the old id stay right. Instead the new key
// gets former ids, and a gate takes a rule or a limit that names one of them to name the key too.
//
// Only an id that some rule or limit names at the time of the rotation becomes a former id. So a key
// can be rotated every day for years, and most rotations cost a gate nothing. A gate heeds a former id
// only while its key belongs to the same tenant.

// maxFormerIDs bounds the ids that a gate tries for one call.
const maxFormerIDs = 16

// inheritances holds the former ids, joined in order, of each key that an edit puts. It is keyed by the id's bytes.
type inheritances map[string][]byte

// inheritances works out the former ids that keys will have after an edit that has been vetted.
func (t *txn) inheritances(onlyTenant string, changes []*tollgatev1.Change) (inheritances, Result) {
	all, named := inheritances{}, t.namedPredecessors(changes)
	for i, c := range changes {
		key := c.GetPutKey()
		if key == nil {
			continue
		}
		id, _ := ParseID(key.Id)
		if _, seen := all[string(id)]; !seen {
			all[string(id)], _ = t.get(formerIDs.row(id)) // putting a key again must not shed them
		}
		if key.Replaces == "" {
			continue
		}
		old, _ := ParseID(key.Replaces)
		profile, _ := t.profileOf(old)
		if profile.GetTenant() != key.Tenant {
			return nil, refuse(Invalid, "changes[%d]: replaces: tenant %q has no key %x", i, key.Tenant, old)
		}
		if key.IfSameScopes && !slices.Equal(scopeSet(key.Scopes), profile.GetScopes()) {
			return nil, refuse(Precondition, "changes[%d]: key %x has other scopes now: read it again", i, old)
		}
		lineage := t.lineage(old)
		if former, seen := all[string(old)]; seen { // this edit has put the old key too, perhaps in place of a third
			lineage = slices.AppendSeq([][]byte{old}, slices.Chunk(former, idSize))
		}
		inherited := slices.DeleteFunc(lineage, func(id []byte) bool { return !named[key.Tenant][[idSize]byte(id)] })
		// A rule may name a key to exempt it, and a revocation must end that.
		if len(inherited) > 0 && onlyTenant != "" && t.has(revocations.row(old)) {
			return nil, refuse(Forbidden, "changes[%d]: key %x is revoked, and rules or limits name it: only an operator may rotate it", i, old)
		}
		ids := slices.AppendSeq(inherited, slices.Chunk(all[string(id)], idSize))
		slices.SortFunc(ids, bytes.Compare)
		ids = slices.CompactFunc(ids, bytes.Equal)
		if len(ids) > maxFormerIDs {
			return nil, refuse(Invalid, "changes[%d]: rules and limits name %d of the keys that this one would replace, and may name %d: make them name the same one", i, len(ids), maxFormerIDs)
		}
		all[string(id)] = slices.Concat(ids...)
	}
	return all, Result{}
}

// OwnExpiry returns when a key would expire if no rotation had given it a grace period, or nil if its past no longer tells.
func (v *View) OwnExpiry(id []byte) *tollgatev1.KeyExpiry {
	const mostRotations = 16 // that each shortened its life, or undos
	thing, version := KeyThing(id), v.Head.Version
	for range mostRotations {
		key := v.At(thing, version).Put.GetPutKey()
		if key == nil {
			return nil
		}
		own := &tollgatev1.KeyExpiry{Id: key.Id, ExpiresAt: key.ExpiresAt}
		if key.ExpiresAt == nil {
			return own
		}
		setAt := v.Origin(thing, version, func(put *tollgatev1.Change) bool {
			return expiryOf(put.GetPutKey().GetExpiresAt()) == expiryOf(key.ExpiresAt)
		})
		if wasImported := setAt == 0; wasImported || v.WasAbsent(thing, setAt) {
			return own
		}
		record := new(tollgatev1.AuditRecord)
		if !v.read(audit.row(number(setAt)), record) || record.RecordsDropped > 0 {
			return nil
		}
		switch undone, isGrace := policy.UndoneBy(record), policy.GracesIn(record, v.changesOf(record)); {
		case undone != 0: // which brought back an earlier expiry
			version = undone - 1
		case isGrace(key.Id):
			version = setAt - 1
		default:
			return own
		}
	}
	return nil
}

// lineage returns a key's id and its former ids.
func (t *txn) lineage(id []byte) [][]byte {
	former, _ := t.get(formerIDs.row(id))
	return slices.AppendSeq([][]byte{id}, slices.Chunk(former, idSize))
}

// namedPredecessors returns, for each tenant, the ids of the keys that an edit replaces and of their
// predecessors. An id is true if a rule or a limit names it, in the state or in the edit.
func (t *txn) namedPredecessors(changes []*tollgatev1.Change) map[string]map[[idSize]byte]bool {
	named := map[string]map[[idSize]byte]bool{}
	owners := map[[idSize]byte][]string{}
	for _, c := range changes {
		key := c.GetPutKey()
		if old, ok := ParseID(key.GetReplaces()); ok {
			if named[key.Tenant] == nil {
				named[key.Tenant] = map[[idSize]byte]bool{}
			}
			for _, id := range t.lineage(old) {
				if !slices.Contains(owners[[idSize]byte(id)], key.Tenant) {
					owners[[idSize]byte(id)] = append(owners[[idSize]byte(id)], key.Tenant)
				}
			}
		}
	}
	if len(named) == 0 {
		return nil
	}
	mark := func(tenant string, id [idSize]byte) {
		for _, owner := range owners[id] {
			if tenant == "" || tenant == owner {
				named[owner][id] = true
			}
		}
	}
	searchRule := func(tenant, text string) {
		for id := range compiler.KeysNamed(text) {
			mark(tenant, id)
		}
	}
	searchLimit := func(l *tollgatev1.Limit) {
		if id, ok := ParseID(l.GetKey()); ok {
			mark(l.Tenant, [idSize]byte(id))
		}
	}
	for _, tenant := range slices.AppendSeq([]string{""}, maps.Keys(named)) {
		t.scanPrefix(rules.named(tenant, ""), func(_, row []byte) bool {
			searchRule(tenant, string(row)) // the row holds the text as it is, and decoding it would take longer than the search
			return true
		})
		t.scanPrefix(limits.named(tenant, ""), func(_, row []byte) bool {
			searchLimit(t.changeIn(row).GetPutLimit())
			return true
		})
	}
	for _, c := range changes {
		searchRule(c.GetPutRule().GetTenant(), c.GetPutRule().GetCedar())
		searchLimit(c.GetPutLimit())
	}
	return named
}

func (t *txn) saveInheritances(all inheritances) {
	for id, former := range all {
		if len(former) > 0 {
			t.set(formerIDs.row([]byte(id)), former)
		}
	}
}

// keepFormerIDs gives the keys of an import that have former ids a profile that holds them. The
// order is that of their ids. Few keys have any, so one iterator serves where a read of each would be too slow.
func (t *txn) keepFormerIDs(u *nodev1.Update, order []uint64) {
	it, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: formerIDs.row(), UpperBound: prefixEnd(formerIDs.row())})
	if err != nil {
		t.check(err)
		return
	}
	const head = 4 // the bytes of an id that the order goes by
	more := it.First()
	for _, o := range order {
		i := int(uint32(o))
		id := idAt(u.Keys.Ids, i)
		if more && bytes.Compare(it.Key()[1:1+head], id[:head]) < 0 {
			more = it.SeekGE(formerIDs.row(id[:head]))
		}
		if !more || !bytes.Equal(it.Key()[1:1+head], id[:head]) {
			continue
		}
		if former, found := t.get(formerIDs.row(id)); found {
			p, known := t.Profile(u.Keys.Profiles[i]), len(u.Profiles)
			u.Keys.Profiles[i] = t.profile(p.Tenant, p.Scopes, former, u)
			if len(u.Profiles) > known { // a copy of the scopes for each key could outgrow a message
				u.Profiles[known].Scopes, u.Profiles[known].ScopesOf = nil, p.Number
			}
		}
	}
	t.check(it.Close())
}

// What it takes to search one rule or limit for the ids that it names, at worst: see BenchmarkRotation.
const (
	searchRowCost  = 300 * time.Nanosecond
	searchByteCost = 6 * time.Nanosecond
	skipByteCost   = time.Nanosecond // to pass a row that was deleted or replaced
)

// rotationCost estimates the reads and the search that the rotations of an edit need, and the search in vetClaims.
func (v *View) rotationCost(onlyTenant string, changes []*tollgatev1.Change, most time.Duration) (cost time.Duration) {
	searched, rotates := map[string]bool{}, false
	for _, c := range changes {
		if key := c.GetPutKey(); key.GetReplaces() != "" {
			searched[""], searched[key.Tenant] = true, true
			rotates = true
			cost += keyReadCost
		} else if key != nil && onlyTenant != "" {
			searched[""] = true
		}
	}
	for tenant := range searched {
		count := func(k capKind) int { return int(v.readNumber(tenantCount{k, tenant}.row())) }
		cost += times(count(textKind), searchByteCost)
		if rotates && cost <= most {
			cost += v.walkCost(rules.named(tenant, "")) + v.walkCost(limits.named(tenant, ""))
		} else { // only an operator can delete a rule for all tenants, so a new key is spared the walk
			cost += times(count(ruleKind)+count(limitKind), searchRowCost)
		}
	}
	return cost
}

// walkCost finds out what a walk through the rows under a prefix costs, by making one. A count of the rows would not do:
// until it compacts them, Pebble also steps through every row that was deleted or replaced, and a tenant can leave millions.
func (v *View) walkCost(prefix []byte) (cost time.Duration) {
	v.iterate(prefix, prefixEnd(prefix), func(it *pebble.Iterator) {
		for ok := it.First(); ok; ok = it.Next() {
		}
		passed := it.Stats().InternalStats
		cost = times(int(passed.PointCount), searchRowCost) + times(int(passed.KeyBytes+passed.ValueBytes), skipByteCost)
	})
	return cost
}
