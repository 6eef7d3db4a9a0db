package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// An AuditQuery picks records of the audit trail. A field that is zero does not narrow it.
type AuditQuery struct {
	Tenant, Actor string
	MaxChanges    int // to return of each record
}

// keyReadBytes is what the look-up of one key counts towards scanBytes: a part of the block that it reads.
const keyReadBytes = 4 << 10

// Audit lists the records that q picks, newest first.
func (v *View) Audit(q AuditQuery, p Page) (records []*tollgatev1.AuditRecord, next []byte) {
	end := prefixEnd(audit.row())
	if len(p.From) > 0 {
		end = audit.row(p.From, []byte{0})
	}
	search := auditSearch{View: v, tenant: q.Tenant, profiles: v.profilesOf(q.Tenant)}
	v.iterate(audit.row(), end, func(it *pebble.Iterator) {
		size := 0
		for ok := it.Last(); ok; ok = it.Prev() {
			if len(records) >= p.Size || size >= pageBytes || search.scanned >= scanBytes {
				next = slices.Clone(it.Key()[1:])
				return
			}
			r := new(tollgatev1.AuditRecord)
			v.decode(it.Value(), r)
			search.scanned += len(it.Value())
			if q.Actor != "" && r.Actor != q.Actor || q.Tenant != "" && !search.attribute(r) {
				continue
			}
			if len(r.Changes) == 0 {
				r.Changes = search.detail(r).Changes
			}
			if q.MaxChanges > 0 {
				abridge(r, q)
			}
			search.addSequels(r)
			search.addReplaced(r)
			records = append(records, r)
			size += proto.Size(r)
		}
	})
	return records, next
}

// abridge cuts a record's changes down. Those that name the tenant asked for are kept first.
func abridge(r *tollgatev1.AuditRecord, q AuditQuery) {
	if len(r.Changes) <= q.MaxChanges {
		return
	}
	var own, others []*tollgatev1.Change
	for _, c := range r.Changes {
		if tenant, _ := Subject(c); q.Tenant == "" || tenant == q.Tenant {
			own = append(own, c)
		} else {
			others = append(others, c)
		}
	}
	r.ChangesOmitted += uint32(len(r.Changes) - q.MaxChanges)
	r.Changes = slices.Clone(append(own, others...)[:q.MaxChanges])
}

// An auditSearch looks for one tenant's records.
type auditSearch struct {
	*View
	tenant   string
	profiles map[uint32]bool // the tenant's
	scanned  int             // bytes read so far
}

func (s *auditSearch) detail(r *tollgatev1.AuditRecord) *nodev1.AuditDetail {
	detail := s.auditDetail(r.Version)
	s.scanned += proto.Size(detail)
	return detail
}

// attribute reports whether a record touches the tenant, and if so adds the tenant to the record's list.
func (s *auditSearch) attribute(r *tollgatev1.AuditRecord) bool {
	if slices.Contains(r.Tenants, s.tenant) {
		return true
	}
	touched := len(s.profiles) > 0 && (r.KeysImported > 0 && s.imports(r) || r.Unattributed > 0 && s.revokes(r))
	if touched {
		r.Tenants = append(r.Tenants, s.tenant)
	}
	return touched
}

// imports reports whether the record of an import has any of the tenant's profiles.
func (s *auditSearch) imports(r *tollgatev1.AuditRecord) bool {
	bits := s.detail(r).Profiles
	for n := range s.profiles {
		if int(n/8) < len(bits) && bits[n/8]&(1<<(n%8)) != 0 {
			return true
		}
	}
	return false
}

// revokes reports whether a record revokes any of the tenant's keys.
func (s *auditSearch) revokes(r *tollgatev1.AuditRecord) bool {
	for _, c := range slices.Concat(r.Changes, s.detail(r).Changes) {
		if id, ok := ParseID(c.GetRevokeKey().GetId()); ok {
			s.scanned += keyReadBytes
			value, _ := s.get(keys.row(id))
			if profile, _ := keyValueIn(value); s.profiles[profile] {
				return true
			}
		}
	}
	return false
}

// addSequels tells of the changes of a record that were reversed by something which no later record shows: an import, whose
// record lists no keys, or the voiding of a revocation. A replay would otherwise repeat them.
func (s *auditSearch) addSequels(r *tollgatev1.AuditRecord) {
	for _, c := range r.Changes {
		_, keyID := Subject(c)
		id, isOfKey := ParseID(keyID)
		if isFinal := c.GetRevokeKey() != nil && r.ActorTenant == ""; !isOfKey || isFinal {
			continue
		}
		s.scanned += keyReadBytes
		if c.GetRevokeKey() != nil {
			if !s.has(revocations.row(id)) {
				r.VoidedSince = append(r.VoidedSince, s.voidedClaim(id))
			}
		} else if value, found := s.get(keys.row(id)); found && hasImportedMark(value) {
			r.ImportedSince = append(r.ImportedSince, s.keyOf(id, s.keyRecord(id)))
		}
	}
}

// addReplaced tells what the things that a record's changes touched were before.
func (s *auditSearch) addReplaced(r *tollgatev1.AuditRecord) {
	seen := map[Thing]bool{}
	for i, c := range r.Changes {
		if Revokes(c) {
			continue
		} else if _, keyID := Subject(c); keyID != "" && !readsKey(r.ActorTenant, i, c) {
			continue
		}
		if thing := ThingOf(c); !seen[thing] {
			seen[thing] = true
			if before, _ := s.get(thing.pastRow(r.Version)); len(before) > 0 {
				r.Replaced = append(r.Replaced, s.putOf(thing, before))
			}
		}
	}
}
