package store

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Reverse returns the changes that would undo the edit of a version, and says in sentences what they cannot put back.
// They depend only on that edit and on what it found, so a request that is sent again gets the same ones.
func (v *View) Reverse(version uint64) (changes []*tollgatev1.Change, warnings []string, refusal *Refusal) {
	record := new(tollgatev1.AuditRecord)
	v.read(audit.row(number(version)), record)
	edit := v.changesOf(record)
	if len(edit) == 0 {
		return nil, nil, refuse(Precondition, "version %d (%s) is not an edit, and only an edit can be undone", version, record.Summary).Refusal
	}
	var things []Thing
	revoked, touches := 0, map[Thing][]*tollgatev1.Change{}
	for _, c := range edit {
		if Revokes(c) {
			revoked++
			continue
		}
		thing := ThingOf(c)
		if touches[thing] == nil {
			things = append(things, thing)
		}
		touches[thing] = append(touches[thing], c)
	}
	newKeys, newTenants, cancelled := 0, 0, 0
	for _, thing := range slices.Backward(things) {
		if thing.table() == grants {
			if v.Grant(thing).Cancelled == version {
				cancelled++
			} else if v.Grant(thing).Version == version { // and not a repeat
				changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_CancelGrant{CancelGrant: grantIn(touches[thing][0])}})
			}
			continue
		}
		before, saved := v.get(thing.pastRow(version))
		switch {
		case !saved:
			return nil, nil, refuse(Precondition, "what %s was before version %d is not known, so that edit cannot be undone: "+
				"an operator's edit looks at only the keys among its first %d changes, and a restored backup may be too old", thing, version, attributedChanges).Refusal
		case len(before) > 0 && v.inheritedAt(thing, version, before, touches[thing]):
			return nil, nil, refuse(Precondition, "at version %d, %s inherited the rules and limits of a key that it replaced, and no change can take those from it, "+
				"so that edit cannot be undone: give its owner a new key, or change the rules and limits that name the other", version, thing).Refusal
		case len(before) > 0:
			changes = append(changes, changesToRestore(v.putOf(thing, before), touches[thing])...)
			continue
		case thing.table() == keyRecords:
			newKeys++
		case thing.table() == tenants:
			newTenants++
		}
		changes = append(changes, changesToRemove(touches[thing], record)...)
	}
	if len(changes) == 0 && revoked > 0 {
		return nil, nil, refuse(Precondition, "version %d only revoked keys or JWTs, and a revocation is never undone: give their owners new ones", version).Refusal
	} else if len(changes) == 0 && cancelled > 0 {
		return nil, nil, refuse(Precondition, "version %d only cancelled grants, and an undo never gives credits: grant them again, with new ids", version).Refusal
	} else if len(changes) == 0 {
		return nil, nil, refuse(Precondition, "version %d changed nothing, so there is nothing to undo", version).Refusal
	}
	warn := func(n int, sentence string) {
		if n > 0 {
			warnings = append(warnings, fmt.Sprintf(sentence, n))
		}
	}
	warn(revoked, "a revocation is never undone, so each key or JWT that the edit revoked stays revoked (%d in all)")
	warn(cancelled, "an undo never gives credits, so each grant that the edit cancelled stays cancelled (%d in all)")
	warn(newKeys, "a key cannot be deleted, so each that the edit created expires instead (%d in all)")
	warn(newTenants, "a tenant cannot be deleted, so each that the edit created stays, and allows nothing by default (%d in all)")
	return changes, warnings, nil
}

// inheritedAt reports whether the edit of a version gave new former ids to a key that existed before it. They only ever grow.
func (v *View) inheritedAt(key Thing, version uint64, before []byte, touches []*tollgatev1.Change) bool {
	if !slices.ContainsFunc(touches, func(c *tollgatev1.Change) bool { return c.GetPutKey().GetReplaces() != "" }) {
		return false
	}
	after := v.valueOf(key)
	if s := v.At(key, version); s.Lost { // the key has changed since, so the log will answer only a repeat
		return false
	} else if s.Next != 0 {
		after, _ = v.get(key.pastRow(s.Next))
	}
	formerIn := func(value []byte) []byte { return v.Profile(v.keyRecordIn(value).GetProfile()).GetFormerIds() }
	return len(formerIn(after)) > len(formerIn(before))
}

// changesToRestore returns the changes that put a thing back, given those that touched it.
func changesToRestore(put *tollgatev1.Change, touches []*tollgatev1.Change) (changes []*tollgatev1.Change) {
	touched := func(by func(*tollgatev1.Change) bool) bool { return slices.ContainsFunc(touches, by) }
	if key := put.GetPutKey(); key != nil && !touched(func(c *tollgatev1.Change) bool { return c.GetPutKey() != nil }) {
		return append(changes, expireKeyChange(&tollgatev1.KeyExpiry{Id: key.Id, ExpiresAt: key.ExpiresAt}))
	}
	tenant := put.GetPutTenant()
	if tenant == nil {
		return append(changes, put)
	}
	ref := &tollgatev1.TenantRef{Id: tenant.Id}
	switch {
	case !touched(func(c *tollgatev1.Change) bool { return c.GetPutTenant() == nil }):
	case tenant.Suspended:
		changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_SuspendTenant{SuspendTenant: ref}})
	default:
		changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_ResumeTenant{ResumeTenant: ref}})
	}
	if touched(func(c *tollgatev1.Change) bool { return c.GetPutTenant() != nil }) {
		tenant.Suspended = false // a putTenant leaves a suspension as it is
		tenant.Plan = proto.String(tenant.GetPlan())
		if touched(func(c *tollgatev1.Change) bool { return c.GetPutTenant() != nil && c.GetPutTenant().Anonymous != nil }) {
			tenant.Anonymous = new(tenant.GetAnonymous())
		}
		if touched(func(c *tollgatev1.Change) bool { return c.GetPutTenant() != nil && c.GetPutTenant().Home != nil }) {
			tenant.Home = new(tenant.GetHome())
		} else {
			tenant.Home = nil // which leaves it as it is, even if its region has been retired
		}
		if touched(func(c *tollgatev1.Change) bool { return c.GetPutTenant() != nil && c.GetPutTenant().Parent != nil }) {
			tenant.Parent = new(tenant.GetParent())
		}
		changes = append(changes, put)
	}
	return changes
}

// changesToRemove returns the changes that come nearest to deleting a thing which did not exist before some changes touched it.
func changesToRemove(touches []*tollgatev1.Change, edit *tollgatev1.AuditRecord) []*tollgatev1.Change {
	last, c := touches[len(touches)-1], new(tollgatev1.Change)
	tenant, keyID := Subject(last)
	switch thing := ThingOf(last); {
	case keyID != "":
		c = expireKeyChange(&tollgatev1.KeyExpiry{Id: hex.EncodeToString(thing.id()), ExpiresAt: edit.Time, KeepSooner: true})
	case thing.table() == tenants:
		return changesToRestore(&tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: tenant}}}, touches)
	case last.GetPutRule() != nil:
		c.Kind = &tollgatev1.Change_DeleteRule{DeleteRule: &tollgatev1.RuleRef{Tenant: tenant, Id: last.GetPutRule().Id}}
	case last.GetPutLimit() != nil:
		c.Kind = &tollgatev1.Change_DeleteLimit{DeleteLimit: &tollgatev1.LimitRef{Tenant: tenant, Name: last.GetPutLimit().Name}}
	case last.GetPutPlan() != nil:
		c.Kind = &tollgatev1.Change_DeletePlan{DeletePlan: &tollgatev1.PlanRef{Id: last.GetPutPlan().Id}}
	case last.GetPutIssuer() != nil:
		c.Kind = &tollgatev1.Change_DeleteIssuer{DeleteIssuer: &tollgatev1.IssuerRef{Id: last.GetPutIssuer().Id}}
	case last.GetReserveScope() != nil:
		c.Kind = &tollgatev1.Change_ReleaseScope{ReleaseScope: last.GetReserveScope()}
	default: // the edit left it absent too
		return nil
	}
	return []*tollgatev1.Change{c}
}

func expireKeyChange(e *tollgatev1.KeyExpiry) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_ExpireKey{ExpireKey: e}}
}

// VetUndo is the test that the log will make of an undo, for a caller who only wants to see it.
func (v *View) VetUndo(author *nodev1.Author, e *nodev1.Edit) (refusal *Refusal) {
	v.iterate(pastRows.row(), prefixEnd(pastRows.row()), func(it *pebble.Iterator) { refusal = v.untouchedSince(it, author, e).Refusal })
	return refusal
}

// vetUndo refuses an undo if a later change has touched any of its things. It runs in the log, so no change can slip in between.
func (t *txn) vetUndo(author *nodev1.Author, e *nodev1.Edit) Result {
	if e.Undoes == 0 {
		return Result{}
	}
	it, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: pastRows.row(), UpperBound: prefixEnd(pastRows.row())})
	t.check(err)
	if err != nil {
		return Result{}
	}
	defer func() { t.check(it.Close()) }()
	return t.untouchedSince(it, author, e)
}

// untouchedSince refuses an undo unless each of its things is as the undone edit left it. saved iterates over pastRows.
func (r *reader) untouchedSince(saved *pebble.Iterator, author *nodev1.Author, e *nodev1.Edit) Result {
	left := sync.OnceValue(func() map[Thing]bool { return r.thingsLeftBy(e.Undoes) })
	for _, c := range e.Changes {
		thing := ThingOf(c)
		if thing.table() == grants { // nothing can change one, and to cancel it twice does no harm
			continue
		}
		value := r.valueOf(thing)
		later := numberIn(value) // the version that last wrote it, even if that edit saved no past
		// Without the limit, the seek would go on through every deleted row that follows.
		if saved.SeekGEWithLimit(thing.pastRow(e.Undoes+1), prefixEnd(thing.pastPrefix())) == pebble.IterValid && bytes.HasPrefix(saved.Key(), thing.pastPrefix()) {
			later = versionIn(saved.Key())
		}
		r.check(saved.Error()) // the next seek would forget it
		if later == 0 && thing.table() == keyRecords {
			return refuse(Precondition, "an import has changed %s since version %d, so nothing was undone", thing, e.Undoes)
		} else if later == 0 && value == nil && left()[thing] {
			return refuse(Precondition, "%s has been deleted since version %d, by %s, so nothing was undone", thing, e.Undoes, ActorAsSeenBy("", nil))
		} else if later <= e.Undoes {
			continue
		}
		record := r.AuditRecord(later)
		if record.GetUndoes() == e.Undoes {
			return refuse(Precondition, "version %d has been undone already, by version %d", e.Undoes, later)
		}
		return refuse(Precondition, "%s was changed again at version %d, by %s, so nothing was undone: make the change that you want by hand",
			thing, later, ActorAsSeenBy(author.GetTenant(), record))
	}
	return Result{}
}

// thingsLeftBy tells, of each thing that the edit of a version touched, whether it existed afterwards.
func (r *reader) thingsLeftBy(version uint64) map[Thing]bool {
	record, exists := new(tollgatev1.AuditRecord), map[Thing]bool{}
	r.read(audit.row(number(version)), record)
	for _, c := range r.changesOf(record) {
		exists[ThingOf(c)] = c.GetDeleteRule() == nil && c.GetDeleteLimit() == nil && c.GetDeletePlan() == nil && c.GetReleaseScope() == nil && c.GetDeleteIssuer() == nil
	}
	return exists
}

// ActorAsSeenBy names who made a record, for an operator or, if tenant is set, for that tenant's token. The record may be nil.
func ActorAsSeenBy(tenant string, r *tollgatev1.AuditRecord) string {
	switch {
	case r == nil:
		return "somebody whose record has been dropped"
	case tenant != "" && r.ActorTenant != tenant:
		return "an operator"
	}
	return r.Actor
}
