package rpc

import (
	"bytes"
	"maps"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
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

	mu       sync.Mutex
	moved    sync.Cond // bytes have left, or a call has
	frames   *http2.Framer
	queued   bytes.Buffer
	writing  bytes.Buffer // the flusher's
	flushing bool

	calls      map[uint32]*Call
	window     int64
	callWindow int64 // that a new call begins with

	headers *hpack.Encoder
	block   bytes.Buffer
}

func newSender(peer, socket net.Conn) *sender {
	s := &sender{peer: peer, socket: socket, calls: map[uint32]*Call{}, window: firstWindow, callWindow: firstWindow}
	s.moved.L, s.frames, s.headers = &s.mu, http2.NewFramer(&s.queued, nil), hpack.NewEncoder(&s.block)
	s.headers.SetMaxDynamicTableSize(0) // which suits any peer
	return s
}

func (s *sender) write(frame func(*http2.Framer)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	frame(s.frames)
}

func (s *sender) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.flushing && s.queued.Len() > 0 {
		s.flushing, s.queued, s.writing = true, s.writing, s.queued
		s.moved.Broadcast()
		s.mu.Unlock()
		if _, err := s.peer.Write(s.writing.Bytes()); err != nil {
			s.socket.Close() // which the reader will notice
		}
		s.writing.Reset()
		s.mu.Lock()
		s.flushing = false
	}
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

func (s *sender) add(c *Call) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.calls) == maxConnCalls {
		return false
	}
	s.calls[c.id], c.window = c, s.callWindow
	return true
}

func (s *sender) remove(c *Call) {
	delete(s.calls, c.id)
	c.gone, c.unsent = true, bytes.Buffer{}
	c.vacate()
	s.moved.Broadcast()
}

// settle takes the peer's settings. Only one of them matters to us.
func (s *sender) settle(f *http2.SettingsFrame) error {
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
	if c.gone || c.unsent.Len() == 0 && !c.ended {
		return
	}
	var fields []string
	if !c.headed {
		c.headed, fields = true, []string{":status", "200", "content-type", contentType}
		if c.unsent.Len() > 0 {
			s.writeHeaders(c.id, false, fields)
			fields = nil
		}
	}
	for c.unsent.Len() > 0 {
		n := min(int64(c.unsent.Len()), maxFrame, c.window, s.window)
		if n <= 0 {
			return
		}
		c.window, s.window = c.window-n, s.window-n
		s.frames.WriteData(c.id, false, c.unsent.Next(int(n)))
		c.moved = true
		s.moved.Broadcast()
	}
	if c.ended {
		s.conclude(c, fields)
	}
}

func (s *sender) conclude(c *Call, fields []string) {
	if fields = append(fields, "grpc-status", strconv.Itoa(int(c.status.Code()))); c.status.Message() != "" {
		fields = append(fields, "grpc-message", url.PathEscape(c.status.Message()))
	}
	if s.writeHeaders(c.id, true, fields); !c.complete {
		s.frames.WriteRSTStream(c.id, http2.ErrCodeNo)
	}
	s.remove(c)
}

func (s *sender) writeHeaders(id uint32, last bool, fields []string) {
	s.block.Reset()
	for field := range slices.Chunk(fields, 2) {
		s.headers.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	s.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: s.block.Bytes(), EndHeaders: true, EndStream: last})
}
