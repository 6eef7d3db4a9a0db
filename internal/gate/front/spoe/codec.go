package spoe

import (
	"errors"
	"net/netip"
	"strconv"
	"strings"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/gate/front/spoe/spop"
)

// A Message is the one that deploy/haproxy/tollgate-spoe.conf describes.
type Message struct {
	Method, URI, Host []byte
	Source            netip.Addr
	Version           uint64 // that HAProxy presents for a client that has none
	headers           []byte // as req.hdrs_bin has them
}

var errMessage = errors.New("HAProxy's message is not the one that tollgate-spoe.conf describes")

// Read takes views of a Notify's payload. It passes over arguments that it does not know.
func (m *Message) Read(payload []byte) (ok bool) {
	*m = Message{}
	r := spop.Reader{Rest: payload}
	name := r.Bytes()
	for range r.Byte() {
		switch argument, value := r.Bytes(), r.Value(); string(argument) {
		case "method":
			m.Method = value.Bytes
		case "uri":
			m.URI = value.Bytes
		case "host":
			m.Host = value.Bytes
		case "source":
			if value.Kind == spop.IPv4 || value.Kind == spop.IPv6 {
				m.Source, _ = netip.AddrFromSlice(value.Bytes)
			}
		case "version":
			m.Version = value.Number
		case "headers":
			m.headers = value.Bytes
		}
	}
	return string(name) == "check" && !r.Failed && len(r.Rest) == 0
}

// Headers visits the call's headers, and reports whether the list was whole. If it was not, a key may be missing from it.
func (m *Message) Headers(visit func(name, value []byte)) (whole bool) {
	r := spop.Reader{Rest: m.headers}
	for name := r.Bytes(); len(name) > 0; name = r.Bytes() {
		visit(name, r.Bytes())
	}
	return !r.Failed
}

// Variable names the variable that carries a header of an allow, such as key_id for Tollgate-Key-Id.
func Variable(header string) string {
	return strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(header), "tollgate-"), "-", "_")
}

// AppendRefusal sets the variables from which HAProxy makes its answer. Each header is a line, as in HTTP.
func AppendRefusal(b []byte, status int, headers, body []byte) []byte {
	var digits [3]byte
	b = spop.AppendVariable(b, "status", strconv.AppendInt(digits[:0], int64(status), 10))
	b = spop.AppendVariable(b, "headers", headers)
	return spop.AppendVariable(b, "body", body)
}

// A codec is package gather's. Reuse one, and it allocates nothing.
type codec struct {
	trust     *request.Trust
	variables map[string]string // by the names of our own headers
	finder    request.KeyFinder
	public    batch.Answer
	writer    reply.Writer

	lines, actions []byte
}

func newCodec(trust *request.Trust) *codec {
	return &codec{trust: trust, variables: map[string]string{}, writer: reply.Writer{ForPages: trust.Preflights}}
}

func (c *codec) Credential(payload []byte) []byte {
	var m Message
	m.Read(payload)
	c.finder.Reset(c.trust)
	m.Headers(c.finder.Add)
	return c.finder.Key
}

// Read keeps the text of the client's address in the notes.
func (c *codec) Read(payload []byte, r *request.Request, notes []byte) []byte {
	var m Message
	r.Reset(c.trust)
	if !m.Read(payload) || !m.Headers(r.Add) || !m.Source.IsValid() {
		r.Fault = errMessage
		return notes
	}
	notes = m.Source.AppendTo(notes)
	r.Direct(m.Method, m.Host, m.URI, notes)
	r.IP = notes // HAProxy has the last word on the address, whatever X-Forwarded-For says
	if r.MinVersion == 0 {
		r.MinVersion = m.Version
	}
	return notes
}

func (c *codec) Encode(a *gate.Answer, _ []byte) []byte {
	a.Public(&c.public)
	c.actions = c.actions[:0]
	if c.public.Reason == batch.Allowed {
		c.writer.Headers(&c.public, a.At.Wall/1e9, c.set)
		if len(c.public.Ticket) > 0 {
			c.set(reply.Ticket, c.public.Ticket)
		}
		return c.actions
	}
	c.lines = append(c.lines[:0], "Content-Type: "+reply.ProblemType+"\r\n"...)
	c.writer.Headers(&c.public, a.At.Wall/1e9, func(name string, value []byte) {
		c.lines = append(append(append(append(c.lines, name...), ": "...), value...), "\r\n"...)
		if name == "Tollgate-Version" { // which HAProxy presents with later calls
			c.set(name, value)
		}
	})
	c.actions = AppendRefusal(c.actions, c.public.Reason.Status(), c.lines, c.writer.Problem(&c.public, a.Detail()))
	return c.actions
}

func (c *codec) set(header string, value []byte) {
	name, known := c.variables[header]
	if !known {
		name = Variable(header)
		c.variables[header] = name
	}
	c.actions = spop.AppendVariable(c.actions, name, value)
}
