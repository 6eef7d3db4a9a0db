package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

// callersThrough sends calls with JWTs and with no credential through each proxy. Nothing else may run meanwhile, since it makes a tenant anonymous.
func (w world) callersThrough(proxies map[string]proxy) {
	tenant, _ := w.customer()
	signers := []jwttest.Key{jwttest.NewKey("RS256", "r"), jwttest.NewKey("ES256", "e"), jwttest.NewKey("EdDSA", "")}
	w.publish(putAnonymous("public", true), putRule("public", "docs", `permit (principal, action, resource) when { resource.path == "/docs" };`),
		putIssuer("idp", "jwks", jwttest.Set(signers...)), revokeJWT("idp", "jti", "stolen"))
	all := map[string]func(world){}
	for server, p := range proxies {
		all[server+"/anonymous"] = func(w world) { proxy{w, p.address, p.log}.anonymous() }
		all[server+"/subjects"] = func(w world) { proxy{w, p.address, p.log}.subjects() }
		all[server+"/JWTs"] = func(w world) {
			proxy{w, p.address, p.log}.jwts(claims("idp", tenant, "alice").With("jti", server), signers)
		}
	}
	w.together(all)
	w.publish(putAnonymous("public", false))
}

// decided asks again while the gate has no time to verify a new token, as on a busy host, or if a stall forced its refusal.
func (p proxy) decided(method, target string, c call) (a answer) {
	p.Helper()
	hasJWT := slices.ContainsFunc(slices.Concat(c["Authorization"], c["X-Api-Key"]), func(value string) bool {
		return strings.HasPrefix(strings.TrimPrefix(value, "Bearer "), "eyJ")
	})
	passedPolicy := false // a refusal for want of units says that the policy allowed the call
	p.eventually(func() error {
		switch a = p.raw(method, target, c, ""); {
		case hasJWT && a.verdict == "overloaded":
		case a.status == http.StatusServiceUnavailable && clustertest.Forced(p)(a.refusal()):
			passedPolicy = passedPolicy || a.lackedOnlyUnits()
			clustertest.Excuse(p, "a stall forced %s, so the call was sent again", a.verdict)
		default:
			return nil
		}
		return fmt.Errorf("got %v", a)
	})
	if denied := a.status == http.StatusUnauthorized || a.status == http.StatusForbidden; denied && passedPolicy {
		p.Errorf("a call lacked only units, and then got %v", a)
	}
	return a
}

func (p proxy) anonymous() {
	forged := call{}.with("Tollgate-Tenant", "forged").with("Tollgate-Key-Id", "forged").with("Tollgate-Scopes", "forged")
	a := p.want(p.decided("GET", "/docs", forged), allow)
	if e, _ := reached(a); e.Header.Get("Tollgate-Tenant") != "public" || e.Header.Get("Tollgate-Key-Id")+e.Header.Get("Tollgate-Scopes") != "" {
		p.Errorf("the API got %v", e)
	}
	large := strings.Repeat("v", 18_000)
	p.want(p.decided("GET", "/docs", call{}.with("X-Claims", large)), allow)
	p.want(p.decided("GET", "/v1/charges", call{}), "no_rule")
	p.want(p.decided("GET", "/docs", call{}.with("Tollgate-Session", "tgs_wrong")), "session_invalid")
	p.want(p.decided("POST", "/tollgate/sessions", call{}), "key_unknown")
	bad := []call{call{}.with("X-Api-Key", "wrong"), call{}.with("X-Api-Key", "0")}
	for _, value := range []string{"Bearer", "Bearer wrong", "Bearer eyJ.a.b", "Digest x", "Basic !!!", "Basic Og==", "wrong", "0", ",", `""`} {
		bad = append(bad, call{}.with("Authorization", value))
	}
	bad = append(bad, call{}.with("Authorization", ""), call{}.with("X-Api-Key", ""), call{}.with("Authorization", "").with("Cookie", large), call{}.with("Authorization", "").with("X-Claims", large))
	twice := []call{call{}.with("Authorization", "", "Bearer wrong"), call{}.with("X-Api-Key", "", "wrong")}
	for _, c := range bad {
		if a := p.decided("GET", "/docs", c); a.verdict != "key_unknown" {
			p.Errorf("%v got %v", c, a)
		}
	}
	for _, c := range twice {
		if a := p.decided("GET", "/docs", c); a.status != http.StatusBadRequest && a.status != http.StatusUnauthorized {
			p.Errorf("%v got %v", c, a)
		}
	}
}

func (p proxy) jwts(plain jwttest.Claims, signers []jwttest.Key) {
	const subject = `auth0|zoë "z" <z@example.com>, 100% $host {http.request.host} %[src]`
	past := float64(time.Now().Unix()) - 0.5
	usual := plain.With("aud", []string{"web", "api"}).With("sub", subject).With("scope", "write read").With("iat", past).With("nbf", past)
	allows := func(c call, scopes ...string) {
		p.Helper()
		e, _ := reached(p.want(p.decided("GET", "/docs", c), allow))
		told := reply.ParseScopes(e.Header.Get("Tollgate-Scopes"))
		if e.Header.Get("Tollgate-Tenant") != plain["org"] || e.Header.Get("Tollgate-Key-Id") != "idp/"+subject || !slices.Equal(told, scopes) || e.Header["Authorization"] != nil {
			p.Errorf("the API got %.400v", e)
		}
	}
	for _, signer := range signers {
		allows(as(signer.Sign(usual)), "read", "write")
	}
	allows(call{}.with("X-Api-Key", signers[0].Sign(usual)), "read", "write")

	// The longest token, nearly all of which comes back in a header, at three bytes for each.
	signer, wide := signers[2], strings.Repeat("é", 2700)
	for len(signer.Sign(usual.With("scope", wide+"é"))) <= jwt.MaxToken {
		wide += "é"
	}
	allows(as(signer.Sign(usual.With("scope", wide))), wide)

	valid := signers[0].Sign(usual)
	for token, verdict := range map[string]string{
		signer.Sign(usual.With("jti", "stolen")):                                   "key_revoked",
		signer.Sign(usual.With("exp", past).With("sub", strings.Repeat("s", 255))): "key_expired",
		signer.Sign(usual.With("nbf", past+3600)):                                  "key_unknown",
		signer.Sign(usual.With("org", wide[:2000])):                                "key_unknown",
		jwttest.NewKey("ES256", "e").Sign(usual):                                   "key_unknown",
		valid[:strings.LastIndex(valid, ".")]:                                      "key_unknown",
		signer.Sign(usual.With("scope", strings.Repeat("s", jwt.MaxToken*3/4))):    "bad_request",
	} {
		p.want(p.decided("GET", "/docs", as(token)), verdict)
	}
	if a := p.decided("POST", "/tollgate/sessions", as(signer.Sign(usual.With("purpose", "a session")))); a.status != http.StatusCreated {
		p.Errorf("a new session got %v", a)
	}
}
