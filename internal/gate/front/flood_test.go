package front_test

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
)

const floodFor = 5 * time.Second

// With a goroutine for each and no turns, 8,000 connections cost the lease. Handshakes are slow.
var flooders = map[string]int{"http": 8000, "https": 2000}

// The flood comes from a process of its own, which is this test again, so that the gate has its two
// cores to itself and only its own goroutines to schedule.
func TestAlone_AnHTTPFloodIsShedAndCostsNoLease(t *testing.T) {
	if target := os.Getenv("FLOOD"); target != "" {
		flood(t, target)
		return
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for _, scheme := range []string{"http", "https"} {
		s := up(t, func(g *config.Gate) {
			if g.Debug = freeAddress(t); scheme == "https" {
				g.PublicTLS = loopbackPair(t)
			}
		})
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "FLOOD="+scheme+"://"+s.gate.HTTP)
		var out bytes.Buffer
		cmd.Stdout, cmd.Stderr = &out, &out
		s.must(cmd.Start())
		ended := make(chan error, 1)
		go func() { ended <- cmd.Wait() }()
		least, slowest := math.Inf(1), time.Duration(0)
		for ; len(ended) == 0; time.Sleep(100 * time.Millisecond) {
			least = min(least, s.lease())
			token := fmt.Sprint("Tollgate-Min-Version: ", s.apply())
			sent := time.Now()
			if got := s.check(token, "Tollgate-Max-Wait: 2000"); got.StatusCode != http.StatusOK && got.Header.Get("Tollgate-Reason") != "overloaded" {
				t.Errorf("%s: a change did not reach the gate: %s", scheme, got.body)
			}
			slowest = max(slowest, time.Since(sent))
		}
		err := <-ended // only now is out ours to read
		if t.Logf("%s: %.2f s of lease at least; a check took %v at most; %s", scheme, least, slowest, &out); err != nil || least == 0 {
			t.Fail()
		}
		s.eventually("it sheds no more", func() bool { return s.check().StatusCode == http.StatusOK })
		s.stopGate()
		s.stopKeeper()
	}
}

func (s *site) lease() (seconds float64) {
	_, text, _ := strings.Cut(s.send(web, "http://"+s.gate.Debug+"/metrics").body, "\ntollgate_gate_lease_seconds ")
	fmt.Sscan(text, &seconds)
	return seconds
}

// flood pipelines flat out on every connection. A few ask for what must be answered on a goroutine.
func flood(t *testing.T, target string) {
	scheme, address, _ := strings.Cut(target, "://")
	var allowed, shed, stale atomic.Int64
	var all sync.WaitGroup
	begin, tickets := make(chan struct{}), tls.NewLRUClientSessionCache(1)
	for i := range flooders[scheme] {
		c, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		c.(*net.TCPConn).SetWriteBuffer(32 << 10) // or the kernel would hold gigabytes
		if scheme == "https" {
			c = tls.Client(c, &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tickets, CurvePreferences: []tls.CurveID{tls.X25519}})
		}
		path := cmp.Or(map[int]string{0: "/metrics", 1: "/v1/sessions"}[i%10], "/v1/check")
		request := "DELETE " + path + " HTTP/1.1\r\nHost: g\r\n" + bearer + "\r\n" +
			"X-Forwarded-Method: GET\r\nX-Forwarded-Uri: /\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n"
		io.WriteString(c, request)
		lines := bufio.NewScanner(c)
		lines.Scan()
		all.Go(func() {
			<-begin
			time.AfterFunc(floodFor, func() { c.SetDeadline(time.Now()) })
			for many, err := bytes.Repeat([]byte(request), 100), error(nil); err == nil; {
				_, err = c.Write(many)
			}
		})
		all.Go(func() {
			<-begin
			for lines.Scan() {
				switch string(lines.Bytes()) {
				case "Tollgate-Decision: allow":
					allowed.Add(1)
				case "Tollgate-Reason: overloaded":
					shed.Add(1)
				case "Tollgate-Reason: stale":
					stale.Add(1)
				}
			}
		})
	}
	close(begin)
	all.Wait()
	if t.Logf("%d allowed, %d shed, %d stale", allowed.Load(), shed.Load(), stale.Load()); allowed.Load() < shed.Load()/2 || shed.Load() == 0 || stale.Load() > 0 {
		t.Fail()
	}
}

// Anybody may call the reverse proxy, and needs no key to be refused.
func TestAlone_AFloodAtTheProxyCostsNoLease(t *testing.T) {
	if address := os.Getenv("FLOOD"); address != "" {
		floodWithoutKeys(t, address)
		return
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	s := up(t, func(g *config.Gate) {
		g.Debug, g.Proxy = freeAddress(t), &config.Proxy{Listen: freeAddress(t), Upstream: "http://127.0.0.1:1"}
	})
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env, cmd.Stdout = append(os.Environ(), "FLOOD="+s.gate.Proxy.Listen), os.Stdout
	ended := make(chan error, 1)
	go func() { ended <- cmd.Run() }()
	for ; len(ended) == 0 && !t.Failed(); time.Sleep(100 * time.Millisecond) {
		if got := s.check(); got.StatusCode != http.StatusOK || s.lease() == 0 {
			t.Errorf("the gate lost its lease, and a check got %d %s", got.StatusCode, got.body)
		}
	}
	s.must(<-ended)
}

func floodWithoutKeys(t *testing.T, address string) {
	var conns []net.Conn
	for range 2000 {
		c, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		c.(*net.TCPConn).SetWriteBuffer(32 << 10) // or the kernel would hold gigabytes
		conns = append(conns, c)
	}
	var answered atomic.Int64
	var all sync.WaitGroup
	requests := bytes.Repeat([]byte("GET / HTTP/1.1\r\nHost: g\r\n\r\n"), 500)
	for _, c := range conns {
		c.SetDeadline(time.Now().Add(floodFor))
		all.Go(func() {
			for err := error(nil); err == nil; {
				_, err = c.Write(requests)
			}
		})
		all.Go(func() {
			n, _ := io.Copy(io.Discard, c)
			answered.Add(n)
		})
	}
	if all.Wait(); answered.Load() == 0 {
		t.Error("the proxy answered nothing")
	}
}
