package proxy

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"reflect"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tollgate/tollgate/internal/gate/front/request"
)

// A tape is a connection whose peer has sent all that it will.
type tape struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (t *tape) Read(p []byte) (int, error)    { return t.in.Read(p) }
func (t *tape) Write(p []byte) (int, error)   { return t.out.Write(p) }
func (*tape) Close() error                    { return nil }
func (*tape) SetReadDeadline(time.Time) error { return nil }
func (*tape) RemoteAddr() net.Addr            { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

// A reading is what net/http makes of a message.
type reading struct {
	Method, Target, Host string
	Status               int
	Header, Trailer      http.Header
	Body, Rest           string
}

func readCall(text []byte) (*http.Request, reading, error) {
	in := bufio.NewReader(bytes.NewReader(text))
	r, err := http.ReadRequest(in)
	if err != nil {
		return nil, reading{}, err
	}
	body, err := io.ReadAll(r.Body)
	rest, _ := io.ReadAll(in)
	r.Body, r.RemoteAddr = io.NopCloser(bytes.NewReader(body)), "192.0.2.1:1"
	header := r.Header.Clone()
	delete(header, "Content-Length")
	header.Set("User-Agent", header.Get("User-Agent")) // net/http sends only the first
	return r, reading{Method: r.Method, Target: r.RequestURI, Host: r.Host, Header: header, Body: string(body), Rest: string(rest)}, err
}

// Wherever the fast path says that a call ends, net/http does too. And if it takes the call,
// the gate is asked the same, and the upstream reads the same, as by the stock path.
func FuzzCallsAgainstNetHTTP(f *testing.F) {
	for _, rest := range []string{
		"\r\n", "content-length: 3\r\n\r\nabc", "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
		"Content-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "Content_Length: 3\r\nPragma: no-cache\r\n\r\n",
		"Connection: close\r\nKeep-Alive: 1\r\nProxy-Authorization: a\r\n\r\n", "Connection: a\r\nA: b\r\nTE: trailers\r\n\r\n",
		"Authorization: Bearer a b\r\nx_api.key: a\r\ntollgate_tenant: a\r\nX-Real-IP: a\r\nX-Original-URL: /\r\n\r\n",
		"X-Api-Key: k\r\nX-Forwarded-For: 10.0.0.1\r\nx-forwarded-proto: a, b\r\nX-Forwarded-Port: 1\r\nForwarded: a\r\n\r\n",
		"Expect: 100-continue\r\nUpgrade: h2c\r\nTrailer: a\r\nUser-Agent: a\r\nCookie: a\r\nCookie: b\r\n\r\n",
	} {
		f.Add([]byte("POST //a%2f/b;c?d=%&e HTTP/1.1\r\nHost: g:1\r\n" + rest + get("/")))
	}
	f.Add([]byte("OPTIONS /? HTTP/1.1\r\nHost: g\r\nOrigin: a\r\nAccess-Control-Request-Method: a\r\nContent-Length: 0\r\n\r\n"))
	p := allowing("http://api", request.Trust{KeyHeader: "x-api-key", Preflights: true, Proxies: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}})
	c := NewServer(p, NewPort(16, func() {}), nil).newCaller(new(tape))
	var byStock bytes.Buffer
	p.transport = roundTripper(func(r *http.Request) (*http.Response, error) {
		byStock.Reset()
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}, r.Write(&byStock)
	})
	f.Fuzz(func(t *testing.T, sent []byte) {
		fast := new(exchange)
		size, whole, _ := fast.parsed.Frame(bytes.Clone(sent))
		r, read, err := readCall(sent)
		if end := len(sent) - len(read.Rest); err == nil && size > 0 && size != int64(end) {
			t.Fatalf("the call ends at %d, and for net/http at %d", size, end)
		}
		if !whole || !isPlain(&fast.parsed) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		stock := &exchange{call: callOf(r)}
		fast.call = c.callOf(&fast.parsed)
		p.admit(c.socket, fast)
		p.admit(c.socket, stock)
		if fast.request.Fault != nil && stock.request.Fault != nil {
			return
		}
		if fast.request.Fault != stock.request.Fault || !reflect.DeepEqual(fast.request.Call, stock.request.Call) {
			t.Fatalf("the gate is asked\n%+v, and by the stock path\n%+v", fast.request, stock.request)
		}
		p.spell(fast)
		p.pass(httptest.NewRecorder(), r, stock, anyCaller())
		_, got, err := readCall(fast.out)
		_, want, _ := readCall(byStock.Bytes())
		if body := fast.parsed.Body; len(body) > bufferedRead && isLikeACall(body) {
			want.Header.Set("Connection", "close") // the stock path sees only the start
		}
		if err != nil || got.Rest != "" || !reflect.DeepEqual(got, want) {
			t.Fatalf("the upstream gets\n%q, and by the stock path\n%q: %v", fast.out, &byStock, err)
		}
	})
}

func finalAnswer(in *bufio.Reader, asked *http.Request) (answer *http.Response, err error) {
	for {
		answer, err = http.ReadResponse(in, asked)
		if err != nil || answer.StatusCode >= http.StatusOK {
			return answer, err
		} else if answer.StatusCode < http.StatusContinue || answer.StatusCode == http.StatusSwitchingProtocols {
			return nil, errStatus
		}
	}
}

func readAnswer(text []byte, asked *http.Request) (reading, error) {
	in := bufio.NewReaderSize(bytes.NewReader(text), linkBuffer)
	answer, err := finalAnswer(in, asked)
	if err != nil {
		return reading{}, err
	}
	body, err := io.ReadAll(answer.Body)
	rest, _ := io.ReadAll(in)
	return reading{Status: answer.StatusCode, Header: asSent(answer.Header), Trailer: asSent(answer.Trailer), Body: string(body), Rest: string(rest)}, err
}

// asSent leaves out the headers that a server sets for itself or will not write, and the space that it trims.
func asSent(h http.Header) http.Header {
	sent := http.Header{}
	for name, values := range h {
		if httpguts.ValidHeaderFieldName(name) && name != "Date" && name != "Content-Length" && name != "Trailer" {
			for _, value := range values {
				sent.Add(name, string(bytes.Trim([]byte(value), " \t")))
			}
		}
	}
	return sent
}

// Whatever an upstream sends, the caller reads the same as by the stock path, and one that is broken never looks whole.
func FuzzAnswersAgainstNetHTTP(f *testing.F) {
	for _, text := range []string{
		"200 OK\r\ncontent-length: 2\r\nConnection: keep-alive\r\nKeep-Alive: 5\r\ntollgate-version: 9\r\nRateLimit: a\r\nA: b\r\nA: c\r\n\r\nab",
		"200 OK\r\nTransfer-Encoding: chunked\r\nContent-Length: 1\r\nTrailer: A\r\n\r\n1;x\r\na\r\n0\r\nA: b\r\n\r\n",
		"103 Hints\r\nLink: a\r\n\r\nHTTP/1.1 304 X\r\nContent-Length: 5\r\n\r\n", "204\r\n\r\n", "101 X\r\nContent-Length: 0\r\n\r\n",
		"500 X\nConnection: a\nA: b\n c\n\nto the end", "200 OK\r\nConnection: close\r\nPragma: no-cache\r\nContent-Length: 99\r\n\r\ncut",
	} {
		f.Add([]byte("HTTP/1.1 "+text+"HTTP/1.1"), false, false)
		f.Add([]byte("HTTP/1.0 "+text), true, true)
	}
	p := allowing("http://api", request.Trust{})
	back := new(tape)
	c := NewServer(p, NewPort(16, func() {}), nil).newCaller(back)
	f.Fuzz(func(t *testing.T, sent []byte, headOnly, trickles bool) {
		asked := httptest.NewRequest(map[bool]string{false: "GET", true: "HEAD"}[headOnly], "/", nil)
		from := io.Reader(bytes.NewReader(sent))
		if trickles {
			from = iotest.OneByteReader(from)
		}
		upstream := &tape{in: from}
		l, r := newLink(upstream, upstream), relay{exchange: new(exchange), caller: c, headOnly: headOnly}
		p.admit(c.socket, r.exchange)
		back.out.Reset()
		l.watch.begin(c)
		failure := r.answerFrom(l)
		got, unreadable := readAnswer(back.out.Bytes(), asked)
		want, broken := readAnswer(sent, asked)
		if (failure != nil) != (broken != nil) || (unreadable != nil) != (broken != nil) {
			t.Fatalf("net/http says %v, the relay %v, and its caller %v", broken, failure, unreadable)
		} else if broken != nil {
			return
		}
		if rest, _ := io.ReadAll(l.in); string(rest) != want.Rest {
			t.Fatalf("%q is left, and for net/http %q", rest, want.Rest)
		}
		p.transport = roundTripper(func(*http.Request) (*http.Response, error) {
			return finalAnswer(bufio.NewReaderSize(bytes.NewReader(sent), linkBuffer), asked)
		})
		stock := httptest.NewRecorder()
		p.pass(stock, asked, r.exchange, anyCaller())
		if want.Header, want.Rest = asSent(stock.Result().Header), ""; !reflect.DeepEqual(got, want) {
			t.Fatalf("the caller gets\n%#v, and by the stock path\n%#v", got, want)
		}
	})
}
