package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// pastTheBound is longer than briefBounds allow.
const pastTheBound = 4 * time.Second

func TestTheBoundOnABodyCutsNothingElse(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		w.Parallel()
		p := s.briefly().before(w, func(rw http.ResponseWriter, r *http.Request) {
			if _, err := io.Copy(io.Discard, r.Body); err != nil {
				return
			}
			if r.URL.Path == "/events" {
				rw.Header().Set("Content-Type", "text/event-stream")
				http.NewResponseController(rw).Flush()
			}
			if r.URL.Path != "/" {
				time.Sleep(pastTheBound)
			}
			io.WriteString(rw, "ran")
		}, strings.NewReplacer("proxy_http_version 1.1;", "proxy_http_version 1.1; client_max_body_size 10m;").Replace)
		const pieces, each = 40, 200_000
		piece := strings.Repeat("x", each)
		long := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", each, piece)
		calls := map[string]line{
			"a slow answer to no body":     p.open().say("DELETE /slow", "\r\n"),
			"a slow answer to a long body": p.open().say("POST /slow", long),
			"a stream that pauses":         p.open().say("POST /events", long),
			"a steady upload":              p.open().say("POST /", fmt.Sprintf("Content-Length: %d\r\n\r\n", pieces*each)),
		}
		for range pieces {
			io.WriteString(calls["a steady upload"], piece)
			time.Sleep(pastTheBound / pieces)
		}
		for name, l := range calls {
			if a := l.hear(); a.body != "ran" {
				w.Errorf("%s: got %v", name, a)
			}
		}
	})
}

func TestOneSettingPassesSlowBodies(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		w.Parallel()
		lifted := strings.NewReplacer("proxy_bind $tollgate_too_late;", "", "limit: 60s", "limit: 24h").Replace
		p := s.briefly().passing("SLOW_BODIES").before(w, func(rw http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			rw.Write(body)
		}, lifted)
		l := p.open().say("POST /", chunked+"\r\n1\r\n \r\n")
		time.Sleep(pastTheBound)
		io.WriteString(l, "3\r\npay\r\n0\r\n\r\n")
		if a := l.hear(); a.body != " pay" {
			w.Errorf("got %v", a)
		}
	})
}

func TestOneSettingPassesAnswersWithNoLength(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		lifted := strings.NewReplacer(`"~^HTTP/1\.0 `, "# ", ", no-unsized]", "]").Replace
		p := s.passing("UNSIZED").before(w, new(oddAPI).ServeHTTP, lifted)
		answers := []answer{p.open().say("GET /whole", "\r\n").hear(), p.open().sayInHTTP10("GET /whole", "\r\n").hear()}
		if s.name == "haproxy" {
			h2 := &http.Transport{Protocols: new(http.Protocols)}
			h2.Protocols.SetUnencryptedHTTP2(true)
			defer h2.CloseIdleConnections()
			response, err := (&http.Client{Transport: h2, Timeout: patience}).Get("http://" + p.address + "/whole")
			answers = append(answers, read(response, err, time.Now()))
		}
		for _, a := range answers {
			if a.body != "first half, second half" {
				w.Errorf("got %v", a)
			}
		}
	})
}

func TestAFinishedAnswerMayComeWithEarlyHints(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(rw).Hijack()
			defer conn.Close()
			io.WriteString(conn, "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nran")
		})
		for range 40 {
			if a := p.open().say("GET /", "\r\n").hear(); a.body != "ran" {
				w.Fatalf("got %v", a)
			}
		}
	})
}

func TestOneSettingPassesEarlyHints(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		p := s.passing("EARLY_HINTS").before(w, new(oddAPI).ServeHTTP)
		for range 10 {
			if a := p.open().say("GET /hints", "\r\n").hear(); a.status >= http.StatusInternalServerError || a.Get("Warning") != "" {
				w.Fatalf("got %v", a)
			}
		}
	})
}

// wantEndedWithItsClient leaves a long poll, and then a quiet event stream.
func (s shipped) wantEndedWithItsClient(w world, method, rest string) {
	arrived, ended := make(chan bool, 1), make(chan bool, 1)
	p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
		if readsTheBody(rw, r); r.URL.Path == "/" {
			return
		}
		if r.URL.Path == "/events" {
			rw.Header().Set("Content-Type", "text/event-stream")
			http.NewResponseController(rw).Flush()
		}
		arrived <- true
		select {
		case <-r.Context().Done():
			ended <- true
		case <-w.Context().Done():
		}
	})
	for _, path := range []string{" /poll", " /events"} {
		await := func(event chan bool, failure string) {
			select {
			case <-event:
			case <-time.After(15 * time.Second):
				w.Fatal(failure, path)
			}
		}
		l := p.open().say(method+path, rest)
		await(arrived, "the API did not get")
		l.Close()
		await(ended, "its client has gone, and the API still holds")
	}
}

func TestAGetEndsWhenItsClientLeaves(t *testing.T) {
	eachOf(t, "nginx|caddy|traefik", func(w world, s shipped) { s.wantEndedWithItsClient(w, "GET", "\r\n") })
}

func TestAPostEndsWhenItsClientLeaves(t *testing.T) {
	eachOf(t, "nginx|caddy|traefik", func(w world, s shipped) {
		if s.name != "caddy" || !knownbug.Shows(w.T, "TL6", "the API still holds") {
			s.wantEndedWithItsClient(w, "POST", smallBody)
		}
	})
}

func TestAHalfClosedGetHasNoWholeAnswerButTheAPIs(t *testing.T) {
	eachOf(t, "caddy", func(w world, s shipped) {
		p := s.before(w, new(oddAPI).ServeHTTP)
		for range 20 {
			l := p.open().say("GET /", "\r\n")
			w.must(l.CloseWrite())
			if response, err := http.ReadResponse(l.answers, nil); err == nil && response.StatusCode == http.StatusOK {
				if body, err := io.ReadAll(response.Body); err == nil && string(body) != "ran" {
					w.Fatalf("got a whole 200 with %q", body)
				}
			}
		}
	})
}

func TestHalfOfASizedAnswerDoesNotLookWholeBehindCaddy(t *testing.T) {
	eachOf(t, "caddy", func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/half" {
				rw.Header().Set("Content-Length", "6")
			}
			io.WriteString(rw, "ran")
		})
		if response, err := http.ReadResponse(p.open().say("GET /half", "\r\n").answers, nil); err == nil && response.StatusCode == http.StatusOK {
			if body, err := io.ReadAll(response.Body); err == nil {
				w.Errorf("%q looked whole", body)
			}
		}
	})
}
