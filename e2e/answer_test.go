package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/host"
)

// A call is the headers of a request. Its methods return changed copies.
type call http.Header

func as(key string) call { return call{"Authorization": {"Bearer " + key}} }

func (c call) with(name string, values ...string) call {
	c = maps.Clone(c)
	c[http.CanonicalHeaderKey(name)] = values
	return c
}

func (c call) to(method, uri string) call {
	return c.with("X-Forwarded-Method", method).with("X-Forwarded-Uri", uri)
}

func (c call) from(address string) call { return c.with("X-Forwarded-For", address) }
func (c call) in(s session) call        { return c.with("Tollgate-Session", s.Token) }
func (c call) waiting() call            { return c.with("Tollgate-Max-Wait", "2000") }
func (c call) at(version uint64) call {
	return c.with("Tollgate-Min-Version", fmt.Sprint(version))
}

// A verdict is an answer's Tollgate-Reason, or allow.
const allow = "allow"

var verdicts = map[int][]string{
	200: {allow},
	400: {"bad_request"},
	401: {"key_unknown", "key_revoked", "key_expired", "session_invalid", "version_lost"},
	403: {"rule", "no_rule", "tenant_suspended"},
	429: {"limit_reached", "share_empty", "too_many_open"},
	503: {"stale", "version_ahead", "session_ahead", "quota_unavailable", "overloaded"},
}

var decisions = map[int]string{200: "allow", 400: "deny", 401: "deny", 403: "deny", 429: "limit", 503: "retry"}

// An answer is what came back, with status zero if nothing did.
type answer struct {
	http.Header
	status     int
	body       string
	verdict    string
	version    uint64
	sent, came time.Time
	again      func() answer // sends a check once more; nil for any other request
}

func (a answer) refusal() clustertest.Refusal {
	return clustertest.Refusal{Reason: a.verdict, Sent: a.sent, Came: a.came}
}

// lackedOnlyUnits reports whether a gate held a lease, took the key and found no rule against the call, and then could not get units.
// No stall excuses that where one of those steps should have refused.
func (a answer) lackedOnlyUnits() bool { return a.verdict == "quota_unavailable" }

func (a answer) asAllowed() answer {
	a.status, a.verdict = http.StatusOK, allow
	return a
}

func (a answer) String() string {
	return fmt.Sprintf("%d %s at version %d %s", a.status, a.verdict, a.version, strings.TrimSpace(a.body))
}

func send(method, url string, c call, body string) answer {
	req, _ := http.NewRequest(method, url, strings.NewReader(body))
	maps.Copy(req.Header, c)
	sent := time.Now()
	resp, err := web.Do(req)
	return read(resp, err, sent)
}

func read(resp *http.Response, err error, sent time.Time) answer {
	a := answer{sent: sent, came: time.Now()}
	if err != nil {
		a.body = err.Error()
		return a
	}
	defer resp.Body.Close()
	b, _ := io.ReadAll(resp.Body)
	a.Header, a.status, a.body = resp.Header, resp.StatusCode, string(b)
	a.verdict = cmp.Or(a.Get("Tollgate-Reason"), a.Get("Tollgate-Decision"))
	a.version, _ = strconv.ParseUint(a.Get("Tollgate-Version"), 10, 64)
	return a
}

// check asks a gate once. Whatever the test, the answer must have the form that
// the API's reference gives it.
func (w world) check(g cluster.Gate, c call) answer {
	w.Helper()
	full := call{}.to("GET", "/v1/charges").from("203.0.113.7")
	maps.Copy(full, c)
	a := send(http.MethodGet, g.HTTP+"/v1/check", full, "")
	if err := a.wellFormed(); err != nil {
		w.Errorf("%s answered %v with %v: %v", g.Name, a, a.Header, err)
	}
	a.again = func() answer { return w.check(g, c) }
	return a
}

func (a answer) wellFormed() error {
	var problem struct {
		Type, Title string
		Status      int
	}
	_, versioned := strconv.ParseUint(a.Get("Tollgate-Version"), 10, 64)
	_, retries := strconv.ParseUint(a.Get("Retry-After"), 10, 64)
	switch {
	case a.status == 0:
	case a.Get("Tollgate-Decision") != decisions[a.status] || !slices.Contains(verdicts[a.status], a.verdict):
		return errors.New("its status, decision and reason do not belong together")
	case a.status != 400 && a.status != 503 && versioned != nil:
		return errors.New("it names no version")
	case (a.status == 429 || a.status == 503) && retries != nil:
		return errors.New("it does not say when to retry")
	case (a.status == 401 || a.status == 403 || a.status == 429) != (len(a.Values("Tollgate-Decision-Id")) == 1):
		return errors.New("a 401, a 403 or a 429 must have one decision id, and no other answer any")
	case a.status == 200 && a.Get("Tollgate-Tenant") == "":
		return errors.New("it names no tenant")
	case a.status == 200:
	case a.Get("Content-Type") != "application/problem+json" || json.Unmarshal([]byte(a.body), &problem) != nil || problem.Status != a.status || problem.Title == "":
		return errors.New("its body is not an RFC 9457 problem")
	}
	return nil
}

// decide asks a gate again for as long as it is down or says to retry.
func (w world) decide(g cluster.Gate, c call) (a answer) {
	w.Helper()
	w.eventually(func() error {
		if a = w.check(g, c); a.status == 0 || a.status == 503 {
			return fmt.Errorf("%s decides nothing: %v", g.Name, a)
		}
		return nil
	})
	return a
}

// want demands a verdict. If a stall of the machine forced the gate to refuse instead, it asks again.
func (w world) want(a answer, verdict string) answer {
	w.Helper()
	first := a
	wantsQuotasAnswer := verdict == allow || verdict == "limit_reached" || verdict == "share_empty" || verdict == "too_many_open"
	forced := func() bool { return (wantsQuotasAnswer || !a.lackedOnlyUnits()) && clustertest.Forced(w)(a.refusal()) }
	for a.verdict != verdict && a.again != nil && a.came.Sub(first.came) < host.LongestExcuse && forced() {
		time.Sleep(25 * time.Millisecond)
		a = a.again()
	}
	if a.came != first.came {
		clustertest.Excuse(w, "a stall forced %s, so the call was sent again", first.verdict)
	}
	if a.verdict != verdict {
		w.Errorf("got %v, want %s", a, verdict)
	}
	return a
}

// everywhere wants the same decision from every gate.
func (w world) everywhere(c call, verdict string) {
	w.Helper()
	for _, g := range w.Gates() {
		if a := w.decide(g, c); a.verdict != verdict {
			w.Errorf("%s answered %v to %v, want %s", g.Name, a, c, verdict)
		}
	}
}

type session struct {
	ID, Token string
	Version   uint64    `json:"version,string"`
	ExpiresAt time.Time `json:"expires_at"`
}

func createSession(g cluster.Gate, c call, body string) answer {
	return send(http.MethodPost, g.HTTP+"/v1/sessions", c.with("Content-Type", "application/json"), body)
}

func endSession(g cluster.Gate, c call) answer {
	return send(http.MethodDelete, g.HTTP+"/v1/sessions", c, "")
}

func (w world) session(region, key string, ttlSeconds int) (s session) {
	w.Helper()
	var a answer
	w.eventually(func() error {
		if a = createSession(w.gate(region), as(key), fmt.Sprintf(`{"ttl_seconds": %d}`, ttlSeconds)); a.status == 503 {
			return fmt.Errorf("%s makes no session: %v", region, a)
		}
		return nil
	})
	if a.status != 201 || json.Unmarshal([]byte(a.body), &s) != nil || s.ID == "" || s.Token == "" || s.Version == 0 || s.Version != a.version {
		w.Fatalf("a new session in %s: %v", region, a)
	}
	return s
}

// unless complains of any other verdict.
func (a answer) unless(verdict string) error {
	if a.verdict != verdict {
		return fmt.Errorf("got %v, want %s", a, verdict)
	}
	return nil
}
