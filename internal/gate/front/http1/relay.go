package http1

import (
	"bytes"
	"net/http"
	"strconv"
)

// This file lends the parser to a proxy, which has another reader for whatever this one will not take.

// Frame reads the HTTP/1.1 request with which b begins, and returns the bytes that it takes, which may be more
// than b has. That is zero if its end is not certain. The request is whole if it has all been read, and short if
// more bytes might make it so.
func (r *Request) Frame(b []byte) (size int64, whole, short bool) {
	rest, err := r.parse(b)
	switch {
	case r.old:
		return 0, false, false
	case err == nil:
		return int64(len(b) - len(rest)), true, false
	case r.headSize > 0 && r.sized:
		if length, ok := exactLength(r.Value("content-length")); ok {
			size = int64(r.headSize) + length
		}
	}
	return size, false, err == errShort && !r.expects
}

// Value returns the first value of a header, whose name is given in lower case.
func (r *Request) Value(name string) []byte {
	for _, h := range r.Headers {
		if h.Is(name) {
			return h.Value
		}
	}
	return nil
}

// Last reports whether the request asks to be the last on its connection.
func (r *Request) Last() bool { return r.last }

// Chunked reports whether the body came in chunks.
func (r *Request) Chunked() bool { return r.chunked }

// HeadSize is the length of the request line and the headers, or zero if they have not all been read.
func (r *Request) HeadSize() int { return r.headSize }

// Is compares the header's name with one in lower case.
func (h Header) Is(name string) bool { return is(h.Name, name) }

// Says compares the header's value with a word in lower case.
func (h Header) Says(word string) bool { return is(h.Value, word) }

// A ResponseHead is what comes before the body of a final response.
type ResponseHead struct {
	Status  int
	Headers []Header // views
	Length  int64    // as it states it, or -1
	Last    bool     // on its connection
}

// Parse reads the head with which b begins, and returns its size. That is zero unless the head is whole and of
// the plainest kind: in HTTP/1.1, with one Content-Length, and with no header that Connection names.
func (h *ResponseHead) Parse(b []byte) int {
	*h = ResponseHead{Headers: h.Headers[:0], Length: -1}
	line, rest, _ := cutLine(b, errLine)
	status, ok := bytes.CutPrefix(line, []byte("HTTP/1.1 "))
	if !ok || len(status) < 4 || span(status, digit) != 3 || status[3] != ' ' {
		return 0
	}
	h.Status = size(status[:3], 10)
	for {
		var err error
		if line, rest, err = cutLine(rest, errHeader); err != nil {
			return 0
		} else if len(line) == 0 {
			break
		} else if !h.header(line) {
			return 0
		}
	}
	if h.Status < http.StatusOK || h.Length < 0 {
		return 0
	}
	return len(b) - len(rest)
}

func (h *ResponseHead) header(line []byte) bool {
	name, value, ok := cutHeader(line)
	h.Headers = append(h.Headers, Header{name, value})
	switch {
	case is(name, "content-length"):
		repeated := h.Length >= 0
		h.Length, ok = exactLength(value)
		return ok && !repeated
	case is(name, "connection"):
		h.Last = h.Last || is(value, "close")
		return is(value, "close") || is(value, "keep-alive")
	}
	return ok && !is(name, "transfer-encoding")
}

// exactLength reads a number to which a head's size can be added.
func exactLength(digits []byte) (int64, bool) {
	n, err := strconv.ParseUint(string(digits), 10, 62)
	return int64(n), err == nil
}
