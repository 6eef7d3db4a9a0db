package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/netutil"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These tests are of the middleware among other handlers and proxies.

// revocable returns a client whose gate allows every call, and vouches for none once revoked is set.
func revocable(t *testing.T) (_ *Client, revoked *atomic.Bool) {
	revoked = new(atomic.Bool)
	return &Client{cfg: Config{Timeout: time.Minute}, gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
		if call.Action == batch.Verify && revoked.Load() {
			return batch.Answer{Reason: batch.KeyRevoked}
		}
		return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme")}
	})}}, revoked
}

func keyed(method string, body io.Reader) *http.Request {
	r := httptest.NewRequest(method, "/", body)
	r.Header.Set("Authorization", "Bearer key")
	return r
}

// A loggersWriter is written as net/http advises: it has Unwrap, and neither Flush nor Hijack.
type loggersWriter struct{ http.ResponseWriter }

func (w loggersWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

type pipedWriter struct {
	*httptest.ResponseRecorder
	conn net.Conn
}

func (w pipedWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return w.conn, bufio.NewReadWriter(bufio.NewReader(w.conn), bufio.NewWriter(w.conn)), nil
}

func TestASocketIsCutBehindALogger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, revoked := revocable(t)
		caller, served := net.Pipe()
		defer caller.Close()
		client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if _, _, err := http.NewResponseController(w).Hijack(); err != nil {
				t.Error(err)
			}
		}), nil).ServeHTTP(loggersWriter{loggersWriter{pipedWriter{httptest.NewRecorder(), served}}}, keyed("GET", nil))
		revoked.Store(true)
		caller.SetDeadline(time.Now().Add(2 * verifyEvery))
		if _, err := caller.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("the socket is still open: %v", err)
		}
	})
}

func TestAStreamThatOnlyFlushedIsCutBehindALogger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, revoked := revocable(t)
		revoked.Store(true)
		recorder := httptest.NewRecorder()
		defer func() {
			if recover() != http.ErrAbortHandler || !recorder.Flushed || recorder.Body.Len() > 0 {
				t.Errorf("it was flushed (%v), and then carried %q", recorder.Flushed, recorder.Body)
			}
		}()
		client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if _, hijacks := w.(http.Hijacker); hijacks {
				t.Error("the handler is offered a Hijack that cannot work")
			}
			http.NewResponseController(w).Flush()
			time.Sleep(time.Minute)
			io.WriteString(w, "event")
		}), nil).ServeHTTP(loggersWriter{recorder}, keyed("GET", nil))
	})
}

func TestAMethodInAFormThatWasReadFurtherOutIsDecided(t *testing.T) {
	const parts = "--b\r\nContent-Disposition: form-data; name=_method\r\n\r\n%s\r\n--b--\r\n"
	for _, c := range []struct{ contentType, body string }{
		{"application/x-www-form-urlencoded", "_method=%s"},
		{"application/x-www-form-urlencoded", strings.Repeat("a", shortForm) + "=1&_method=%s"},
		{"multipart/form-data; boundary=b", parts},
	} {
		for method, want := range map[string]int{"delete": 403, "PUT": 404} {
			synctest.Test(t, func(t *testing.T) {
				client := &Client{gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
					if bytes.Contains(call.URI, []byte("_method=DELETE")) {
						return batch.Answer{Reason: batch.Rule}
					}
					return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme")}
				})}}
				r, w := keyed("POST", strings.NewReader(fmt.Sprintf(c.body, method))), httptest.NewRecorder()
				r.Header.Set("Content-Type", c.contentType)
				r.PostFormValue("csrf_token")
				if client.Middleware(http.NotFoundHandler(), nil).ServeHTTP(w, r); w.Code != want {
					t.Errorf("%s in %d bytes of %s got %d, want %d", method, r.ContentLength, c.contentType, w.Code, want)
				}
			})
		}
	}
}

func TestASecondMiddlewareSeesTheSessionAndTheToken(t *testing.T) {
	for name, c := range map[string]struct {
		between http.Header
		session string
		version uint64
	}{
		"the same call":   {nil, "live", 7},
		"another session": {http.Header{"Tollgate-Session": {"other"}}, "other", 7},
		"another key":     {http.Header{"Authorization": {"Bearer other"}}, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := revocable(t)
			var got Call
			third := client.Middleware(http.NotFoundHandler(), func(_ *http.Request, call *Call) { got = *call })
			second := client.Middleware(third, nil)
			r := keyed("GET", nil)
			r.Header.Set("Tollgate-Session", "live")
			r.Header.Set("Tollgate-Min-Version", "7")
			client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				for name, values := range c.between {
					r.Header[name] = values
				}
				second.ServeHTTP(w, r)
			}), nil).ServeHTTP(httptest.NewRecorder(), r)
			if got.Key == "" || got.Session != c.session || got.MinVersion != c.version {
				t.Errorf("%s: the last middleware read %+v", name, got)
			}
		})
	}
}

// A patientWriter heeds only a deadline that has passed, so a stall of the test is not taken for a caller that does not read.
type patientWriter struct{ loggersWriter }

func (w patientWriter) SetWriteDeadline(at time.Time) error {
	if time.Until(at) > 0 {
		return nil
	}
	return http.NewResponseController(w.ResponseWriter).SetWriteDeadline(at)
}

// In HTTP/1.0, which nginx speaks by default, an answer with no length ends with its connection.
func TestACutAnswerDoesNotLookWholeInHTTP10(t *testing.T) {
	for name, goOn := range map[string]func(http.ResponseWriter, context.Context){
		"returns": func(_ http.ResponseWriter, ctx context.Context) { <-ctx.Done() },
		"aborts":  func(_ http.ResponseWriter, ctx context.Context) { <-ctx.Done(); panic(http.ErrAbortHandler) },
		"is in a long write": func(w http.ResponseWriter, _ context.Context) {
			for long, err := make([]byte, 32<<20), error(nil); err == nil; {
				_, err = w.Write(long)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, revoked := revocable(t)
			revoked.Store(true)
			served := make(chan context.Context, 1)
			guarded := client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				served <- r.Context()
				io.WriteString(w, "row")
				http.NewResponseController(w).Flush()
				goOn(w, r.Context())
			}), nil)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				guarded.ServeHTTP(patientWriter{loggersWriter{w}}, r)
			}))
			defer server.Close()
			conn := dialled(t, server)
			defer conn.Close()
			io.WriteString(conn, "GET / HTTP/1.0\r\nAuthorization: Bearer key\r\n\r\n")
			<-(<-served).Done()
			if n, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) || n > 24<<20 {
				t.Errorf("the answer ended after %d bytes with %v, and not with a reset", n, err)
			}
		})
	}
}

func TestACutAnswerDoesNotLookWholeOnAHiddenSocket(t *testing.T) {
	if knownbug.Shows(t, "UE3b", "the answer looks whole") {
		return
	}
	client, revoked := revocable(t)
	revoked.Store(true)
	server := httptest.NewUnstartedServer(client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, "row")
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}), nil))
	server.Listener = netutil.LimitListener(server.Listener, 1)
	server.Start()
	defer server.Close()
	conn := dialled(t, server)
	defer conn.Close()
	io.WriteString(conn, "GET / HTTP/1.0\r\nAuthorization: Bearer key\r\n\r\n")
	if _, err := io.Copy(io.Discard, conn); err == nil {
		t.Error("the answer looks whole")
	}
}

func TestACutAnswerDoesNotLookWholeBehindAWriterWithNoUnwrap(t *testing.T) {
	if knownbug.Shows(t, "UH5", "the answer looks whole") {
		return
	}
	client, revoked := revocable(t)
	revoked.Store(true)
	guarded := client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.WriteString(w, "row")
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}), nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		guarded.ServeHTTP(struct {
			http.ResponseWriter
			http.Flusher
		}{w, w.(http.Flusher)}, r)
	}))
	defer server.Close()
	conn := dialled(t, server)
	defer conn.Close()
	io.WriteString(conn, "GET / HTTP/1.0\r\nAuthorization: Bearer key\r\n\r\n")
	if _, err := io.Copy(io.Discard, conn); err == nil {
		t.Error("the answer looks whole")
	}
}

func dialled(t *testing.T, server *httptest.Server) net.Conn {
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn.SetDeadline(time.Now().Add(2 * time.Minute))
	return conn
}

func TestARefusedUploadGetsItsRefusalFromTheMiddleware(t *testing.T) {
	if knownbug.Shows(t, "UE10", "a caller that sends all first: .*(reset|broken pipe)") {
		return
	}
	const size = 16 << 20 // more than the sockets hold
	server := httptest.NewServer(new(Client).Middleware(http.NotFoundHandler(), nil))
	defer server.Close()
	for name, c := range map[string]struct {
		headers string
		sends   int
	}{
		"sends all first":  {"", size},
		"reads first":      {"", 0},
		"waits for a word": {"Expect: 100-continue\r\n", 0},
	} {
		conn := dialled(t, server)
		defer conn.Close()
		fmt.Fprintf(conn, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n", size, c.headers)
		if _, err := conn.Write(make([]byte, c.sends)); err != nil {
			t.Fatalf("a caller that %s: %v", name, err)
		}
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatalf("a caller that %s: %v", name, err)
		}
		if body, err := io.ReadAll(answer.Body); err != nil || answer.StatusCode != 503 || answer.ContentLength != int64(len(body)) {
			t.Errorf("a caller that %s got %d, with the length %d and %q (%v)", name, answer.StatusCode, answer.ContentLength, body, err)
		}
	}
}

func TestReadingAheadMeetsNoDeadlineOfTheHandler(t *testing.T) {
	if knownbug.Shows(t, "UE9", "the second piece was lost") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		client, _ := revocable(t)
		caller, served := net.Pipe()
		defer caller.Close()
		go func() {
			io.WriteString(caller, "1")
			time.Sleep(time.Second)
			io.WriteString(caller, "2")
		}()
		r := keyed("PUT", served)
		r.ContentLength = 2
		client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for range 2 {
				http.NewResponseController(w).SetReadDeadline(time.Now().Add(300 * time.Millisecond))
				if _, err := r.Body.Read(make([]byte, 1)); err != nil {
					t.Errorf("the second piece was lost: %v", err)
				}
				time.Sleep(1500 * time.Millisecond)
			}
		}), nil).ServeHTTP(pipedWriter{httptest.NewRecorder(), served}, r)
	})
}

func (w pipedWriter) SetReadDeadline(at time.Time) error { return w.conn.SetReadDeadline(at) }
