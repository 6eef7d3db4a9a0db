package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate/front/spoe"
	"github.com/tollgate/tollgate/internal/gate/front/spoe/spop"
	"github.com/tollgate/tollgate/lab/port"
)

// spoeListeners has the address of each real gate's, by the address of its HTTP listener.
var spoeListeners sync.Map

// withSPOE gives a gate a spoe listener.
func (w world) withSPOE(g *config.Gate) {
	g.SPOE = w.unusedAddress()
	spoeListeners.Store(g.HTTP, g.SPOE)
	w.Cleanup(func() { spoeListeners.CompareAndDelete(g.HTTP, g.SPOE) })
}

func (w world) unusedAddress() string {
	reserved, err := port.Reserve("")
	w.must(err)
	w.Cleanup(reserved.Release)
	return reserved.Address()
}

// spoeOf returns a gate's spoe listener. A stand-in has none, so it gets one that turns each message into a check
// over HTTP. HAProxy's way through SPOE then meets the same tests as every other proxy.
func (w world) spoeOf(gate string) string {
	if address, isReal := spoeListeners.Load(gate); isReal {
		return address.(string)
	}
	if host, _, _ := net.SplitHostPort(gate); !net.ParseIP(host).IsLoopback() { // a name that only the test's DNS server knows
		return w.unusedAddress()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go translate(conn, gate)
		}
	}()
	return listener.Addr().String()
}

func translate(conn net.Conn, gate string) {
	const largest = bufio.MaxScanTokenSize - spop.LengthSize
	defer conn.Close()
	frames := bufio.NewScanner(conn)
	frames.Split(func(b []byte, _ bool) (int, []byte, error) {
		f, err := spop.Next(b, largest)
		return f.Size, append([]byte(nil), b[:f.Size]...), err
	})
	for frames.Scan() {
		switch f, _ := spop.Next(frames.Bytes(), largest); f.Type {
		case spop.Hello:
			hello := spop.AppendString(spop.AppendString(nil, "version", "2.0"), "capabilities", "pipelining")
			conn.Write(spop.AppendFrame(nil, spop.AgentHello, f.ID, spop.AppendNumber(hello, "max-frame-size", spop.Uint32, largest)))
		case spop.Notify:
			go func() { conn.Write(spop.AppendFrame(nil, spop.Ack, f.ID, askStandIn(gate, f.Payload))) }()
		}
	}
}

func askStandIn(gate string, payload []byte) (actions []byte) {
	var m spoe.Message
	m.Read(payload)
	h := http.Header{}
	m.Headers(func(name, value []byte) { h.Add(string(name), string(value)) })
	h.Del("Expect")
	h.Set("X-Forwarded-Method", string(m.Method))
	h.Set("X-Forwarded-Uri", string(m.URI))
	h.Set("X-Forwarded-Host", string(m.Host))
	h.Set("X-Forwarded-For", m.Source.String())
	if m.Version != 0 {
		h.Set("Tollgate-Min-Version", fmt.Sprint(m.Version))
	}
	a := send("GET", "http://"+gate+"/v1/check", call(h), "")
	for name := range a.Header {
		if a.status == http.StatusOK || name == "Tollgate-Version" {
			actions = spop.AppendVariable(actions, spoe.Variable(name), a.Get(name))
		}
	}
	if a.status <= http.StatusOK {
		return actions
	}
	var lines bytes.Buffer
	a.Header.Write(&lines)
	return spoe.AppendRefusal(actions, a.status, lines.Bytes(), []byte(a.body))
}

// A gate that is stopping fails its health check while it may still hold calls. HAProxy must let it answer those, and not ask again.
func TestHAProxyLetsADrainingGateAnswerTheCallsThatItHolds(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	var asked, failedChecks atomic.Int32
	answer := make(chan struct{})
	gate := w.standIn(func(rw http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" && asked.Add(1) == 1 {
			select {
			case <-answer:
			case <-w.Context().Done():
			}
		}
		allowAll(rw, r)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if asked.Load() == 0 {
				go translate(conn, gate)
				continue
			}
			conn.Write(spop.AppendFrame(nil, spop.AgentDisconnect, spop.ID{}, nil))
			conn.(*net.TCPConn).CloseWrite()
			io.Copy(io.Discard, conn)
			if conn.Close(); failedChecks.Add(1) == 3 {
				close(answer)
			}
		}
	}()
	patient := strings.NewReplacer("timeout check 1s", "timeout check 60s", "timeout connect      1s", "timeout connect 60s").Replace
	p := w.startProxy("haproxy/haproxy.cfg", haproxyWith{spoe: listener.Addr().String()}.run, []string{gate}, patient)
	if w.want(p.raw("GET", "/", as("key"), ""), allow); asked.Load() != 1 {
		t.Errorf("the gate was asked %d times", asked.Load())
	}
}

// releasedHAProxy runs the files of 0.1.0, which ask only over HTTP.
func releasedHAProxy(w world, dir, config string) *exec.Cmd {
	return haproxyWith{folder: "testdata/haproxy-0.1.0"}.run(w, dir, config)
}

func TestHAProxyGivesTheGateItsOwnFactsByEitherWay(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	gate := w.standIn(func(rw http.ResponseWriter, r *http.Request) {
		allowAll(rw, r)
		rw.Header().Set("Tollgate-Tenant", fmt.Sprint(r.Header["Tollgate-Attr-Tls"], r.Header["Tollgate-Attr-Role"], r.Header["Tollgate-Session-Id"]))
	})
	fact := strings.NewReplacer("# http-request set-header Tollgate-Attr-Tls %[ssl_fc_protocol]", "http-request set-header Tollgate-Attr-Tls none").Replace
	for way, h := range map[string]haproxyWith{"SPOE": {moreScript: brokenScript}, "the script": {spoe: w.unusedAddress()}} {
		p := w.startProxy("haproxy/haproxy.cfg", h.run, []string{gate}, fact)
		w.eventually(func() error {
			a := p.raw("GET", "/", as("key").forging().with("Tollgate-Attr-Tls", "forged").with("Tollgate-Attr-Role", "forged"), "")
			if e, _ := reached(a); e.Header.Get("Tollgate-Tenant") != "[none] [] []" {
				return fmt.Errorf("through %s, got %v", way, a)
			}
			return nil
		})
	}
}
