package e2e

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/port"
)

func claims(iss, tenant, subject string) jwttest.Claims {
	now := time.Now().Unix()
	return jwttest.Claims{"iss": iss, "aud": "api", "org": tenant, "sub": subject, "scope": "read", "iat": now - 60, "exp": now + 3600}
}

// putIssuer puts one whose iss is its id.
func putIssuer(id, keysField, keys string) object {
	return object{"putIssuer": object{"id": id, "issuer": id, "audience": "api", "tenantClaim": "org", "tenants": []string{"*"}, keysField: keys}}
}

func revokeJWT(issuer, by, value string) object {
	return object{"revokeJwt": object{"issuer": issuer, by: value}}
}

func putAnonymous(tenant string, anonymous bool) object {
	return object{"putTenant": object{"id": tenant, "anonymous": anonymous}}
}

// A provider serves a key set that a test can change. With none it is down.
type provider struct {
	*httptest.Server
	keys atomic.Value
}

func newProvider(t *testing.T) (p *provider, ca string) {
	p, ca = new(provider), filepath.Join(t.TempDir(), "ca.pem")
	p.keys.Store("")
	p.Server = httptest.NewTLSServer(http.HandlerFunc(func(rw http.ResponseWriter, _ *http.Request) {
		if keys := p.keys.Load().(string); keys != "" {
			io.WriteString(rw, keys)
		} else {
			rw.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(p.Close)
	world{T: t}.must(os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: p.Certificate().Raw}), 0o600))
	return p, ca
}

func TestCallersWithoutKeys(t *testing.T) {
	idp, ca := newProvider(t)
	api := httptest.NewServer(http.HandlerFunc(tellCaller))
	t.Cleanup(api.Close)
	proxyPort, err := port.Reserve("")
	world{T: t}.must(err)
	t.Cleanup(func() { proxyPort.Release() })
	w := up(t, cluster.Options{Tune: cluster.Tuning{
		Keeper: func(k *config.Keeper) {
			if k.JWKS = (config.JWKS{Refresh: time.Second, CA: ca}); !strings.HasPrefix(k.Name, "us-east/") {
				k.JWKS.AllowPrivate = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
			}
		},
		Gate: func(g *config.Gate) {
			if g.TellKey, g.KeyHeader = true, "X-Api-Key"; g.Name == "eu-west/gate-0" {
				g.Proxy = &config.Proxy{Listen: proxyPort.Address(), Upstream: api.URL}
			}
		},
	}})
	w.together(map[string]func(world){
		"every way to ask": func(w world) { w.everyWayToAsk("http://" + proxyPort.Address()) },
		"costs":            func(w world) { w.costsAreChargedAndBilled("http://" + proxyPort.Address()) },
		"a provider":       func(w world) { w.followsProvider(idp) },
		"a subject":        aSubjectIsLikeAKey,
		"the plan":         aRuleSeesThePlan,
	})
	w.step("revocations last", revocationsOfJWTsLast)
}

func tellCaller(rw http.ResponseWriter, r *http.Request) {
	io.WriteString(rw, r.Header.Get("Tollgate-Tenant")+" "+r.Header.Get("Tollgate-Key-Id"))
}

// ways returns a function for each way to ask, which gives a call's status and, for a 200, whom the API is told of.
func (w world) ways(proxy string) map[string]func(c call, path string) (int, string) {
	g := w.gate("eu-west")
	conn, err := grpc.NewClient(g.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	w.must(err)
	w.Cleanup(func() { conn.Close() })
	behindMiddleware := httptest.NewServer(w.client(client.Config{KeyHeader: "X-Api-Key"}, g).Middleware(http.HandlerFunc(tellCaller), nil))
	w.Cleanup(behindMiddleware.Close)
	through := func(url string) func(call, string) (int, string) {
		return func(c call, path string) (int, string) { a := send("GET", url+path, c, ""); return a.status, a.body }
	}
	return map[string]func(call, string) (int, string){
		"the gate's proxy":               through(proxy),
		"the middleware, and the stream": through(behindMiddleware.URL),
		"forward-auth": func(c call, path string) (int, string) {
			a := w.check(g, c.to("GET", path))
			return a.status, a.Get("Tollgate-Tenant") + " " + a.Get("Tollgate-Key-Id")
		},
		"Envoy": func(c call, path string) (int, string) {
			headers, request := object{}, new(authv3.CheckRequest)
			for name, values := range c {
				headers[strings.ToLower(name)] = values[0]
			}
			text, _ := json.Marshal(object{"attributes": object{
				"source":  object{"address": object{"socketAddress": object{"address": "203.0.113.7"}}},
				"request": object{"http": object{"method": "GET", "path": path, "headers": headers}},
			}})
			w.must(protojson.Unmarshal(text, request))
			got, err := authv3.NewAuthorizationClient(conn).Check(w.Context(), request)
			w.must(err)
			if denied := got.GetDeniedResponse(); denied != nil {
				return int(denied.Status.Code), ""
			}
			told := map[string]string{}
			for _, h := range got.GetOkResponse().GetHeaders() {
				told[h.Header.Key] = h.Header.Value
			}
			return 200, told["tollgate-tenant"] + " " + told["tollgate-key-id"]
		},
	}
}

func (w world) everyWayToAsk(proxy string) {
	tenant, _ := w.customer()
	var signers []jwttest.Key
	for _, algorithm := range jwttest.Algorithms {
		signers = append(signers, jwttest.NewKey(algorithm, algorithm))
	}
	w.everywhere(call{}.to("GET", "/docs"), "key_unknown")
	made := w.publish(putAnonymous("public", true), putRule("public", "docs", `permit (principal, action, resource) when { resource.path == "/docs" };`))
	w.publish(putIssuer("ways", "jwks", jwttest.Set(signers...)), revokeJWT("ways", "jti", "stolen"))
	for name, ask := range w.ways(proxy) {
		expect := func(c call, path string, status int, who string) {
			w.Helper()
			w.eventually(func() error {
				if got, told := ask(c, path); got == 503 {
					return fmt.Errorf("%s decides nothing", name)
				} else if got != status || got == 200 && told != who {
					w.Errorf("%s answered %d %q to %.80v for %s; want %d %q", name, got, told, c, path, status, who)
				}
				return nil
			})
		}
		expect(call{}, "/docs", 200, "public ")
		expect(call{}, "/v1/charges", 403, "")
		for _, bad := range []string{"", "Bearer", "Bearer wrong", "Bearer eyJ.a.b", "Digest x", "Basic !!!", "Basic Og==", "Basic OnNlY3JldA==", "wrong"} {
			expect(call{}.with("Authorization", bad), "/docs", 401, "")
		}
		expect(call{}.with("X-Api-Key", ""), "/docs", 401, "")
		expect(call{}.with("Tollgate-Session", "tgs_wrong"), "/docs", 401, "")
		valid := claims("ways", tenant, "alice").With("jti", name) // so that each way is the first to show its tokens
		for _, signer := range signers {
			expect(as(signer.Sign(valid)), "/docs", 200, tenant+" ways/alice")
		}
		expect(as(signers[0].Sign(valid.With("pad", strings.Repeat("x", 5400)))), "/docs", 200, tenant+" ways/alice")
		expect(as(signers[2].Sign(valid.With("scope", strings.Repeat("é", 2800)))), "/docs", 200, tenant+" ways/alice")
		expect(as(signers[0].Sign(valid)[:300]), "/docs", 401, "")
		expect(as(signers[1].Sign(valid.With("jti", "stolen"))), "/docs", 401, "")
		expect(as(jwttest.NewKey("ES256", "ES256").Sign(valid)), "/docs", 401, "")
	}

	// The client tests a caller's older token with a call of its own, whose answer must not be an anonymous allow.
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	c := w.client(client.Config{}, w.gate("us-west"))
	c.Observe(made + 1)
	if a, err := c.Check(ctx, client.Call{Key: "wrong", Method: "GET", URI: "/docs", IP: netip.MustParseAddr("192.0.2.1"), MinVersion: made}); err == nil && a.Allowed() {
		w.Errorf("a wrong key was allowed as %q", a.Tenant)
	}

	w.says(`no credential, so it was decided as tenant "public"`, "why", w.decide(w.gate("us-west"), call{}).Get("Tollgate-Decision-Id"))
	w.says(`"docs" of tenant "public" permits`, "explain", "--anonymous", "GET", "/docs")
	w.eventually(func() error { return createSession(w.gate("us-west"), call{}, "").unless("key_unknown") })
	for _, change := range []object{putAnonymous("second", true), putTenant("public", true)} {
		if o := w.settle("us-west", "", change); o.Status != 400 {
			w.Errorf("%v got %+v", change, o)
		}
	}
	moved := w.publish(putAnonymous("second", true), putAnonymous("public", false))
	w.everywhere(call{}.to("GET", "/docs"), "no_rule")
	w.says("anonymous: true", "undo", fmt.Sprint(moved))
	w.everywhere(call{}.to("GET", "/docs").at(w.publish()), allow)
}

// says runs a command, and wants some words from it.
func (w world) says(words string, args ...string) {
	w.Helper()
	if said := w.output(w.operator("us-west", args...)); !strings.Contains(said, words) {
		w.Errorf("tollgate %s does not say %q:\n%s", args[0], words, said)
	}
}

func (w world) followsProvider(idp *provider) {
	tenant, _ := w.customer()
	old, next := jwttest.NewKey("RS256", "old"), jwttest.NewKey("EdDSA", "next")
	byOld, byNext := as(old.Sign(claims("followed", tenant, "alice"))), as(next.Sign(claims("followed", tenant, "alice")))
	becomes := func(c call, verdict string) {
		w.Helper()
		var a answer
		w.eventually(func() error { a = w.decide(w.gate("ap-south"), c); return a.unless(verdict) })
		w.everywhere(c.at(a.version), verdict)
	}
	listed := func(region, words string) {
		w.Helper()
		w.eventually(func() error {
			if said := w.output(w.operator(region, "issuer", "list")); !strings.Contains(said, words) {
				return fmt.Errorf("the list does not say %q:\n%s", words, said)
			}
			return nil
		})
	}
	idp.keys.Store(jwttest.Set(old))
	w.publish(putIssuer("followed", "jwksUrl", idp.URL)) // by way of the one keeper that may not reach it
	listed("us-east", "allow_private")
	becomes(byOld, allow)
	w.everywhere(byNext, "key_unknown")

	idp.keys.Store("")
	listed("us-west", "503")
	w.publish(putIssuer("followed", "jwksUrl", idp.URL))
	w.everywhere(byOld, allow)

	idp.keys.Store(jwttest.Set(next))
	becomes(byNext, allow)
	becomes(byOld, "key_unknown")
	w.says("fetch the keys of issuer followed: EdDSA next", "audit", "-n", "0")
}

func aSubjectIsLikeAKey(w world) {
	tenant, _ := w.customer()
	signer, g := jwttest.NewKey("ES256", ""), w.gate("ap-east")
	alice, bob := claims("subjects", tenant, "alice"), claims("subjects", tenant, "bob")
	w.publish(putIssuer("subjects", "jwks", jwttest.Set(signer)),
		putRule(tenant, "not-alice", `forbid (principal == Key::"subjects/alice", action == Action::"DELETE", resource);`),
		object{"putLimit": object{"tenant": tenant, "name": "none", "limit": 0, "windowSeconds": 1, "key": "subjects/bob"}})
	s := w.session("us-west", signer.Sign(alice), 900)
	w.everywhere(as(signer.Sign(alice.With("jti", "renewed"))).in(s), allow)
	w.everywhere(as(signer.Sign(bob)).in(s), "session_invalid")
	if a := w.decide(g, as(signer.Sign(bob))); a.status != 429 {
		w.Errorf("a subject whose limit is zero got %v", a)
	}
	for words, c := range map[string]call{
		`The rule "not-alice"`:  as(signer.Sign(alice)).to("DELETE", "/"),
		"JWT of subjects/alice": as(signer.Sign(alice.With("exp", 5))),
		"its aud is not":        as(signer.Sign(alice.With("aud", "web"))),
		"a tenant that does no": as(signer.Sign(alice.With("org", "nobody"))),
	} {
		w.says(words, "why", w.decide(g, c).Get("Tollgate-Decision-Id"))
	}
}

func aRuleSeesThePlan(w world) {
	tenant, key := w.customer()
	w.publish(putPlan("exporters"), putRule(tenant, "exports", `forbid (principal, action, resource) unless { principal has plan && principal.plan == "exporters" };`))
	w.everywhere(as(key), "rule")
	w.publish(object{"putTenant": object{"id": tenant, "allowByDefault": true, "plan": "exporters"}})
	w.everywhere(as(key), allow)
}

func revocationsOfJWTsLast(w world) {
	tenant, _ := w.customer()
	signer := jwttest.NewKey("EdDSA", "one")
	token := func(subject string) jwttest.Claims {
		return claims("lasting", tenant, subject).With("jti", subject+"'s")
	}
	put := putIssuer("lasting", "jwks", jwttest.Set(signer))
	w.publish(put, putIssuer("doomed", "jwks", jwttest.Set(signer)))
	want := map[string]string{}
	expect := func(verdict string, c jwttest.Claims) { want[signer.Sign(c)] = verdict }
	check := func() {
		w.Helper()
		version := w.publish()
		for _, token := range slices.Sorted(maps.Keys(want)) {
			w.everywhere(as(token).at(version), want[token])
		}
	}
	ahead := token("alice").With("iat", time.Now().Unix()+2)
	w.everywhere(as(signer.Sign(ahead)), allow)
	both := w.publish(revokeJWT("lasting", "subject", "alice"), revokeJWT("lasting", "jti", "bob's"), putLimit(tenant, "api", 1e6, 1))
	expect("key_revoked", ahead)
	expect("key_revoked", token("bob"))
	expect(allow, token("bob").With("jti", "another"))
	check()
	w.says(fmt.Sprintf("version %d: the token or its subject was revoked", both), "why", w.decide(w.gate("us-west"), as(signer.Sign(ahead))).Get("Tollgate-Decision-Id"))

	w.says("is undone", "undo", fmt.Sprint(both))
	w.says("put issuer lasting", "undo", fmt.Sprint(w.publish(object{"deleteIssuer": object{"id": "lasting"}})))
	w.fault(cluster.Stop, w.gate("us-west").Name, w.gate("ap-east").Name) // one starts from its copy, and the other from a snapshot
	w.must(os.RemoveAll(filepath.Join(filepath.Dir(w.gate("ap-east").Config), "data")))
	w.fault(cluster.Start, cluster.All)
	check()

	backup, trail := filepath.Join(w.TempDir(), "backup"), filepath.Join(w.TempDir(), "trail")
	since := w.publish()
	w.output(w.operator("eu-west", "backup", backup))
	w.says("revoked 0 tokens and 1 subject", "jwt", "revoke", "lasting", "--subject", "carol", "--wait")
	w.publish(object{"deleteIssuer": object{"id": "doomed"}}, putAnonymous("public", false))
	w.must(os.WriteFile(trail, []byte(w.output(w.operator("eu-west", "audit", "--since", fmt.Sprint(since), "-n", "0", "--json"))), 0o600))
	var signedInAgain jwttest.Claims
	w.eventually(func() error {
		signedInAgain = token("carol").With("iat", time.Now().Unix())
		return w.decide(w.gate("us-west"), as(signer.Sign(signedInAgain))).unless(allow)
	})
	for _, k := range w.Keepers() {
		w.fault(cluster.Wipe, k.Name)
	}
	w.output(w.command("tollgate", "restore", backup, "--config", w.keeper("ap-east").Config))
	w.fault(cluster.Start, cluster.All)
	w.must(w.WaitCurrent(w.Context()))
	for _, g := range w.Gates() {
		w.eventually(func() error { return w.check(g, as(signer.Sign(token("carol")))).unless("stale") })
	}
	w.output(w.operator("eu-west", "replay", trail))
	w.whole()
	expect("key_revoked", token("carol"))
	expect(allow, signedInAgain)
	expect("key_unknown", claims("doomed", tenant, "dave"))
	check()
	w.everywhere(call{}.to("GET", "/docs"), "key_unknown")
}

// TestCallersRecipes does as docs/callers.md says, in the manner of TestTutorial.
func TestCallersRecipes(t *testing.T) {
	t.Parallel()
	clustertest.Reserve(t)
	w, signer := world{T: t}, jwttest.NewKey("RS256", "one")
	page, err := os.ReadFile("../docs/callers.md")
	w.must(err)
	script := w.dev()
	script += fmt.Sprintf("echo '%s' >keys.json; JWT=%s\n", jwttest.Set(signer), signer.Sign(claims("https://login.example", "acme", "alice")))
	w.follow(script, string(page))
}
