package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A line is one client's connection to a proxy.
type line struct {
	*net.TCPConn
	host    string
	answers *bufio.Reader
}

func (p proxy) open() line {
	conn, err := net.Dial("tcp", p.address)
	p.must(err)
	p.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return line{conn.(*net.TCPConn), p.address, bufio.NewReader(conn)}
}

// say sends a call such as "GET /". The rest is its headers after Host, an empty line, and its body.
func (l line) say(call, rest string) line {
	fmt.Fprintf(l, "%s HTTP/1.1\r\nHost: %s\r\n%s", call, l.host, rest)
	return l
}

// hear returns the next final answer.
func (l line) hear() answer {
	for {
		if response, err := http.ReadResponse(l.answers, nil); err != nil || response.StatusCode >= http.StatusOK {
			return read(response, err, time.Now())
		}
	}
}

const smallBody = "Content-Length: 2\r\n\r\n{}"

func readsTheBody(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }

func TestAFullHAProxyStillReachesItsGates(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		const maxconn = 20
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			if allowAll(rw, r); r.URL.Path == "/v1/sessions" {
				rw.WriteHeader(http.StatusCreated)
			}
		}, readsTheBody, func(config string) string {
			return fmt.Sprintf("global\n    maxconn %d\n%s", maxconn, config) // the first that is given counts
		})
		kept := p.open()
		startSession := func() answer {
			return kept.say("POST /tollgate/sessions", "Authorization: Bearer key\r\n"+smallBody).hear()
		}
		if a := startSession(); a.status != http.StatusCreated {
			w.Fatalf("control: got %v", a)
		}
		for range 3 * maxconn {
			if conn, err := net.Dial("tcp", p.address); err == nil { // HAProxy may turn it away
				defer conn.Close()
				fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: %s\r\n\r\n", p.address)
			}
			time.Sleep(10 * time.Millisecond) // for HAProxy to accept it
			kept.SetDeadline(time.Now().Add(3 * time.Second))
			if a := startSession(); a.status != http.StatusCreated {
				w.Fatalf("at maxconn, a request for a session got %v", a)
			}
		}
	})
}

// Calls in HTTP/2 are many to a client, and each takes a connection within HAProxy.
func TestCallsInHTTP2CannotFillHAProxy(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		const maxconn = 20
		settled := make(chan bool, 3*maxconn)
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			if allowAll(rw, r); r.URL.Path == "/v1/sessions" {
				rw.WriteHeader(http.StatusCreated)
			}
		}, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/poll" {
				settled <- true
				<-w.Context().Done()
			}
		}, func(config string) string { return fmt.Sprintf("global\n    maxconn %d\n%s", maxconn, config) })
		h2 := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		h2.Protocols.SetUnencryptedHTTP2(true)
		defer h2.CloseIdleConnections()
		first, err := (&http.Client{Transport: h2}).Get("http://" + p.address) // so that the rest share its connection
		w.must(err)
		first.Body.Close()
		for range cap(settled) {
			go func() {
				r, _ := http.NewRequestWithContext(w.Context(), "GET", "http://"+p.address+"/poll", nil)
				if response, err := h2.RoundTrip(r); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusServiceUnavailable {
					settled <- true
				}
			}()
		}
		for range cap(settled) {
			select {
			case <-settled:
			case <-time.After(patience):
				w.Fatal("a call neither reached the API nor was refused")
			}
		}
		if a := p.open().say("POST /tollgate/sessions", "Authorization: Bearer key\r\n"+smallBody).hear(); a.status != http.StatusCreated {
			w.Errorf("a request for a session got %v", a)
		}
	})
}

func TestARefusedUploadGetsItsRefusalBehindAProxy(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if isAmong(s.name, "caddy") && knownbug.Shows(w.T, "PX8", "could not be sent") {
			return
		}
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			rw.Header().Set("Tollgate-Decision", "limit")
			rw.WriteHeader(http.StatusTooManyRequests)
			io.WriteString(rw, "{}")
		}, readsTheBody, strings.NewReplacer("proxy_http_version 1.1;", "proxy_http_version 1.1; client_max_body_size 30m;").Replace)
		const size = 20 << 20
		body, sized := strings.Repeat("x", size), fmt.Sprintf("Content-Length: %d\r\n\r\n", size)
		for _, rest := range []string{sized + body, "Connection: close\r\n" + sized + body, fmt.Sprintf("%s\r\n%x\r\n%s\r\n0\r\n\r\n", chunked, size, body)} {
			l := p.open().say("POST /", "Authorization: Bearer key\r\n")
			if _, err := io.WriteString(l, rest); err != nil {
				w.Errorf("%.30q could not be sent: %v", rest, err)
			} else if a := l.hear(); a.status != http.StatusTooManyRequests {
				w.Errorf("%.30q got %v", rest, a)
			}
		}
		if a := p.open().say("POST /", "Authorization: Bearer key\r\n"+sized).hear(); a.status != http.StatusTooManyRequests {
			w.Errorf("a caller that reads before it sends got %v", a)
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

func TestACallEndsWhenItsClientLeaves(t *testing.T) {
	eachOf(t, "nginx|caddy|traefik", func(w world, s shipped) {
		s.wantEndedWithItsClient(w, "GET", "\r\n")
		s.wantEndedWithItsClient(w, "POST", smallBody)
	})
}
