package client

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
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
