package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// briefBounds turns each config's bounds on an open call into 2 s.
var briefBounds = strings.NewReplacer(
	`~^[1-5]?\d\.`, `~^[01]\.`, "read_timeout 60s", "read_timeout 2s", "{1,5} 60s", "{1,5} 2s", "~^[0-9.]+[nµm]?s ", "~^([0-9.]+[nµm]|1[.][0-9]+)s ",
	"limit: 10m", "limit: 2s", "limit: 60s", "limit: 2s", "STRETCH_BYTES = 60,", "STRETCH_BYTES = 2,",
	"GRPC_SECONDS = 600", "GRPC_SECONDS = 2", "SOCKET_SECONDS = 600", "SOCKET_SECONDS = 2", "_timeout 10m", "_timeout 2s",
).Replace

// briefly applies briefBounds to all of the proxy's files.
func (s shipped) briefly() shipped {
	usual := s.program
	s.program = func(w world, dir, config string) *exec.Cmd {
		cmd := usual(w, dir, config)
		for _, file := range []string{config, dir + "/traefik.yaml", dir + "/tollgate.lua"} {
			if text, err := os.ReadFile(file); err == nil {
				w.must(os.WriteFile(file, []byte(briefBounds(string(text))), 0o644))
			}
		}
		return cmd
	}
	return s
}

func TestProxiesBoundTheTimeForABody(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		w.Parallel()
		p := s.briefly().before(w, func(_ http.ResponseWriter, r *http.Request) {
			if body, err := io.ReadAll(r.Body); err == nil && strings.HasSuffix(string(body), "pay") {
				w.Error("a body that was written after the bound reached the API")
			}
		})
		const start, pauses = 100_000, 16
		padding := strings.Repeat(" ", start)
		inChunks := p.open().say("POST /", fmt.Sprintf("%s\r\n%x\r\n%s\r\n", chunked, start, padding))
		sized := p.open().say("POST /", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", start+pauses+len("pay"), padding))
		for range pauses {
			time.Sleep(400 * time.Millisecond)
			io.WriteString(inChunks, "1\r\n \r\n")
			io.WriteString(sized, " ")
		}
		io.WriteString(inChunks, "3\r\npay\r\n0\r\n\r\n")
		io.WriteString(sized, "pay")
		for _, l := range []line{inChunks, sized} {
			if a := l.hear(); a.status == http.StatusOK {
				w.Errorf("the client got %v", a)
			}
		}
	})
}

// wantHeldBackBodyStopped sends some padding at once, and the end of the body too late.
func (s shipped) wantHeldBackBodyStopped(w world, method string, padding int) {
	p := s.briefly().before(w, func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil && len(body) > 0 {
			w.Error("a body that was held back looked whole to the API")
		}
	})
	l := p.open().say(method+" /", fmt.Sprintf("%s\r\n%x\r\n%s\r\n", chunked, padding, strings.Repeat(" ", padding)))
	time.Sleep(pastTheBound + time.Second)
	io.WriteString(l, "3\r\npay\r\n0\r\n\r\n")
	l.hear()
}

func TestProxiesStopAShortBodyThatIsHeldBack(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		w.Parallel()
		s.wantHeldBackBodyStopped(w, "DELETE", 1)
	})
}

func TestHAProxyCountsTheWaitForAnExpectedBody(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		w.Parallel()
		l := s.briefly().before(w, func(_ http.ResponseWriter, r *http.Request) {
			if body, err := io.ReadAll(r.Body); err == nil && len(body) > 0 {
				w.Error("a body that was held back looked whole to the API")
			}
		}).open().say("POST /", "Expect: 100-continue\r\nContent-Length: 3\r\n\r\n")
		time.Sleep(pastTheBound + time.Second)
		io.WriteString(l, "p")
		time.Sleep(300 * time.Millisecond)
		io.WriteString(l, "ay")
		if a := l.hear(); a.status != http.StatusBadRequest {
			w.Errorf("the client got %v", a)
		}
	})
}

func TestProxiesStopAPaddedBodyThatIsHeldBack(t *testing.T) {
	eachOf(t, "caddy|haproxy|traefik", func(w world, s shipped) { // nginx takes no body of this size
		if w.Parallel(); s.name != "caddy" || !knownbug.Shows(w.T, "PX16", "looked whole to the API") {
			s.wantHeldBackBodyStopped(w, "POST", 2<<20)
		}
	})
}

func TestProxiesBoundTheLifeOfAWebSocket(t *testing.T) {
	eachOf(t, "caddy-current|traefik", func(w world, s shipped) {
		w.Parallel()
		l := s.briefly().before(w, new(oddAPI).ServeHTTP).open().say("GET /socket", "Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		if got, err := io.ReadAll(l.answers); err != nil || !strings.HasPrefix(string(got), "HTTP/1.1 101") {
			w.Errorf("got %q, %v", got, err)
		}
	})
}

const socketHandshake = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"

// withBriefSilences turns HAProxy's timeouts of a minute into 2 s.
func (s shipped) withBriefSilences() shipped {
	usual := s.program
	s.program = func(w world, dir, config string) *exec.Cmd {
		cmd := usual(w, dir, config)
		text, err := os.ReadFile(config)
		w.must(err)
		w.must(os.WriteFile(config, regexp.MustCompile(`(timeout (client|server) +)60s`).ReplaceAll(text, []byte("${1}2s")), 0o644))
		return cmd
	}
	return s
}

func TestHAProxyKeepsAQuietWebSocket(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		w.Parallel()
		p := s.withBriefSilences().before(w, func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/socket" {
				conn, _, _ := http.NewResponseController(rw).Hijack()
				defer conn.Close()
				io.WriteString(conn, switching)
				io.CopyN(conn, conn, int64(len("late")))
			}
		})
		l := p.open().say("GET /socket", socketHandshake)
		time.Sleep(5 * time.Second)
		io.WriteString(l, "late")
		if got, err := io.ReadAll(l.answers); !strings.HasSuffix(string(got), "late") {
			w.Errorf("got %q, %v", got, err)
		}
	})
}

func TestHAProxyLetsGoOfAHandshakeThatItsClientHasLeft(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		w.Parallel()
		came, wasLeft := make(chan bool, 1), make(chan bool, 1)
		p := s.withBriefSilences().before(w, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/socket" {
				return
			}
			came <- true
			select {
			case <-r.Context().Done():
				wasLeft <- true
			case <-time.After(20 * time.Second):
				wasLeft <- false
			}
		})
		l := p.open().say("GET /socket", socketHandshake)
		<-came
		if l.Close(); !<-wasLeft {
			w.Error("the API still has the handshake")
		}
	})
}

// A timeout that counts silence does not end a WebSocket that keeps talking, in either direction.
func TestProxiesEndABusyWebSocketInTime(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if w.Parallel(); isAmong(s.name, "nginx|^caddy$") && knownbug.Shows(w.T, "open-streams", "past its bound") {
			return
		}
		stillHeard := func(from io.Reader, since time.Time) {
			first := make([]byte, 1)
			if _, err := from.Read(first); err != nil {
				w.Errorf("control: nothing came: %v", err)
			}
			for _, err := from.Read(first); err == nil; _, err = from.Read(first) {
				if time.Since(since) > 2*pastTheBound {
					w.Error("a WebSocket carries messages past its bound")
					return
				}
			}
			if time.Since(since) > 3*pastTheBound {
				w.Error("a WebSocket was left open and silent")
			}
		}
		talk := func(to io.Writer) {
			for _, err := to.Write([]byte("x")); err == nil; _, err = to.Write([]byte("x")) {
				time.Sleep(100 * time.Millisecond)
			}
		}
		heard := make(chan bool, 1)
		p := s.briefly().before(w, func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/" {
				return
			}
			conn, buffered, _ := http.NewResponseController(rw).Hijack()
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(4 * pastTheBound))
			if io.WriteString(conn, switching); r.URL.Path == "/down" {
				talk(conn)
				return
			}
			stillHeard(buffered, time.Now())
			heard <- true
		})
		open := func(call string) line {
			l := p.open().say(call, socketHandshake)
			l.SetDeadline(time.Now().Add(4 * pastTheBound))
			if response, err := http.ReadResponse(l.answers, nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
				w.Fatalf("control: got %v, %v", response, err)
			}
			return l
		}
		go talk(open("GET /up"))
		stillHeard(open("GET /down").answers, time.Now())
		<-heard
	})
}

func TestProxiesEndABusyGRPCStreamInTime(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if w.Parallel(); isAmong(s.name, "nginx|^caddy$") && knownbug.Shows(w.T, "open-streams", "past its bound") {
			return
		}
		_, url, h2 := s.briefly().http2(w, func(rw http.ResponseWriter, r *http.Request) {
			rw.Header().Set("Content-Type", "application/grpc")
			for r.Method == http.MethodPost && r.Context().Err() == nil {
				io.WriteString(rw, "\x00\x00\x00\x00\x00")
				http.NewResponseController(rw).Flush()
				time.Sleep(100 * time.Millisecond)
			}
		})
		ctx, cancel := context.WithTimeout(w.Context(), 2*pastTheBound)
		defer cancel()
		r, _ := http.NewRequestWithContext(ctx, "POST", url+"/shop.Ledger/Watch", strings.NewReader("\x00\x00\x00\x00\x00"))
		r.Header.Set("Content-Type", "application/grpc")
		response, err := h2.RoundTrip(r)
		w.must(err)
		defer response.Body.Close()
		if n, _ := io.Copy(io.Discard, response.Body); n == 0 || response.StatusCode != http.StatusOK || response.Trailer.Get("Grpc-Status") == "0" {
			w.Errorf("got %d bytes of %v", n, response)
		} else if ctx.Err() != nil {
			w.Error("a gRPC stream carries messages past its bound")
		}
	})
}

func TestTraefikNeverShowsAClientAnOlderVersion(t *testing.T) {
	eachOf(t, "traefik", func(w world, s shipped) {
		var presented atomic.Value
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			if _, version, ok := strings.Cut(r.Header.Get("X-Forwarded-Uri"), "?"); ok {
				presented.Store(r.Header.Get("Tollgate-Min-Version"))
				rw.Header().Set("Tollgate-Version", version)
			}
			allowAcme(rw, r)
		}, func(rw http.ResponseWriter, _ *http.Request) {
			rw.Header().Set("Tollgate-Version", "999")
		}, strings.NewReplacer("limit: 5s", "limit: 1h").Replace) // so that a stall cannot end it
		for _, c := range []struct {
			call           call
			answered, want string
		}{{as("key"), "7", ""}, {as("revoked"), "8", "7"}, {as("key").at(3), "3", "3"}, {as("key"), "8", "8"}} {
			if p.raw("GET", "/?"+c.answered, c.call, ""); presented.Load() != c.want {
				w.Errorf("the gate was asked for version %q, want %q", presented.Load(), c.want)
			}
		}
	})
}
