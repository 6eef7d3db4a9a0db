package link

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

// Some messages are sent by whoever makes them, on the path of a call. To hand each to a writer would cost a wake-up,
// and to wait for a peer that has stopped reading would hold up calls. So such a lane writes straight to its socket
// while that has room, and spills the rest into a bounded buffer, which a goroutine writes out.

// errBacklog fails a Conn whose peer has left too much unread.
var errBacklog = errors.New("the peer is too far behind in reading")

// NeverWait makes every later send return at once. If more than so many bytes would be left waiting, the Conn fails.
func (c *Conn) NeverWait(mostBytes int) {
	c.sending.Lock()
	defer c.sending.Unlock()
	s := c.spill
	s.mu.Lock()
	defer s.mu.Unlock()
	s.most = mostBytes
	s.SetWriteDeadline(time.Time{})
}

// Queue adds a message, which is a head followed by a body, to those that Flush will send. It reports whether that is the first.
func (c *Conn) Queue(head, body []byte) (isFirst bool) {
	size := len(head) + len(body)
	if size > MaxMessage {
		_ = c.fail(ErrTooLarge)
		return false
	}
	c.queueing.Lock()
	defer c.queueing.Unlock()
	isFirst = len(c.queued) == 0
	c.queued = append(append(binary.AppendUvarint(c.queued, uint64(size)+1), head...), body...)
	return isFirst
}

// Flush sends the messages that have been queued, in one write. Neither it nor Queue allocates.
func (c *Conn) Flush() error {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.queueing.Lock()
	queued := c.queued
	c.queued, c.out = c.out, nil
	c.queueing.Unlock()
	if len(queued) == 0 {
		c.out = queued
		return nil
	}
	return c.write(queued)
}

// SendJoined is Queue and Flush.
func (c *Conn) SendJoined(head, body []byte) error {
	if len(head)+len(body) > MaxMessage {
		return c.fail(ErrTooLarge)
	}
	c.Queue(head, body)
	return c.Flush()
}

// A spilling socket lies under TLS, which cannot resume a write that was cut short.
type spilling struct {
	watched

	mu      sync.Mutex // guards the rest, and is never held while waiting
	most    int        // zero while writes may wait
	spilt   []byte     // what the writer has yet to take
	writing int        // the bytes that it has taken; zero if there is no writer, and spilt is then empty
}

func newSpilling(raw net.Conn) *spilling {
	return &spilling{watched: watched{socket.Quiet(socket.TolerateLoss(raw))}}
}

func (s *spilling) Write(p []byte) (int, error) {
	s.mu.Lock()
	if s.most == 0 {
		s.mu.Unlock()
		return s.watched.Write(p)
	}
	defer s.mu.Unlock()
	switch {
	case s.writing == 0:
		if rest := p[socket.WriteNow(s.Conn, p):]; len(rest) > 0 {
			s.writing = len(rest)
			go s.writeOut(append([]byte(nil), rest...))
		}
	case s.writing+len(s.spilt)+len(p) > s.most:
		return 0, errBacklog
	default:
		s.spilt = append(s.spilt, p...)
	}
	return len(p), nil
}

// writeOut writes until nothing is spilt. If that fails it closes the socket, and so ends the Conn's reader.
func (s *spilling) writeOut(b []byte) {
	for len(b) > 0 {
		if _, err := s.watched.Write(b); err != nil {
			s.Close()
			return
		}
		s.SetWriteDeadline(time.Time{}) // or WriteNow would find it past
		s.mu.Lock()
		b, s.spilt = s.spilt, b[:0]
		if s.writing = len(b); s.writing == 0 {
			s.spilt = nil
		}
		s.mu.Unlock()
	}
}
