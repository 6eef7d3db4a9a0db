package front_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
)

// before starts a gate that is a reverse proxy for an API.
func before(t *testing.T, api http.HandlerFunc, tune func(*config.Gate)) *site {
	upstream := httptest.NewServer(api)
	t.Cleanup(upstream.Close)
	return up(t, func(g *config.Gate) {
		g.Proxy = &config.Proxy{Listen: freeAddress(t), Upstream: upstream.URL}
		if tune != nil {
			tune(g)
		}
	})
}

// A visit is a call at the gate's proxy, on a connection that stays open.
type visit struct {
	net.Conn
	in     *bufio.Reader
	answer *http.Response
}

// visit sends the head of a call such as "GET /", until the gate decides it at the last version. It reads the head of the answer.
func (s *site) visit(call string, headers ...string) (v visit) {
	s.Helper()
	headers = append(headers, fmt.Sprint("Tollgate-Min-Version: ", s.version))
	s.eventually("the gate decides a call", func() bool {
		c, err := net.Dial("tcp", s.gate.Proxy.Listen)
		s.must(err)
		s.Cleanup(func() { c.Close() })
		c.SetDeadline(time.Now().Add(5 * time.Minute))
		fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: g\r\n%s\r\n\r\n", call, strings.Join(headers, "\r\n"))
		v = visit{Conn: c, in: bufio.NewReader(c)}
		v.answer, err = http.ReadResponse(v.in, nil)
		return err == nil && v.answer.StatusCode != http.StatusServiceUnavailable
	})
	return v
}

func TestARevocationEndsCallsThatAreOpen(t *testing.T) {
	const payout = "pay 1000000\n"
	for name, c := range map[string]struct {
		call, headers string
		answer        string // with which the API asks for more
	}{
		"a body":      {"POST /open", fmt.Sprint("Expect: 100-continue\r\nContent-Length: ", len(payout)), "100 Continue"},
		"a WebSocket": {"GET /open", "Connection: Upgrade\r\nUpgrade: websocket", "101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			heard := make(chan string, 2)
			s := before(t, func(w http.ResponseWriter, _ *http.Request) {
				conn, buffered, _ := http.NewResponseController(w).Hijack()
				defer conn.Close()
				io.WriteString(conn, "HTTP/1.1 "+c.answer+"\r\n\r\n")
				line, _ := buffered.ReadString('\n')
				heard <- line
			}, nil)
			io.WriteString(s.visit(c.call, bearer, c.headers), payout)
			if got := <-heard; got != payout {
				t.Fatalf("control: with a good key, the API got %q", got)
			}
			open := s.visit(c.call, bearer, c.headers)
			s.apply(`{"revokeKey": {"id": "` + policy.HashKey([]byte(key)).String() + `"}}`)
			if status := s.visit("GET /", bearer).answer.StatusCode; status != http.StatusUnauthorized {
				t.Fatalf("control: a new call got %d", status)
			}
			time.Sleep(2 * time.Second) // the bound on a revocation
			io.WriteString(open, payout)
			if <-heard == payout {
				t.Error("a payout was written and reached the API after its key's revocation")
			}
		})
	}
}

var publicDocs = []string{
	`{"putTenant": {"id": "public", "anonymous": true}}`,
	`{"putRule": {"tenant": "public", "id": "docs", "cedar": "permit (principal, action, resource) when { resource.path like \"/docs/*\" };"}}`,
}

func TestIdleVisitorsDoNotCutAPublicDownload(t *testing.T) {
	visitorsHaveCome, finish := context.WithCancel(t.Context())
	defer finish()
	s := before(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/docs/big" {
			io.WriteString(w, "first half")
			http.NewResponseController(w).Flush()
			<-visitorsHaveCome.Done()
		}
	}, nil)
	s.apply(publicDocs...)
	keyed, anonymous := s.visit("GET /docs/big", bearer), s.visit("GET /docs/big")
	for range 1100 {
		if status := s.visit("GET /docs/start").answer.StatusCode; status != http.StatusOK {
			t.Fatalf("a visitor got %d", status)
		}
	}
	finish()
	if _, err := io.ReadAll(keyed.answer.Body); err != nil {
		t.Fatalf("control: a download with a key: %v", err)
	}
	if _, err := io.ReadAll(anonymous.answer.Body); err != nil {
		t.Errorf("an anonymous download was cut: %v", err)
	}
}
