package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/jwks"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A login is an identity provider, with a key of its own.
type login struct {
	iss string
	key jwttest.Key
}

func newLogin(iss string) login { return login{iss, jwttest.NewKey("EdDSA", "one")} }

// put returns the change that puts an issuer whose audience is its id.
func (l login) put(id, tenant string) string {
	return fmt.Sprintf(`{"putIssuer": {"id": %q, "audience": %[1]q, "issuer": %q, "tenants": [%q], "jwks": %q}}`, id, l.iss, tenant, jwttest.Set(l.key))
}

// token signs alice in, by a clock that is so far ahead.
func (l login) token(ahead time.Duration, audiences ...string) string {
	now := time.Now().Add(ahead).Unix()
	return l.key.Sign(jwttest.Claims{"iss": l.iss, "aud": audiences, "sub": "alice", "iat": now, "exp": now + 3600})
}

const revokeAlice = `{"revokeJwt": {"issuer": %q, "subject": "alice"}}`

func TestASecondAudienceLiftsNoForbidInSilence(t *testing.T) {
	inTrial(t, func(t trial) {
		l := newLogin("https://login.example")
		t.edit("%s, "+putAcmesRule, l.put("main", "acme"), `forbid (principal == Key::"main/alice", action, resource);`)
		token := l.token(0, "main", "reports", "billing")
		for _, id := range []string{"reports", "billing"} { // the first sorts after main, and is the control
			if t.edit("%s", l.put(id, "acme")); t.allows(token) {
				t.Fatalf("the issuer %q lifted the forbid", id)
			}
		}
		for cedar, want := range map[string]bool{
			`forbid (principal == Key::"billing/alice", action, resource);`:                      false,
			`forbid (principal, action, resource) unless { principal == Key::"billing/alice" };`: false,
			`forbid (principal, action, resource) unless { principal == Key::"main/alice" };`:    true,
		} {
			if t.edit(putAcmesRule, cedar); t.allows(token) != want {
				t.Errorf("with %s the token is allowed: %v", cedar, !want)
			}
		}
	})
}

func TestOneIssuersRevocationRefusesNoOthersSubjectInSilence(t *testing.T) {
	inTrial(t, func(t trial) {
		for _, isses := range [][2]string{{"https://one.example", "https://two.example"}, {"https://shared.example", "https://shared.example"}} { // the first is the control
			acme, globex := newLogin(isses[0]), newLogin(isses[1])
			if !t.savesInSilence("%s, %s", acme.put("acme", "acme"), globex.put("globex", "globex")) {
				continue
			}
			token := globex.token(0, "globex")
			if !t.allows(token) {
				t.Fatal("control: globex's token never passed")
			}
			if t.savesInSilence(revokeAlice, "acme") && !t.allows(token) {
				t.Fatalf("acme's subject was revoked with no warning, and globex's token from %s is refused", globex.iss)
			}
		}
	})
}

func TestASubjectsRevocationRefusesJustItsEarlierTokens(t *testing.T) {
	const keptOld, refusedNew = "a token from before the revocation is allowed", "a token from after the revocation is refused"
	for name, c := range map[string]struct {
		bug, symptom     string
		provider, keeper time.Duration // how far each one's clock is ahead of the log's time
	}{
		"right clocks":               {},
		"a provider that is ahead":   {"EV11", keptOld, 10 * time.Second, 0},
		"a provider that dates back": {"EV11", refusedNew, -5 * time.Minute, 0},
		"a keeper that is ahead":     {keeper: 30 * 24 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			if c.bug != "" && knownbug.Shows(t, c.bug, c.symptom) {
				return
			}
			inTrial(t, func(t trial) {
				l := newLogin("https://login.example")
				t.edit("%s", l.put("main", "acme"))
				earlier := l.token(c.provider, "main")
				time.Sleep(time.Second)
				revocation := editOf(changeOf(t.T, fmt.Sprintf(revokeAlice, "main")))
				revocation.Author = &nodev1.Author{Actor: "root", Time: time.Now().Add(c.keeper).UnixMilli()}
				payload, _ := proto.Marshal(revocation)
				_, err := t.resultOf(t.Service.Log.Propose(t.Context(), payload))
				t.must(err)
				time.Sleep(12 * time.Second)
				if t.allows(earlier) {
					t.Error(keptOld)
				}
				if !t.allows(l.token(c.provider, "main")) {
					t.Error(refusedNew)
				}
			})
		})
	}
}

func TestAnUndoBringsAnIssuersKeysBack(t *testing.T) {
	inTrial(t, func(t trial) {
		const put = `{"putIssuer": {"id": "main", "audience": "main", "issuer": %q, "tenants": ["acme"], "jwksUrl": "%[1]s/%s"}}`
		l, outage := newLogin("https://login.example"), error(nil)
		keys, _ := jwt.ParseKeySet(jwttest.Set(l.key))
		t.keySets.Every, t.keySets.Log = time.Minute, slog.New(slog.DiscardHandler)
		t.keySets.Fetch = func(context.Context, string) (jwks.Answer, error) { return jwks.Answer{Keys: keys}, outage }
		t.edit(put, l.iss, "keys")
		outage = errors.New("the provider is down")
		if t.edit(put, l.iss, "keys"); !t.allows(l.token(0, "main")) {
			t.Fatal("control: the outage alone refuses the token")
		}
		moved := t.edit(put, l.iss, "mirror")
		_, err := t.Undo(t.as("root"), connect.NewRequest(&v1.UndoRequest{Version: moved.Version}))
		if t.must(err); !t.allows(l.token(0, "main")) {
			t.Error("after the undo, the token is refused")
		}
	})
}

func TestARevocationThatSparesAStrangerStillFollowsItsProvider(t *testing.T) {
	inTrial(t, func(t trial) {
		own, stranger := newLogin("https://shared.example"), newLogin("https://shared.example")
		t.edit(`{"putTenant": {"id": "initech", "allowByDefault": true}}, %s, %s, %s`, own.put("main", "acme"), own.put("twin", "initech"), stranger.put("other", "globex"))
		t.edit(revokeAlice, "main")
		t.edit(`{"deleteIssuer": {"id": "main"}}, %s`, own.put("renamed", "acme"))
		if twin, renamed, other := t.allows(own.token(0, "twin")), t.allows(own.token(0, "renamed")), t.allows(stranger.token(0, "other")); twin || renamed || !other {
			t.Errorf("allowed at the twin: %v, under the new id: %v, at the stranger: %v", twin, renamed, other)
		}
	})
}

func TestARevocationSparesOnlyTheKeysThatStrangersHad(t *testing.T) {
	inTrial(t, func(t trial) {
		const iss = "https://shared.example"
		own, unseen, stranger := newLogin(iss), newLogin(iss), newLogin(iss)
		t.edit(`{"putTenant": {"id": "initech", "allowByDefault": true}}, %s, %s`, own.put("main", "acme"), stranger.put("other", "globex"))
		t.edit(revokeAlice, "main")
		t.edit(`{"deleteIssuer": {"id": "main"}}`)
		for _, id := range []string{"later", "other"} {
			for key, l := range map[string]login{"its issuer's key": own, "a key that no issuer had": unseen} {
				if t.edit("%s", l.put(id, "initech")); t.decide(l.token(0, id), "GET", "/") != policy.KeyRevoked {
					t.Errorf("a token by %s is not revoked at the issuer %q", key, id)
				}
			}
		}
	})
}

func TestSparingAStrangerUndoesNoOtherRevocation(t *testing.T) {
	inTrial(t, func(t trial) {
		t.edit(`{"putTenant": {"id": "initech", "allowByDefault": true}}`)
		logins, tokens, revoked := map[string]login{}, map[string][]string{}, map[string]int{}
		for _, id := range []string{"acme", "globex", "initech"} {
			logins[id] = newLogin("https://shared.example")
			t.edit("%s", logins[id].put(id, id))
		}
		for round, at := range []string{"acme", "globex", "acme", "acme", "initech"} {
			for id, l := range logins {
				tokens[id] = append(tokens[id], l.token(0, id))
			}
			t.edit(revokeAlice, at)
			revoked[at] = round + 1
			for id := range logins {
				for n, token := range tokens[id] {
					if want := n >= revoked[id]; t.allows(token) != want {
						t.Errorf("after round %d, %s's token of round %d is allowed: %v", round, id, n, !want)
					}
				}
			}
			time.Sleep(6 * time.Second)
		}
		t.edit(`{"deleteIssuer": {"id": "acme"}}, %s`, logins["acme"].put("renamed", "acme"))
		if t.edit(revokeAlice, "globex"); t.allows(logins["acme"].token(-time.Minute, "renamed")) {
			t.Error("a revocation at globex brought back a token that acme had revoked")
		}
	})
}

func TestAReplayedRevocationSparesNobody(t *testing.T) {
	inTrial(t, func(t trial) {
		own, other := newLogin("https://shared.example"), newLogin("https://shared.example")
		t.edit("%s, %s", own.put("main", "acme"), other.put("eu", "globex"))
		if t.edit(`{"revokeJwt": {"issuer": "main", "iss": %q, "subject": "alice"}}`, own.iss); t.allows(other.token(0, "eu")) {
			t.Error("it spares a key by the issuers of the backup")
		}
	})
}
