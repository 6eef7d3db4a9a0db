package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestOnlyARevocationThatRestsOnAFalseClaimIsVoid(t *testing.T) {
	tenant, operator := &nodev1.Author{Actor: "token:a", Tenant: "a", Token: []byte("a")}, &nodev1.Author{Actor: "root"}
	real, guess := hexID(1)+strings.Repeat("1", 32), hexID(1)+strings.Repeat("2", 32)
	put := func(author *nodev1.Author, tenant, sum string) *nodev1.Command {
		return by(author, edit("", `{"putKey":{"id":%q,"tenant":%q,"sha256":%q}}`, hexID(1), tenant, sum))
	}
	revoke := func(author *nodev1.Author) *nodev1.Command {
		return by(author, edit("", `{"revokeKey":{"id":%q}}`, hexID(1)))
	}
	for name, c := range map[string]struct {
		steps   []*nodev1.Command
		revoked bool
	}{
		"a false claim":                        {[]*nodev1.Command{put(tenant, "a", guess), revoke(tenant), revoke(tenant), put(operator, "b", real)}, false},
		"and a first put with no hash":         {[]*nodev1.Command{put(tenant, "a", guess), revoke(tenant), put(operator, "b", ""), put(operator, "b", real)}, false},
		"a key that is put back":               {[]*nodev1.Command{put(tenant, "a", real), revoke(tenant), put(operator, "b", guess), put(operator, "a", "")}, true},
		"a key that is imported back":          {[]*nodev1.Command{put(tenant, "a", real), revoke(tenant), put(operator, "b", guess), importing("i", "a", 0, 3)}, true},
		"a true claim":                         {[]*nodev1.Command{put(tenant, "a", real), revoke(tenant), put(operator, "b", real)}, true},
		"a true claim that a thief has redone": {[]*nodev1.Command{put(tenant, "a", real), put(tenant, "a", guess), revoke(tenant), put(operator, "b", real)}, true},
		"no hash from the operator":            {[]*nodev1.Command{put(tenant, "a", guess), revoke(tenant), put(operator, "b", "")}, true},
		"the same tenant":                      {[]*nodev1.Command{put(tenant, "a", guess), revoke(tenant), put(operator, "a", real)}, true},
		"the tenant's own second put":          {[]*nodev1.Command{put(tenant, "a", guess), revoke(tenant), put(tenant, "a", real)}, true},
		"an operator's key":                    {[]*nodev1.Command{put(operator, "a", ""), put(tenant, "a", guess), revoke(tenant), put(operator, "b", real)}, true},
		"an operator revoked it first":         {[]*nodev1.Command{revoke(operator), put(tenant, "a", guess), revoke(tenant), put(operator, "b", real)}, true},
		"an operator revoked it too":           {[]*nodev1.Command{put(tenant, "a", guess), revoke(tenant), revoke(operator), revoke(tenant), put(operator, "b", real)}, true},
	} {
		r := open(t, vfs.NewMem())
		r.saves(putTenant("a"))
		r.saves(putTenant("b"))
		token := &tollgatev1.Token{Name: "a", Role: tollgatev1.Role_ROLE_TENANT, Tenant: "a", ProvesKeys: true}
		r.saves(&nodev1.Command{Kind: &nodev1.Command_CreateToken{CreateToken: &nodev1.NewToken{Hash: tenant.Token, Token: token}}})
		if r.do(put(tenant, "a", "")).Refusal == nil {
			t.Fatal("the token has put a new key with no proof")
		}
		for _, step := range c.steps {
			r.saves(step)
		}
		if revoked := r.key(1).Revoked; revoked != c.revoked {
			t.Errorf("%s: whether the key is revoked is %v", name, revoked)
		}
	}
}
