package client

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
