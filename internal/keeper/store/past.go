package store

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file keeps the past of the policy, so that a refusal can be explained and an edit undone.
//
// Before an edit changes a row, it saves what the row held, under the row's key and the edit's version.
// So what a row held at some version is what the first later edit saved, or else what it holds now.
// An edit's saved rows count as part of its audit record, and are dropped with it.
//
// Two kinds of write save nothing, because they cannot afford to read a key: an import, and an
// operator's puts and revocations after the first attributedChanges of an edit.

// A Thing is something that an edit can change. It is the key of the row that holds it.
type Thing string

// TenantThing names a tenant.
func TenantThing(id string) Thing { return Thing(tenants.row([]byte(id))) }

// RuleThing names a rule.
func RuleThing(tenant, id string) Thing { return Thing(rules.named(tenant, id)) }

// LimitThing names a tenant's own limit.
func LimitThing(tenant, name string) Thing { return Thing(limits.named(tenant, name)) }

// PlanThing names a plan.
func PlanThing(id string) Thing { return Thing(planRow(id)) }

// KeyThing names a key, apart from its revocation.
func KeyThing(id []byte) Thing { return Thing(keyRecords.row(id)) }

// RevocationThing names a key's revocation.
func RevocationThing(id []byte) Thing { return Thing(revocations.row(id)) }

// ThingOf returns what a change changes.
func ThingOf(c *tollgatev1.Change) Thing {
	tenant, keyID := Subject(c)
	id, _ := ParseID(keyID)
	scope := cmp.Or(c.GetReserveScope(), c.GetReleaseScope())
	switch {
	case c.GetRevokeKey() != nil:
		return RevocationThing(id)
	case keyID != "":
		return KeyThing(id)
	case ruleKind.name(c) != "":
		return RuleThing(tenant, ruleKind.name(c))
	case limitKind.name(c) != "":
		return LimitThing(tenant, limitKind.name(c))
	case c.GetPutPlan() != nil, c.GetDeletePlan() != nil:
		return PlanThing(cmp.Or(c.GetPutPlan().GetId(), c.GetDeletePlan().GetId()))
	case issuerIn(c) != "":
		return IssuerThing(issuerIn(c))
	case c.GetRevokeJwt() != nil: // which has no past, since it is never undone
		return Thing(jwtRevocations.row())
	case grantIn(c) != nil: // likewise, since its row says all
		return GrantThing(tenant, grantIn(c).Limit, grantIn(c).Id)
	case scope != nil:
		return Thing(reservations.row([]byte(scope.Scope)))
	}
	return TenantThing(tenant)
}

func (t Thing) table() table { return table(t[0]) }
func (t Thing) id() []byte   { return []byte(t[1:]) }

// String names the thing for a person.
func (t Thing) String() string {
	tenant, name, _ := bytes.Cut(t.id(), []byte{0})
	switch t.table() {
	case keyRecords, revocations:
		return fmt.Sprintf("key %x", t.id())
	case rules:
		return fmt.Sprintf("rule %s/%s", cmp.Or(string(tenant), "*"), name)
	case limits:
		return fmt.Sprintf("limit %s/%s", tenant, name)
	case grants:
		limit, id, _ := bytes.Cut(name, []byte{0})
		return fmt.Sprintf("grant %q to %s/%s", id, tenant, limit)
	case plans:
		return fmt.Sprintf("plan %s", t.id())
	case issuers:
		return fmt.Sprintf("issuer %s", t.id())
	case reservations:
		return fmt.Sprintf("scope %q", t.id())
	}
	return fmt.Sprintf("tenant %s", t.id())
}

// pastPrefix ends in a zero, which no name holds, so that it is the prefix of no other thing's rows.
func (t Thing) pastPrefix() []byte            { return pastRows.row([]byte(t), []byte{0}) }
func (t Thing) pastRow(version uint64) []byte { return append(t.pastPrefix(), number(version)...) }

// valueOf returns what a thing holds now, or nil if it does not exist. That begins with the version that
// wrote it, which is zero where it is not known.
func (r *reader) valueOf(t Thing) []byte {
	switch t.table() {
	case keyRecords:
		return r.keyRecord(t.id()).value()
	case plans: // without its slots, which change apart from edits
		row := r.plan(string(t.id()))
		if row == nil {
			return nil
		}
		put := &tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: row.Plan}}
		value, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(number(row.Version), put)
		r.check(err)
		return value
	}
	value, found := r.get([]byte(t))
	if found && len(value) == 0 {
		return number(uint64(0))
	}
	return value
}

// Exists reports whether a thing does now.
func (v *View) Exists(t Thing) bool { return v.valueOf(t) != nil }

// readsKey reports whether the change at some place in an edit may look at its key.
func readsKey(onlyTenant string, place int, c *tollgatev1.Change) bool {
	_, keyID := Subject(c)
	return keyID != "" && (place < attributedChanges || mustRead(onlyTenant, c))
}

// A past is what things held before an edit.
type past map[Thing][]byte

// savePast is called before an edit is written. It returns what it has saved.
func (t *txn) savePast(onlyTenant string, changes []*tollgatev1.Change) past {
	saved := past{}
	for i, c := range changes {
		if _, keyID := Subject(c); keyID != "" && !readsKey(onlyTenant, i, c) || c.GetRevokeJwt() != nil || grantIn(c) != nil {
			continue
		}
		thing := ThingOf(c)
		if _, seen := saved[thing]; !seen {
			saved[thing] = t.valueOf(thing)
			t.set(thing.pastRow(t.entry.Index), saved[thing])
		}
	}
	return saved
}

func (p past) bytes() (n uint64) {
	for thing, value := range p {
		n += uint64(len(thing) + len(value))
	}
	return n
}

// forgetPast deletes what the edit of an audit record saved, and returns how many changes that edit had.
func (t *txn) forgetPast(r *tollgatev1.AuditRecord) int {
	changes := t.changesOf(r)
	for _, c := range changes {
		t.delete(ThingOf(c).pastRow(r.Version))
	}
	return len(changes)
}

// changesOf returns all the changes of an audit record.
func (r *reader) changesOf(record *tollgatev1.AuditRecord) []*tollgatev1.Change {
	return slices.Concat(record.Changes, r.auditDetail(record.Version).Changes)
}

// AuditRecord returns the record of a version without its changes, or nil if the trail has none.
func (r *reader) AuditRecord(version uint64) *tollgatev1.AuditRecord {
	record := new(tollgatev1.AuditRecord)
	if !r.read(audit.row(number(version)), record) || record.RecordsDropped > 0 {
		return nil
	}
	record.Changes = nil
	return record
}

// A State is a thing as it stood at some version.
type State struct {
	// Put is the change that would put it so, or nil if it did not exist or is not known.
	Put *tollgatev1.Change
	// Version is that of the edit which left it so. It is zero if there was none, or if it is not known.
	Version uint64
	// Next is the version of the first edit that touched it later, or zero.
	Next uint64
	// Lost is set if nothing is known of it, not even whether it existed.
	Lost bool
}

// At returns a thing as it stood at a version.
func (v *View) At(t Thing, version uint64) (s State) {
	var value []byte
	var previous uint64
	v.iterate(t.pastPrefix(), prefixEnd(t.pastPrefix()), func(it *pebble.Iterator) {
		if it.SeekGE(t.pastRow(version + 1)) {
			s.Next, value = versionIn(it.Key()), slices.Clone(it.Value())
		}
		v.check(it.Error()) // the next seek would forget it
		if it.SeekLT(t.pastRow(version + 1)) {
			previous = versionIn(it.Key())
		}
	})
	if s.Next == 0 {
		value = v.valueOf(t)
	}
	switch written := numberIn(value); {
	case len(value) == 0:
		s.Version = previous
	case written > version: // the edit that wrote it saved nothing, or has been dropped from the trail
		s.Next, s.Lost = written, true
	default:
		s.Put, s.Version = v.putOf(t, value), written
	}
	return s
}

// versionIn returns the version in the key of a row of pastRows.
func versionIn(pastRow []byte) uint64 { return numberIn(pastRow[len(pastRow)-8:]) }

// putOf turns a thing's value into the change that would put it so.
func (r *reader) putOf(t Thing, value []byte) *tollgatev1.Change {
	switch t.table() {
	case keyRecords:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutKey{PutKey: r.keyOf(t.id(), r.keyRecordIn(value))}}
	case revocations:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_RevokeKey{RevokeKey: &tollgatev1.KeyRef{Id: fmt.Sprintf("%x", t.id())}}}
	case reservations:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_ReserveScope{ReserveScope: &tollgatev1.ScopeRef{Scope: string(t.id())}}}
	}
	return r.changeIn(value)
}

// Origin returns the version of the edit that made a condition true of a thing, given that it was true at some version.
// For example, it finds the edit that suspended a tenant, and passes over later ones that changed the tenant's plan.
// It returns zero if that is not known.
func (v *View) Origin(t Thing, version uint64, holds func(put *tollgatev1.Change) bool) uint64 {
	const mostSteps = 1000 // a script may put the same thing every minute; the answer is then one of its edits
	origin := v.At(t, version).Version
	for step := 0; step < mostSteps && origin > 0; step++ {
		earlier := v.At(t, origin-1)
		if earlier.Put == nil || !holds(earlier.Put) {
			break
		}
		origin = earlier.Version
	}
	return origin
}

// WasAbsent reports whether the edit of a version found that a thing did not exist.
func (r *reader) WasAbsent(t Thing, version uint64) bool {
	before, saved := r.get(t.pastRow(version))
	return saved && len(before) == 0
}

// RuleIDs yields the id of each rule that a tenant has, or is known to have had. One may come more than once.
func (v *View) RuleIDs(tenant string) iter.Seq[string] { return v.names(rules.named(tenant, "")) }

// LimitNames is RuleIDs for a tenant's own limits.
func (v *View) LimitNames(tenant string) iter.Seq[string] { return v.names(limits.named(tenant, "")) }

func (v *View) names(rowPrefix []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		for key := range v.under(rowPrefix) {
			if !yield(string(key[len(rowPrefix):])) {
				return
			}
		}
		for name := range v.edits(rowPrefix) {
			if !yield(name) {
				return
			}
		}
	}
}

// RuleEdits yields a rule's id and the version, for each edit of a tenant's rules that is remembered.
func (v *View) RuleEdits(tenant string) iter.Seq2[string, uint64] {
	return v.edits(rules.named(tenant, ""))
}

func (v *View) edits(rowPrefix []byte) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		prefix := pastRows.row(rowPrefix)
		for key := range v.under(prefix) {
			if !yield(string(key[len(prefix):len(key)-1-8]), versionIn(key)) {
				return
			}
		}
	}
}
