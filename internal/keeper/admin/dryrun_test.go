package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestADryRunEndsAsTheEditDoesAndSavesNothing(t *testing.T) {
	s, _ := withLog(t)
	root, tenant := caller{actor: "root", role: roleAdmin, secret: "root"}, tokenOf("a")
	tenant.secret = "root" // which stands for a token that is still good
	ids := strings.NewReplacer("ONE", strings.Repeat("1", 32), "TWO", strings.Repeat("2", 32), "NONE", strings.Repeat("3", 32))
	for _, c := range []struct {
		who     caller
		passes  bool
		changes string
	}{
		{root, false, `{"putKey":{"id":"ONE","tenant":"a"}}`},
		{root, true, `{"putPlan":{"id":"p","limits":[{"name":"l","limit":5,"windowSeconds":1}]}}, {"putTenant":{"id":"a","plan":"p"}}, {"putKey":{"id":"ONE","tenant":"a"}}`},
		{root, true, `{"putPlan":{"id":"p","limits":[{"name":"m","limit":5,"windowSeconds":10}]}}, {"putLimit":{"tenant":"a","name":"l","limit":1,"windowSeconds":60}}`},
		{root, false, `{"deletePlan":{"id":"p"}}`},
		{root, false, `{"revokeJwt":{"issuer":"mian","jti":"1"}}`},
		{root, true, `{"putRule":{"tenant":"a","id":"r","cedar":"permit (principal, action, resource);"}}, {"reserveScope":{"scope":"s"}}`},
		{tenant, false, `{"deleteRule":{"tenant":"a","id":"r"}}`},
		{tenant, false, `{"putKey":{"id":"TWO","tenant":"a","scopes":["s"]}}`},
		{tenant, false, `{"revokeKey":{"id":"NONE"}}`},
		{tenant, false, `{"putTenant":{"id":"a"}}`},
		{tenant, true, `{"putKey":{"id":"TWO","tenant":"a","replaces":"ONE"}}, {"revokeKey":{"id":"ONE"}}`},
		{root, true, `{"suspendTenant":{"id":"a"}}, {"deleteLimit":{"tenant":"a","name":"l"}}, {"revokeKey":{"id":"NONE"}}`},
	} {
		text, request := `{"changes":[`+ids.Replace(c.changes)+`]}`, new(v1.DryRunRequest)
		if err := protojson.Unmarshal([]byte(text), request); err != nil {
			t.Fatal(err)
		}
		_, before := s.Store.Tail().Latest()
		_, dry := s.DryRun(context.WithValue(t.Context(), callerKey{}, c.who), connect.NewRequest(request))
		if _, after := s.Store.Tail().Latest(); after != before {
			t.Errorf("%s: the dry run made a version", c.changes)
		}
		if _, real := applyAs(t, s, c.who, "%s", text); fmt.Sprint(dry) != fmt.Sprint(real) || (real == nil) != c.passes {
			t.Errorf("%s: the dry run ends with %v, and the edit with %v", c.changes, dry, real)
		}
	}
}
