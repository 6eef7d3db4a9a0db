package http1

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"
)

const post, chunked = "POST / HTTP/1.1\r\nHost: g\r\n", post + "Transfer-Encoding: chunked\r\n\r\n"

var accepted = []string{
	"GET /a?b=\xff HTTP/1.1\r\nhOST:\t g \r\nA:\r\nA: \x80\tb\r\n\r\n",
	"GET / HTTP/1.0\r\nExpect: 100-continue\r\n\r\n",
	post + "Connection: a, Close\r\nContent-Length: 02\r\n\r\nab",
	post + "Expect: 100-continue\r\nUpgrade: h2c\r\nPragma: no-cache\r\n\r\n",
	chunked + "1\r\na\r\n0A\r\n0123456789\r\n0\r\n\r\n",
}

var refused = map[error][]string{
	errLine: {
		"\r\n", "GET /\r\n", "GET  / HTTP/1.1\r\n", "GET / HTTP/1.1 \r\n", "GET / HTTP/1.1\n", "GET\t/ HTTP/1.1\r\n", "GET / http/1.1\r\n",
		"GET http://g/ HTTP/1.1\r\n", "PRI * HTTP/2.0\r\n", "GET /a b HTTP/1.1\r\n", "\x16\x03\x01",
	},
	errHeader: {
		post + "A : b\r\n", post + ": b\r\n", post + "A\r\n", post + "A: b\r\n c\r\n", post + "A: b\nC: d\r\n", post + "A: b\rC: d\r\n",
		post + "A: \x00\r\n", post + "\xc4\xb0: b\r\n", post + "\n",
	},
	errHost: {"GET / HTTP/1.1\r\n\r\n", post + "Host: g\r\n\r\n"},
	errLength: {
		post + "Content-Length: 1\r\nContent-Length: 1\r\n", post + "Content-Length: 1, 1\r\n", post + "Content-Length: +1\r\n",
		post + "Content-Length:\r\n", post + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n",
		post + "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n", post + "Transfer-Encoding: gzip, chunked\r\n",
		post + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n", post + "Transfer-Encoding: chun\u212aed\r\n",
		"POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n",
	},
	errChunk: {
		chunked + "1;a\r\n", chunked + "0x1\r\n", chunked + "1 \r\n", chunked + "\r\n", chunked + "1\na", chunked + "1\r\nab\r\n",
		chunked + "0\r\nA: b\r\n\r\n", chunked + "10000000000000001\r\n",
	},
	errTooLarge: {
		post + "A: " + strings.Repeat("b", maxHead), post + "Content-Length: 18446744073709551617\r\n\r\n",
		chunked + "ffffffff\r\n", chunked + strings.Repeat("1\r\na\r\n", maxBody/5),
	},
}

func TestWhatIsAmbiguousIsRefused(t *testing.T) {
	var r Request
	for _, text := range accepted {
		if rest, err := r.parse([]byte(text + "next")); err != nil || string(rest) != "next" {
			t.Errorf("%q: %v, and left %q", text, err, rest)
		}
	}
	for want, texts := range refused {
		for _, text := range texts {
			if _, err := r.parse([]byte(text)); err != want {
				t.Errorf("%.100q: got %v, want %v", text, err, want)
			}
		}
	}
}

// Whatever we accept, net/http reads as the same request, which ends at the same byte. And however
// it is cut short, we wait for the rest.
func FuzzAgainstNetHTTP(f *testing.F) {
	for _, text := range accepted {
		f.Add([]byte(text + text))
	}
	for _, texts := range refused {
		for _, text := range texts {
			f.Add([]byte(text[:min(len(text), 200)] + "\r\n"))
		}
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		var r Request
		rest, err := r.parse(sent)
		if err != nil {
			return
		}
		for cut := len(sent) - len(rest) - 1; cut > 0; cut -= 1 + len(sent)/100 {
			if _, err := new(Request).parse(sent[:cut]); err != errShort {
				t.Fatalf("its first %d bytes gave %v", cut, err)
			}
		}
		in := bufio.NewReader(bytes.NewReader(sent))
		theirs, err := http.ReadRequest(in)
		if errors.As(err, new(url.EscapeError)) {
			return // we decode no path, and serve none that has an escape
		} else if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(theirs.Body)
		left, _ := io.ReadAll(in)
		path, _, _ := strings.Cut(theirs.RequestURI, "?")
		if err != nil || string(r.Method) != theirs.Method || string(r.Path) != path || !bytes.Equal(r.Body, body) || !bytes.Equal(rest, left) {
			t.Fatalf("we read %s %s %q %q, and net/http %s %s %q %q: %v", r.Method, r.Path, r.Body, rest, theirs.Method, path, body, left, err)
		}
		if r.last != theirs.Close && !r.old {
			t.Fatalf("net/http's Close is %v", theirs.Close)
		}
		ours := http.Header{}
		for _, h := range r.Headers {
			ours.Add(string(h.Name), string(h.Value))
		}
		for _, rewritten := range []string{"Host", "Transfer-Encoding", "Trailer", "Cache-Control"} {
			ours.Del(rewritten)
			theirs.Header.Del(rewritten)
		}
		if !reflect.DeepEqual(ours, theirs.Header) {
			t.Fatalf("we read %q, and net/http %q", ours, theirs.Header)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	sent := []byte("GET /v1/check HTTP/1.1\r\nHost: gate\r\nAuthorization: Bearer lab_0123456789abcdef0123456789abcdef\r\n" +
		"X-Forwarded-Method: POST\r\nX-Forwarded-Uri: /v1/accounts/1234/charges?limit=10\r\nX-Forwarded-For: 203.0.113.7\r\n" +
		"Tollgate-Amount: 1200\r\nTollgate-Min-Version: 123456\r\n\r\n")
	var r Request
	for b.Loop() {
		r.parse(sent)
	}
}

func TestTextEndsAtTheSameByteHoweverItIsScanned(t *testing.T) {
	for _, around := range []byte{' ', 'a', 0x7e, 0x80, 0xff} {
		for c := range 256 {
			for at := range 20 {
				b := bytes.Repeat([]byte{around}, 20)
				if b[at] = byte(c); spanText(b) != span(b, text) {
					t.Fatalf("%q has %d bytes of text, and not %d", b, span(b, text), spanText(b))
				}
			}
		}
	}
}

func BenchmarkParseLongHeaders(b *testing.B) {
	in := []byte("GET /v1/check HTTP/1.1\r\nHost: gate\r\nAuthorization: Bearer " + strings.Repeat("j", 900) + "\r\nCookie: " + strings.Repeat("c", 600) + "\r\n\r\n")
	for r := new(Request); b.Loop(); {
		r.parse(in)
	}
}
