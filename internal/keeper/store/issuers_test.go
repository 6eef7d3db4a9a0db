package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

func issuerWith(keysField, keys string) *nodev1.Command {
	return edit("", `{"putIssuer": {"id": "main", "issuer": "iss", "audience": "api", "tenants": ["acme"], %q: %q}}`, keysField, keys)
}

func (r *rig) withTenantForTokens() *follower {
	r.saves(edit("", `{"putTenant": {"id": "acme", "allowByDefault": true}}`))
	return r.follower()
}

// expect asks a gate that has followed the feed, and one that has just loaded a snapshot, at the time that the token was issued.
func (f *follower) expect(key jwttest.Key, issued int64, want policy.Reason) {
	f.t.Helper()
	f.catchUp()
	token := key.Sign(jwttest.Claims{"iss": "iss", "aud": "api", "sub": "alice", "iat": issued, "exp": issued + 60})
	call, wall := &policy.Call{Key: []byte(token), Method: []byte("GET"), URI: []byte("/"), IP: []byte("192.0.2.1")}, issued*1e9
	for name, p := range map[string]*policy.Policy{"the feed": f.policy, "a snapshot": f.follower().policy} {
		v := new(policy.Verdict)
		p.Verify(call, wall, 10, v)
		if p.Decide(call, wall, v); v.Reason != want {
			f.t.Fatalf("by %s, a token of %s issued at %d got %q; want %q", name, key.KeyID, issued, v.Reason, want)
		}
	}
}

func (r *rig) refuses(c *nodev1.Command, words string) {
	r.t.Helper()
	if refusal := r.do(c).Refusal; refusal == nil || !strings.Contains(refusal.Message, words) {
		r.t.Fatalf("got %v; want a refusal with %q", refusal, words)
	}
}

func TestFetchedKeysFollowOnlyTheStateThatTheyWereFetchedFor(t *testing.T) {
	r := open(t, vfs.NewMem())
	f, old, next := r.withTenantForTokens(), jwttest.NewKey("EdDSA", "old"), jwttest.NewKey("EdDSA", "next")
	fetched := func(follows uint64, key jwttest.Key) *nodev1.Command {
		return &nodev1.Command{Kind: &nodev1.Command_FetchedKeys{FetchedKeys: &nodev1.FetchedKeys{Issuer: "main", Jwks: jwttest.Set(key), Follows: follows}}}
	}
	put := r.saves(issuerWith("jwksUrl", "https://one.example")).Version
	f.expect(old, 100, policy.KeyUnknown)
	first := r.saves(fetched(put, old)).Version
	f.expect(old, 100, policy.Allowed)
	r.saves(fetched(first, next))
	r.refuses(fetched(first, old), "has changed")
	f.expect(old, 100, policy.KeyUnknown)

	again := r.saves(issuerWith("jwksUrl", "https://one.example")).Version
	f.expect(next, 100, policy.Allowed)
	moved := r.saves(issuerWith("jwksUrl", "https://two.example")).Version
	f.expect(next, 100, policy.KeyUnknown)
	r.refuses(fetched(again, next), "has changed")
	r.saves(fetched(moved, old))
	if _, refusal := r.undo(moved); refusal != nil {
		t.Errorf("a fetch stands in the way of an undo: %v", refusal)
	}
	inline := r.saves(issuerWith("jwks", jwttest.Set(next))).Version
	r.refuses(fetched(inline, old), "has changed")
	f.expect(old, 100, policy.KeyUnknown)
	f.expect(next, 100, policy.Allowed)
}

func TestASubjectIsRevokedByTheLaterOfTwoClocks(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, time.Hour} {
		r := open(t, vfs.NewMem())
		f, key := r.withTenantForTokens(), jwttest.NewKey("EdDSA", "one")
		r.saves(issuerWith("jwks", jwttest.Set(key)))
		revoke := edit("", `{"revokeJwt": {"issuer": "main", "subject": "alice", "issuedThrough": "2100-01-01T00:00:00Z"}}`)
		logTime := r.entry(new(nodev1.Command)).Time
		revoke.Author = &nodev1.Author{Actor: "root", Time: logTime + ahead.Milliseconds()}
		r.saves(revoke)
		now := max(logTime, revoke.Author.Time) / 1000
		if through := r.trail(AuditQuery{})[0].Changes[0].GetRevokeJwt().IssuedThrough.Seconds; through < now+3 || through > now+4 {
			t.Errorf("at %d, the trail says that it reaches %d", now, through)
		}
		r.saves(edit("", `{"revokeJwt": {"issuer": "main", "subject": "alice", "issuedThrough": "1971-01-01T00:00:00Z"}}, {"deleteIssuer": {"id": "main"}}`))
		r.saves(issuerWith("jwks", jwttest.Set(key)))
		f.expect(key, now+3, policy.KeyRevoked)
		f.expect(key, now+5, policy.Allowed)
	}
}

func TestIssuersAndRevocationsAreBounded(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(editOfEach(0, MaxIssuers, `{"putIssuer": {"id": "i%d"}}`))
	r.refuses(edit("", `{"putIssuer": {"id": "more"}}`), "1001 issuers")
	r.saves(edit("", `{"putIssuer": {"id": "more"}}, {"putIssuer": {"id": "i1"}}, {"deleteIssuer": {"id": "i0"}}`))
	r.refuses(edit("", `{"putIssuer": {"id": "i0"}}`), "1001 issuers")

	thief, revoke := &nodev1.Author{Actor: "token:stolen"}, `{"revokeJwt": {"issuer": "i1", "jti": "a"}}`
	must(t, r.db.Set(jwtRevocationCountRow(thief), number(uint64(MaxJWTRevocations-1)), pebble.NoSync))
	r.saves(by(thief, edit("", "%s", revoke)))
	r.refuses(by(thief, edit("", "%s", revoke)), "use another token")
	r.saves(edit("", "%s", revoke))
}

func TestAtMostOneTenantIsAnonymous(t *testing.T) {
	r := open(t, vfs.NewMem())
	put := func(tenants ...string) *nodev1.Command {
		return edit("", `{"putTenant": {%s}}`, strings.Join(tenants, `}}, {"putTenant": {`))
	}
	is := func(want string) {
		t.Helper()
		r.view(func(v *View) {
			if got := v.AnonymousTenant(); got != want || want != "" && !v.Tenant(want).GetAnonymous() {
				t.Fatalf("the anonymous tenant is %q; want %q", got, want)
			}
		})
	}
	on, off := `"id": %q, "anonymous": true`, `"id": %q, "anonymous": false`
	r.saves(put(`"id": "open", "allowByDefault": true`))
	r.refuses(put(fmt.Sprintf(on, "a"), fmt.Sprintf(on, "b")), "only one")
	r.refuses(put(fmt.Sprintf(on, "open")+`, "keepDefault": true`), "allow by default")
	made := r.saves(put(fmt.Sprintf(on, "a"))).Version
	undo, _ := r.undo(made)
	r.saves(undo)
	is("")
	r.saves(put(fmt.Sprintf(on, "a")))
	r.saves(put(`"id": "a"`))
	r.saves(edit("", `{"suspendTenant": {"id": "a"}}`))
	is("a")
	r.refuses(put(`"id": "a", "allowByDefault": true`), "allow by default")
	r.refuses(put(fmt.Sprintf(on, "b")), "only one")
	r.saves(put(fmt.Sprintf(on, "b"), fmt.Sprintf(off, "a")))
	is("b")
	r.saves(put(fmt.Sprintf(off, "b") + `, "allowByDefault": true`))
	is("")
}
