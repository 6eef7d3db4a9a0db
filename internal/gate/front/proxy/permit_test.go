package proxy

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

var eachPath = map[string]string{"fast": "", "stock": "TE: trailers\r\n"}

func TestALongAnswerLastsOnlyWhileItsCallIsAllowed(t *testing.T) {
	half := strings.Repeat("x", 20_000)
	for path, header := range eachPath {
		for name, c := range map[string]struct {
			sized, goesOn bool
			reason        policy.Reason
		}{
			"a stream, allowed":   {false, true, policy.Allowed},
			"a stream, revoked":   {false, false, policy.KeyRevoked},
			"a stream, expired":   {false, false, policy.KeyExpired},
			"a download, revoked": {true, false, policy.KeyRevoked},
			"a download, expired": {true, true, policy.KeyExpired},
		} {
			t.Run(path+"/"+name, func(t *testing.T) {
				t.Parallel()
				changed := make(chan struct{})
				s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
					if c.sized {
						w.Header().Set("Content-Length", "40000")
					}
					io.WriteString(w, half)
					http.NewResponseController(w).Flush()
					if <-changed; c.goesOn {
						time.Sleep(2 * recheckEvery)
					} else {
						select {
						case <-r.Context().Done():
						case <-time.After(time.Minute):
						}
					}
					io.WriteString(w, half)
				})
				answer := s.dial().begin("GET / HTTP/1.1\r\nHost: g\r\n" + header + "\r\n")
				s.secondThought.Store(&c.reason)
				close(changed)
				if _, err := io.ReadAll(answer.Body); (err == nil) != c.goesOn || s.decided.Load() != 1 {
					t.Errorf("the answer ended with %v, and the call was charged %d times", err, s.decided.Load())
				}
			})
		}
	}
}

func TestACallThatRevokesItsOwnKeyGetsItsAnswer(t *testing.T) {
	for path, header := range eachPath {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			sites := make(chan *site, 1)
			s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
				io.ReadAll(r.Body)
				(<-sites).secondThought.Store(new(policy.KeyRevoked))
				time.Sleep(2 * recheckEvery)
				io.WriteString(w, "a new key")
			})
			sites <- s
			if _, got := s.dial().ask("POST / HTTP/1.1\r\nHost: g\r\n" + header + "Content-Length: 2\r\n\r\n{}"); got != "a new key" {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestAStaleGateHoldsAWebSocketAndDoesNotEndIt(t *testing.T) {
	t.Parallel()
	heard := make(chan string, 1)
	s := newSite(t, false, func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		line, _ := buffered.ReadString('\n')
		heard <- line
	})
	c := s.dial()
	c.begin("GET / HTTP/1.1\r\nHost: g\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
	s.secondThought.Store(new(policy.Stale))
	io.WriteString(c, "pay\n")
	select {
	case got := <-heard:
		t.Fatalf("while the gate was stale, the API got %q", got)
	case <-time.After(2 * recheckEvery):
	}
	s.secondThought.Store(nil)
	if got := <-heard; got != "pay\n" {
		t.Errorf("afterwards the API got %q", got)
	}
}
