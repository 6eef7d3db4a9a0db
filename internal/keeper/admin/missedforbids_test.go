package admin

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/tollgate/tollgate/api/apikey"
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
