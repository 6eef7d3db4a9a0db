package store

import (
	"cmp"
	"encoding/hex"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A keyRecord holds what only people need of a key. It is a row apart from the key's, so that making a
// gate's snapshot does not read it, and an import does not write it.
type keyRecord struct {
	*nodev1.KeyRecord        // nil for a key that was never put
	version           uint64 // of the edit that left the key as it is, or zero if an import did
}

// keyRecord returns the record of a key as it stands, also of one that only an import has put.
func (r *reader) keyRecord(id []byte) keyRecord {
	value, found := r.get(keys.row(id))
	if !found {
		return keyRecord{}
	}
	return r.recordOf(id, value)
}

// recordOf is keyRecord, given the value of the key's row.
func (r *reader) recordOf(id, value []byte) keyRecord {
	saved, _ := r.get(keyRecords.row(id))
	k := r.keyRecordIn(saved)
	if profile, expiry := keyValueIn(value); profile != k.Profile || expiry != k.Expiry || hasImportedMark(value) {
		k.version = 0
		k.Profile = profile
		k.Expiry = expiry
	}
	return k
}

// IsPutByTenant reports whether a tenant's token last changed a key, or may have, since a tenant can push its own records out of the trail.
func (r *reader) IsPutByTenant(id []byte) bool {
	version := r.keyRecord(id).version
	if version == 0 { // only operators import
		return false
	}
	record := r.AuditRecord(version)
	return record == nil || record.ActorTenant != ""
}

// importedMark ends the row of a key that an import wrote last. An import cannot afford to look for the key's
// record, and without the mark one that left the key as it was would go unnoticed.
const importedMark = 1

func hasImportedMark(value []byte) bool {
	profile, expiry := keyValueIn(value)
	return len(value) > len(appendKeyValue(nil, profile, expiry))
}

func (r *reader) keyRecordIn(value []byte) keyRecord {
	k := keyRecord{new(nodev1.KeyRecord), numberIn(value)}
	r.decode(afterNumber(value), k.KeyRecord)
	return k
}

// value returns the record as its row holds it, or nil if there is no such key.
func (k keyRecord) value() []byte {
	if k.KeyRecord == nil {
		return nil
	}
	value, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(number(k.version), k.KeyRecord) // its strings were decoded, so they are valid
	return value
}

func (r *reader) keyOf(id []byte, k keyRecord) *tollgatev1.Key {
	return k.key(id, r.Profile(k.GetProfile()))
}

func (k keyRecord) key(id []byte, profile *nodev1.Profile) *tollgatev1.Key {
	key := &tollgatev1.Key{Id: hex.EncodeToString(id), Tenant: profile.Tenant, Scopes: profile.Scopes, Name: k.GetName(), Hint: k.GetHint()}
	if k.GetExpiry() != 0 {
		key.ExpiresAt = &timestamppb.Timestamp{Seconds: int64(k.Expiry)}
	}
	return key
}

// recordKeys is called after an edit is written. written has an entry for each change that put or expired a key, in order.
// A key that the edit did not read is taken to be new.
func (t *txn) recordKeys(author *nodev1.Author, changes []*tollgatev1.Change, written *nodev1.Keys, before past) {
	records, n := map[Thing]keyRecord{}, 0
	for _, c := range changes {
		if c.GetPutKey() == nil && c.GetExpireKey() == nil {
			continue
		}
		id := idAt(written.Ids, n)
		profile := written.Profiles[n]
		expiry := written.Expiries[n]
		n++
		thing := KeyThing(id)
		k, seen := records[thing]
		if !seen {
			k = t.keyRecordIn(before[thing])
			if before[thing] == nil {
				k.Created = cmp.Or(author.GetTime(), t.entry.Time) / 1000
			}
		}
		if put := c.GetPutKey(); put != nil {
			k.Name, k.Hint = put.Name, put.Hint
		}
		if profile != k.Profile {
			t.set(indexEntryOf(profile, id).appendRow(nil), nil)
		}
		k.version = t.entry.Index
		k.Profile = profile
		k.Expiry = expiry
		t.set([]byte(thing), k.value())
		records[thing] = k
	}
}
