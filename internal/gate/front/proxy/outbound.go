package proxy

import (
	"bytes"
	"net/http"
	"strings"
	"unsafe"

	"golang.org/x/net/http/httpguts"

	"github.com/tollgate/tollgate/internal/gate/front/http1"
)

// isPlain reports whether the fast path takes a request that is whole. net/http would accept such a
// request too, and would change nothing in it that spell does not.
func isPlain(r *http1.Request) bool {
	if r.HeadSize() > largeHead || string(r.Method) == http.MethodConnect || !isPlainPath(r.Path) {
		return false
	}
	for _, h := range r.Headers {
		if !isPlainHeader(h) {
			return false
		}
	}
	return true
}

func isPlainHeader(h http1.Header) bool {
	switch {
	case h.Is("host"):
		return httpguts.ValidHostHeader(view(h.Value))
	case h.Is("connection"):
		return h.Says("keep-alive") || h.Says("close")
	case h.Is("expect"), h.Is("upgrade"), h.Is("te"), h.Is("trailer"):
		return false
	}
	return true
}

// isPlainPath reports whether a path is escaped as RFC 3986 says.
func isPlainPath(path []byte) bool {
	for i, c := range path {
		switch {
		case 'a' <= c|0x20 && c|0x20 <= 'z', '0' <= c && c <= '9':
		case c == '%':
			if len(path) < i+3 || len(bytes.TrimLeft(path[i+1:i+3], "0123456789abcdefABCDEF")) > 0 {
				return false
			}
		case strings.IndexByte("/-._~!$&'()*+,;=:@", c) < 0:
			return false
		}
	}
	return true
}

// spell writes an allowed call for the upstream. The length is counted anew from the body that is sent,
// so the upstream cannot take the call to end anywhere else.
func (p *Proxy) spell(x *exchange) (saysClose bool) {
	r, out := &x.parsed, &x.out
	*out = append(append(append(append((*out)[:0], r.Method...), ' '), r.Target...), " HTTP/1.1\r\n"...)
	out.header("Host", p.links.host)
	for _, h := range r.Headers {
		if name := canonical(h.Name); name != "Host" && !isFraming(name) && !p.withholds(name, h.Value) {
			out.header(name, h.Value)
		}
	}
	x.vouch(out.header)
	if saysClose = len(r.Body) > 0 && isLikeACall(r.Body); saysClose {
		out.text("Connection: close\r\n")
	}
	if len(r.Body) > 0 || expectsBody(view(r.Method)) {
		out.length(int64(len(r.Body)))
	}
	*out = append(append(*out, "\r\n"...), r.Body...)
	return saysClose
}

// expectsBody reports whether some servers want a length even if it is zero.
func expectsBody(method string) bool {
	return method == http.MethodPost || method == http.MethodPut || method == http.MethodPatch
}

// isFraming reports whether a header is about one connection, or about where a message ends. Neither kind is copied.
func isFraming(name string) bool {
	switch name {
	case "Connection", "Proxy-Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization",
		"Te", "Trailer", "Transfer-Encoding", "Upgrade", "Content-Length":
		return true
	}
	return false
}

// canonical respells a header's name in place, as net/http does, and returns a view of it.
func canonical(name []byte) string {
	wordBegins := true
	for i, c := range name {
		if wordBegins && 'a' <= c && c <= 'z' {
			name[i] = c - 'a' + 'A'
		} else if !wordBegins && 'A' <= c && c <= 'Z' {
			name[i] = c - 'A' + 'a'
		}
		wordBegins = c == '-'
	}
	return view(name)
}

// view must not be kept.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
