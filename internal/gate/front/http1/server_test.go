package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

// A site answers with the request's path and body. /large has 64 KiB more, /wait answers from a
// goroutine, and /hold once it is released.
type site struct {
	*testing.T
	*Server
	network string
	address string
	release chan struct{}
}

func (s *site) handle(r *Request, w *Response) (wait func()) {
	answer := func() {
		body, status := string(r.Path)+string(r.Body), http.StatusOK
		switch {
		case r.Fault != nil:
			status = http.StatusBadRequest
		case string(r.Path) == "/large":
			body += strings.Repeat(" ", 64<<10)
		case string(r.Path) == "/hold":
			<-s.release
		}
		w.Status(status)
		w.End("text/plain", []byte(body))
	}
	if r.Fault == nil && (string(r.Path) == "/wait" || string(r.Path) == "/hold") {
		return answer
	}
	answer()
	return nil
}

// eachWay runs a test on the loops, over TCP and a Unix socket, and with TLS on goroutines.
func eachWay(t *testing.T, connections int, test func(*site)) {
	t.Parallel()
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	for name, secure := range map[string]*tls.Config{"plain": nil, "unix": nil, "tls": certified.TLS} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{T: t, release: make(chan struct{})}
			s.network, s.address = "tcp", "127.0.0.1:0"
			if name == "unix" {
				s.network, s.address = "unix", fmt.Sprint("@http1-", rand.Uint64())
			}
			l, err := net.Listen(s.network, s.address)
			s.must(err)
			s.Server, s.address = New(Each(s.handle), connections, secure), l.Addr().String()
			go s.Serve(l)
			defer s.Shutdown(t.Context())
			test(s)
		})
	}
}

func (s *site) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

type peer struct {
	*site
	net.Conn
	in *bufio.Reader
}

func (s *site) dial() *peer {
	c, err := net.Dial(s.network, s.address)
	s.must(err)
	s.Cleanup(func() { c.Close() })
	s.must(c.SetDeadline(time.Now().Add(time.Minute)))
	if s.tls != nil {
		c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
	}
	return &peer{s, c, bufio.NewReader(c)}
}

func request(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: g\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func (p *peer) send(text string) *peer {
	if _, err := io.WriteString(p.Conn, text); err != nil {
		p.Error(err)
	}
	return p
}

func (p *peer) expect(status int, body string) bool {
	p.Helper()
	r, err := http.ReadResponse(p.in, nil)
	if err != nil {
		p.Errorf("waiting for %d %s: %v", status, body, err)
		return false
	}
	got, err := io.ReadAll(r.Body)
	ok := err == nil && r.StatusCode == status && (status != http.StatusOK || strings.TrimSpace(string(got)) == body)
	if !ok {
		p.Errorf("got %d %.40q (%v), want %d %q", r.StatusCode, got, err, status, body)
	}
	return ok
}

func (p *peer) expectEnd() {
	p.Helper()
	if rest, err := io.ReadAll(p.in); len(rest) > 0 || err != nil {
		p.Errorf("got %.40q and %v, want the end", rest, err)
	}
}

// Requests are cut anywhere, some wait, and the answers are more than the kernel will hold.
func TestPipelinedAnswersComeWholeAndInOrder(t *testing.T) {
	eachWay(t, 100, func(s *site) {
		var all sync.WaitGroup
		defer all.Wait()
		for seed := range uint64(40) {
			p, r := s.dial(), rand.New(rand.NewPCG(seed, 0))
			paths := []string{"/", "/", "/wait"}
			if seed < 2 {
				paths = append(paths, "/large")
			}
			var text []byte
			var want []string
			for i := range 600 {
				path := paths[r.IntN(len(paths))]
				text, want = append(text, request(path, fmt.Sprint(i))...), append(want, fmt.Sprint(path, i))
			}
			all.Go(func() {
				for len(text) > 0 {
					n := min(len(text), 1+r.IntN(1<<r.IntN(14)))
					p.send(string(text[:n]))
					text = text[n:]
				}
				p.Conn.(interface{ CloseWrite() error }).CloseWrite()
			})
			all.Go(func() {
				time.Sleep(300 * time.Millisecond)
				for _, body := range want {
					if !p.expect(200, body) {
						return
					}
				}
				p.expectEnd()
			})
		}
	})
}

func TestAWaitHoldsUpOnlyWhatIsBehindIt(t *testing.T) {
	eachWay(t, 1000, func(s *site) {
		var peers []*peer
		for range 100 {
			p := s.dial().send(request("/", "a") + request("/hold", "b") + request("/", "c"))
			p.expect(200, "/a")
			peers = append(peers, p)
		}
		close(s.release)
		for _, p := range peers {
			p.expect(200, "/holdb")
			p.expect(200, "/c")
		}
	})
}

func TestNothingIsServedAfterTheLastRequest(t *testing.T) {
	eachWay(t, 10, func(s *site) {
		for last, status := range map[string]int{
			"GET /wait HTTP/1.0\r\n\r\n":                                 200,
			"GET /wait HTTP/1.1\r\nHost: g\r\nConnection: close\r\n\r\n": 200,
			post + "Content-Length: 0\r\nContent-Length: 0\r\n\r\n":      400,
			request("/", strings.Repeat("x", 100<<10)):                   400,
		} {
			p := s.dial().send(last + request("/", "smuggled"))
			p.expect(status, "/wait")
			p.expectEnd()
		}
	})
}

func TestABodyIsInvitedOnceAndHEADGetsNone(t *testing.T) {
	eachWay(t, 10, func(s *site) {
		p := s.dial().send(post + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
		p.expect(100, "")
		p.send("a")
		time.Sleep(20 * time.Millisecond)
		p.send("b").expect(200, "/ab")

		p.send("HEAD /a HTTP/1.1\r\nHost: g\r\n\r\n" + request("/b", ""))
		_, err := http.ReadResponse(p.in, &http.Request{Method: http.MethodHead})
		s.must(err)
		p.expect(200, "/b")
	})
}

func TestSilentConnectionsLockNobodyOut(t *testing.T) {
	const most = 8
	eachWay(t, most, func(s *site) {
		regular := s.dial()
		regular.send(request("/", "")).expect(200, "/")
		for range 50 * most {
			s.dial()
		}
		s.dial().send(request("/", "new")).expect(200, "/new")
		regular.send(request("/", "")).expect(200, "/")
		if open := s.hangUp(func(*conn) bool { return false }); open > most {
			s.Errorf("%d connections are open", open)
		}
	})
}

func TestTricklingEarnsNoTime(t *testing.T) {
	eachWay(t, 10, func(s *site) {
		idle, silent, slow := s.dial(), s.dial(), s.dial().send(post+"A: ")
		idle.send(request("/", "")).expect(200, "/")
		go func() {
			for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = slow.Write([]byte("a"))
			}
		}()
		for _, p := range []*peer{silent, slow} {
			if _, err := p.in.ReadByte(); err == nil || strings.Contains(err.Error(), "timeout") {
				s.Errorf("got %v, want to be hung up on", err)
			}
		}
		idle.send(request("/", "")).expect(200, "/")
	})
}

func TestAShutdownAnswersWhatHasBegun(t *testing.T) {
	eachWay(t, 10, func(s *site) {
		idle, held := s.dial(), s.dial().send(request("/", "")+request("/hold", ""))
		idle.send(request("/", "")).expect(200, "/")
		held.expect(200, "/")
		go s.Shutdown(context.Background())
		idle.expectEnd()
		close(s.release)
		held.expect(200, "/hold")
		held.expectEnd()
	})
}
