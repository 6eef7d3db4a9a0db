package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
)

func sessions(w world) {
	tenant, key := w.customer()
	sibling := newKey()
	w.publish(putKey(tenant, sibling))
	var s session
	for _, region := range w.besides() {
		s = w.session(region, key, 900)
		if left := time.Until(s.ExpiresAt); left < 890*time.Second || left > 901*time.Second {
			w.Errorf("a session of 900 s expires in %v", left)
		}
		for _, g := range w.Gates() {
			a := w.check(g, as(key).in(s))
			if a.verdict == "session_ahead" {
				a = w.check(g, as(key).in(s).waiting())
			}
			if a.verdict != allow || a.Get("Tollgate-Session-Id") != s.ID || a.version < s.Version {
				w.Errorf("%s answered %v for %+v of %s", g.Name, a, s, region)
			}
		}
	}
	w.everywhere(as(sibling).in(s), "session_invalid")
	for _, forged := range []string{"forged", s.ID, s.Token[:len(s.Token)-1], s.Token + "0"} {
		w.everywhere(as(key).in(session{Token: forged}), "session_invalid")
	}
	if a := endSession(w.gate("us-west"), as(sibling).in(s)); a.verdict != "session_invalid" {
		w.Errorf("another key tried to end the session, and got %v", a)
	}

	kept := w.session("us-east", key, 900)
	ended := endSession(w.gate("us-west"), as(key).in(s).waiting())
	if ended.status != 204 || ended.version <= s.Version {
		w.Fatalf("ending the session of version %d got %v", s.Version, ended)
	}
	w.everywhere(as(key).in(s).at(ended.version), "session_invalid")
	w.everywhere(as(key).in(kept), allow)
	w.publish(revokeKey(key))
	w.everywhere(as(key).in(kept), "key_revoked")
}

func sessionsExpire(w world) {
	_, key := w.customer()
	s := w.session("eu-west", key, 4)
	w.want(w.decide(w.gate("ap-east"), as(key).in(s)), allow)
	time.Sleep(time.Until(s.ExpiresAt.Add(100 * time.Millisecond)))
	w.everywhere(as(key).in(s), "session_invalid")
}

func sessionsNeedAGoodKey(w world) {
	const good = `{"ttl_seconds": 900}`
	g, key := w.gate("us-west"), newKey()
	w.want(createSession(g, as(key), good), "key_unknown")

	// Neither rules nor quota stand in the way.
	w.publish(putTenant("shut", false), putKey("shut", key), putLimit("shut", "api", 0, 60))
	s := w.session("us-west", key, 900)
	if a := endSession(g, as(key).in(s).waiting()); a.status != 204 {
		w.Errorf("ending it got %v", a)
	}
	for _, body := range []string{``, `{}`, `{"ttl_seconds": "900"}`, `{"ttl_seconds": 900.0, "note": "x"}`} {
		if a := createSession(g, as(key), body); a.status != 201 {
			w.Errorf("%q got %v", body, a)
		}
	}
	for _, body := range []string{`{`, `{"ttl_seconds": -1}`, `{"ttl_seconds": "long"}`, `{"ttl_seconds": 1e30}`, `{"ttl_seconds": 1.5}`, `{"ttl": 5}`} {
		w.want(createSession(g, as(key), body), "bad_request")
	}
	w.publish(revokeKey(key))
	w.want(createSession(g, as(key), good), "key_revoked")
}

func TestOneTenantCannotFloodTheLogWithSessions(t *testing.T) {
	const allowance, flood = 5, 200
	w := up(t, cluster.Options{Tune: cluster.Tuning{Gate: func(g *config.Gate) { g.SessionsPerSecond = allowance }}})
	_, greedy := w.customer()
	_, modest := w.customer()
	began, answers := time.Now(), make(chan answer)
	for range flood {
		go func() { answers <- createSession(w.gate("us-east"), as(greedy), `{"ttl_seconds": 60}`) }()
	}
	w.session("us-east", modest, 60)
	created := 0
	for range flood {
		if a := <-answers; a.status == 201 {
			created++
		} else if a.status != 429 || a.Get("Retry-After") == "" {
			w.Errorf("got %v", a)
		}
	}
	if took := time.Since(began); created == 0 || float64(created) > allowance*(1+took.Seconds()) {
		w.Errorf("%d sessions were created in %v, at %d a second", created, took, allowance)
	}
}

func TestSessionsHaveACapOverAllTenantsAndGates(t *testing.T) {
	w := up(t, cluster.Options{Tune: cluster.Tuning{Gate: func(g *config.Gate) { g.MaxSessions = 3 }}})
	_, first := w.customer()
	_, second := w.customer()
	for range 3 {
		w.session("us-east", first, 600)
	}
	time.Sleep(2 * time.Second) // every lease now rests on a proof that counted them
	w.want(createSession(w.gate("eu-west"), as(second), `{"ttl_seconds": 60}`), "limit_reached")
}

func TestAnOperatorListsAKeysSessions(t *testing.T) {
	w := up(t, cluster.Options{})
	_, key := w.customer()
	_, other := w.customer()
	w.session("us-east", other, 600)
	w.session("us-east", key, 1)
	live := w.session("us-east", key, 600)
	time.Sleep(time.Second)

	out, err := w.command("tollgate", "session", "list", "--key-id", keyID(key), "--admin", w.keeper("eu-west").Admin, "--token", w.AdminToken).Output()
	if rows := strings.Split(strings.TrimSpace(string(out)), "\n"); err != nil || len(rows) != 2 || !strings.HasPrefix(rows[1], live.ID+" ") {
		w.Errorf("want a heading and session %s alone, got %v:\n%s", live.ID, err, out)
	}
}
