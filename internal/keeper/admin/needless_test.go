package admin

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/api/apikey"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Each of these tests shows a good token or a good edit that is refused.

// The two providers have one iss. In the control both are put before the revocation.
func TestARevocationRefusesNoSubjectOfALaterProvider(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, later bool) {
		if later && knownbug.Shows(t, "EV19", "the other provider's token is refused") {
			return
		}
		inTrial(t, func(t trial) {
			own, stranger := newLogin("https://shared.example"), newLogin("https://shared.example")
			token, edits := stranger.token(0, "other"), [2]string{stranger.put("other", "globex"), fmt.Sprintf(revokeAlice, "main")}
			if later {
				edits[0], edits[1] = edits[1], edits[0]
			}
			for _, change := range []string{own.put("main", "acme"), edits[0], edits[1]} {
				t.edit("%s", change)
			}
			if !t.allows(token) {
				t.Error("the other provider's token is refused")
			}
		})
	})
}

// The tenant makes a key of the id of one that is yet to be put. In the control another tenant does.
func TestATenantsDecoyHoldsUpNoLimit(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, isOwn bool) {
		maker := "globex"
		if isOwn {
			if maker = "acme"; knownbug.Shows(t, "TE6", "the limit is rejected: .*that is a key itself") {
				return
			}
		}
		inTrial(t, func(t trial) {
			id, decoy := apikey.ID("yet to be put"), new(v1.ApplyRequest)
			token, err := t.CreateToken(t.as("root"), connect.NewRequest(&v1.CreateTokenRequest{Token: &v1.Token{Name: maker, Role: roleTenant, Tenant: maker}}))
			t.must(err)
			t.must(protojson.Unmarshal(fmt.Appendf(nil, `{"changes": [{"putKey": {"tenant": %q, "id": %q}}]}`, maker, apikey.ID(id)), decoy))
			_, err = t.Apply(t.as(token.Msg.Secret), connect.NewRequest(decoy))
			t.must(err)
			if _, err := applyAsRoot(t.T, t.Service, `{"changes": [{"putLimit": {"tenant": "acme", "name": "own", "limit": 5, "windowSeconds": 60, "key": %q}}]}`, id); err != nil {
				t.Errorf("the limit is rejected: %v", err)
			}
		})
	})
}
