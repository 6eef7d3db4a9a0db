package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const epoch = 1_800_000_000 * time.Second

func at(node string, seconds float64, status int) exchange {
	sent := epoch + time.Duration(seconds*float64(time.Second))
	return exchange{Node: node, Sent: sent, Got: sent + time.Millisecond, Status: status}
}

func savedAt(seconds float64, version uint64, changes ...change) *edit {
	return &edit{Changes: changes, Tries: []try{{exchange: at("a/keeper", seconds, 200), Version: version}}}
}

// answered is a well-formed answer from the gate of region a.
func answered(q question, seconds float64, version uint64, status int, reason string) *call {
	c := &call{question: q, exchange: at("a/gate", seconds, status), Run: "a/gate#1", Version: version}
	c.Header = map[string]string{"Tollgate-Decision": answers[status].decision, "Tollgate-Reason": reason, "Tollgate-Version": fmt.Sprint(version)}
	if status != 200 {
		c.Header["Content-Type"] = "application/problem+json"
		c.Problem = problem{status, "Refused", answers[status].decision, reason}
		return c
	}
	c.Header["Tollgate-Tenant"] = "acme"
	if q.Session != "" {
		c.Header["Tollgate-Session-Id"] = sessionID(q.Session)
	}
	if q.Method == "POST" {
		c.Header["Tollgate-Window"], c.Header["RateLimit-Policy"], c.Header["RateLimit"] = "api=1800000000", `"api";q=1;w=60`, `"api";r=0`
	}
	return c
}

// honest is a short record that keeps every promise.
func honest() *record {
	token := fmt.Sprintf("tgs_%032x%016x00000000", 7, 2)
	get, post, remove, inSession := plain("k"), plain("k"), plain("k"), plain("k")
	post.Method, remove.Method, inSession.Session = "POST", "DELETE", token
	return &record{
		Edits: []*edit{
			savedAt(0, 1,
				change{PutTenant: &entity{ID: "acme", AllowByDefault: true}},
				change{PutKey: &entity{ID: keyID("k"), Tenant: "acme"}},
				change{PutRule: &entity{Tenant: "acme", ID: "r", Cedar: `forbid (principal, action == Action::"DELETE", resource);`}},
				change{PutLimit: &limit{Tenant: "acme", Name: "api", Limit: 1, Seconds: 60, Method: "POST"}}),
			savedAt(10, 3, change{RevokeKey: &entity{ID: keyID("k")}}),
		},
		Sessions: []*session{{Key: "k", ID: sessionID(token), Token: token, TTL: time.Hour, ExpiresAt: time.Unix(0, int64(epoch+time.Hour+time.Second)),
			Start: try{exchange: at("a/gate", 1, 201), Version: 2}}},
		Calls: []*call{
			answered(post, 2, 2, 200, ""),
			answered(remove, 3, 2, 403, "rule"),
			answered(inSession, 4, 2, 200, ""),
			answered(get, 11.9, 2, 200, ""),
			answered(get, 13, 3, 401, "key_revoked"),
		},
	}
}

func TestAnHonestRecordPasses(t *testing.T) {
	if v := judge(honest()); len(v.broken) > 0 {
		t.Fatal(v)
	}
}

func TestEachLieIsCaught(t *testing.T) {
	add := func(r *record, like int, seconds float64, version uint64, status int, reason string) *call {
		c := answered(r.Calls[like].question, seconds, version, status, reason)
		r.Calls = append(r.Calls, c)
		return c
	}
	for claim, lie := range map[string]func(*record){
		sameVersion: func(r *record) {
			r.Edits[1].Tries = append(r.Edits[1].Tries, try{exchange: at("b/keeper", 20, 200), Version: 9})
		},
		"saved: every success raises":      func(r *record) { r.Edits = append(r.Edits, savedAt(20, 2)) },
		"saved: a read covers":             func(r *record) { r.Reads = []read{{exchange: at("b/keeper", 11, 200), Version: 2}} },
		"saved: nothing is acknowledged":   func(r *record) { r.Darks = []dark{{"a", epoch + 9*time.Second, epoch + 11*time.Second}} },
		tokenHonoured:                      func(r *record) { r.Calls[3].MinVersion = 3 },
		"forward: a running gate's":        func(r *record) { add(r, 3, 2.5, 1, 200, "") },
		"forward: version_ahead only":      func(r *record) { add(r, 3, 5, 0, 503, "version_ahead").MinVersion = 2 },
		revokedInTime:                      func(r *record) { add(r, 3, 12.002, 2, 200, "") },
		"revoked: nothing older":           func(r *record) { r.Fences = []fence{{3, epoch + 11*time.Second}} },
		withinLimit:                        func(r *record) { add(r, 0, 5, 2, 200, "") },
		"bounded: a window by the client":  func(r *record) { add(r, 0, 5, 2, 200, "").Header["Tollgate-Window"] = "api=1800000060" },
		"bounded: the named window is":     func(r *record) { r.Calls[0].Header["Tollgate-Window"] = "api=1799999940" },
		"bounded: an allow names":          func(r *record) { delete(r.Calls[0].Header, "Tollgate-Window") },
		sessionHonoured:                    func(r *record) { add(r, 2, 5, 2, 401, "session_invalid") },
		"sessions: it is never taken":      func(r *record) { r.Calls[2].Header["Tollgate-Session-Id"] = "another" },
		asPolicySays:                       func(r *record) { add(r, 1, 5, 2, 200, "") },
		refusesInDark:                      func(r *record) { r.Darks = []dark{{"", epoch, epoch + 5*time.Second}} },
		"contract: status, decision":       func(r *record) { r.Calls[1].Header["Tollgate-Decision"] = "limit" },
		"contract: 400 comes first":        func(r *record) { r.Calls[1].Malformed = true },
		"contract: an invalid change gets": func(r *record) { r.Edits[1].Refusal = "invalid_argument" },
		alwaysAnswered:                     func(r *record) { r.Calm, r.Calls[1].Status = true, 0 },
		returnsCurrent: func(r *record) {
			r.Faults = []fault{{[]string{"kill", "a"}, epoch + 10500*time.Millisecond, epoch + 11*time.Second}}
		},
		neverWaits: func(r *record) {
			r.Calls = append(r.Calls, &call{Readyz: true, exchange: at("a/gate", 5, 200)})
			for range 100 {
				add(r, 3, 5, 2, 200, "").Got += 60 * time.Millisecond
			}
		},
	} {
		r := honest()
		lie(r)
		if v := judge(r); !strings.Contains(v.String(), ": "+claim) {
			t.Errorf("missed a lie against %q:\n%v", claim, v)
		}
	}
}

func TestEachLieAboutAWindowsRoomIsCaught(t *testing.T) {
	// The limit is two a minute. The calls at 2 s and 4 s spend it, and the one at 5 s is told so.
	spent := func() *record {
		r := honest()
		r.Calm, r.Edits[0].Changes[3].PutLimit.Limit = true, 2
		post := r.Calls[0].question
		r.Calls = []*call{answered(post, 2, 2, 200, ""), answered(post, 4, 2, 200, ""), answered(post, 5, 2, 429, "limit_reached")}
		for i, c := range r.Calls {
			c.Header["RateLimit-Policy"], c.Header["RateLimit"] = `"api";q=2;w=60`, fmt.Sprintf(`"api";r=%d`, max(1-i, 0))
		}
		r.Calls[2].Header["Retry-After"] = "56"
		return r
	}
	if v := judge(spent()); len(v.broken) > 0 {
		t.Fatal(v)
	}
	for claim, lie := range map[string]func(*record){
		reachedWhenSpent: func(r *record) { r.Calls = slices.Delete(r.Calls, 1, 2) },
		reachedIsFinal:   func(r *record) { r.Calm, r.Calls[1].exchange = false, at("a/gate", 6, 200) },
		waitsToTheEnd:    func(r *record) { r.Calls[2].Header["Retry-After"] = "54" },
		remainsNotLow:    func(r *record) { r.Calls[0].Header["RateLimit"] = `"api";r=0` },
	} {
		r := spent()
		lie(r)
		if v := judge(r); len(v.broken) != 1 || v.broken[claim] == 0 {
			t.Errorf("a lie against %q gave:\n%v", claim, v)
		}
	}

	// The false limit_reached, at 5 s, is excused only if it came from a process of an earlier build.
	for _, c := range []struct {
		earlier  bool
		upgraded string
		started  time.Duration
		excused  bool
	}{{true, "a/gate", 5500, true}, {true, "b/gate", 4500, true}, {true, "a/gate", 4500, false}, {false, "a/gate", 5500, false}} {
		r, started := spent(), epoch+c.started*time.Millisecond
		r.Calm, r.Earlier, r.Calls[1].exchange = false, c.earlier, at("a/gate", 6, 200)
		r.Faults = []fault{{[]string{"start", "all"}, epoch, epoch}, {[]string{"upgrade", c.upgraded}, started - 2, started - 1}, {[]string{"start", "all"}, started, started + time.Second}}
		if v := judge(r); (v.broken[reachedIsFinal] == 0) != c.excused {
			t.Errorf("%+v gave:\n%v", c, v)
		}
	}
}

func TestABusyMomentExcusesNoOther(t *testing.T) {
	r := honest()
	for range 100 {
		busy, waited := &call{Readyz: true, exchange: at("a/gate", 8, 200)}, answered(plain("k"), 5, 2, 200, "")
		busy.Got, waited.Got = busy.Got+300*time.Millisecond, waited.Got+60*time.Millisecond
		r.Calls = append(r.Calls, busy, waited, &call{Readyz: true, exchange: at("a/gate", 5, 200)})
	}
	if v := judge(r); v.broken[neverWaits] == 0 {
		t.Error("missed calls that waited for a round trip")
	}
}

func TestRefusingEverybodyIsNoPass(t *testing.T) {
	v := judge(&record{})
	if v.demandEvidence(); len(v.broken) == 0 {
		t.Fatal("an empty record passed")
	}
}
