package client

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
)

// These tests are of what the middleware must leave as it is for the handlers around it.

// A zippingWriter's answer is whole only once the handler inside has returned.
type zippingWriter struct {
	loggersWriter
	zip *gzip.Writer
}

func (w zippingWriter) Write(b []byte) (int, error) { return w.zip.Write(b) }

func TestARefusalBehindACompressorIsWholeAndWaitsForNoUpload(t *testing.T) {
	for name, rest := range map[string]string{
		"short":    "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
		"not sent": "Content-Length: 16000000\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Encoding", "gzip")
				zip := gzip.NewWriter(w)
				defer zip.Close()
				r = r.WithContext(r.Context())
				r.Body = io.NopCloser(readerFunc(func([]byte) (int, error) {
					t.Error("the refusal waits for the upload")
					return 0, io.EOF
				}))
				new(Client).Middleware(http.NotFoundHandler(), nil).ServeHTTP(zippingWriter{loggersWriter{w}, zip}, r)
				if length := w.Header().Get("Content-Length"); length != "" {
					t.Errorf("the refusal claims %s bytes before it is compressed", length)
				}
			}))
			defer server.Close()
			conn := dialled(t, server)
			defer conn.Close()
			io.WriteString(conn, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Type: application/pdf\r\n"+rest)
			answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatal(err)
			}
			unzipped, err := gzip.NewReader(answer.Body)
			if err != nil {
				t.Fatal(err)
			}
			if body, err := io.ReadAll(unzipped); err != nil || answer.StatusCode != 503 || !json.Valid(body) {
				t.Errorf("the refusal is %d %q (%v)", answer.StatusCode, body, err)
			}
		})
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// A holdingWriter keeps an answer back, as one that computes an ETag does.
type holdingWriter struct {
	loggersWriter
	status int
}

func (w *holdingWriter) WriteHeader(status int) { w.status = status }

func TestAHandlersOptionalFlushDoesNotPassAWriterThatHoldsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := revocable(t)
		recorder := httptest.NewRecorder()
		held := &holdingWriter{loggersWriter: loggersWriter{recorder}}
		client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusPaymentRequired)
			if flusher, ok := w.(http.Flusher); ok {
				flusher.Flush()
			}
		}), nil).ServeHTTP(held, keyed("POST", nil))
		if recorder.WriteHeader(held.status); recorder.Code != http.StatusPaymentRequired {
			t.Errorf("the handler's 402 arrived as %d", recorder.Code)
		}
	})
}

type notifier struct{}

func (notifier) CloseNotify() <-chan bool { return nil }

func TestAHandlerIsOfferedWhatTheOuterWriterHas(t *testing.T) {
	methods := func(w http.ResponseWriter) (has [3]bool) {
		_, has[0] = w.(http.Flusher)
		_, has[1] = w.(http.Hijacker)
		_, has[2] = w.(interface{ CloseNotify() <-chan bool })
		return has
	}
	server := pipedWriter{ResponseRecorder: httptest.NewRecorder()}
	logger := loggersWriter{server}
	for _, outer := range []http.ResponseWriter{
		logger,
		struct {
			loggersWriter
			http.Flusher
			notifier
		}{logger, server, notifier{}},
		struct {
			loggersWriter
			http.Hijacker
		}{logger, server},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := revocable(t)
			var got [3]bool
			client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { got = methods(w) }), nil).ServeHTTP(outer, keyed("GET", nil))
			if got != methods(outer) {
				t.Errorf("Flush, Hijack and CloseNotify are %v behind a writer with %v", got, methods(outer))
			}
		})
	}
}

type deserted struct{ http.ResponseWriter }

func (deserted) FlushError() error { return net.ErrClosed }

func TestAFailedFlushIsToldBehindALogger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := revocable(t)
		var err error
		client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			err = http.NewResponseController(w).Flush()
		}), nil).ServeHTTP(loggersWriter{struct {
			deserted
			http.Flusher
		}{deserted{httptest.NewRecorder()}, httptest.NewRecorder()}}, keyed("GET", nil))
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("the flush gave %v", err)
		}
	})
}

func TestASecondMiddlewareGivesAnotherKeyNoSession(t *testing.T) {
	for name, c := range map[string]struct {
		describe func(*http.Request, *Call)
		want     sent
	}{
		"the same key":          {func(*http.Request, *Call) {}, sent{"key", "live", 7}},
		"another key":           {func(_ *http.Request, c *Call) { c.Key = "other" }, sent{"other", "", 0}},
		"another, with its own": {func(_ *http.Request, c *Call) { c.Key, c.Session, c.MinVersion = "other", "own", 9 }, sent{"other", "own", 9}},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := revocable(t)
			var asked *Call
			inner := client.Middleware(http.NotFoundHandler(), func(r *http.Request, call *Call) { c.describe(r, call); asked = call })
			r := keyed("GET", nil)
			r.Header.Set("Tollgate-Session", "live")
			r.Header.Set("Tollgate-Min-Version", "7")
			client.Middleware(inner, nil).ServeHTTP(httptest.NewRecorder(), r)
			if got := (sent{asked.Key, asked.Session, asked.MinVersion}); got != c.want {
				t.Errorf("%s: asked about %+v, want %+v", name, got, c.want)
			}
		})
	}
}

func TestTwoMiddlewaresThatDescribeOneKeyShareItsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := revocable(t)
		var asked *Call
		fromCookie := func(_ *http.Request, c *Call) { c.Key, asked = "cookie", c }
		r := httptest.NewRequest("GET", "/", nil)
		r.Header.Set("Tollgate-Session", "live")
		r.Header.Set("Tollgate-Min-Version", "7")
		served := false
		inner := client.Middleware(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true }), fromCookie)
		client.Middleware(inner, fromCookie).ServeHTTP(httptest.NewRecorder(), r)
		if got, want := (sent{asked.Key, asked.Session, asked.MinVersion}), (sent{"cookie", "live", 7}); !served || got != want {
			t.Errorf("asked about %+v, want %+v; served: %v", got, want, served)
		}
	})
}

func TestAnOuterMiddlewareThatNamesAnotherKeyLeavesTheCallersSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := revocable(t)
		var asked *Call
		inner := client.Middleware(http.NotFoundHandler(), func(_ *http.Request, c *Call) { asked = c })
		r := keyed("GET", nil)
		r.Header.Set("Tollgate-Session", "live")
		r.Header.Set("Tollgate-Min-Version", "7")
		client.Middleware(inner, func(_ *http.Request, c *Call) { c.Key, c.Session = "site", "" }).ServeHTTP(httptest.NewRecorder(), r)
		if got, want := (sent{asked.Key, asked.Session, asked.MinVersion}), (sent{"key", "live", 7}); got != want {
			t.Errorf("asked about %+v, want %+v", got, want)
		}
	})
}
