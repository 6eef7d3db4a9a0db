package admin

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/api/apikey"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

const putAcmesKey, putAcmesRule = `{"putKey": {"tenant": "acme", "id": %q}}`, `{"putRule": {"tenant": "acme", "id": "no", "cedar": %q}}`

// Most servers run the handler of GET for HEAD, so a warning is not enough.
func TestHEADDoesNotPassAForbidOnGET(t *testing.T) {
	inTrial(t, func(t trial) {
		t.edit(putAcmesKey, apikey.ID("key"))
		const cedar = `forbid (principal, action == Action::"GET", resource) when { resource.path like "/v1/exports*" };`
		if _, err := applyAsRoot(t.T, t.Service, `{"changes": [`+putAcmesRule+`]}`, cedar); connect.CodeOf(err) == connect.CodeInvalidArgument {
			return // that is safe too
		}
		for _, method := range []string{"GET", "HEAD"} { // the first is the control
			if t.decide("key", method, "/v1/exports") == policy.Allowed {
				t.Fatalf("%s passes a forbid on GET", method)
			}
		}
	})
}

func TestAForbidInARoutersSyntaxDoesNotMissInSilence(t *testing.T) {
	inTrial(t, func(t trial) {
		t.edit(putAcmesKey, apikey.ID("key"))
		misses := func(test string) bool {
			return t.savesInSilence(putAcmesRule, "forbid (principal, action, resource) when { resource.path "+test+" };") &&
				t.decide("key", "POST", "/v1/charges/ch_1/refund") == policy.Allowed
		}
		if misses(`like "/v1/charges/*/refund"`) {
			t.Fatal("control: a right forbid missed")
		}
		for _, test := range []string{`like "/v1/charges/{id}/refund"`, `== "/v1/charges/*/refund"`} {
			if misses(test) {
				t.Errorf("%s was saved in silence, and the refund is allowed", test)
			}
		}
	})
}

func TestOnlyANewForbidIsRefusedForARoutersSyntax(t *testing.T) {
	const cedar = `forbid (principal, action, resource) when { resource.path like "/admin/*" || resource.path == "/a/{id}" };`
	inTrial(t, func(t trial) {
		if _, err := applyAsRoot(t.T, t.Service, `{"changes": [`+putAcmesRule+`]}`, cedar); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("a new one got %v", err)
		}
		old := editOf(changeOf(t.T, fmt.Sprintf(putAcmesRule, cedar))) // as an older keeper saved it
		canonical, _ := proto.Marshal(&v1.ApplyRequest{Changes: old.GetEdit().Changes})
		digest := sha256.Sum256(canonical)
		old.Author, old.GetEdit().Id, old.GetEdit().Digest = t.author(t.as("root")), "first", digest[:]
		payload, _ := proto.Marshal(old)
		_, err := t.resultOf(t.Service.Log.Propose(t.Context(), payload))
		t.must(err)

		t.edit(putAcmesRule, cedar)
		deleted := t.edit(`{"deleteRule": {"tenant": "acme", "id": "no"}}`)
		_, err = applyAsRoot(t.T, t.Service, `{"id": "first", "changes": [`+putAcmesRule+`]}`, cedar)
		t.must(err)
		_, err = t.Undo(t.as("root"), connect.NewRequest(&v1.UndoRequest{Version: deleted.Version}))
		t.must(err)
		t.edit(`{"putRule": {"tenant": "globex", "id": "from-a-trail", "cedar": %q, "weight": 900}}`, cedar)
	})
}
