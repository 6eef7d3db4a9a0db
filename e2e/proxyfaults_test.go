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

func (l line) sayInHTTP10(call, rest string) line {
	fmt.Fprintf(l, "%s HTTP/1.0\r\nHost: %s\r\n%s", call, l.host, rest)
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

// A connection that closes with no answer tells a client that it may send its call again.
func TestADroppedCallGets502OnAKeptConnection(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			if readsTheBody(rw, r); r.URL.Path == "/drop" {
				panic(http.ErrAbortHandler)
			}
		})
		kept := p.open()
		if first, plain := p.open().say("POST /drop", smallBody).hear(), kept.say("GET /", "\r\n").hear(); first.status != http.StatusBadGateway || plain.status != http.StatusOK {
			w.Fatalf("control: a first call that was dropped got %v, and a plain one %v", first, plain)
		}
		if a := kept.say("POST /drop", smallBody).hear(); a.status != http.StatusBadGateway {
			w.Errorf("a connection's second call got %v", a)
		}
	})
}

func TestAHalfClosedCallGetsNo200ButTheAPIs(t *testing.T) {
	eachOf(t, "caddy", func(w world, s shipped) {
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			time.Sleep(50 * time.Millisecond) // so that the proxy sees the close first
			allowAll(rw, r)
		}, func(rw http.ResponseWriter, _ *http.Request) { io.WriteString(rw, "charged") })
		if a := p.open().say("POST /", smallBody).hear(); a.body != "charged" {
			w.Fatalf("control: got %v", a)
		}
		for range 20 {
			l := p.open().say("POST /", smallBody)
			w.must(l.CloseWrite())
			if a := l.hear(); a.status == http.StatusOK && a.body != "charged" {
				w.Fatalf("the client got a 200 that is not the API's: %v", a)
			}
		}
	})
}

func TestAnAnswerThatTheAPIBrokeOffDoesNotLookWhole(t *testing.T) {
	eachOf(t, "^(caddy|haproxy)$", func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			io.WriteString(rw, "first half, ")
			http.NewResponseController(rw).Flush()
			if time.Sleep(100 * time.Millisecond); r.URL.Path == "/cut" {
				panic(http.ErrAbortHandler)
			}
			io.WriteString(rw, "second half")
		})
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(s.name == "caddy")
		transport.Protocols.SetUnencryptedHTTP2(s.name == "haproxy")
		defer transport.CloseIdleConnections()
		download := func(path string) ([]byte, error) {
			response, err := (&http.Client{Transport: transport, Timeout: patience}).Get("http://" + p.address + path)
			if err != nil {
				return nil, err
			}
			defer response.Body.Close()
			return io.ReadAll(response.Body)
		}
		advice := newerHTTP
		if s.name == "caddy" {
			advice = newerCaddy
		}
		if got, err := download("/whole"); err != nil || !strings.Contains(string(got), advice) { // TestOneSettingPassesAnswersWithNoLength has it arrive
			w.Fatalf("in place of a refusal, got %q, %v", got, err)
		}
		for range 20 {
			if got, err := download("/cut"); err == nil && string(got) == "first half, " {
				w.Fatal("half of an answer looked whole")
			}
		}
	})
}

func TestAnAnswerThatFollowsAnInterimOneIsWhole(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			readsTheBody(rw, r)
			conn, out, _ := http.NewResponseController(rw).Hijack() // so that both heads go in one write
			defer conn.Close()
			if r.URL.Path == "/hints" {
				out.WriteString("HTTP/1.1 103 Early Hints\r\nLink: </a.css>; rel=preload\r\n\r\n")
			}
			out.WriteString("HTTP/1.1 200 OK\r\nConnection: close\r\n" + chunked + "\r\nc\r\nfirst half, \r\n")
			out.Flush()
			time.Sleep(50 * time.Millisecond)
			io.WriteString(conn, "b\r\nsecond half\r\n0\r\n\r\n")
		})
		const whole = "first half, second half"
		if a := p.open().say("POST /", smallBody).hear(); a.body != whole {
			w.Fatalf("control: got %v", a)
		}
		for range 40 {
			if a := p.open().say("POST /hints", smallBody).hear(); a.body != whole && !advises(a, againstHints) {
				w.Fatalf("after a 103, the client got %d %q", a.status, a.body)
			}
		}
	})
}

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
