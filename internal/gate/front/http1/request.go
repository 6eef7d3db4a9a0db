package http1

import (
	"bytes"
	"errors"
)

const (
	maxHead = 16 << 10 // the request line and the headers
	maxBody = 16 << 10 // as it is sent, with any chunks' framing

	// nginx cannot leave any of a client's headers out of a request that begins so, which may therefore be longer.
	nginxLook    = "GET /nginx/empty-credential "
	maxNginxLook = 31 << 10
)

// A Request is made of views, which are good until it has been answered.
type Request struct {
	Method, Path []byte // the path is undecoded, and has no query
	Target       []byte // the path and the query
	Headers      []Header
	Body         []byte

	// Fault says why the bytes are no request. Nothing else is then to be believed.
	Fault error

	framing
	chunks []byte // room for a chunked body
}

// A Header is one line, without the space around its value.
type Header struct{ Name, Value []byte }

// framing is what a head says about the bytes after it.
type framing struct {
	headSize       int // zero until the head is whole
	length         int
	sized, chunked bool
	last           bool // on its connection
	expects        bool // to be told to send its body
	old            bool // HTTP/1.0
	hosts          int
}

var (
	errShort    = errors.New("the request is incomplete")
	errLine     = errors.New("the request must begin with a line such as GET /v1/check HTTP/1.1")
	errHeader   = errors.New("a header must be a name, a colon and a value without control characters, on one line that ends in CR LF")
	errHost     = errors.New("the request must have one Host header")
	errLength   = errors.New("a body must have one Content-Length, or else in HTTP/1.1 one Transfer-Encoding: chunked")
	errChunk    = errors.New("a chunk is malformed, or has an extension or a trailer")
	errTooLarge = errors.New("the request has over 16 KiB of headers or of body")
)

// parse reads the request with which b begins, and returns what follows it. It fails with errShort
// if more bytes might make one. Whatever two readers of HTTP have been known to take in two ways is
// refused, so a proxy and the gate cannot disagree on where a request ends.
func (r *Request) parse(b []byte) (rest []byte, err error) {
	*r = Request{Headers: r.Headers[:0], chunks: r.chunks[:0]}
	room := maxHead
	if len(b) >= maxHead && string(b[:len(nginxLook)]) == nginxLook {
		room = maxNginxLook
	}
	n, err := r.head(b[:min(len(b), room)])
	if err != nil {
		r.expects = false
		return nil, limit(err, len(b) >= room)
	}
	r.headSize, b = n, b[n:]
	room = min(maxBody, maxHead+maxBody-n)
	n, err = r.body(b[:min(len(b), room)])
	return b[n:], limit(err, len(b) >= room)
}

func limit(err error, full bool) error {
	if full && err == errShort {
		return errTooLarge
	}
	return err
}

func (r *Request) head(b []byte) (n int, err error) {
	line, rest, err := cutLine(b, errLine)
	if err != nil {
		return 0, err
	}
	for err = r.requestLine(line); err == nil; err = r.header(line) {
		if line, rest, err = cutLine(rest, errHeader); len(line) == 0 {
			break
		}
	}
	if err == nil && (r.hosts > 1 || r.hosts == 0 && !r.old) {
		err = errHost
	}
	return len(b) - len(rest), err
}

// cutLine takes a line that ends in CR LF, and has no other control character than the tab.
func cutLine(b []byte, malformed error) (line, rest []byte, err error) {
	n := spanText(b)
	switch end := b[n:]; {
	case len(end) >= 2 && end[0] == '\r' && end[1] == '\n':
		return b[:n], end[2:], nil
	case len(end) == 0 || len(end) == 1 && end[0] == '\r':
		return nil, nil, errShort
	}
	return nil, nil, malformed
}

func (r *Request) requestLine(line []byte) error {
	n := span(line, token)
	if n == 0 || !bytes.HasPrefix(line[n:], []byte(" /")) {
		return errLine
	}
	r.Method, line = line[:n], line[n+1:]
	n = span(line, visible)
	r.Target = line[:n]
	r.Path, _, _ = bytes.Cut(r.Target, []byte("?"))
	switch string(line[n:]) {
	case " HTTP/1.1":
	case " HTTP/1.0":
		r.old, r.last = true, true
	default:
		return errLine
	}
	return nil
}

func cutHeader(line []byte) (name, value []byte, ok bool) {
	n := span(line, token)
	if n == 0 || n == len(line) || line[n] != ':' {
		return nil, nil, false
	}
	return line[:n], trim(line[n+1:]), true
}

func (r *Request) header(line []byte) error {
	name, value, ok := cutHeader(line)
	if !ok {
		return errHeader
	}
	r.Headers = append(r.Headers, Header{name, value})
	switch {
	case is(name, "host"):
		r.hosts++
	case is(name, "content-length"):
		if r.sized || r.chunked || len(value) == 0 || span(value, digit) < len(value) {
			return errLength
		}
		r.sized, r.length = true, size(value, 10)
	case is(name, "transfer-encoding"):
		if r.sized || r.chunked || r.old || !is(value, "chunked") {
			return errLength
		}
		r.chunked = true
	case is(name, "connection"):
		for option := range bytes.SplitSeq(value, []byte(",")) {
			r.last = r.last || is(trim(option), "close")
		}
	case is(name, "expect"):
		r.expects = !r.old && is(value, "100-continue")
	}
	return nil
}

func (r *Request) body(b []byte) (n int, err error) {
	switch {
	case r.chunked:
		return r.unchunk(b)
	case r.length > maxBody:
		return 0, errTooLarge
	case r.length > len(b):
		return 0, errShort
	}
	r.Body = b[:r.length]
	return r.length, nil
}

func (r *Request) unchunk(b []byte) (int, error) {
	for rest := b; ; {
		line, data, err := cutLine(rest, errChunk)
		if err != nil {
			return 0, err
		}
		n := size(line, 16)
		switch {
		case len(line) == 0 || len(line) > 8 || span(line, hexDigit) < len(line):
			return 0, errChunk
		case n > maxBody:
			return 0, errTooLarge
		case n+2 > len(data):
			return 0, errShort
		case string(data[n:n+2]) != "\r\n":
			return 0, errChunk
		}
		if r.chunks, rest = append(r.chunks, data[:n]...), data[n+2:]; n == 0 {
			r.Body = r.chunks
			return len(b) - len(rest), nil
		}
	}
}
