package console_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"

	"github.com/tollgate/tollgate/api/apikey"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

func TestThePageRevokesWhatItShowsAndClaimsNoMore(t *testing.T) {
	t.Parallel()
	lab := clustertest.Up(t, cluster.Options{})
	b, admin := openTab(t), lab.Admin(lab.Keepers()[0])
	seed(t, lab)
	signer := jwttest.NewKey("EdDSA", "one")
	decoy := &tollgatev1.Key{Id: apikey.ID(apikey.ID(leaked)), Tenant: "acme"} // a key that is another's id
	changes := []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutKey{PutKey: decoy}}}
	for _, id := range []string{"main", "partner"} {
		issuer := &tollgatev1.Issuer{Id: id, Issuer: id, Audience: "api", Tenants: []string{"acme"}, Jwks: jwttest.Set(signer)}
		changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: issuer}})
	}
	if _, err := admin.Apply(t.Context(), connect.NewRequest(&tollgatev1.ApplyRequest{Changes: changes})); err != nil {
		t.Fatal(err)
	}
	b.signIn(lab.Keepers()[0], lab.AdminToken)

	// An offer names its key, and goes when the box changes. So does a result.
	b.fill("#revoke [name=key]", busy+"\r")
	b.see("#revoke .result", "A key of acme.*checkout, …busy, id "+apikey.ID(busy))
	b.fill("#revoke [name=key]", stolen)
	b.see("#revoke .danger", "^$")
	b.press("#revoke .row button")
	b.press("#revoke .danger")
	b.see("#revoke .result", "No gate can allow this key now.*"+apikey.ID(stolen)+" of globex")
	b.fill("#revoke [name=key]", "Bearer "+leaked)
	b.see("#revoke .result", "^$")

	// What matches nothing gets no assurance, and a JWT is no key.
	b.press("#revoke .row button")
	b.press("#revoke .danger")
	b.see("#revoke .result", `^Saved at v\d+, but that revoked 0 keys. The key that you meant may still work.$`)
	token := signer.Sign(jwttest.Claims{"iss": "partner", "aud": "api", "sub": "carol", "iat": time.Now().Unix(), "exp": time.Now().Unix() + 3600})
	for _, form := range []string{"#revoke", "#explain"} {
		b.fill(form+" [name=key]", token+"\r")
		b.see(form+" .result", "^That is a JWT.*refused.$")
	}

	b.fill("#revoke [name=key]", apikey.ID(leaked)+"\r")
	b.press("#revoke .danger")
	b.see("#revoke .result", "No gate can allow this key now.*"+apikey.ID(leaked)+" of globex")

	b.fill("#revoke-jwt [name=value]", "Bearer "+token+"\r")
	b.see("#revoke-jwt .result", "whole token")
	b.fill("#revoke-jwt [name=value]", "partner/carol\r")
	b.see("#revoke-jwt .result", "subject of the issuer partner.*before it.$")
	b.fill("#revoke-jwt [name=value]", "carol\r")
	b.see("#revoke-jwt .result", "carol by main")
	b.do(chromedp.SendKeys(chromedp.CSS("#revoke-jwt [name=issuer]"), "p"))
	b.see("#revoke-jwt .danger", "^$")
	b.press("#revoke-jwt .row button")
	b.press("#revoke-jwt .danger")
	b.see("#revoke-jwt .result", "No gate can allow these tokens now.*carol by partner")

	for credential, want := range map[string]int{busy: 200, stolen: 401, leaked: 401, token: 401} {
		status := check(lab.Gates()[0], credential)
		for end := time.Now().Add(time.Minute); status == http.StatusServiceUnavailable && time.Now().Before(end); {
			status = check(lab.Gates()[0], credential)
		}
		if status != want {
			t.Errorf("%.20s gets %d", credential, status)
		}
	}
	trail, err := admin.ListAudit(t.Context(), connect.NewRequest(new(tollgatev1.ListAuditRequest)))
	if err != nil || strings.Contains(trail.Msg.String(), stolen) {
		t.Errorf("the audit trail shows a key, or cannot be read: %v", err)
	}
}
