package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"
)

// An ordinaryCall is one row of the table that must come out the same with Tollgate and without.
// WebSockets and gRPC, for which a bare proxy needs settings too, are in carry_test.go.
type ordinaryCall struct {
	name, method, target string
	header               call
	body                 string
	inChunks             bool
	mayBeRefused         bool // by a bare proxy's own bounds
}

const ordinaryPrefix = "/ordinary/"

var (
	asJSON = call{}.with("Content-Type", "application/json")
	asForm = call{}.with("Content-Type", "application/x-www-form-urlencoded")
	orders = "[" + strings.Repeat(`{"id": 7, "state": "paid"}, `, 250) + "{}]"
	photo  = strings.Repeat("\x89PNG\r\n\x00\xff", 100_000)
)

var ordinaryCalls = []ordinaryCall{
	{name: "a plain call", target: "echo"},
	{name: "escapes", target: "echo/a%20b/caf%C3%A9/?q=a+b%26c&ids[]=1&empty="},
	{name: "a long URL", target: "echo?ids=" + strings.Repeat("12345,", 1300)},
	{name: "a long path", target: "echo" + strings.Repeat("/segment", 30) + "/" + strings.Repeat("a", 4000)},
	{name: "a large cookie", target: "echo", header: call{}.with("Cookie", "a="+strings.Repeat("v", 7000))},
	{name: "the caller's own headers", target: "echo", header: call{}.with("Own-Version", "2027-01-01").with("Own_client_id", "7").with("Own.trace", "a, b").
		with("Own-List", "a", "b").with("Own-Long", strings.Repeat("long ", 200)+"end").with("Ratelimit-Own", "1").with("Idempotency-Key", "k")},
	{name: "JSON", method: "POST", target: "echo", header: asJSON, body: orders},
	{name: "a form", method: "POST", target: "echo", header: asForm, body: "amount=100&note=a+b"},
	{name: "a body that reads like a call", method: "PUT", target: "echo", body: "GET /charges HTTP/1.1\r\nHost: a\r\n\r\n"},
	{name: "an empty POST", method: "POST", target: "echo"},
	{name: "a PATCH", method: "PATCH", target: "echo", header: asJSON, body: "{}"},
	{name: "a DELETE with a body", method: "DELETE", target: "echo", header: asJSON, body: "{}", mayBeRefused: true},
	{name: "a GET with a body", target: "echo", header: asJSON, body: "{}", mayBeRefused: true},
	{name: "an OPTIONS", method: "OPTIONS", target: "echo"},
	{name: "a HEAD", method: "HEAD", target: "file"},
	{name: "an upload", method: "PUT", target: "echo", body: photo},
	{name: "an upload in chunks", method: "PUT", target: "echo", body: photo, inChunks: true},
	{name: "an upload that awaits 100 Continue", method: "PUT", target: "echo", header: call{}.with("Expect", "100-continue"), body: photo},
	{name: "an upload of 3 MB", method: "PUT", target: "echo", header: call{}.with("Expect", "100-continue"), body: strings.Repeat(photo, 4), mayBeRefused: true},
	{name: "a DELETE in chunks", method: "DELETE", target: "echo", body: photo[:200_000], inChunks: true},
	{name: "a GET in chunks", target: "echo", body: "{}", inChunks: true},
	{name: "an empty body in chunks", method: "POST", target: "echo", inChunks: true},
	{name: "a DELETE with an empty body in chunks", method: "DELETE", target: "echo", inChunks: true},
	{name: "a GET with an empty body in chunks", target: "echo", inChunks: true},
	{name: "an OPTIONS with an empty body in chunks", method: "OPTIONS", target: "echo", inChunks: true},
	{name: "JSON in chunks", target: "orders"},
	{name: "JSON in chunks for a POST", method: "POST", target: "orders", header: asJSON, body: "{}"},
	{name: "a compressed answer", target: "gzip", header: call{}.with("Accept-Encoding", "gzip")},
	{name: "an answer that could be compressed", target: "gzip"},
	{name: "a download", target: "file"},
	{name: "a range", target: "file", header: call{}.with("Range", "bytes=10-19")},
	{name: "an unchanged file", target: "file", header: call{}.with("If-None-Match", `"v1"`)},
	{name: "a redirect with cookies", target: "status?303"},
	{name: "no content", method: "DELETE", target: "status?204"},
	{name: "the API's own 401", target: "status?401"},
	{name: "the API's own 429", target: "status?429"},
	{name: "the API's own 500", target: "status?500"},
	{name: "the API's own 503", method: "POST", target: "status?503", body: "{}"},
	{name: "early hints", target: "hints", mayBeRefused: true},
	{name: "an event stream", target: "events"},
	{name: "an event stream for a long prompt", method: "POST", target: "events", header: asJSON, body: strings.Repeat("a", 200_000)},
}

// heard has a channel for each event stream, which its client closes once it has the first event.
var heard sync.Map

func serveOrdinary(rw http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	route, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, ordinaryPrefix), "/")
	flush := http.NewResponseController(rw).Flush
	rw.Header().Set("Content-Type", "application/json")
	switch route {
	case "echo":
		own := http.Header{}
		for name, values := range r.Header {
			if isAmong(name, "(?i)own|^(Cookie|Content-Type|Idempotency-Key)$") {
				own.Set(name, strings.Join(values, ", "))
			}
		}
		fmt.Fprintf(rw, "%s %s %v %x %v", r.Method, r.RequestURI, own, sha256.Sum256(body), err)
	case "orders":
		io.WriteString(rw, orders)
		flush()
	case "gzip":
		if !strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
			io.WriteString(rw, orders)
			return
		}
		rw.Header().Set("Content-Encoding", "gzip")
		packer := gzip.NewWriter(rw)
		io.WriteString(packer, orders)
		packer.Close()
	case "file":
		rw.Header().Set("Etag", `"v1"`)
		http.ServeContent(rw, r, "", time.Time{}, strings.NewReader(photo))
	case "status":
		status, _ := strconv.Atoi(r.URL.RawQuery)
		rw.Header()["Set-Cookie"] = []string{"a=1", "b=2"}
		rw.Header().Set("Location", "https://shop.example/done")
		rw.Header().Set("Retry-After", "7")
		rw.WriteHeader(status)
		io.WriteString(rw, `{"said": "the API"}`)
	case "hints":
		conn, _, _ := http.NewResponseController(rw).Hijack() // so that both heads go in one write
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 103 Early Hints\r\nLink: </a.css>; rel=preload\r\n\r\nHTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: text/html\r\nContent-Length: 4\r\n\r\npage")
	case "events":
		rw.Header().Set("Content-Type", "text/event-stream")
		rw.Header().Set("X-Accel-Buffering", "no") // which nginx needs
		io.WriteString(rw, "data: first\n\n")
		flush()
		first, _ := heard.Load(r.Header.Get("Stream"))
		select {
		case <-first.(chan struct{}):
			io.WriteString(rw, "data: last\n\n")
		case <-r.Context().Done():
		}
	}
}

// startBare starts the proxy with a config that knows nothing of Tollgate, and returns its address.
func (s shipped) startBare(w world, edits ...func(string) string) string {
	program := s.program
	if s.name == "traefik" {
		program = func(w world, dir, config string) *exec.Cmd {
			return exec.Command(current("bin/traefik"), "--global.checkNewVersion=false", "--providers.file.filename="+config, "--entryPoints.web.address="+w.listenerOf(config))
		}
	}
	return w.startProxy("../e2e/testdata/bare/"+path.Base(s.config), program, nil, edits...).address
}

// A pair is the URLs of one front, without Tollgate and with it.
type pair struct {
	bare, ours string
	hasHTTP2   bool
}

func (p pair) compare(w world, front, key string) {
	versions := []string{"1.0", "1.1"}
	if p.hasHTTP2 {
		versions = append(versions, "2")
	}
	for _, version := range versions {
		for _, c := range ordinaryCalls {
			// HTTP/1.0 has no chunks and no interim answers, and nothing makes a proxy pass its answers on as they come.
			if version == "1.0" && (c.inChunks || c.header["Expect"] != nil || c.target == "hints" || c.target == "events") {
				continue
			}
			var err error
			for range c.triesAt(front) {
				bare, ours := c.send(w, p.bare, version, key), c.send(w, p.ours, version, key)
				if err = nil; bare != ours {
					err = fmt.Errorf("with Tollgate: %v\nwithout it:    %v", ours, bare)
				} else if !c.mayBeRefused && !bare.isTheAPIs() {
					err = fmt.Errorf("even without Tollgate: %v", bare)
				} else {
					break
				}
			}
			if err != nil {
				w.Errorf("%s, in HTTP/%s:\n%v", c.name, version, err)
			}
		}
	}
}

// triesAt is one, so that a config which spoils only some calls is seen, unless the bare proxy's own answer varies.
// Caddy and Traefik cut about one answer in a thousand to a call with a body, and a proxy's refusal may race with the call.
func (c ordinaryCall) triesAt(front string) int {
	if hasBody := c.body != "" || c.inChunks; hasBody && isAmong(front, "caddy|traefik") || c.mayBeRefused && isAmong(front, othersCode) {
		return 3
	}
	return 1
}

// A sighting is what a client can tell of an answer.
type sighting struct {
	status        int
	headers, body string
	isWhole       bool
}

func (s sighting) isTheAPIs() bool {
	return s.isWhole && (s.status < http.StatusBadRequest || strings.Contains(s.body, "the API"))
}

func (s sighting) String() string {
	return fmt.Sprintf("%d %s whole: %v, %d bytes: %.150q", s.status, s.headers, s.isWhole, len(s.body), s.body)
}

func (c ordinaryCall) send(w world, base, version, key string) sighting {
	ctx, cancel := context.WithTimeout(w.Context(), patience/2)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, cmp.Or(c.method, "GET"), base+ordinaryPrefix+c.target, strings.NewReader(c.body))
	w.must(err)
	stream, first := rand.Text(), make(chan struct{})
	heard.Store(stream, first)
	defer heard.Delete(stream)
	r.Header = http.Header(as(key).with("Stream", stream))
	for name, values := range c.header {
		r.Header[name] = values
	}
	if c.inChunks {
		r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(r.Body), -1, []string{"chunked"}
	}

	answer, err := roundTrip(r, version)
	if err != nil {
		return sighting{}
	}
	defer answer.Body.Close()
	from := bufio.NewReader(answer.Body)
	from.Peek(1) // the read below has any error
	close(first)
	body, err := io.ReadAll(from)
	s := sighting{status: answer.StatusCode, body: string(body), isWhole: err == nil}
	for _, name := range []string{"Content-Type", "Content-Encoding", "Content-Range", "Etag", "Location", "Set-Cookie", "Retry-After", "Warning"} {
		s.headers += fmt.Sprint(answer.Header[name])
	}
	return s
}

// roundTrip makes a call on a connection of its own, which ends with the call's context.
func roundTrip(r *http.Request, version string) (*http.Response, error) {
	trusting := &tls.Config{InsecureSkipVerify: true}
	if version != "1.0" {
		t := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: trusting, DisableCompression: true, ExpectContinueTimeout: time.Second}
		t.Protocols.SetHTTP1(version == "1.1")
		t.Protocols.SetHTTP2(version == "2")
		t.Protocols.SetUnencryptedHTTP2(version == "2")
		context.AfterFunc(r.Context(), t.CloseIdleConnections)
		return t.RoundTrip(r)
	}
	conn, err := dialURL(r.URL, trusting)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(r.Context(), func() { conn.Close() })
	var text bytes.Buffer
	r.Write(&text) // into memory
	conn.Write(bytes.Replace(text.Bytes(), []byte(" HTTP/1.1\r\n"), []byte(" HTTP/1.0\r\n"), 1))
	return http.ReadResponse(bufio.NewReader(conn), r)
}

func dialURL(u *url.URL, secure *tls.Config) (net.Conn, error) {
	if u.Scheme == "https" {
		return tls.Dial("tcp", u.Host, secure)
	}
	return net.Dial("tcp", u.Host)
}
