package console_test

import (
	"net/http"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/cluster"
)

// seeKeylessCallers finds an issuer on the page, revokes one of its subjects there, and explains a call with no key.
func seeKeylessCallers(b tab, lab *cluster.Lab) {
	b.see("#issuers, #revoke-jwt", "^$")
	signer := jwttest.NewKey("EdDSA", "<b>one")
	issuer := &tollgatev1.Issuer{Id: "main", Issuer: "https://login.example", Audience: "api", Tenants: []string{"globex"}, Jwks: jwttest.Set(signer)}
	_, err := lab.Admin(lab.Keepers()[0]).Apply(b.Context(), connect.NewRequest(&tollgatev1.ApplyRequest{Changes: []*tollgatev1.Change{
		{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: issuer}},
		{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: "public", Anonymous: new(true)}}},
	}}))
	if err != nil {
		b.Fatal(err)
	}
	b.see("#issuers tr", "main https://login.example api globex EdDSA <b>one")
	b.fill("#explain [name=key]", " \r")
	b.see("#explain .result", "deny · 403 no_rule")

	token := signer.Sign(jwttest.Claims{"iss": issuer.Issuer, "aud": "api", "sub": "alice", "iat": time.Now().Unix(), "exp": time.Now().Unix() + 3600})
	b.fill("#revoke-jwt [name=value]", token+"\r")
	b.see("#revoke-jwt .error", "whole token")
	b.fill("#revoke-jwt [name=value]", "main/alice\r")
	b.click("#revoke-jwt .danger")
	b.see("#revoke-jwt .result", "No gate can allow these tokens now")
	b.see("#changes tr", "revoke 2 jwts alice")
	b.fill("#revoke-jwt [name=value]", "bob\r") // a plain subject
	b.click("#revoke-jwt .danger")
	b.see("#changes tr", "revoke 1 jwt bob")
	status, id := ask(lab.Gates()[0], token, "/")
	for status == http.StatusServiceUnavailable && b.Context().Err() == nil {
		status, id = ask(lab.Gates()[0], token, "/")
	}
	b.fill("#why [name=decision]", id+"\r")
	b.see("#why .result", "401 key_revoked.*main/alice of globex")
}
