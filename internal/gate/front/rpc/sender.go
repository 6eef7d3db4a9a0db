package rpc

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"net"
	"slices"
	"sync"

	"golang.org/x/net/http2"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

const (
	contentType = "application/grpc"
	firstWindow = 65535    // as HTTP/2 begins
	maxUnsent   = 32 << 10 // bytes, past which those who would add to them wait
)

var errWindow = http2.ConnectionError(http2.ErrCodeFlowControl)

// A sender is the writing side of a connection. It has no goroutine: whoever flushes writes, and
// goes on to write what others have queued meanwhile. So only one ever waits for the socket, and
// without the lock. Frames are written to memory, which cannot fail.
type sender struct {
	peer, socket net.Conn // the same, but for TLS
	bare         net.Conn // that which socket.WriteNow can write to; nil with TLS

	mu       sync.Mutex
	moved    sync.Cond // bytes have left, or a call has
	frames   *http2.Framer
	queued   bytes.Buffer
	writing  bytes.Buffer // the flusher's
	flushing bool
	reading  bool // the reader is at work, and flushes before it next waits

	calls      map[uint32]*Call
	window     int64
	callWindow int64 // that a new call begins with
}

func newSender(peer, socket net.Conn) *sender {
	s := &sender{peer: peer, socket: socket, calls: map[uint32]*Call{}, window: firstWindow, callWindow: firstWindow}
	if peer == socket {
		s.bare = bare(socket)
	}
	s.moved.L, s.frames = &s.mu, http2.NewFramer(&s.queued, nil)
	return s
}

// bare returns the innermost wrapper of a connection, or the connection if it has none.
func bare(c net.Conn) net.Conn {
	type wrapper interface{ NetConn() net.Conn }
	if w, ok := c.(wrapper); ok {
		if _, ok := w.NetConn().(wrapper); ok {
			return bare(w.NetConn())
		}
	}
	return c
}

func (s *sender) write(frame func(*http2.Framer)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	frame(s.frames)
}

func (s *sender) flush() {
	for s.beginWrite() {
		s.writeRest()
	}
}

// flushNow is flush for a goroutine that must not wait for the peer. It leaves to another what the socket does not take at once.
func (s *sender) flushNow() {
	if !s.beginWrite() {
		return
	}
	if s.writing.Next(socket.WriteNow(s.bare, s.writing.Bytes())); s.writing.Len() == 0 {
		if s.endWrite(); !s.beginWrite() {
			return
		}
	}
	go func() {
		s.writeRest()
		s.flush()
	}()
}

// beginWrite makes its caller the flusher of what is queued, unless that is nothing or another will write it.
func (s *sender) beginWrite() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushing || s.reading || s.queued.Len() == 0 {
		return false
	}
	s.flushing, s.queued, s.writing = true, s.writing, s.queued
	s.moved.Broadcast()
	return true
}

func (s *sender) writeRest() {
	if _, err := s.peer.Write(s.writing.Bytes()); err != nil {
		s.socket.Close() // which the reader will notice
	}
	s.endWrite()
}

// endWrite must be followed by beginWrite, since others have left what they queued to the flusher.
func (s *sender) endWrite() {
	s.writing.Reset()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushing = false
	s.moved.Broadcast()
}

func (s *sender) setReading(reading bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reading = reading
}

func (s *sender) trim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if trim(&s.queued); !s.flushing {
		trim(&s.writing)
	}
}

func trim(b *bytes.Buffer) {
	if b.Len() == 0 {
		*b = bytes.Buffer{}
	}
}

func (s *sender) full() bool { return s.queued.Len() > maxUnsent }

func (s *sender) halfFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queued.Len() > maxUnsent/2
}

// awaitRoom keeps the reader from a peer that does not read. The flusher's deadline bounds the wait.
func (s *sender) awaitRoom() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.flushing && s.full() {
		s.moved.Wait()
	}
}

func (s *sender) call(id uint32) *Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls[id]
}

func (s *sender) open() []*Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.calls))
}

func (s *sender) roomForCalls() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maxConnCalls - len(s.calls)
}

// add returns how many calls are open with c. If that is too many, c is left out.
func (s *sender) add(c *Call) (open int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if open = len(s.calls) + 1; open <= maxConnCalls {
		s.calls[c.id], c.window = c, s.callWindow
	}
	return open
}

func (s *sender) remove(c *Call) {
	delete(s.calls, c.id)
	c.gone, c.unsent = true, bytes.Buffer{}
	c.vacate()
	s.moved.Broadcast()
}

// applySettings takes the peer's settings. Only one of them matters to us.
func (s *sender) applySettings(f *http2.SettingsFrame) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.callWindow
	err := f.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			s.callWindow = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	s.frames.WriteSettingsAck()
	if s.callWindow != before {
		for _, c := range s.calls {
			c.window += s.callWindow - before
			s.pump(c)
		}
	}
	return nil
}

// widen adds to the window of a call, or with no id to the connection's.
func (s *sender) widen(id uint32, by int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.calls[id]; c != nil {
		if c.window += by; c.window > math.MaxInt32 {
			return errWindow
		}
		s.pump(c)
	} else if id == 0 {
		if s.window += by; s.window > math.MaxInt32 {
			return errWindow
		} else if s.window == by {
			for _, c := range s.calls {
				s.pump(c)
			}
		}
	}
	return nil
}

// pump turns as much of a call's response into frames as the peer's windows allow.
func (s *sender) pump(c *Call) {
	for !c.gone && c.unsent.Len() > 0 {
		n := min(int64(c.unsent.Len()), maxFrame, c.window, s.window)
		if n <= 0 {
			return
		}
		s.writeData(c, nil, c.unsent.Next(int(n)))
		s.moved.Broadcast()
	}
	if !c.gone && c.ended {
		s.conclude(c, c.err)
	}
}

// writeData queues one frame that the peer's windows allow, made of two parts. The framer would copy it twice.
func (s *sender) writeData(c *Call, first, second []byte) {
	if !c.headed {
		c.headed = true
		s.writeHeaders(c.id, false, responseHeaders)
	}
	size := len(first) + len(second)
	s.queued.Grow(frameHeader + size)
	s.queued.Write(appendFrame(s.queued.AvailableBuffer(), http2.FrameData, 0, c.id, first, second))
	c.window -= int64(size)
	s.window -= int64(size)
	c.moved = true
}

// answerAtOnce queues all of the response to a call that has no Call, if the peer's windows have room for it.
func (s *sender) answerAtOnce(id uint32, msg []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := int64(prefixSize + len(msg))
	if size > min(maxFrame, s.callWindow, s.window) {
		return false
	}
	s.window -= size
	var prefix [prefixSize]byte
	binary.BigEndian.PutUint32(prefix[1:], uint32(len(msg)))
	s.queued.Grow(3*frameHeader + len(responseHeaders) + int(size) + len(okTrailers))
	b := appendFrame(s.queued.AvailableBuffer(), http2.FrameHeaders, http2.FlagHeadersEndHeaders, id, responseHeaders, nil)
	b = appendFrame(b, http2.FrameData, 0, id, prefix[:], msg)
	s.queued.Write(appendFrame(b, http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, id, okTrailers, nil))
	return true
}

func appendFrame(b []byte, kind http2.FrameType, flags http2.Flags, stream uint32, first, second []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(first)+len(second))<<8|uint32(kind))
	b = binary.BigEndian.AppendUint32(append(b, byte(flags)), stream)
	return append(append(b, first...), second...)
}

// conclude sends a call's status, and takes the call off the connection.
func (s *sender) conclude(c *Call, err error) {
	s.writeHeaders(c.id, true, trailers(c.headed, err))
	if !c.complete {
		s.frames.WriteRSTStream(c.id, http2.ErrCodeNo)
	}
	s.remove(c)
}

func (s *sender) writeHeaders(id uint32, last bool, block []byte) {
	s.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, EndStream: last})
}
