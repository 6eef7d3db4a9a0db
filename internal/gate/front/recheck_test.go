package front_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

const suspend = `{"suspendTenant": {"id": "acme"}}`

func TestAForbidEndsAWebSocketWhoseRulesAreCostly(t *testing.T) {
	t.Parallel()
	s := before(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		io.Copy(conn, buffered)
	}, nil)
	var costly []string
	for i := range 20 {
		costly = append(costly, forbid(fmt.Sprint("secret", i), fmt.Sprintf(`!(!(resource.path like "*secret%d*"))`, i))) // no index looks through a negation
	}
	s.apply(costly...)
	socket := s.visit("GET /"+strings.Repeat("s", 2000), bearer, "Connection: Upgrade\r\nUpgrade: websocket")
	echoesAfter := func(change string) bool {
		s.apply(change)
		time.Sleep(2 * time.Second) // the bound on a change
		io.WriteString(socket, "pay\n")
		got, _ := socket.in.ReadString('\n')
		return got == "pay\n"
	}
	if !echoesAfter(forbid("other", `resource.path == "/other"`)) {
		t.Fatal("a forbid of another path ended it")
	}
	if echoesAfter(`{"putRule": {"id": "all", "cedar": "forbid (principal, action, resource);"}}`) {
		t.Error("a message passed after a forbid for all tenants")
	}
}

// briefLife is how long the credentials below live.
const briefLife = 3 * time.Second

// briefCredentials make a key and perhaps a session, of which one soon expires.
var briefCredentials = map[string]func(*site) (key, session string){
	"key": func(s *site) (string, string) {
		brief, expiry := fmt.Sprint("a brief key ", s.version), time.Now().Add(briefLife).UTC().Format(time.RFC3339)
		s.apply(`{"putKey": {"tenant": "acme", "id": "` + policy.HashKey([]byte(brief)).String() + `", "expiresAt": "` + expiry + `"}}`)
		return brief, ""
	},
	"session": func(s *site) (string, string) {
		var started struct{ Token string }
		s.post("/v1/sessions", fmt.Sprintf(`{"ttl_seconds": %.0f}`, briefLife.Seconds()), &started)
		return key, started.Token
	},
}

func (s *site) post(path, body string, answer any) {
	s.eventually("the gate answers "+path, func() bool {
		r, _ := http.NewRequest("POST", "http://"+s.gate.HTTP+path, strings.NewReader(body))
		r.Header.Set("Authorization", "Bearer "+key)
		got, err := web.Do(r)
		s.must(err)
		defer got.Body.Close()
		return got.StatusCode < http.StatusBadRequest && json.NewDecoder(got.Body).Decode(answer) == nil
	})
}

func TestADownloadOutlastsAnExpiryAndNothingElse(t *testing.T) {
	t.Parallel()
	for kind, newCredential := range briefCredentials {
		for name, c := range map[string]struct{ change, verified string }{
			"nothing":      {"", "key_expired"},
			"a forbid":     {forbid("all", "true"), "key_expired"}, // a middleware's verification runs no rule
			"a suspension": {suspend, "tenant_suspended"},
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				changed := make(chan struct{})
				s := before(t, func(w http.ResponseWriter, _ *http.Request) {
					half := strings.Repeat("x", 20_000)
					w.Header().Set("Content-Length", "40000")
					io.WriteString(w, half)
					http.NewResponseController(w).Flush()
					select {
					case <-changed:
						io.WriteString(w, half)
					case <-t.Context().Done():
					}
				}, nil)
				var download visit
				var key, session string
				s.eventually("a download begins in time", func() bool {
					key, session = newCredential(s)
					download = s.visit("GET /", "Authorization: Bearer "+key, "Tollgate-Session: "+session)
					return download.answer.StatusCode == http.StatusOK
				})
				if time.Sleep(briefLife); c.change != "" {
					s.apply(c.change)
				}
				time.Sleep(2 * time.Second) // the bound on a change
				close(changed)
				if _, err := io.ReadAll(download.answer.Body); (err == nil) != (c.change == "") {
					t.Errorf("the download ended with %v", err)
				}
				var said []string
				if s.post("/v1/credentials", fmt.Sprintf(`[{"authorization": "Bearer %s", "session": %q}]`, key, session), &said); said[0] != c.verified {
					t.Errorf("a middleware would be told %q, want %q", said[0], c.verified)
				}
			})
		}
	}
}

func TestAnEndedSessionGetsNoDownloadThoughItHasAlsoExpired(t *testing.T) {
	t.Parallel()
	endSession := make(chan func(), 1)
	s := before(t, func(w http.ResponseWriter, _ *http.Request) {
		(<-endSession)()
		time.Sleep(briefLife)
		sendSlowly(w)
	}, nil)
	_, session := briefCredentials["session"](s)
	endSession <- func() { s.get("/v1/sessions", bearer, "X-Forwarded-Method: DELETE", "Tollgate-Session: "+session) }
	if got, _ := io.ReadAll(s.visit("GET /", bearer, "Tollgate-Session: "+session).answer.Body); len(got) == 40_000 {
		t.Error("the download was whole")
	}
}

func TestADownloadMayBeginAfterItsSessionIsForgotten(t *testing.T) {
	t.Parallel()
	awaitForgetting := make(chan func(), 1)
	s := before(t, func(w http.ResponseWriter, _ *http.Request) {
		(<-awaitForgetting)()
		sendSlowly(w)
	}, nil)
	_, session := briefCredentials["session"](s)
	awaitForgetting <- func() {
		time.Sleep(briefLife + 10*time.Second)
		// An update sweeps one of the table's 64 shards, if the last sweep was 500 ms ago, and the session's shard is random.
		// So the wait is counted in sweeps, of which this is two rounds.
		for range 2 * 64 {
			var said []string
			s.apply(forbid("other", `resource.path == "/other"`))
			s.post("/v1/credentials", fmt.Sprintf(`[{"authorization": "Bearer %s", "session": %q}]`, key, session), &said)
			if said[0] == "session_invalid" {
				return
			}
			time.Sleep(500 * time.Millisecond)
		}
		t.Error("the gate has not forgotten the session")
	}
	if got, err := io.ReadAll(s.visit("GET /", bearer, "Tollgate-Session: "+session).answer.Body); len(got) != 40_000 {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
}

func sendSlowly(w http.ResponseWriter) {
	w.Header().Set("Content-Length", "40000")
	for range 2 {
		io.WriteString(w, strings.Repeat("x", 20_000))
		http.NewResponseController(w).Flush()
		time.Sleep(2 * time.Second)
	}
}

func TestAMethodInABodyDoesNotPassAForbid(t *testing.T) {
	t.Parallel()
	s := before(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, "ran "+r.PostFormValue("_method")) }, nil)
	s.apply(forbid("no-deletes", `action == Action::"DELETE"`))
	time.Sleep(2 * time.Second) // the bound on a change
	for _, padding := range []int{0, 200_000} {
		for method, wantRun := range map[string]bool{"PUT": true, "DELETE": false} {
			r, _ := http.NewRequest("POST", "http://"+s.gate.Proxy.Listen, strings.NewReader(strings.Repeat("a", padding)+"=1&_method="+method))
			r.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/x-www-form-urlencoded"}}
			var said []byte
			got, err := web.Do(r)
			if err == nil {
				said, _ = io.ReadAll(got.Body)
				got.Body.Close()
			}
			if (string(said) == "ran "+method) != wantRun {
				t.Errorf("%s after %d bytes got %q, %v", method, padding, said, err)
			}
		}
	}
}
