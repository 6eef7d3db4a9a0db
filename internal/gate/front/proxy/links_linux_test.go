package proxy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

// warmLink makes a call, and returns the link that the next will take, however long the machine stalls.
func (s *site) warmLink(c *client) (l *link) {
	for l == nil {
		s.links.mu.Lock()
		s.links.letDown = time.Time{}
		s.links.mu.Unlock()
		c.ask(get("/"))
		c.ask(get("/refused")) // by when the link has been put back
		s.links.mu.Lock()
		for _, l = range s.links.idle {
			l.idleSince = time.Now().Add(time.Hour)
		}
		s.links.mu.Unlock()
	}
	return l
}

func TestACallThatTheAPIDroppedIsNotRepeated(t *testing.T) {
	var runs atomic.Int32
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			return
		}
		runs.Add(1)
		c, _, _ := http.NewResponseController(w).Hijack()
		if tcp, ok := c.(*net.TCPConn); ok && r.URL.Path == "/reset" {
			tcp.SetLinger(0)
		}
		c.Close()
	}, func(s *site) {
		c := s.dial()
		for _, method := range []string{"GET", "HEAD", "POST", "PUT", "DELETE"} {
			for _, path := range []string{"/close", "/reset"} {
				for _, body := range []string{"", "payload"} {
					s.warmLink(c)
					before := s.apiConnections.Load()
					status, _ := c.ask(fmt.Sprintf("%s %s HTTP/1.1\r\nHost: g\r\nIdempotency-Key: 1\r\nContent-Length: %d\r\n\r\n%s", method, path, len(body), body))
					if ran, dialled := runs.Swap(0), s.apiConnections.Load()-before; status != http.StatusBadGateway || ran != 1 || dialled != 0 {
						s.Errorf("%s %s %q ran %d times, made %d connections, and got %d", method, path, body, ran, dialled, status)
					}
				}
			}
		}
	})
}

type beforeWrite struct {
	net.Conn
	do func()
}

func (b beforeWrite) Write(p []byte) (int, error) { b.do(); return b.Conn.Write(p) }

// The API closes an idle connection, either well before a call or while that is on its way.
func TestACallThatTheAPICannotHaveSeenIsNotLost(t *testing.T) {
	var runs atomic.Int32
	eachWay(t, func(http.ResponseWriter, *http.Request) { runs.Add(1) }, func(s *site) {
		for _, crossing := range []bool{false, true} {
			c := s.dial()
			l := s.warmLink(c)
			closeIdle := func() {
				for s.api.CloseClientConnections(); !socket.HungUp(l.socket); {
					time.Sleep(time.Millisecond)
				}
			}
			s.links.mu.Lock()
			if crossing {
				l.Conn = beforeWrite{l.Conn, closeIdle}
			} else {
				closeIdle()
			}
			s.links.mu.Unlock()
			runs.Store(0)
			if status, _ := c.ask(get("/")); status != http.StatusOK || runs.Load() != 1 {
				s.Errorf("crossing %v: the call ran %d times, and got %d", crossing, runs.Load(), status)
			}
			before := s.apiConnections.Load()
			c.ask(get("/"))
			c.ask(get("/"))
			if dialled := s.apiConnections.Load() - before; dialled != 2 {
				s.Errorf("an API that closes warm connections got two calls on %d new ones", dialled)
			}
		}
	})
}

// What an API sends beyond its answer must never be taken for the answer to somebody else's call.
func TestNoCallGetsWhatWasLeftOfAnother(t *testing.T) {
	const forged = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nforged"
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			return
		}
		c, _, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		if r.URL.Path == "/long" {
			io.WriteString(c, "HTTP/1.1 200 OK\r\nContent-Length: "+r.URL.RawQuery+"\r\n\r\n"+fmt.Sprintf("%"+r.URL.RawQuery+"s", "")+forged)
			c.Read(make([]byte, 1))
			return
		}
		fmt.Fprintf(c, "HTTP/1.1 %s X\r\nContent-Length: %d\r\n\r\n", r.URL.Path[1:], len(forged))
		c.Read(make([]byte, 1000))
		io.WriteString(c, forged)
	}, func(s *site) {
		c := s.dial()
		for _, text := range []string{get("/long?1"), get("/long?9000"), get("/204"), get("/304"), "HEAD /200 HTTP/1.1\r\nHost: g\r\n\r\n"} {
			s.warmLink(c)
			c.ask(text)
			if status, body := c.ask(get("/")); status != http.StatusOK || body != "" {
				s.Errorf("after %q, a call got %d %q", text, status, body)
			}
		}
	})
}

func TestAHeldCallHoldsUpNoOtherAndIsDroppedIfItsCallerGoes(t *testing.T) {
	eachWay(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/held" {
			t.Error("the API got a call that had been given up")
		}
	}, func(s *site) {
		await := func(holds func() bool) {
			for done := false; !done; time.Sleep(time.Millisecond) {
				s.mu.Lock()
				done = holds()
				s.mu.Unlock()
			}
		}
		impatient := s.dial()
		io.WriteString(impatient, get("/held"))
		<-s.hold
		var held *caller
		await(func() bool {
			for held = range s.callers {
			}
			return held != nil
		})
		s.warmLink(s.dial())
		impatient.Close()
		await(func() bool { return socket.HungUp(held.socket.Conn) })
		time.Sleep(patience)
		s.hold <- struct{}{}
		await(func() bool { return len(s.callers) == 1 })
	})
}

// Some servers end an idle connection by closing only their own half, and still serve what comes on the other.
func TestACallIsNotRepeatedToAnAPIThatOnlyStoppedWriting(t *testing.T) {
	var runs atomic.Int32
	var latest atomic.Pointer[net.TCPConn]
	s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
		c, buffered, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		latest.Store(c.(*net.TCPConn))
		for err := error(nil); err == nil; r, err = http.ReadRequest(buffered.Reader) {
			if r.URL.Path == "/pay" {
				runs.Add(1)
			}
			io.WriteString(c, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		}
	})
	c := s.dial()
	l := s.warmLink(c)
	s.links.mu.Lock()
	l.Conn = beforeWrite{l.Conn, func() {
		for latest.Load().CloseWrite(); !socket.HungUp(l.socket); {
			time.Sleep(time.Millisecond)
		}
	}}
	s.links.mu.Unlock()
	if status, _ := c.ask("POST /pay HTTP/1.1\r\nHost: g\r\n\r\n"); status != http.StatusBadGateway || runs.Load() > 1 {
		t.Errorf("the call ran %d times, and got %d", runs.Load(), status)
	}
}

// An API that reads no body with a GET takes it for another call, and answers that too. So does one seem to that gives a 103 a body.
func TestNoCallGetsASecondAnswerToAnother(t *testing.T) {
	const first, second = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nsecond"
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			return
		}
		io.Copy(io.Discard, r.Body)
		c, buffered, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		if r.URL.Path == "/hints" {
			fmt.Fprintf(c, "HTTP/1.1 103 X\r\nContent-Length: %d\r\n\r\n", len(first))
		}
		io.WriteString(c, first)
		http.ReadRequest(buffered.Reader)
		io.WriteString(c, second)
	}, func(s *site) {
		c := s.dial()
		for _, text := range []string{"GET /body HTTP/1.1\r\nHost: g\r\nContent-Length: 1\r\n\r\nx", get("/hints")} {
			if status, _ := c.ask(text); status == http.StatusEarlyHints {
				c.ask("")
			}
			if status, body := c.ask(get("/")); status != http.StatusOK || body != "" {
				s.Errorf("after %q, a call got %d %q", text, status, body)
			}
			s.warmLink(c)
		}
	})
}

// One that was closed in the usual way would hold its port for a minute.
func TestALinkIsResetWhenItIsClosed(t *testing.T) {
	ended := make(chan error, 1)
	s := newSite(t, false, func(w http.ResponseWriter, _ *http.Request) {
		c, _, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		io.WriteString(c, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
		_, err := c.Read(make([]byte, 1))
		ended <- err
	})
	s.dial().ask(get("/"))
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}
