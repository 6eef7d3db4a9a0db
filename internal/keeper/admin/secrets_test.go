package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/api/apikey"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

// applyAsRoot sends an ApplyRequest that is written in JSON.
func applyAsRoot(t *testing.T, s *Service, format string, args ...any) (*v1.ApplyResponse, error) {
	t.Helper()
	return applyAs(t, s, caller{actor: "root", role: roleAdmin, secret: "root"}, format, args...)
}

func tokenOf(tenant string) caller {
	return caller{actor: "token:" + tenant, role: roleTenant, tenant: tenant}
}

func applyAs(t *testing.T, s *Service, who caller, format string, args ...any) (*v1.ApplyResponse, error) {
	t.Helper()
	who.doneReading = func() {}
	request := new(v1.ApplyRequest)
	if err := protojson.Unmarshal(fmt.Appendf(nil, format, args...), request); err != nil {
		t.Fatal(err)
	}
	ctx := context.WithValue(t.Context(), callerKey{}, who)
	answer, err := s.Apply(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}

// mustApply saves changes that are written in JSON.
func mustApply(t *testing.T, s *Service, changes string, args ...any) *v1.ApplyResponse {
	t.Helper()
	answer, err := applyAsRoot(t, s, `{"changes":[`+changes+`]}`, args...)
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestNoEditSavesACredential(t *testing.T) {
	const key, capitals = "5f1c9a7e3b2d48f6a0c4e8b17d3956ac", "7A2E9C4B1D6F8035BE17C9D2A4F6038B"
	s, _ := withLog(t)
	mustApply(t, s, `{"putTenant":{"id":"a"}}, {"putKey":{"id":%q,"tenant":"a"}}, {"putKey":{"id":%q,"tenant":"a"}}`, apikey.ID(key), apikey.ID(capitals))
	try := func(changes []string, harmless string, secrets ...string) {
		for _, change := range changes {
			for _, secret := range secrets {
				if _, err := applyAsRoot(t, s, `{"changes":[`+change+`]}`, secret); connect.CodeOf(err) != connect.CodeInvalidArgument || strings.Contains(err.Error(), secret) {
					t.Errorf("%s, with %s: %v", change, secret, err)
				}
			}
			mustApply(t, s, change, harmless)
		}
	}
	try([]string{
		`{"revokeKey":{"id":"%s"}}`,
		`{"putLimit":{"tenant":"a","name":"l","limit":1,"windowSeconds":1,"key":"%s"}}`,
		`{"putRule":{"id":"r","cedar":"forbid (principal == Key::\"%s\", action, resource);"}}`,
		`{"putKey":{"id":"%s","tenant":"a"}}`,
	}, apikey.ID("not yet known"), key, capitals, strings.ToLower(capitals))
	try([]string{
		`{"revokeJwt":{"issuer":"main","iss":"https://login.example","jti":"Bearer %s"}}`,
		`{"revokeJwt":{"issuer":"main","iss":"https://login.example","subject":"%s"}}`,
		`{"putLimit":{"tenant":"a","name":"l","limit":1,"windowSeconds":1,"key":"main/%s"}}`,
		`{"putKey":{"id":"` + apikey.ID(key) + `","tenant":"a","scopes":["%s"]}}`,
		`{"putTenant":{"id":"%s"}}`,
	}, "tg_team", apikey.New("a"), policy.NewSessionSecret().Token(1), tokenPrefix+strings.Repeat("a2", 13), jwttest.NewKey("EdDSA", "").Sign(jwttest.Claims{"sub": "alice"}))
}

func TestATenantsKeyShieldsNoID(t *testing.T) {
	s, _ := withLog(t)
	mustApply(t, s, `{"putTenant":{"id":"a"}}, {"putTenant":{"id":"thief"}}`)
	stolen, honest := apikey.ID("stolen"), apikey.ID("honest")
	for _, id := range []string{stolen, honest} {
		if _, err := applyAs(t, s, tokenOf("thief"), `{"changes":[{"putKey":{"id":%q,"tenant":"thief"}}]}`, apikey.ID(id)); err != nil {
			t.Fatal(err)
		}
	}
	const limit = `{"putLimit":{"tenant":%q,"name":"l","limit":1,"windowSeconds":1,"key":%q}}`
	if _, err := applyAsRoot(t, s, `{"changes":[`+limit+`]}`, "thief", honest); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a limit that gives away its own tenant's key got %v", err)
	}
	mustApply(t, s, limit, "a", honest)
	mustApply(t, s, `{"putKey":{"id":%q,"tenant":"a"}}, {"revokeKey":{"id":%q}}`, honest, stolen)
	err := s.read(func(v *store.View) {
		for _, reading := range []string{stolen, apikey.ID(stolen)} {
			if id, _ := store.ParseID(reading); v.RevokedAt(id) == 0 {
				t.Errorf("%s is not revoked", reading)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheUsableKeysOfASetAreSaved(t *testing.T) {
	s, _ := withLog(t)
	const put = `{"putIssuer":{"id":"main","issuer":"i","audience":"api","tenants":["a"],"jwks":%q}}`
	with := func(key string) string {
		return strings.Replace(jwttest.Set(jwttest.NewKey("EdDSA", "one")), "[", "["+key+",", 1)
	}
	if _, err := applyAsRoot(t, s, `{"changes":[`+put+`]}`, with(`{"kty":"RSA","d":"c2VjcmV0"}`)); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a set with a private key got %v", err)
	}
	if warnings := mustApply(t, s, put, with(`{"kty":"rsa","pem":"c2VjcmV0"}`)).Warnings; !strings.Contains(fmt.Sprint(warnings), "keys[0] cannot be read") {
		t.Errorf("the warnings are %q", warnings)
	}
	err := s.read(func(v *store.View) {
		if saved := v.Issuer("main").Keys; strings.Contains(saved, "c2VjcmV0") || !strings.Contains(saved, `"one"`) {
			t.Errorf("the saved set is %s", saved)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestASecretThatAnOlderReleaseSavedIsNotShown(t *testing.T) {
	s, save := withLog(t)
	set := strings.Replace(jwttest.Set(jwttest.NewKey("EdDSA", "one")), "[", `[{"kty":"RSA","d":"c2VjcmV0"},`, 1)
	save(editOf(&v1.Change{Kind: &v1.Change_PutIssuer{PutIssuer: &v1.Issuer{Id: "main", Jwks: set}}}))
	ctx := context.WithValue(t.Context(), callerKey{}, caller{actor: "root", role: roleAdmin, secret: "root"})
	issuers, err1 := s.ListIssuers(ctx, connect.NewRequest(new(v1.ListIssuersRequest)))
	trail, err2 := s.ListAudit(ctx, connect.NewRequest(new(v1.ListAuditRequest)))
	if err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}
	if shown := fmt.Sprint(issuers.Msg, trail.Msg); strings.Contains(shown, "c2VjcmV0") || !strings.Contains(shown, "EdDSA one") {
		t.Error(shown)
	}
}
