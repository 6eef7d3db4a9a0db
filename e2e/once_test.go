package e2e

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// standIn starts a server in the place of a gate or an API, and returns its address.
func (w world) standIn(handler http.HandlerFunc) string {
	s := httptest.NewServer(handler)
	w.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

func allowAll(rw http.ResponseWriter, _ *http.Request) { rw.Header().Set("Tollgate-Decision", "allow") }

// An API that hangs up with no answer may have done the work, so no proxy may send it that call again.
func TestProxiesDoNotRepeatACallThatTheAPIDropped(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		var runs atomic.Int32
		p := s.before(w, func(_ http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if r.URL.Path == "/drop" {
				runs.Add(1)
				panic(http.ErrAbortHandler)
			}
		})
		for _, c := range []struct{ method, body string }{{"GET", ""}, {"DELETE", ""}, {"PUT", "payload"}, {"POST", ""}, {"POST", "payload"}} {
			header := as(newKey()).with("Idempotency-Key", "1")
			// This leaves an idle connection to the API, if the proxy keeps any.
			w.eventually(func() error {
				if a := p.raw(c.method, "/", header, c.body); a.status != http.StatusOK {
					return fmt.Errorf("got %v", a)
				}
				return nil
			})
			runs.Store(0)
			if a := p.raw(c.method, "/drop", header, c.body); a.status != http.StatusBadGateway || runs.Load() != 1 {
				w.Errorf("%v: the API ran it %d times, and the client got %v", c, runs.Load(), a)
			}
		}
	})
}

// A server that is told to close does not first read the rest of the body, and the reset that follows can cut its answer short.
// And a call that is sent on a connection which the API is just closing is lost, so one client's connection is not another's.
func TestProxiesDoNotTellTheAPIToClose(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		var told, shared atomic.Bool
		var connections sync.Map
		p := s.before(w, func(_ http.ResponseWriter, r *http.Request) {
			told.CompareAndSwap(false, r.Close)
			_, seen := connections.LoadOrStore(r.Context().Value(http.LocalAddrContextKey), true) // a pointer, which each has its own of
			shared.CompareAndSwap(false, seen)
		})
		if a := p.raw("POST", "/", as(newKey()), "payload"); a.status != http.StatusOK || told.Load() {
			w.Errorf("the call got %v, and the API was told to close: %v", a, told.Load())
		}
		if shared.Load() && s.name != "haproxy" { // which shares only where a client can try again
			w.Error("two calls came on one connection")
		}
	})
}

// answersEarly begins its answer, and then reads the body. The answer ends with the body's hash, if that was whole.
func answersEarly(begun chan<- struct{}) http.HandlerFunc {
	return func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/early" {
			return
		}
		control := http.NewResponseController(rw)
		control.EnableFullDuplex()
		io.WriteString(rw, strings.Repeat(" ", 100_000)) // more than a proxy holds back
		control.Flush()
		begun <- struct{}{}
		if body, err := io.ReadAll(r.Body); err == nil {
			fmt.Fprintf(rw, "%x", sha256.Sum256(body))
		}
	}
}

// nginx stops sending when the answer begins, so its bodies are small enough for a socket's buffers.
func TestProxiesKeepAnUploadWholeIfTheAnswerBeginsEarly(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		begun := make(chan struct{}, 100)
		p, largest := s.passing("UNSIZED").before(w, answersEarly(begun)), 1_000_000
		if strings.HasPrefix(s.name, "nginx") {
			largest = 400_000
		}
		for _, c := range []struct {
			method, header string
			size           int
		}{
			{"POST", chunked, largest}, {"POST", chunked, 50_000}, {"PUT", chunked + "Expect: 100-continue\r\n", 400_000}, {"DELETE", chunked, 50_000}, {"GET", chunked, 50_000},
			{"POST", "", 400_000}, {"POST", "", 100_000}, {"POST", "", 99_999}, {"POST", "Expect: 100-continue\r\n", 50_000}, {"GET", "", 200_000},
		} {
			body := make([]byte, c.size)
			rand.Read(body)
			a := p.upload(c.method, c.header, body, begun)
			mayRefuse := c.method == "GET" && c.header == chunked && a.status == http.StatusLengthRequired
			if got := strings.TrimSpace(a.body); got != fmt.Sprintf("%x", sha256.Sum256(body)) && !mayRefuse {
				w.Errorf("%v: the API did not get the whole upload: %d %q", c, a.status, got)
			}
		}
	})
}

const chunked = "Transfer-Encoding: chunked\r\n"

// upload sends the start of a body, and the rest once the API has begun its answer. A proxy may hold the call back until it has
// all of the body, so that wait is brief. A slow machine can make it too brief to show a loss, and cannot make one.
func (p proxy) upload(method, header string, body []byte, begun chan struct{}) answer {
	conn, err := net.Dial("tcp", p.address)
	p.must(err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	var framed bytes.Buffer
	if strings.Contains(header, chunked) {
		for piece := range slices.Chunk(body, 8000) {
			fmt.Fprintf(&framed, "%x\r\n%s\r\n", len(piece), piece)
		}
		framed.WriteString("0\r\n\r\n")
	} else {
		header += fmt.Sprintf("Content-Length: %d\r\n", len(body))
		framed.Write(body)
	}
	for len(begun) > 0 {
		<-begun
	}
	fmt.Fprintf(conn, "%s /early HTTP/1.1\r\nHost: %s\r\n%s\r\n%s", method, p.address, header, framed.Next(10_000))
	go func() {
		select {
		case <-begun:
		case <-time.After(100 * time.Millisecond):
		}
		for framed.Len() > 0 {
			time.Sleep(time.Millisecond)
			conn.Write(framed.Next(16_000))
		}
	}()
	for answers := bufio.NewReader(conn); ; {
		if response, err := http.ReadResponse(answers, nil); err != nil || response.StatusCode != http.StatusContinue {
			return read(response, err, time.Now())
		}
	}
}

// A proxy that reads a body first must not pass on the start of one as if it were all.
func TestProxiesPassOnNoBrokenUploadAsWhole(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.before(w, func(_ http.ResponseWriter, r *http.Request) {
			if body, err := io.ReadAll(r.Body); r.Method == "POST" && err == nil {
				w.Errorf("the API took %q for whole", body)
			}
		})
		for _, start := range []string{"Content-Length: 100\r\n\r\nstart", chunked + "\r\n5\r\nstart\r\n", chunked + "\r\n5\r\nstart\r\nbroken\r\n"} {
			conn, err := net.Dial("tcp", p.address)
			w.must(err)
			conn.SetDeadline(time.Now().Add(patience))
			fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: %s\r\n%s", p.address, start)
			time.Sleep(100 * time.Millisecond) // for the check, which a caller that has gone would cancel
			conn.(*net.TCPConn).CloseWrite()
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	})
}

func TestProxiesMakeNoParameterOfASemicolon(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) { io.WriteString(rw, r.URL.RawQuery) })
		if a := p.raw("GET", "/?memo=a;amount=9", as(newKey()), ""); a.body != "memo=a;amount=9" && a.body != "memo=a%3Bamount=9" {
			w.Errorf("the call got %v", a)
		}
	})
}
