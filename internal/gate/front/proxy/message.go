package proxy

import (
	"net/http"
	"strconv"
	"time"
)

// A message is HTTP/1.1 that is yet to be sent.
type message []byte

func (m *message) text(s string) { *m = append(*m, s...) }

// status begins a new response.
func (m *message) status(code int) {
	*m = strconv.AppendInt(append((*m)[:0], "HTTP/1.1 "...), int64(code), 10)
	*m = append(append(append(*m, ' '), http.StatusText(code)...), "\r\n"...)
}

// header takes a value with no line break, which both parsers see to.
func (m *message) header(name string, value []byte) {
	*m = append(append(append(append(*m, name...), ": "...), value...), "\r\n"...)
}

func (m *message) length(n int64) {
	*m = append(strconv.AppendInt(append(*m, "Content-Length: "...), n, 10), "\r\n"...)
}

func (m *message) date() {
	*m = append(time.Now().UTC().AppendFormat(append(*m, "Date: "...), http.TimeFormat), "\r\n"...)
}

// chunk takes at least one byte.
func (m *message) chunk(data []byte) {
	*m = append(append(append(strconv.AppendInt(*m, int64(len(data)), 16), "\r\n"...), data...), "\r\n"...)
}

func (m *message) Write(p []byte) (int, error) {
	*m = append(*m, p...)
	return len(p), nil
}
