package rpc

import (
	"bufio"
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// Envoy makes a call for each check, and nearly always sends it whole: a frame of headers, and straight behind it a frame
// with the one message. Such a call is answered from the reader's buffer, and becomes a Call only if it must wait.

// A Gatherer takes one connection's calls of a method, in runs that it may answer together.
type Gatherer interface {
	// Begin starts a run, whose calls have waited so long.
	Begin(waited time.Duration)
	// Add lends a call's request until End.
	Add(t Ticket, request []byte)
	// End must have had the line Answer or Hold each call of the run by the time that it returns.
	End()
}

// Gathered is like Unary, for a method that is called often.
func Gathered(gather func(Line) Gatherer, shed func() []byte) Method {
	m := Unary(func(c *Call, request []byte) { // for a call that came in pieces
		g := c.conn.beginRun(c.method)
		g.Add(Ticket{call: c}, request)
		g.End()
	}, shed)
	m.gather = gather
	return m
}

// A Ticket stands for a call of a run.
type Ticket struct {
	call *Call // if it came in pieces

	id      uint32
	timeout time.Duration // zero if there is none
}

// A Line takes the answers of a Gatherer, on the connection's reader.
type Line struct {
	conn   *conn
	method *Method
}

// Answer ends a call with one message.
func (l Line) Answer(t Ticket, response []byte) {
	if t.call != nil || !l.conn.answerAtOnce(t.id, response) {
		l.callOf(t).Answer(response)
	}
}

// Fail ends a call with an error of package status. If the call is held, any goroutine may do so, as with AnswerHeld.
func (l Line) Fail(t Ticket, err error) { l.callOf(t).End(err) }

// Hold accounts for a call that keeps some bytes while it waits, and returns its ticket for AnswerHeld. It fails if there is no room.
func (l Line) Hold(t Ticket, bytes int) (held Ticket, ok bool) {
	call := l.callOf(t)
	if call.Hold(bytes) != nil {
		if t.call == nil {
			call.abandon() // and the peer hears nothing, until the ticket is answered
			call.End(errGone)
		}
		return Ticket{}, false
	}
	return Ticket{call: call}, true
}

// AnswerHeld ends a call that is held, from any goroutine. The answer leaves with the next Flush.
func (l Line) AnswerHeld(held Ticket, response []byte) { held.call.Answer(response) }

// Flush is Call.Flush.
func (l Line) Flush() { l.conn.flush() }

// FlushNow is Call.FlushNow.
func (l Line) FlushNow() { l.conn.flushNow() }

func (l Line) callOf(t Ticket) *Call {
	if t.call != nil {
		return t.call
	}
	call, _ := l.conn.newCall(t.id, &head{method: l.method, last: true, timeout: t.timeout, hasTimeout: t.timeout > 0}) // takeWhole has left room
	return call
}

func (c *conn) beginRun(m *Method) Gatherer {
	g := c.gatherers[m]
	if g == nil {
		if g = m.gather(Line{c, m}); c.gatherers == nil {
			c.gatherers = map[*Method]Gatherer{}
		}
		c.gatherers[m] = g
	}
	g.Begin(c.waited())
	return g
}

// takeWhole waits for a frame's header, and then takes the whole calls that are next in the buffer.
func (c *conn) takeWhole(in *bufio.Reader) error {
	if _, err := in.Peek(frameHeader); err != nil || c.headers.unfinished {
		return err
	}
	b, _ := in.Peek(in.Buffered())
	var run Gatherer
	var method *Method // of the run
	defer func() {
		if run != nil {
			run.End()
		}
		in.Discard(in.Buffered() - len(b))
	}()
	for room := c.roomForCalls(); room > 0; room-- {
		id, block, request, size := wholeCall(b)
		if size == 0 || id%2 == 0 || id <= c.lastID {
			break
		}
		c.takeTurn()
		if err := c.headers.decodeWhole(block); err != nil {
			return err
		}
		h := &c.headers.head
		if gathered := h.isGRPC() && h.method != nil && h.method.gather != nil; !gathered || h.hasTimeout && h.timeout < tendGap {
			b = b[frameHeader+len(block):]
			if run != nil {
				run.End()
				run = nil
			}
			return c.begin(id, h)
		}
		if h.method != method {
			if run != nil {
				run.End()
			}
			run, method = c.beginRun(h.method), h.method
		}
		b, c.lastID, c.used = b[size:], id, c.heard
		c.countData(prefixSize + len(request))
		run.Add(Ticket{id: id, timeout: h.timeout}, request)
	}
	return nil
}

// wholeCall finds the call that b begins with. The size is zero unless that is whole, and has no padding, priority or compression.
func wholeCall(b []byte) (id uint32, block, request []byte, size int) {
	id, block = frameOf(b, http2.FrameHeaders, http2.FlagHeadersEndHeaders)
	if id == 0 {
		return 0, nil, nil, 0
	}
	dataID, data := frameOf(b[frameHeader+len(block):], http2.FrameData, http2.FlagDataEndStream)
	if isOneMessage := len(data) >= prefixSize && data[0] == 0 && sizeOf(data) == len(data)-prefixSize; dataID != id || !isOneMessage {
		return 0, nil, nil, 0
	}
	return id, block, data[prefixSize:], 2*frameHeader + len(block) + len(data)
}

// frameOf returns the frame that b begins with, if that is whole and has this type and only these flags. Otherwise its stream is zero.
func frameOf(b []byte, kind http2.FrameType, flags http2.Flags) (stream uint32, payload []byte) {
	if len(b) < frameHeader || http2.FrameType(b[3]) != kind || http2.Flags(b[4]) != flags {
		return 0, nil
	}
	size := int(binary.BigEndian.Uint32(b) >> 8)
	if size > min(maxFrame, len(b)-frameHeader) {
		return 0, nil
	}
	const reserved = 1 << 31
	return binary.BigEndian.Uint32(b[5:]) &^ reserved, b[frameHeader : frameHeader+size]
}
