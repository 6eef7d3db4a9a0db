package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Every credential has an account of its own in the audit trail, and a new record can push out only
// the oldest of the same account. With one bound for all, any token could erase the others' history.
const (
	operatorAuditBytes = 1 << 30 // some four million small records
	tenantAuditBytes   = 64 << 20
)

const (
	// inlineBytes is the size up to which a record holds its changes itself. Larger ones go in a row
	// of their own, so that a search of the trail need not read them.
	inlineBytes = 4 << 10
	// attributedChanges is for how many changes of an edit the tenant of a revoked key is looked up
	// at once, and a key's past is saved. A mass revocation must not wait for cold reads, so View.Audit looks up the rest.
	attributedChanges = 100
)

// auditAccount names an author's account. A token that takes a revoked one's name gets another.
func auditAccount(a *nodev1.Author) []byte {
	return hash(fmt.Sprintf("%q %q %q", a.GetActor(), a.GetTenant(), a.GetToken()))
}

// addToAudit records an act that changes nothing at the gates, such as a backup, and gives it a version. The tenant may be empty.
func (t *txn) addToAudit(author *nodev1.Author, tenant, summary string) Result {
	t.record(author, &tollgatev1.AuditRecord{Summary: summary, Tenants: listOf(tenant)}, nil, 0)
	return t.publish(new(nodev1.Update))
}

func listOf(tenant string) []string {
	if tenant == "" {
		return nil
	}
	return []string{tenant}
}

// record adds to the trail. The detail may be nil. pastBytes is the size of what savePast has saved for it.
func (t *txn) record(author *nodev1.Author, r *tollgatev1.AuditRecord, detail *nodev1.AuditDetail, pastBytes uint64) {
	r.Version = t.entry.Index
	r.Keeper = t.entry.Member
	r.Actor = author.GetActor()
	r.ActorTenant = author.GetTenant()
	t.date(r, author)
	version, value := number(r.Version), t.encode(r)
	t.set(audit.row(version), value)
	t.addEditEvent(r)
	size := uint64(len(value)) + pastBytes
	if detail != nil {
		// It counts as it is before compression, so that keepers agree whatever their compressors do.
		plain := t.encode(detail)
		size += uint64(len(plain))
		t.set(auditDetails.row(version), s2.Encode(nil, plain))
	}

	name := auditAccount(author)
	account := new(nodev1.AuditAccount)
	t.read(auditAccounts.row(name), account)
	t.set(auditAccounts.row(name, version), number(size))
	account.Bytes += size
	t.makeRoom(author, account, size, len(r.Changes)+len(detail.GetChanges()))
	t.put(auditAccounts.row(name), account)
}

// date gives a record its times. The author's is early if the request waited or its keeper's clock is behind, and
// the log's is early after it has stood still. The later of them puts a change among those that were saved with it.
func (t *txn) date(r *tollgatev1.AuditRecord, author *nodev1.Author) {
	at := cmp.Or(author.GetTime(), t.entry.Time)
	at = max(at, t.entry.Time)
	t.head.AuditLatest = max(t.head.AuditLatest, at)
	r.LatestTime = timestamppb.New(time.UnixMilli(t.head.AuditLatest))
	r.Time = timestamppb.New(time.UnixMilli(at))
}

// forgetRecord deletes a record of the named account.
func (t *txn) forgetRecord(name []byte, account *nodev1.AuditAccount, version uint64) {
	account.Bytes -= t.readNumber(auditAccounts.row(name, number(version)))
	t.delete(auditAccounts.row(name, number(version)))
	t.delete(audit.row(number(version)))
	t.delete(auditDetails.row(number(version)))
}

// auditDetail returns the rest of a record, which is empty for most.
func (r *reader) auditDetail(version uint64) *nodev1.AuditDetail {
	detail := new(nodev1.AuditDetail)
	if value, found := r.get(auditDetails.row(number(version))); found {
		plain, err := s2.Decode(nil, value)
		if err != nil {
			r.check(fmt.Errorf("%w: %w", errCorrupt, err))
		}
		r.decode(plain, detail)
	}
	return detail
}

// recordImport records a batch in place of the one before it, or an import would bury the rest of
// the trail. Whoever resumes another's import gets a record of their own.
func (t *txn) recordImport(author *nodev1.Author, id string, keyProfiles []uint32, previous uint64) {
	r := &tollgatev1.AuditRecord{Id: id, KeysImported: uint64(len(keyProfiles)), FirstVersion: t.entry.Index}
	detail := new(nodev1.AuditDetail)
	if name := auditAccount(author); t.has(auditAccounts.row(name, number(previous))) {
		last := new(tollgatev1.AuditRecord)
		account := new(nodev1.AuditAccount)
		t.read(audit.row(number(previous)), last)
		r.KeysImported += last.KeysImported
		r.FirstVersion = last.FirstVersion
		detail = t.auditDetail(previous)
		t.read(auditAccounts.row(name), account)
		t.forgetRecord(name, account, previous)
		t.put(auditAccounts.row(name), account)
	}
	if missing := int(slices.Max(keyProfiles)/8) + 1 - len(detail.Profiles); missing > 0 {
		detail.Profiles = append(detail.Profiles, make([]byte, missing)...)
	}
	for _, n := range keyProfiles {
		detail.Profiles[n/8] |= 1 << (n % 8)
	}
	noun := "keys"
	if r.KeysImported == 1 {
		noun = "key"
	}
	r.Summary = fmt.Sprintf("import %d %s from version %d on", r.KeysImported, noun, r.FirstVersion)
	t.record(author, r, detail, 0)
}

// recordEdit records an edit that has been written.
func (t *txn) recordEdit(author *nodev1.Author, e *nodev1.Edit, pastBytes uint64) {
	r := &tollgatev1.AuditRecord{Id: e.Id, Summary: summarize(e.Changes), Undoes: e.Undoes}
	if e.Undoes != 0 {
		r.Summary = fmt.Sprintf("undo version %d: %s", e.Undoes, r.Summary)
	}
	listed := map[string]bool{"": true}
	for i, c := range e.Changes {
		tenant, keyID := Subject(c)
		tenant = cmp.Or(tenant, author.GetTenant())
		if id, ok := ParseID(keyID); ok && tenant == "" {
			if c.GetRevokeKey() != nil && i >= attributedChanges {
				r.Unattributed++
				continue
			}
			profile, _ := t.profileOf(id)
			tenant = profile.GetTenant()
		}
		if !listed[tenant] {
			listed[tenant] = true
			r.Tenants = append(r.Tenants, tenant)
		}
	}
	detail := &nodev1.AuditDetail{Changes: e.Changes}
	if proto.Size(detail) <= inlineBytes {
		r.Changes, detail = e.Changes, nil
	}
	t.record(author, r, detail, pastBytes)
}

// summarize puts changes in words, as in "put 1 tenant, revoke 3 keys".
func summarize(changes []*tollgatev1.Change) string {
	kinds := (*tollgatev1.Change)(nil).ProtoReflect().Descriptor().Oneofs().Get(0)
	counts := make([]int, kinds.Fields().Len())
	for _, c := range changes {
		if kind := c.ProtoReflect().WhichOneof(kinds); kind != nil {
			counts[kind.Index()]++
		}
	}
	var parts []string
	for i, n := range counts {
		verb, noun, _ := strings.Cut(string(kinds.Fields().Get(i).Name()), "_")
		if verb == "grant" { // n counts the grants, and not their units
			verb, noun = "make", "grant"
		}
		if n > 1 {
			noun += "s"
		}
		if n > 0 {
			parts = append(parts, fmt.Sprintf("%s %d %s", verb, n, noun))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "change nothing")
}
