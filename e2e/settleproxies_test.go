package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// costingAPI ends each call in the way that its path names. The cost that it gives is the query.
// The paths /held, /stream and /socket tell arrived of the call, and go on until its caller leaves.
func costingAPI(arrived chan<- string) http.HandlerFunc {
	return func(rw http.ResponseWriter, r *http.Request) {
		note := func() {
			select {
			case arrived <- r.URL.Path:
			case <-r.Context().Done():
			}
		}
		switch r.URL.Path {
		case "/header":
			rw.Header().Set("Tollgate-Cost", r.URL.RawQuery)
		case "/large":
			rw.Header().Set("Tollgate-Cost", r.URL.RawQuery)
			rw.Header().Set("Content-Length", fmt.Sprint(len(photo)))
			io.WriteString(rw, photo)
		case "/trailer":
			rw.Header().Set("Trailer", "Tollgate-Cost")
			io.WriteString(rw, "streamed")
			http.NewResponseController(rw).Flush()
			rw.Header().Set("Tollgate-Cost", r.URL.RawQuery)
		case "/fail":
			rw.WriteHeader(http.StatusInternalServerError)
		case "/panic":
			panic(http.ErrAbortHandler)
		case "/shown":
			fmt.Fprintf(rw, "%s%s%s", r.Header.Get("Tollgate-Ticket"), r.Header.Get("Tollgate-Cost"), r.Header.Get("Tollgate-Status"))
		case "/stream":
			io.WriteString(rw, "begun")
			http.NewResponseController(rw).Flush()
			note()
			for r.Context().Err() == nil { // some proxies notice only at a write that their caller has gone
				time.Sleep(20 * time.Millisecond)
				io.WriteString(rw, photo[:16<<10])
			}
		case "/held":
			note()
			select {
			case <-r.Context().Done():
			case <-time.After(time.Second): // and some not at all
			}
		case "/socket":
			conn, _, err := http.NewResponseController(rw).Hijack()
			if err == nil {
				io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")
				note()
				go func() { io.Copy(io.Discard, conn); conn.Close() }()
			}
		}
	}
}

// leaveOpen sends a call that stays open, and returns once the API has it and any answer has begun. It fails if the call is refused.
func (p proxy) leaveOpen(target string, c call, arrived <-chan string) (net.Conn, error) {
	p.Helper()
	conn, err := net.Dial("tcp", p.address)
	p.must(err)
	p.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	if target == "/socket" {
		c = c.with("Connection", "Upgrade").with("Upgrade", "websocket").with("Sec-WebSocket-Key", "dGhlIHNhbXBsZSBub25jZQ==")
	}
	var request strings.Builder
	fmt.Fprintf(&request, "GET %s HTTP/1.1\r\nHost: %s\r\n", target, p.address)
	http.Header(c).Write(&request)
	io.WriteString(conn, request.String()+"\r\n")
	begun := make(chan string, 1)
	go func() { line, _ := bufio.NewReader(conn).ReadString('\n'); begun <- line }()
	for hasBegun, hasArrived := target == "/held", false; !hasBegun || !hasArrived; {
		select {
		case <-arrived:
			hasArrived = true
		case line := <-begun:
			if hasBegun = strings.Contains(line, " 200") || strings.Contains(line, " 101"); !hasBegun {
				return nil, fmt.Errorf("%s got %q", target, line)
			}
		}
	}
	return conn, nil
}

func forgingASettlement(c call) call {
	return c.with("Tollgate-Ticket", "forged").with("Tollgate-Cost", "1").with("Tollgate-Status", "500")
}

// A ticketingGate allows every call, with its path for a ticket, and notes how each is settled.
type ticketingGate struct {
	refusals atomic.Int32 // how many settlements are yet to get 503
	settled  sync.Map     // the status and the cost, by the ticket
}

func (g *ticketingGate) serve(rw http.ResponseWriter, r *http.Request) {
	switch {
	case r.URL.Path != "/v1/settle":
		path, _, _ := strings.Cut(strings.TrimSpace(r.Header.Get("X-Forwarded-Uri")), "?")
		rw.Header().Set("Tollgate-Ticket", "for"+path)
		allowAll(rw, r)
	case r.Method != http.MethodPost:
		rw.WriteHeader(http.StatusMethodNotAllowed)
	case g.refusals.Add(-1) >= 0:
		rw.Header().Set("Tollgate-Decision", "retry")
		rw.WriteHeader(http.StatusServiceUnavailable)
	default:
		g.settled.LoadOrStore(r.Header.Get("Tollgate-Ticket"), strings.TrimSpace(r.Header.Get("Tollgate-Status")+" "+r.Header.Get("Tollgate-Cost")))
		rw.WriteHeader(http.StatusNoContent)
	}
}

func TestProxiesKeepTicketsAndCostsFromCallers(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.between(w, new(ticketingGate).serve, costingAPI(nil))
		for _, target := range []string{"/header?7", "/shown"} {
			a := p.raw("GET", target, forgingASettlement(as(newKey())), "")
			if a.status != http.StatusOK || a.body+a.Get("Tollgate-Cost")+a.Get("Tollgate-Ticket") != "" {
				w.Errorf("%s got %v with %v", target, a, a.Header)
			}
		}
	})
}

func TestProxiesThatCannotSettleGiveTheAPITheTicket(t *testing.T) {
	eachOf(t, "caddy|traefik", func(w world, s shipped) {
		p := s.between(w, new(ticketingGate).serve, costingAPI(nil), switchedOn("settle"))
		if a := p.raw("GET", "/shown", forgingASettlement(as(newKey())), ""); a.body != "for/shown" || a.Get("Tollgate-Ticket") != "" {
			w.Errorf("got %v with %v", a, a.Header)
		}
	})
}

func TestProxiesSettleHoweverACallEnds(t *testing.T) {
	eachOf(t, "nginx|haproxy", func(w world, s shipped) {
		gate, arrived := new(ticketingGate), make(chan string)
		p := s.between(w, gate.serve, costingAPI(arrived), switchedOn("settle"))
		caller := forgingASettlement(as(newKey()))
		wantSettled := func(path string, either ...string) {
			w.eventually(func() error {
				got, ok := gate.settled.Load("for" + path)
				if !ok {
					return fmt.Errorf("%s is not settled\n%s", path, p.log.Tail(10))
				} else if !slices.Contains(either, got.(string)) {
					w.Errorf("%s is settled as %q; want one of %q", path, got, either)
				}
				return nil
			})
		}
		for target, want := range map[string]string{"/header?7,tokens=9": "200 7,tokens=9", "/large?0": "200 0", "/plain": "200", "/fail": "500", "/panic": "502"} {
			a := p.raw("POST", target, caller, "payload")
			if path, _, _ := strings.Cut(target, "?"); fmt.Sprint(a.status) != want[:3] || a.Get("Tollgate-Cost") != "" || path == "/large" && a.body != photo {
				w.Errorf("%s got the status %d with %v", target, a.status, a.Header)
			} else {
				wantSettled(path, want)
			}
		}
		for path, either := range map[string][]string{"/held": {"", "200"}, "/stream": {"200"}, "/socket": {"101"}} {
			conn, err := p.leaveOpen(path, caller, arrived)
			w.must(err)
			if path != "/held" {
				time.Sleep(100 * time.Millisecond)
				if _, early := gate.settled.Load("for" + path); early {
					w.Errorf("%s is settled while it is open", path)
				}
			}
			conn.(*net.TCPConn).SetLinger(0)
			conn.Close()
			wantSettled(path, either...)
		}
		if s.name == "haproxy" { // nginx tries each gate once
			gate.refusals.Store(3)
			p.raw("GET", "/retried", caller, "")
			wantSettled("/retried", "200")
		}
	})
}
