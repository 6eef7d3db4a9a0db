package proxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// careless reads no body, so it takes one for the next call, as Python's http.server does.
func careless(undecided *atomic.Int32) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c, buffered, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		for err := error(nil); err == nil; r, err = http.ReadRequest(buffered.Reader) {
			if r.URL.Path == "/hidden" {
				undecided.Add(1)
				buffered.Peek(1) // it is slow, and answers once the next call has come
			}
			fmt.Fprintf(c, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(r.URL.Path), r.URL.Path)
			if r.Close {
				return
			}
		}
	}
}

func TestABodyIsNeverTakenForACall(t *testing.T) {
	const hidden = "GET /hidden HTTP/1.1\r\nHost: api\r\nTollgate-Tenant: other\r\n"
	var undecided atomic.Int32
	eachWay(t, careless(&undecided), func(s *site) {
		for _, method := range []string{"GET", "POST", "PUT", "DELETE"} {
			for _, more := range []string{"", "TE: trailers\r\n", "Connection: Upgrade\r\nUpgrade: websocket\r\n"} {
				for _, body := range []string{hidden + "\r\n", hidden + "Rest: ", "a b "} {
					for _, path := range []string{"/first", "/second"} {
						call := fmt.Sprintf("%s %s HTTP/1.1\r\nHost: g\r\n%sContent-Length: %d\r\n\r\n%s", method, path, more, len(body), body)
						if status, got := s.dial().ask(call); got != path || undecided.Load() > 0 {
							s.Fatalf("%q got %d %q, and the API ran %d calls that nobody decided", call, status, got, undecided.Load())
						}
					}
				}
			}
		}
	})
}

// An API that is told to close does so with the body unread, which resets the connection while the gate writes.
func TestAnAnswerToAnUnreadUploadArrives(t *testing.T) {
	call := "POST / HTTP/1.1\r\nHost: g\r\nContent-Length: 200000\r\n\r\n" + strings.Repeat("x", 200000)
	eachWay(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusConflict) }, func(s *site) {
		for range 50 {
			c := s.dial()
			go io.WriteString(c, call)
			if status, body := c.ask(""); status != http.StatusConflict {
				s.Fatalf("got %d %q", status, body)
			}
		}
	})
}

func TestAnAPIThatOffersHTTP2IsCalledInHTTP1(t *testing.T) {
	s := newSite(t, true, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.Proto) })
	for _, rest := range []string{"\r\n", "TE: trailers\r\n\r\n", "TE: trailers\r\nContent-Length: 1\r\n\r\nx"} {
		if _, got := s.dial().ask("POST / HTTP/1.1\r\nHost: g\r\n" + rest); got != "HTTP/1.1" {
			t.Errorf("a call with %q came in %s", rest, got)
		}
	}
}

func TestALongAnswerToAnUnreadBodyIsWhole(t *testing.T) {
	answer := strings.Repeat("x", 2_000_000)
	eachWay(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, answer) }, func(s *site) {
		for _, start := range []string{`{"a": "`, "a=", "--boundary\r\n"} {
			for range 5 {
				call := fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\nContent-Length: 10000\r\n\r\n%-10000s", start)
				if _, got := s.dial().ask(call); got != answer {
					s.Fatalf("got %d bytes", len(got))
				}
			}
		}
	})
}
