package keeper

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/api/apikey"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAnEditCanBeUndoneThoughItsTenantsHomeWasRetiredBefore(t *testing.T) {
	play := func(t *testing.T, isRetired bool) {
		n := alone(t)
		n.putRegion("edge")
		if n.apply(`{"putTenant":{"id":"acme","home":"edge"}}`); isRetired {
			n.retireRegion("edge")
		}
		version := n.apply(`{"putTenant":{"id":"acme","allowByDefault":true}}`)
		if err := n.call(root, "Undo", fmt.Sprintf(`{"version":%d}`, version), nil); err != nil {
			t.Errorf("the undo got %v", err)
		}
	}
	t.Run("active", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("retired", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}

// A tenant claims a key's id with a made-up hash, and revokes it. An operator voids that, by putting the key with its true hash.
func TestUndoingAVoidingDoesNotGiveTheKeyToTheTenantThatLied(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := alone(t)
		key := apikey.ID("the key")
		n.apply(`{"putTenant":{"id":"acme"}}, {"putTenant":{"id":"liar"}}`)
		liar := n.token(`{"name":"liar","role":"ROLE_TENANT","tenant":"liar","provesKeys":true}`)
		must(t, n.call(liar, "Apply", changes(`{"putKey":{"id":%q,"tenant":"liar","sha256":%q}}`, key, key+strings.Repeat("0", 32)), nil))
		must(t, n.call(liar, "Apply", changes(`{"revokeKey":{"id":%q}}`, key), nil))
		version := n.apply(`{"putKey":{"id":%q,"tenant":"acme","sha256":%q}}`, key, apikey.SHA256("the key"))
		t.Log("the undo, which may be refused, got", n.call(root, "Undo", fmt.Sprintf(`{"version":%d}`, version), nil))
		var r v1.GetKeyResponse
		if must(t, n.call(root, "GetKey", fmt.Sprintf(`{"id":%q}`, key), &r)); r.Key.Key.Tenant == "liar" && !r.Key.Revoked {
			t.Error("the key works for the tenant that lied")
		}
	})
}
