package admin

import (
	"encoding/hex"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// All that an edit says goes into the audit trail, where every reader sees it. So one that holds a credential is refused.

// refuseCredentials refuses changes that have a credential in any field, or a key in place of its id.
func (s *Service) refuseCredentials(changes []*v1.Change) error {
	var ids []string
	var places []int // of each id among the changes
	for i, c := range changes {
		if isDeletion(c) { // which must be able to name whatever an older release has saved
			continue
		}
		if err := refuseCredentialIn(i, c); err != nil {
			return err
		}
		for _, id := range keyIDsIn(c) {
			ids, places = append(ids, id), append(places, i)
		}
	}
	at, key, err := s.firstKeyAmong(ids)
	if err != nil || at < 0 {
		return err
	}
	return invalid("changes[%d]: that is a key itself, and not its id, which is %s", places[at], key)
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
	at, key, err := s.firstKeyAmong(ids)
	if err != nil || at < 0 {
		return err
	}
	return invalid("key %d: that is a key itself, and not its id, which is %s", batch.Offset+uint64(at), key)
}

// firstKeyAmong returns the position of the first supposed id that is really a key which works, or -1, and that key's id.
// One that is also some key's id counts as that. Otherwise a tenant could shield a stolen key, by making a key of its id.
func (s *Service) firstKeyAmong(ids []string) (at int, key policy.KeyID, err error) {
	if len(ids) == 0 {
		return -1, key, nil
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
	at = -1
	err = s.read(func(v *store.View) {
		for _, n := range v.KeysAmong(hashes) {
			id, _ := store.ParseID(ids[owners[n]])
			if hash := policy.KeyID(hashes[n*policy.IDSize:]); !v.IsRevokedKey(hash[:]) && !v.HasKeyUnder(id, "") {
				at, key = owners[n], hash
				return
			}
		}
	})
	return at, key, err
}
