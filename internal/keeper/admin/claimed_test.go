package admin

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/api/apikey"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// survivesAFalseProof has an honest tenant put a key and revoke it. An admin then puts it for another with a made-up sha256.
func survivesAFalseProof(t *testing.T, hasSession, putsBack bool) (isRevoked bool) {
	s, save := withLog(t)
	mustApply(t, s, `{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}`)
	id := apikey.ID("the key")
	rawID, _ := store.ParseID(id)
	byTenant := func(c *v1.Change) {
		command := editOf(c)
		command.Author = &nodev1.Author{Actor: "token:a", Tenant: "a"}
		payload, _ := proto.Marshal(command)
		if _, err := s.resultOf(s.Log.Propose(t.Context(), payload)); err != nil {
			t.Fatal(err)
		}
	}
	byTenant(&v1.Change{Kind: &v1.Change_PutKey{PutKey: &v1.Key{Id: id, Tenant: "a", Sha256: apikey.SHA256("the key")}}})
	if hasSession {
		session := &nodev1.Sessions{Ids: rawID, Keys: rawID, Expiries: []int64{time.Now().Add(time.Hour).UnixMilli()}}
		save(&nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: &nodev1.SessionBatch{Start: session}}})
	}
	byTenant(&v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: id}}})
	owner := map[bool]string{true: "a", false: "b"}[putsBack]
	mustApply(t, s, `{"putKey":{"id":%q,"tenant":"b","sha256":%q}}, {"putKey":{"id":%[1]q,"tenant":%[3]q}}`, id, id+strings.Repeat("0", 32), owner)
	if err := s.read(func(v *store.View) { isRevoked = v.IsRevokedKey(rawID) }); err != nil {
		t.Fatal(err)
	}
	if !isRevoked && s.Store.Sessions() > 0 {
		t.Error("a session has come back with its key")
	}
	return isRevoked
}

// To a keeper, a tenant's false proof and an admin's true one look the same as the reverse.
func TestASessionNeitherStopsAVoidingNorSurvivesIt(t *testing.T) {
	if survivesAFalseProof(t, true, false) {
		t.Error("the key stays revoked")
	}
}

func TestAFalseProofRevivesNoKeyOfItsRevoker(t *testing.T) {
	if !survivesAFalseProof(t, false, true) || !survivesAFalseProof(t, true, true) {
		t.Error("a key works again for the tenant that revoked it")
	}
}
