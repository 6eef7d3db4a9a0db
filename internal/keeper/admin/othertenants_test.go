package admin

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tollgate/tollgate/api/apikey"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// explainToGlobex asks about a key with a token of that tenant's own.
func (t trial) explainToGlobex(keyID string) *v1.ExplainResponse {
	token, err := t.CreateToken(t.as("root"), connect.NewRequest(&v1.CreateTokenRequest{Token: &v1.Token{Name: fmt.Sprint("globex-", rand.Uint32()), Role: roleTenant, Tenant: "globex"}}))
	t.must(err)
	got, err := t.Explain(t.as(token.Msg.Secret), connect.NewRequest(&v1.ExplainRequest{KeyId: keyID, Method: "GET", Uri: "/", Ip: "192.0.2.1"}))
	t.must(err)
	return got.Msg
}

const putGlobexsKey = `{"putKey": {"tenant": "globex", "id": %q}}`

func TestAMovedKeyNamesNoKeyOfItsOldTenant(t *testing.T) {
	inTrial(t, func(t trial) {
		kept := apikey.ID("kept")
		t.edit(putAcmesKey+","+putAcmesKey, kept, apikey.ID("plain"))
		t.edit(`{"putLimit": {"tenant": "acme", "name": "own", "limit": 1000, "windowSeconds": 60, "key": %q}}`, kept)
		t.edit(`{"putKey": {"tenant": "acme", "id": %q, "replaces": %q}}`, apikey.ID("rotated"), kept)
		for _, key := range []string{"plain", "rotated"} { // the first is the control
			t.edit(putGlobexsKey, apikey.ID(key))
			if strings.Contains(t.explainToGlobex(apikey.ID(key)).String(), kept) {
				t.Fatalf("the %s key shows globex the id of acme's key", key)
			}
		}
	})
}

func TestExplainDoesNotTellWhomAHiddenRuleNames(t *testing.T) {
	inTrial(t, func(t trial) {
		probe := func(subject string) string {
			id := fmt.Sprintf("%x", jwt.PrincipalID(subject))
			t.edit(putGlobexsKey, id) // as its own token may
			return t.explainToGlobex(id).Decision
		}
		t.edit(`{"putRule": {"id": "fraud", "cedar": %q}}`, `forbid (principal == Key::"main/carol", action, resource);`)
		for _, guess := range []string{"main/alice", "main/carol"} { // the first is the control
			if probe(guess) != probe("main/bob") {
				t.Fatalf("globex can tell %s from main/bob", guess)
			}
		}
	})
}

func TestRevokingAnExemptKeyEndsWhatItsTenantMadeOfIt(t *testing.T) {
	if knownbug.Shows(t, "tenant-keys", "the exemption outlives its key") {
		return
	}
	inTrial(t, func(t trial) {
		exempt := apikey.ID("exempt")
		t.edit(putAcmesKey+","+putAcmesRule, exempt, fmt.Sprintf(`forbid (principal, action, resource) unless { principal == Key::%q };`, exempt))
		token, err := t.CreateToken(t.as("root"), connect.NewRequest(&v1.CreateTokenRequest{Token: &v1.Token{Name: "acme", Role: roleTenant, Tenant: "acme"}}))
		t.must(err)
		rotation := changeOf(t.T, fmt.Sprintf(`{"putKey": {"tenant": "acme", "id": %q, "replaces": %q}}`, apikey.ID("copy"), exempt))
		_, err = t.Apply(t.as(token.Msg.Secret), connect.NewRequest(&v1.ApplyRequest{Changes: []*v1.Change{rotation}}))
		t.must(err)
		if t.edit(`{"revokeKey": {"id": %q}}`, exempt); t.allows("copy") {
			t.Error("the exemption outlives its key")
		}
	})
}
