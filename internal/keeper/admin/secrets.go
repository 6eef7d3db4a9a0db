package admin

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// All that an edit says goes into the audit trail, where every reader sees it. So one that holds a credential is refused.

// refuseCredentials refuses an edit that has a credential in any field, or a key in place of its id.
//
// A tenant can make a key of any id that is yet to be put, so a key that a tenant has put stops only changes that cover that tenant.
// An operator's revocation may mean either, and is made to revoke both.
func (s *Service) refuseCredentials(who caller, edit *nodev1.Edit) error {
	var ids []string
	var places []int // of each id among the changes
	revoked := map[string]bool{}
	for i, c := range edit.Changes {
		if isDeletion(c) { // which must be able to name whatever an older release has saved
			continue
		}
		if err := refuseCredentialIn(i, c); err != nil {
			return err
		}
		for _, id := range keyIDsIn(c) {
			ids, places = append(ids, id), append(places, i)
		}
		revoked[c.GetRevokeKey().GetId()] = true
	}
	keys, err := s.keysAmong(ids)
	for _, key := range keys {
		c := edit.Changes[places[key.at]]
		tenant, _ := store.Subject(c)
		coversItsTenant := key.putBy == cmp.Or(who.tenant, tenant) || c.GetPutRule() != nil && who.tenant+c.GetPutRule().Tenant == ""
		if key.putBy == "" || coversItsTenant {
			return invalid("changes[%d]: that is a key itself, and not its id, which is %s", places[key.at], key.id)
		}
		if c.GetRevokeKey() != nil && who.role != roleTenant && !revoked[key.id] {
			edit.Changes = append(edit.Changes, &v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: key.id}}})
		}
	}
	return err
}

func refuseCredentialIn(place int, c *v1.Change) error {
	if c.GetRevokeKey() != nil { // it has only an id, and thousands may be waiting
		return nil
	}
	return protorange.Range(c.ProtoReflect(), func(at protopath.Values) error {
		if text, ok := at.Index(-1).Value.Interface().(string); ok && policy.HoldsCredential(text) {
			return invalid("changes[%d]%s: it holds a key or a token, which every reader of the policy would see: name a key by its id", place, at.Path[1:])
		}
		return nil
	})
}

// keyIDsIn returns what a change gives as the ids of keys that need not exist.
func keyIDsIn(c *v1.Change) (ids []string) {
	if c.GetPutKey().GetSha256() != "" { // which shows that its id is one
		return nil
	}
	for id := range rules.KeysNamed(c.GetPutRule().GetCedar()) {
		ids = append(ids, hex.EncodeToString(id[:]))
	}
	for _, id := range []string{c.GetRevokeKey().GetId(), c.GetPutKey().GetId(), c.GetPutLimit().GetKey()} {
		if _, ok := store.ParseID(id); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// refuseKeysAsIDs refuses a batch of an import whose ids are keys. A column holds all of one kind, so the first few tell.
func (s *Service) refuseKeysAsIDs(batch *v1.ImportRequest) error {
	var ids []string
	for id := range slices.Chunk(batch.KeyIds[:min(len(batch.KeyIds), fewIDs*policy.IDSize)], policy.IDSize) {
		ids = append(ids, hex.EncodeToString(id))
	}
	keys, err := s.keysAmong(ids)
	for _, key := range keys {
		if key.putBy == "" { // no tenant may hold up an import
			return invalid("key %d: that is a key itself, and not its id, which is %s", batch.Offset+uint64(key.at), key.id)
		}
	}
	return err
}

// A misplacedKey is a key that works, and was given as an id.
type misplacedKey struct {
	at    int    // its position
	id    string // its real id
	putBy string // the tenant whose token put it, or "" if an operator did
}

// keysAmong returns the supposed ids that are really keys which work.
// One that is also some key's id counts as that. Otherwise a tenant could shield a stolen key, by making a key of its id.
func (s *Service) keysAmong(ids []string) (keys []misplacedKey, _ error) {
	if len(ids) == 0 {
		return nil, nil
	}
	var hashes []byte
	var owners []int // the position of each hash's id
	for i, id := range ids {
		spellings := []string{id}
		if len(ids) <= fewIDs { // a client may have put the key in lower case
			spellings = append(spellings, strings.ToUpper(id))
		}
		for _, text := range spellings {
			hash := policy.HashKey([]byte(text))
			hashes, owners = append(hashes, hash[:]...), append(owners, i)
		}
	}
	err := s.read(func(v *store.View) {
		for _, n := range v.KeysAmong(hashes) {
			id, _ := store.ParseID(ids[owners[n]])
			if hash := policy.KeyID(hashes[n*policy.IDSize:]); !v.IsRevokedKey(hash[:]) && !v.HasKeyUnder(id, "") {
				key := misplacedKey{at: owners[n], id: hash.String()}
				if v.IsPutByTenant(hash[:]) {
					key.putBy = v.Key(hash[:]).GetKey().GetTenant()
				}
				keys = append(keys, key)
			}
		}
	})
	return keys, err
}
