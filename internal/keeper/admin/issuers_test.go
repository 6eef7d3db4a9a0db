package admin

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/fair"
)

func changeOf(t *testing.T, text string) *v1.Change {
	c := new(v1.Change)
	if err := protojson.Unmarshal([]byte(text), c); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestWhoMayChangeKeylessCallers(t *testing.T) {
	for text, forRevokers := range map[string]bool{
		`{"putIssuer": {"id": "main", "tenants": ["acme"]}}`:    false,
		`{"deleteIssuer": {"id": "main"}}`:                      false,
		`{"putTenant": {"id": "acme", "anonymous": true}}`:      false,
		`{"revokeJwt": {"issuer": "main", "subject": "alice"}}`: true,
	} {
		for role, may := range map[v1.Role]bool{roleAdmin: true, roleOnCall: forRevokers, roleRevoke: forRevokers, roleTenant: false} {
			if err := (caller{role: role, tenant: "acme"}).mayApply([]*v1.Change{changeOf(t, text)}); (err == nil) != may {
				t.Errorf("%s, by %s: %v", text, role, err)
			}
		}
	}
}

func TestTheRevocationOfAJWTGoesFirst(t *testing.T) {
	w := &write{command: editOf(changeOf(t, `{"revokeJwt": {"issuer": "main", "jti": "a"}}`), changeOf(t, `{"revokeKey": {}}`))}
	if class := (caller{role: roleAdmin}).queueEntryFor(w, 0).Class; class != fair.OperatorRevocation {
		t.Errorf("it waits in class %v", class)
	}
}
